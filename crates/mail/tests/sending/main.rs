//! Mail goes through a real server, and the tests read what it delivered.
#![allow(clippy::unwrap_used, clippy::indexing_slicing, clippy::panic)]

mod exim;
mod replies;

use std::{
    collections::BTreeSet,
    env, fs,
    path::Path,
    process::Command,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::{Duration, Instant},
};

use exim::{Exim, PASSWORD, USER, wait_until};
use minijinja::context;
use parmix_mail::{Error, Fate, Letter, Mailer, Outbox, Security, Settings, Summary, Template};

const CONNECTIONS: u8 = 4;

fn settings_at(port: u16, folder: &Path) -> Settings {
    Settings {
        server: "localhost".into(),
        port: Some(port),
        user: Some(USER.into()),
        from: "Returning Officer <vote@union.test>".into(),
        per_minute: 1_000_000.try_into().ok(),
        connections: CONNECTIONS.try_into().ok(),
        certificates: Some(folder.join("authority.pem")),
        ..Settings::default()
    }
}

fn settings(exim: &Exim) -> Settings {
    settings_at(exim.port, &exim.path(""))
}

fn mailer(settings: &Settings) -> Mailer {
    Mailer::new(settings, Some(PASSWORD)).unwrap().with_pauses(vec![Duration::from_millis(10); 2])
}

fn template() -> Template {
    Template::parse("Subject: For {{ name }}\n\nDear {{ name }},\nyour code is {{ code }}.\n")
        .unwrap()
}

fn letter(address: &str, name: &str) -> Letter {
    let values = context! { name, code => format!("code of {address}") };
    Letter { key: name.into(), address: address.into(), name: name.into(), values }
}

fn members(count: usize) -> impl Iterator<Item = Letter> + Send {
    (0..count).map(|at| letter(&format!("m{at:06}@members.test"), &format!("Member {at}")))
}

fn outbox(exim: &Exim) -> Outbox {
    Outbox::open(&exim.path("outbox")).unwrap()
}

/// Also returns the addresses that were put on the list for the post.
fn send(
    exim: &Exim,
    mailer: &Mailer,
    letters: impl IntoIterator<Item = Letter, IntoIter: Send>,
    mut after_each: impl FnMut(usize) + Send,
) -> (Result<Summary, Error>, BTreeSet<String>) {
    let (mut for_post, mut settled) = (BTreeSet::new(), 0);
    let summary = mailer.send_all(
        &template(),
        &outbox(exim),
        letters.into_iter(),
        &|| false,
        |letter, fate| {
            for_post.extend(matches!(fate, Fate::ForPost(_)).then(|| letter.address.clone()));
            settled += 1;
            after_each(settled);
        },
    );
    (summary, for_post)
}

/// Checks that each of so many members has their own code, and returns how many mails there are.
fn all_have_their_codes(exim: &Exim, count: usize) -> usize {
    let mails = exim.delivered();
    for (to, mail) in &mails {
        assert!(mail.body_text(0).unwrap().contains(&format!("code of {to}.")));
    }
    let reached = BTreeSet::from_iter(mails.iter().map(|(to, _)| to.clone()));
    assert_eq!(reached, members(count).map(|letter| letter.address).collect());
    mails.len()
}

#[test]
fn each_member_gets_one_mail_over_either_kind_of_tls() {
    for (security, switch) in [
        (Security::StartTls, "IMPATIENT"),
        (Security::StartTls, "LOGIN_ONLY"),
        (Security::Tls, "WRAPPED"),
    ] {
        let exim = Exim::start(&[switch]);
        let mailer = mailer(&Settings { security, ..settings(&exim) });
        assert_eq!(send(&exim, &mailer, members(30), drop).0.unwrap().sent, 30);
        let again = send(&exim, &mailer, members(32), drop).0.unwrap();
        assert_eq!(again, Summary { sent: 2, sent_before: 30, ..Summary::default() });
        assert_eq!(all_have_their_codes(&exim, 32), 32);
        assert_eq!(exim.log().matches("P=esmtpsa").count(), 32, "encrypted and signed in");
    }
}

#[test]
fn nothing_is_sent_without_a_checked_certificate() {
    let (exim, clear, wrapped) =
        (Exim::start(&[]), Exim::start(&["CLEAR"]), Exim::start(&["WRAPPED"]));
    let stranger = Some(clear.path("authority.pem"));
    for (exim, settings) in [
        (&exim, Settings { certificates: stranger.clone(), ..settings(&exim) }),
        (&exim, Settings { server: "127.0.0.1".into(), ..settings(&exim) }),
        (
            &wrapped,
            Settings { certificates: stranger, security: Security::Tls, ..settings(&wrapped) },
        ),
        (&clear, settings(&clear)),
    ] {
        let (result, for_post) = send(exim, &mailer(&settings), members(3), drop);
        assert!(matches!(result, Err(Error::Insecure(_))), "{result:?}");
        assert!(for_post.is_empty() && exim.delivered().is_empty());
        let advice = result.unwrap_err().to_string();
        let has_other_name = settings.server == "127.0.0.1";
        assert_eq!(
            advice.contains("a name that its certificate bears"),
            has_other_name,
            "{advice}"
        );
        assert!(!(has_other_name && advice.contains("`certificates`")), "{advice}");
    }
    let plain = |server: &str| Settings {
        server: server.into(),
        security: Security::None,
        ..settings(&clear)
    };
    assert!(matches!(Mailer::new(&plain("localhost"), Some(PASSWORD)), Err(Error::Settings(_))));
    assert_eq!(send(&clear, &mailer(&plain("127.0.0.1")), members(3), drop).0.unwrap().sent, 3);
}

#[test]
fn refused_malformed_and_absent_addresses_go_by_post() {
    let exim = Exim::start(&[]);
    let long = format!("{}@members.test", "x".repeat(2000));
    let bad = [
        "gone@members.test",
        "unlisted@members.test",
        "",
        "n/a",
        "a@members.test, b@members.test",
        "zoë@members.test",
        &long,
    ];
    let bad = [&bad[..], &["a@members.test>\r\nRCPT TO:<b@members.test"]].concat();
    let letters = bad.iter().map(|address| letter(address, "Bo")).chain(members(5));
    let (summary, for_post) = send(&exim, &mailer(&settings(&exim)), letters, drop);
    assert_eq!(for_post, bad.iter().map(|it| it.to_string()).collect());
    assert_eq!(summary.unwrap(), Summary { sent: 5, for_post: 8, ..Summary::default() });
    assert_eq!(all_have_their_codes(&exim, 5), 5);
}

#[test]
fn a_temporary_refusal_is_tried_again_in_this_run_and_in_the_next() {
    let exim = Exim::start(&[]);
    let mailer = mailer(&Settings { connections: 1.try_into().ok(), ..settings(&exim) });
    let letters = [letter("full@members.test", "Bo"), letter("li@members.test", "Li")];
    let first = send(&exim, &mailer, letters.clone(), drop).0.unwrap();
    assert_eq!(first, Summary { sent: 1, deferred: 1, ..Summary::default() });
    // The mailbox is emptied only after the second run has been refused once too.
    let second = send(&exim, &mailer, letters, |_| fs::write(exim.path("emptied"), "").unwrap());
    assert_eq!(second.0.unwrap(), Summary { sent: 1, sent_before: 1, ..Summary::default() });
    assert_eq!(exim.delivered().len(), 2);
}

#[test]
fn a_fault_of_the_sender_stops_the_run_and_blames_no_address() {
    let exim = Exim::start(&[]);
    let mistyped = Mailer::new(&settings(&exim), Some("wrong horse")).unwrap();
    let (result, for_post) = send(&exim, &mistyped, members(60), drop);
    assert!(matches!(result, Err(Error::SignIn(_))) && for_post.is_empty(), "{result:?}");

    let nameless = mailer(&Settings { user: None, ..settings(&exim) });
    let (result, for_post) = send(&exim, &nameless, members(60), drop);
    assert!(matches!(result, Err(Error::Refused(_))) && for_post.is_empty(), "{result:?}");

    let mailer = mailer(&settings(&exim));
    let spam = members(60).map(|it| letter(&it.address, "lottery"));
    let (result, for_post) = send(&exim, &mailer, spam, drop);
    assert!(matches!(result, Err(Error::Refused(_))) && for_post.is_empty(), "{result:?}");

    let use_up_quota = |_| fs::write(exim.path("quota"), "").unwrap();
    let (result, for_post) = send(&exim, &mailer, members(60), use_up_quota);
    assert!(matches!(result, Err(Error::Refused(_))) && for_post.is_empty(), "{result:?}");

    fs::remove_file(exim.path("quota")).unwrap();
    let with_one_spam = [letter("bo@members.test", "lottery")].into_iter().chain(members(60));
    assert_eq!(send(&exim, &mailer, with_one_spam, drop).0.unwrap().deferred, 1);
    assert_eq!(all_have_their_codes(&exim, 60), 60);
}

#[test]
fn many_refused_texts_that_are_scattered_over_the_list_stop_no_run() {
    let exim = Exim::start(&[]);
    let mailer = mailer(&Settings { connections: 1.try_into().ok(), ..settings(&exim) });
    let mailer = mailer.with_pauses(vec![Duration::ZERO]);
    for _ in 0..2 {
        let letters = members(51).flat_map(|it| [letter(&it.address, "lottery"), it]);
        assert_eq!(send(&exim, &mailer, letters, drop).0.unwrap().deferred, 51);
    }
    assert_eq!(all_have_their_codes(&exim, 51), 51);
}

#[test]
fn a_server_that_dies_stops_the_run_and_blames_no_address() {
    let exim = Exim::start(&[]);
    let kill_at_ten = |settled| {
        if settled == 10 {
            exim.kill()
        }
    };
    let (result, for_post) = send(&exim, &mailer(&settings(&exim)), members(100), kill_at_ten);
    assert!(result.is_err() && for_post.is_empty(), "{result:?}");
    let recorded = fs::metadata(exim.path("outbox")).unwrap().len() as usize / 16;
    assert!((10..=exim.log().matches(" <= ").count()).contains(&recorded));
}

#[test]
fn after_a_kill_nobody_is_missed_and_only_mails_in_flight_go_twice() {
    const NAME: &str = "after_a_kill_nobody_is_missed_and_only_mails_in_flight_go_twice";
    const MEMBERS: usize = 200;
    if let Ok(port) = env::var("SEND_TO_PORT") {
        let mailer = mailer(&settings_at(port.parse().unwrap(), Path::new(".")));
        // The last letter never comes, so that this process is still running when it is killed.
        let letters = members(MEMBERS - 1).chain(std::iter::from_fn(|| {
            wait_until("this process is killed", || false);
            None
        }));
        let outbox = Outbox::open(Path::new("outbox")).unwrap();
        panic!("{:?}", mailer.send_all(&template(), &outbox, letters, &|| false, |_, _| ()));
    }
    let exim = Exim::start(&[]);
    let kills = [20, 70, 120];
    for taken in kills {
        let mut sender = Command::new(env::current_exe().unwrap());
        sender.arg(NAME).env("SEND_TO_PORT", exim.port.to_string()).current_dir(exim.path(""));
        let mut sender = sender.spawn().unwrap();
        wait_until("enough is sent", || exim.log().matches(" <= ").count() >= taken);
        sender.kill().unwrap();
        sender.wait().unwrap();
    }
    send(&exim, &mailer(&settings(&exim)), members(MEMBERS), drop).0.unwrap();
    let twice = all_have_their_codes(&exim, MEMBERS) - MEMBERS;
    assert!(twice <= kills.len() * usize::from(CONNECTIONS), "{twice}");
}

#[test]
fn a_stopped_run_goes_on_and_a_torn_outbox_costs_one_mail() {
    let exim = Exim::start(&[]);
    let mailer = mailer(&settings(&exim));
    let has_sent = AtomicBool::new(false);
    let should_stop = &|| has_sent.load(SeqCst);
    let stopped = mailer.send_all(&template(), &outbox(&exim), members(20), should_stop, |_, _| {
        assert!(matches!(Outbox::open(&exim.path("outbox")), Err(Error::Busy)));
        has_sent.store(true, SeqCst);
    });
    assert!(matches!(stopped, Err(Error::Stopped)));
    let whole = fs::read(exim.path("outbox")).unwrap();
    fs::write(exim.path("outbox"), &whole[..whole.len() - 5]).unwrap();
    send(&exim, &mailer, members(20), drop).0.unwrap();
    assert_eq!(send(&exim, &mailer, members(20), drop).0.unwrap().sent_before, 20);
    assert_eq!(all_have_their_codes(&exim, 20), 21);
}

#[test]
fn the_rate_holds_over_all_connections() {
    let exim = Exim::start(&[]);
    let mailer = mailer(&Settings { per_minute: 600.try_into().ok(), ..settings(&exim) });
    let start = Instant::now();
    let is_paced = |settled| assert!(start.elapsed().as_millis() >= 100 * (settled as u128 - 1));
    assert_eq!(send(&exim, &mailer, members(15), is_paced).0.unwrap().sent, 15);
}

#[test]
fn a_members_text_stays_text() {
    let exim = Exim::start(&[]);
    let long = "é".repeat(3000);
    let names = [
        "Bo\r\nBcc: thief@members.test",
        "Bo\n.\nMAIL FROM:<a@union.test>",
        "\"Bo\" <thief@members.test>, \\",
        "{{ code }} <b>&amp;",
        "Zoë 李 =3D",
        &long,
    ];
    let letters = members(names.len()).zip(names).map(|(it, name)| letter(&it.address, name));
    send(&exim, &mailer(&settings(&exim)), letters, drop).0.unwrap();
    assert_eq!(all_have_their_codes(&exim, names.len()), names.len());
    for ((to, mail), name) in exim.delivered().iter().zip(names) {
        let line = Vec::from_iter(name.split_whitespace()).join(" ");
        let recipients = Vec::from_iter(mail.to().unwrap().iter());
        assert!(recipients.len() == 1 && mail.bcc().is_none());
        assert_eq!(recipients[0].address(), Some(&**to));
        let cut = |text: &str| String::from_iter(text.chars().take(200));
        assert_eq!(recipients[0].name().unwrap(), cut(&line));
        assert_eq!(mail.subject().unwrap(), cut(&format!("For {line}")));
        assert!(
            mail.body_text(0).unwrap().starts_with(&format!("Dear {},", name.replace('\r', "")))
        );
    }
}

#[test]
fn a_wrong_template_says_where() {
    assert!(Template::parse("Dear member,\n\nvote.").is_err());
    let template = Template::parse("Subject: Vote\r\n\r\nDear member,\r\n{{ cdoe }}").unwrap();
    let error = template.render(&context! { code => "secret" }).unwrap_err().to_string();
    assert!(error.contains("body:4") && !error.contains("secret"), "{error}");
}

#[test]
#[ignore = "a benchmark"]
fn a_hundred_thousand_mails() {
    let exim = Exim::start(&[]);
    let mailer = mailer(&Settings { connections: 8.try_into().ok(), ..settings(&exim) });
    let start = Instant::now();
    let summary = send(&exim, &mailer, members(100_000), drop).0.unwrap();
    println!("The server took {} mails in {:.0?}.", summary.sent, start.elapsed());
    assert_eq!(exim.log().matches(" <= ").count(), 100_000);
}

#[test]
fn a_mailbox_that_a_relay_does_not_know_for_now_stops_no_run() {
    let exim = Exim::start(&[]);
    let letters = [letter("softly-unlisted@members.test", "Bo"), letter("li@members.test", "Li")];
    let summary = send(&exim, &mailer(&settings(&exim)), letters, drop).0.unwrap();
    assert_eq!(summary, Summary { sent: 1, deferred: 1, ..Summary::default() });
}

#[test]
fn no_number_or_kind_of_bad_addresses_at_the_top_of_a_list_stops_a_run() {
    let exim = Exim::start(&[]);
    let mailer = mailer(&settings(&exim));
    let kinds = |at| {
        [
            format!("m{at}@dead.test"),
            format!("gone{at}@members.test"),
            format!("dropped{at}@members.test"),
        ]
    };
    let bad = BTreeSet::from_iter((0..20).flat_map(kinds));
    let letters =
        Vec::from_iter(bad.iter().map(|address| letter(address, "Bo")).chain(members(10)));
    mailer.compare_with(letters.iter().step_by(7).map(|it| &*it.address));
    let (summary, for_post) = send(&exim, &mailer, letters, drop);
    assert_eq!((summary.unwrap().sent, for_post), (10, bad));
}

#[test]
fn a_quota_that_spares_some_members_domains_blames_no_other_member() {
    let exim = Exim::start(&[]);
    let letters = |count| {
        ["a@union.test", "b@branch.test"]
            .map(|it| letter(it, "Bo"))
            .into_iter()
            .chain(members(count))
    };
    send(&exim, &mailer(&settings(&exim)), letters(3), drop).0.unwrap();
    fs::write(exim.path("outside-quota"), "").unwrap();
    let summary = send(&exim, &mailer(&settings(&exim)), letters(8), drop).0.unwrap();
    assert_eq!(summary, Summary { sent_before: 5, deferred: 5, ..Summary::default() });
}

#[test]
fn a_letter_that_a_desk_sends_during_a_run_does_not_go_again() {
    let exim = Exim::start(&[]);
    let mailer = mailer(&Settings { connections: 1.try_into().ok(), ..settings(&exim) });
    let resend = |settled| {
        if settled == 1 {
            let outbox = Outbox::beside_any_run(&exim.path("outbox")).unwrap();
            mailer.send_one(&template(), &members(3).last().unwrap(), Some(&outbox)).unwrap();
        }
    };
    assert_eq!(send(&exim, &mailer, members(3), resend).0.unwrap().sent_before, 1);
    assert_eq!(all_have_their_codes(&exim, 3), 3);
}

#[test]
fn a_domain_with_accents_goes_in_its_ascii_form() {
    let exim = Exim::start(&[]);
    send(&exim, &mailer(&settings(&exim)), [letter("bo@blåbær.test", "Bo")], drop).0.unwrap();
    assert_eq!(exim.delivered()[0].0, "bo@xn--blbr-roah.test");
}
