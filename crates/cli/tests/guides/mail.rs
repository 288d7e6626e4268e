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
        await_all_servers, invited_vote_with_two_issuers, issuer, link, links, list_of, new_vote,
        open, propose, start, started_vote, usual_members, votes,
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
    let (mails, letters) = (collect(&exim), links(&organiser, "letters"));
    assert!(mails.keys().eq(["1", "2", "3", "4", "5", "6", "7", "8", "you"]));
    for (to, body) in &mails {
        assert!(letters.iter().all(|(id, link)| body.contains(link) == (id == to)), "{body}");
    }
    let by_post = links(&organiser, "letters-by-post");
    assert!(
        by_post.keys().eq(["10", "9"]) && by_post.iter().all(|(id, link)| letters[id] == *link)
    );
    assert!(
        organiser.read("not-mailed.csv").contains("10,Member 10,'=A1,post,not an email address")
    );
    organiser.write("members.csv", &organiser.read("members.csv").replace("gone@", "9@"));
    organiser.answer(0, "import", "yes");
    organiser.expect(0, "parmix mail");
    assert!(collect(&exim).keys().eq(["9"]));

    open(&federation);
    assert!(votes(&organiser, &[&letters["1"]]));
    issuer(&organiser, 0, "revoke 2");
    issuer(&organiser, 0, "paper 3");
    let reissued = issuer(&organiser, 0, "reissue 4");
    let moved = issuer(&organiser, 0, "move 5 --to Isles");
    await_all_servers(&federation);
    organiser.follow("remind");
    organiser.follow("remind");
    let reminders = collect(&exim);
    assert!(reminders.keys().eq(["4", "5", "6", "7", "8", "9"]));
    for (id, link) in [("4", link(&reissued)), ("5", link(&moved)), ("6", &letters["6"])] {
        assert!(reminders[id].contains(link), "{}", reminders[id]);
    }
    assert!(votes(&organiser, &[&letters["6"]]));

    assert!(organiser.expect(1, "parmix mail --again 7 2").contains("has no vote"));
    assert!(!organiser.expect(0, "parmix mail --again 7").contains(&letters["7"]));
    assert!(collect(&exim)["7"].contains(&letters["7"]));

    organiser.answer(0, "forget", "yes");
    organiser.expect(0, "test ! -e letters-by-post && parmix mail --reminder 2");
    let reminders = collect(&exim);
    assert!(reminders.keys().eq(["4", "5", "7", "8", "9"]));
    assert!(
        reminders["4"].contains(link(&reissued)) && reminders["7"].contains("sent you earlier")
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
    let (folder, letters) = (&Folder::silent(&organiser.dir), links(&organiser, "letters"));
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
    assert!(collect(&exim)["new"].contains(link(&reissued)));

    assert_eq!(["2", "3"].map(resend), [Outcome::ForPost, Outcome::ForPost]);
    assert!(matches!(resend("4"), Outcome::Refused { .. }));
    let post = organiser.expect(0, "cat letters-by-post-*/credentials.csv");
    assert!(letters.iter().all(|(id, link)| post.contains(link) == (id == "2" || id == "3")));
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
        mails["late"].contains(&links(&second, "late")["11"])
            && !mails["late"].contains("replaces")
    );
    assert!(mails["1"].contains(&links(&second, "letters")["1"]));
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
    organiser.answer(0, "import", "yes");
    add("mended");
    goes_to("listed");
    add("latest");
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
    assert!(collect(&exim)["1"].contains(&links(&organiser, "letters")["1"]));
    assert!(organiser.expect(1, "parmix mail --reminder 1").contains("no vote has been called"));
}
