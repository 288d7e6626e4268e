//! Codes and reminders go through a real mail server, and members vote with what it delivered.

#[allow(dead_code, reason = "the mail crate's own tests use the rest")]
#[path = "../../../mail/tests/sending/exim.rs"]
mod exim;

use std::{collections::BTreeMap, fs};

use exim::{Exim, PASSWORD};
use parmix_office::{
    Folder,
    help_desk::{self, Change, Directory, Outcome},
};

use crate::{
    federation::Federation,
    guide::{Desk, block},
    office::{
        abort, await_all_servers, correct, invited_vote_with_two_issuers, issuer, links, list_of,
        merged, new_vote, open, propose, start, started_vote, usual_members, votes,
    },
    series::convene,
};

/// Takes the mails that have come since the last call, by the part of their address before the @.
fn collect(exim: &Exim) -> BTreeMap<String, String> {
    let mut bodies = BTreeMap::new();
    for (to, mail) in exim.delivered() {
        let name = to.split('@').next().unwrap().to_owned();
        assert!(
            bodies.insert(name, mail.body_text(0).unwrap().into()).is_none(),
            "two went to {to}"
        );
    }
    fs::remove_dir_all(exim.path("delivered")).ok();
    bodies
}

fn codes(desk: &Desk, folder: &str) -> BTreeMap<String, String> {
    merged(desk, folder, "code")
}

fn code(said: &serde_json::Value) -> &str {
    said["code"].as_str().unwrap()
}

fn votes_by(desk: &Desk, code: &str) -> bool {
    votes(desk, &[&format!("{code} --manifest manifest.json")])
}

fn write_settings(organiser: &Desk, exim: &Exim) {
    let mut settings: toml::Table = block("file=mail.toml").parse().unwrap();
    let (port, authority) = (exim.port, exim.path("authority.pem").display().to_string());
    settings.extend(toml::toml! { server = "localhost" port = port certificates = authority });
    organiser.write("mail.toml", &settings.to_string());
}

/// Gives the usual members addresses, of which the last two are bad, and the desk a mail server.
fn set_up(desk: &mut Desk, exim: &Exim) {
    let list = desk.read("members.csv");
    let rows = list.lines().map(|row| match row.split(',').next().unwrap() {
        "id" => format!("{row},email\n"),
        "9" => format!("{row},gone@members.test\n"),
        "10" => format!("{row},=A1\n"),
        id => format!("{row},{id}@members.test\n"),
    });
    desk.write("members.csv", &String::from_iter(rows));
    write_settings(desk, exim);
    desk.set("PARMIX_MAIL_PASSWORD", PASSWORD);
}

#[test]
fn codes_and_reminders_reach_just_those_who_need_them_and_void_no_letter() {
    let (exim, (federation, mut organiser)) = (Exim::start(&[]), started_vote(toml::Table::new()));
    set_up(&mut organiser, &exim);
    organiser.follow("invite");

    organiser.set("PARMIX_MAIL_PASSWORD", "wrong");
    assert!(organiser.expect(1, "parmix mail").contains("refused the user or the password"));
    organiser.set("PARMIX_MAIL_PASSWORD", PASSWORD);
    organiser.write("mail.txt", "Subject: Vote\n\nDear {{ name }}, please vote.");
    assert!(organiser.expect(1, "parmix mail").contains("nobody could vote by it"));
    organiser.expect(0, "parmix mail --show-template > mail.txt");

    organiser.follow("mail");
    let (mails, letters) = (collect(&exim), codes(&organiser, "letters"));
    assert!(mails.keys().eq(["1", "2", "3", "4", "5", "6", "7", "8", "you"]));
    for (to, body) in &mails {
        assert!(letters.iter().all(|(id, code)| body.contains(code) == (id == to)), "{body}");
        assert!(body.contains("https://vote.example.org/ ") && !body.contains('#'), "{body}");
    }
    let by_post = codes(&organiser, "letters-by-post");
    assert!(
        by_post.keys().eq(["10", "9"]) && by_post.iter().all(|(id, code)| letters[id] == *code)
    );
    assert!(
        organiser.read("not-mailed.csv").contains("10,Member 10,'=A1,post,not an email address")
    );
    organiser.write("members.csv", &organiser.read("members.csv").replace("gone@", "9@"));
    organiser.answer(0, "import", "yes");
    organiser.expect(0, "parmix mail");
    assert!(collect(&exim).keys().eq(["9"]));

    open(&federation);
    assert!(votes_by(&organiser, &letters["1"]));
    issuer(&organiser, 0, "revoke 2");
    issuer(&organiser, 0, "paper 3");
    let reissued = issuer(&organiser, 0, "reissue 4");
    let moved = issuer(&organiser, 0, "move 5 --to Isles");
    await_all_servers(&federation);
    organiser.follow("remind");
    organiser.follow("remind");
    let reminders = collect(&exim);
    assert!(reminders.keys().eq(["4", "5", "6", "7", "8", "9"]));
    for (id, code) in [("4", code(&reissued)), ("5", code(&moved)), ("6", &letters["6"])] {
        assert!(reminders[id].contains(code), "{}", reminders[id]);
    }
    assert!(votes_by(&organiser, &letters["6"]));

    assert!(organiser.expect(1, "parmix mail --again 7 2").contains("has no vote"));
    assert!(!organiser.expect(0, "parmix mail --again 7").contains(&letters["7"]));
    assert!(collect(&exim)["7"].contains(&letters["7"]));

    organiser.answer(0, "forget", "yes");
    organiser.expect(0, "test ! -e letters-by-post && parmix mail --reminder 2");
    let reminders = collect(&exim);
    assert!(reminders.keys().eq(["4", "5", "7", "8", "9"]));
    assert!(
        reminders["4"].contains(code(&reissued)) && reminders["7"].contains("sent you earlier")
    );
}

#[test]
fn a_clerk_resends_the_code_in_force_only_to_the_address_on_file() {
    let (exim, mut federation) = (Exim::start(&[]), Federation::set_up_with("http", ""));
    let mut organiser = new_vote(&federation, "vote", toml::Table::new());
    organiser.expect(0, "sed -i '1s/$/,email/; 2s/$/,old@members.test/; 3,$s/$/,/' members.csv");
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    organiser.follow("invite");
    write_settings(&organiser, &exim);
    let (folder, letters) = (&Folder::silent(&organiser.dir), codes(&organiser, "letters"));
    let directory = Directory::load(folder).unwrap();
    let resend = |id| help_desk::resend(folder, "Ann", id, Some(PASSWORD)).unwrap();

    let cells = [("email".into(), "new@members.test".into())].into();
    let asked =
        help_desk::request(folder, &directory, "Ann", Change::Address { id: "1".into(), cells });
    assert_eq!(resend("1"), Outcome::Done);
    assert!(collect(&exim)["old"].contains(&letters["1"]));
    help_desk::confirm(folder, "Bo", asked.unwrap().ticket).unwrap();
    let reissued = issuer(&organiser, 0, "reissue 1");
    issuer(&organiser, 0, "revoke 4");
    await_all_servers(&federation);
    assert_eq!(resend("1"), Outcome::Done);
    assert!(collect(&exim)["new"].contains(code(&reissued)));

    assert_eq!(["2", "3"].map(resend), [Outcome::ForPost, Outcome::ForPost]);
    assert!(matches!(resend("4"), Outcome::Refused { .. }));
    let post = organiser.expect(0, "cat letters-by-post-*/credentials.csv");
    assert!(letters.iter().all(|(id, code)| post.contains(code) == (id == "2" || id == "3")));
    assert_eq!(organiser.read("acts.log").matches(r#""resend","step":"done""#).count(), 4);
    organiser.answer(0, "forget", "yes");
    organiser.expect(2, "ls -d letters-by-post-*");
}

#[test]
fn a_second_issuer_mails_its_own_half_and_a_late_member_gets_theirs() {
    let (exim, (federation, first, mut second)) =
        (Exim::start(&[]), invited_vote_with_two_issuers(toml::Table::new()));
    set_up(&mut second, &exim);
    second.answer(0, "import", "yes");
    for desk in [&first, &second] {
        desk.write("late.csv", "id,name,region,email\n11,Member 11,North,late@members.test\n");
        desk.expect(0, "parmix issuer add --list late.csv --out late");
    }
    issuer(&second, 0, "revoke 2");
    await_all_servers(&federation);
    assert!(!second.expect(0, "parmix mail").contains("no row on file"));
    let mails = collect(&exim);
    assert!(mails.keys().eq(["1", "3", "4", "5", "6", "7", "8", "late"]));
    assert!(
        mails["late"].contains(&codes(&second, "late")["11"])
            && !mails["late"].contains("replaces")
    );
    assert!(mails["1"].contains(&codes(&second, "letters")["1"]));
    assert!(
        mails["1"].contains("The scrutineers invites")
            && mails["1"].contains("You also need the code")
    );
}

#[test]
fn mail_follows_the_latest_mend_of_an_added_member_s_address() {
    let (exim, (federation, mut organiser)) = (Exim::start(&[]), started_vote(toml::Table::new()));
    set_up(&mut organiser, &exim);
    organiser.follow("invite");
    let add = |name: &str| {
        organiser.write("late.csv", &format!("id,region,email\n11,North,{name}@members.test\n"));
        issuer(&organiser, 0, "add --list late.csv");
        await_all_servers(&federation);
    };
    let goes_to = |name: &str| {
        organiser.expect(0, "parmix mail --again 11");
        assert_eq!(Vec::from_iter(collect(&exim).keys()), [name]);
    };
    add("typo");
    add("mended");
    goes_to("mended");
    organiser.expect(0, "echo 11,Eve,North,listed@members.test >> members.csv");
    // The desk and the list have both changed the mailbox that was added.
    assert!(organiser.answer(0, "import", "yes").contains("CONFLICTS"));
    organiser.expect(1, "parmix mail --again 11");
    organiser
        .expect(0, "cp members.csv right.csv && echo yes | parmix issuer import --list right.csv");
    add("mended");
    goes_to("listed");
    add("latest");
    assert!(organiser.expect(1, "parmix mail --again 11").contains("disagree"));
    organiser.expect(0, "parmix issuer amend 11 --set email=latest@members.test");
    goes_to("latest");
}

#[test]
fn a_meetings_codes_go_out_before_any_vote_is_called() {
    let (exim, federation) = (Exim::start(&[]), Federation::set_up());
    let mut organiser = federation.desk("organiser/congress");
    organiser.expect(0, &format!("cd ..\n{}", block("step=new-meeting")));
    organiser.write("members.csv", &list_of(&usual_members()));
    set_up(&mut organiser, &exim);
    convene(&federation, &organiser, block("file=meeting.toml").parse().unwrap());
    organiser.follow("invite");
    organiser.expect(0, "parmix mail");
    assert!(collect(&exim)["1"].contains(&codes(&organiser, "letters")["1"]));
    assert!(organiser.expect(1, "parmix mail --reminder 1").contains("no vote has been called"));
}

#[test]
fn only_the_organisers_choice_puts_a_secret_in_a_link_whatever_the_template() {
    let (exim, (_federation, mut organiser)) = (Exim::start(&[]), started_vote(toml::Table::new()));
    set_up(&mut organiser, &exim);
    organiser.follow("invite");
    organiser.write("mail.txt", "Subject: Vote\n\n{{ link }}");
    assert!(organiser.expect(1, "parmix mail --again 1").contains("one_click_links"));
    organiser.write("mail.txt", "Subject: Vote\n\n{{ link }} or {{ code }}");
    organiser.expect(0, "parmix mail --again 1");
    assert!(collect(&exim)["1"].starts_with("https://vote.example.org/ or "));
    organiser.expect(
        0,
        "rm mail.txt; echo 'one_click_links = true' >> mail.toml; parmix mail --again 1",
    );
    let (mail, letters) = (&collect(&exim)["1"], links(&organiser, "letters"));
    assert!(mail.contains(&letters["1"]) && mail.contains(&codes(&organiser, "letters")["1"]));
}

#[test]
fn letters_and_mails_follow_the_desk_a_correction_and_a_rerun() {
    let (exim, (mut federation, mut organiser)) =
        (Exim::start(&[]), started_vote(toml::Table::new()));
    set_up(&mut organiser, &exim);
    organiser.follow("invite");
    organiser.expect(0, "parmix mail");
    assert!(organiser.expect(1, block("step=tell-of-rerun")).contains("replaces no earlier round"));
    collect(&exim);
    let print = |organiser: &Desk, name: &str| {
        organiser.follow("invite");
        organiser.expect(0, &format!("grep -h -e '<address>' -e '<h1>' -e '<code>' {name}/*.html"))
    };

    let (first, reissued) = (codes(&organiser, "letters"), issuer(&organiser, 0, "reissue 1"));
    issuer(&organiser, 0, "revoke 2");
    let added = issuer(&organiser, 0, "add 11 --constituency North");
    organiser.expect(0, "parmix issuer amend 3 --set name=Mended");
    await_all_servers(&federation);
    let printed = print(&organiser, "letters");
    assert!(!printed.contains(&first["1"]) && !printed.contains(&first["2"]));
    for part in [code(&reissued), code(&added), &first["3"], "Mended"] {
        assert!(printed.contains(part), "{part}");
    }

    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    assert!(print(&organiser, "letters").contains("Annual,"));
    assert!(organiser.read("letters-by-post/letters-00001.html").contains("Annual,"));
    organiser.follow("tell-of-rerun");
    assert!(collect(&exim)["3"].contains("has been corrected"));

    open(&federation);
    assert!(votes_by(&organiser, &first["3"]));
    abort(&federation, &organiser);
    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    assert!(print(&organiser, "letters-by-post").contains("Annual,,"));
    organiser.follow("tell-of-rerun");
    organiser.follow("tell-of-rerun");
    let told = collect(&exim);
    assert!(told.keys().eq(["1", "3", "4", "5", "6", "7", "8"]));
    assert!(told["3"].contains("even if it was confirmed") && told["3"].contains(&first["3"]));
    assert!(organiser.read("not-told.csv").contains("Member 9"));
}
