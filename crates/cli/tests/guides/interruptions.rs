//! An issuer's command that fails, is cut short or meets another must leave every member with a code.

use std::fs;

use parmix_client::Credential;

use crate::{
    federation::Federation,
    guide::Desk,
    office::{
        await_all_servers, await_standing, invited_vote, issuer, links, new_vote, open, propose,
        resume, stall, start, votes,
    },
};

#[test]
fn a_reissue_whose_codes_were_not_delivered_gives_them_again_and_spends_no_more() {
    let (federation, organiser) = invited_vote(toml::toml! { reissues = 3 });
    organiser.expect(1, "parmix issuer reissue 1 2 > /dev/full");
    organiser.expect(0, "parmix issuer resume --out again");
    await_all_servers(&federation);
    let again = links(&organiser, "again");
    let newest = issuer(&organiser, 0, "reissue 1 --request second");
    open(&federation);
    assert!(!votes(&organiser, &[&again["1"]]));
    assert!(
        votes(&organiser, &[&again["2"]]) && votes(&organiser, &[newest["link"].as_str().unwrap()])
    );
}

#[test]
fn a_reissue_that_could_not_write_its_letters_voids_no_code() {
    let (federation, organiser) = invited_vote(toml::Table::new());
    organiser.expect(1, "trap '' XFSZ; ulimit -f 0; parmix issuer reissue 1 --out again");
    organiser.write(
        "letter.html",
        "{% for letter in letters %}{{ letter.nickname }}: {{ letter.code }}{% endfor %}",
    );
    organiser.expect(1, "parmix issuer reissue 2 --out again");
    organiser.expect(0, "test ! -e again -a ! -e .unfinished-letters");
    open(&federation);
    let letters = links(&organiser, "letters");
    assert!(votes(&organiser, &[&letters["1"]]) && votes(&organiser, &[&letters["2"]]));
}

#[test]
fn of_two_commands_with_one_folder_of_letters_the_second_changes_nothing() {
    let (federation, organiser) = invited_vote(toml::Table::new());
    // Both wait for the lock, which is let go once they have opened its file.
    let said = organiser.expect(
        0,
        r#"exec 9< issuer.secret; flock 9
           for id in 1 2; do
               parmix issuer reissue $id --out today 9<&- &
               until [[ $(readlink /proc/$!/exe) = */parmix ]]; do sleep 0.1; done
               until readlink /proc/$!/fd/* | grep issuer.secret; do sleep 0.1; done
           done
           flock -u 9; wait"#,
    );
    assert!(said.contains("today exists already"));
    let mut letters = links(&organiser, "letters");
    letters.extend(links(&organiser, "today"));
    open(&federation);
    assert!(votes(&organiser, &[&letters["1"]]) && votes(&organiser, &[&letters["2"]]));
}

#[test]
fn a_long_look_up_keeps_no_change_waiting() {
    let (_federation, organiser) = invited_vote(toml::Table::new());
    // Its lines are more than a pipe holds, so the look-up cannot end before they are read.
    organiser.expect(
        0,
        "(parmix issuer look-up $(seq 20000) || true) | {
             read -r
             flock --nonblock issuer.secret true
             parmix issuer add eve --unusual-id --constituency North --patience 500 --out late
             cat > /dev/null
         }",
    );
}

#[test]
fn a_command_that_waits_for_another_says_so() {
    let (_federation, organiser) = invited_vote(toml::Table::new());
    organiser.expect(
        0,
        "exec 9< issuer.secret; flock 9
         parmix issuer reissue 1 --out again --patience 500 9<&- 2> said &
         until grep -s 'Waiting for another parmix command' said; do sleep 0.1; done
         flock -u 9; wait $!",
    );
}

/// Builds `syncs.c`, and returns what to put before a command to load it.
fn watch_syncs(desk: &Desk) -> &'static str {
    desk.write("syncs.c", include_str!("syncs.c"));
    desk.expect(0, "cc -shared -fPIC -o syncs.so syncs.c");
    "LD_PRELOAD=./syncs.so"
}

#[test]
fn letters_and_their_folder_are_synced_before_a_reissue_is_confirmed() {
    let (_federation, organiser) = invited_vote(toml::toml! { printed_letters = false });
    let watch = watch_syncs(&organiser);
    let said = organiser.expect(0, &format!("{watch} parmix issuer reissue 1 --out again"));
    let mut lines = said.lines();
    for step in [
        "/.unfinished-letters/.unfinished-",
        "/.unfinished-letters without again",
        "/vote with again",
        "has a new credential",
    ] {
        assert!(lines.any(|line| line.contains(step)), "{step} is missing, or too early");
    }
}

#[test]
fn whichever_sync_fails_a_second_reissue_gives_a_code_and_spends_no_more() {
    let (federation, organiser) =
        invited_vote(toml::toml! { printed_letters = false reissues = 100 });
    let watch = watch_syncs(&organiser);
    let mut version = 0;
    for failing in 1.. {
        let reissue = format!("parmix issuer reissue 1 --request {failing} --out again-{failing}");
        let first = format!("FAILING_SYNC={failing} {watch} {reissue} || echo FAILED with $?");
        let said = organiser.expect(0, &first);
        await_all_servers(&federation);
        let was_confirmed = said.contains("has a new credential");
        let folder =
            if was_confirmed { format!("again-{failing}") } else { format!("more-{failing}") };
        if !was_confirmed {
            organiser
                .expect(0, &format!("parmix issuer reissue 1 --request {failing} --out {folder}"));
            await_all_servers(&federation);
        }
        let credential: Credential = links(&organiser, &folder)["1"].parse().unwrap();
        assert!(credential.version() == version + 1, "a reissue was lost with sync {failing}");
        version = credential.version();
        if !said.contains("FAILED with 1") {
            open(&federation);
            assert!(failing > 1 && votes(&organiser, &[&links(&organiser, &folder)["1"]]));
            return;
        }
    }
}

#[test]
fn a_damaged_key_or_map_makes_no_member_a_stranger() {
    let (_federation, organiser) = invited_vote(toml::Table::new());
    for file in ["issuer.secret", "pseudonyms.secret", "roll.map"] {
        let path = organiser.dir.join(file);
        let whole = fs::read(&path).unwrap();
        let mut damaged = whole.clone();
        *damaged.last_mut().unwrap() ^= 1;
        fs::write(&path, damaged).unwrap();
        assert!(organiser.expect(1, "parmix issuer add 1 --constituency Isles").contains(file));
        fs::write(&path, whole).unwrap();
    }
    issuer(&organiser, 3, "add 1 --constituency Isles");
}

#[test]
fn after_the_seal_a_repeat_gives_the_same_answer_and_the_roll_can_change_for_later_rounds() {
    let (federation, organiser) = invited_vote(toml::toml! { open = "in 0s" reissues = 10 });
    await_standing(&federation, &organiser, "open");
    let made =
        ["revoke 5", "add eve --unusual-id --constituency North", "reissue 1 --request lost"];
    let before = made.map(|command| issuer(&organiser, 0, &format!("{command} --patience 500")));
    federation.skip_an_hour();
    for body in &federation.bodies[..4] {
        body.wait_for(r#"curl "$AT/v1/members/4294967295" | grep '"closed"'"#);
    }
    for (command, before) in made.into_iter().zip(before) {
        let said = issuer(&organiser, 0, command);
        assert!(said["state"] == before["state"] && said["code"] == before["code"], "{said}");
    }
    for command in
        ["add eve --unusual-id --constituency Isles", "add 3 --constituency North", "paper 6"]
    {
        assert_eq!(issuer(&organiser, 3, command)["state"], "refused");
    }
    issuer(&organiser, 0, "revoke 6");
    issuer(&organiser, 0, "reissue 2 --out later");
    assert!(organiser.read("later/letters-00001.html").contains("the opening of each round"));
}

#[test]
fn invite_gives_the_same_letters_until_forget_has_begun() {
    let federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::Table::new());
    propose(&mut organiser, 0, "");
    organiser.expect(0, "parmix invite --unapproved");
    let letters = links(&organiser, "letters");
    organiser.expect(0, "parmix invite --unapproved");
    assert_eq!(links(&organiser, "letters"), letters);

    // This is how `forget` leaves the secret, just before it removes it.
    organiser.expect(0, "head -c 64 /dev/zero > letters.secret");
    assert!(organiser.expect(0, "parmix invite --unapproved").contains("secret is destroyed"));
}

#[test]
fn forget_destroys_the_drafts_that_a_killed_command_left() {
    let (_federation, organiser) = invited_vote(toml::Table::new());
    organiser.expect(
        0,
        "mkdir .unfinished-letters && touch .unfinished-letters/.unfinished-1 .unfinished-2",
    );
    organiser.answer(0, "forget", "yes");
    organiser.expect(0, r#"test -z "$(find . -name '.unfinished*')""#);
}

#[test]
fn a_list_that_failed_for_some_is_finished_and_its_next_reissue_gives_new_codes() {
    let (federation, organiser) = invited_vote(toml::toml! { reissues = 4 });
    organiser.expect(3, "parmix issuer reissue 1 2 eve --out first");
    let first = links(&organiser, "first");
    assert!(organiser.expect(0, "parmix issuer resume").contains("Nothing is unfinished"));
    organiser.expect(3, "parmix issuer reissue 2 eve --out second");
    let second = links(&organiser, "second");
    organiser.expect(3, "parmix issuer reissue 2 eve --out third");
    let third = links(&organiser, "third");
    open(&federation);
    assert!(votes(&organiser, &[&first["1"]]) && !votes(&organiser, &[&first["2"]]));
    assert!(!votes(&organiser, &[&second["2"]]) && votes(&organiser, &[&third["2"]]));
}

#[test]
fn a_secret_from_before_an_addition_gives_no_second_vote() {
    let (federation, organiser) = invited_vote(toml::Table::new());
    organiser.expect(0, "cp issuer.secret backup && parmix issuer revoke 3");
    await_all_servers(&federation);
    let eve = issuer(&organiser, 0, "add eve --unusual-id --constituency North");
    issuer(&organiser, 0, "add 3 --constituency Isles");
    open(&federation);
    assert!(votes(&organiser, &[eve["link"].as_str().unwrap()]));
    await_all_servers(&federation);

    organiser.expect(0, "cp backup issuer.secret");
    assert_eq!(issuer(&organiser, 0, "look-up eve")["state"], "voted");
    assert_eq!(issuer(&organiser, 0, "look-up 3")["state"], "not-voted");
    issuer(&organiser, 3, "add eve --unusual-id --constituency Isles");
    issuer(&organiser, 3, "add 3 --constituency North");
    issuer(&organiser, 0, "add fay --unusual-id --constituency North");
    issuer(&organiser, 0, "reissue 3");
}

#[test]
fn a_round_goes_on_with_the_federation_s_folder_from_before_it() {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::Table::new());
    organiser.expect(0, "cp -r ../federation ../backup");
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    for command in ["invite", "propose"] {
        organiser.expect(
            0,
            &format!("rm -r ../federation && cp -r ../backup ../federation && parmix {command}"),
        );
    }
    let copy = "cp -r . ../copy && cd ../copy && rm manifest.json && rm letters.for";
    organiser.expect(0, copy);
    // That copy knows of no letters. Its correction must leave them valid.
    let said = organiser.expect(
        0,
        "cd ../copy && echo yes | parmix propose && cmp register.json ../vote/register.json",
    );
    assert!(said.contains("This replaces") && said.contains("Any letters stay valid"), "{said}");
}

#[test]
fn additions_that_were_cut_short_do_not_slow_the_next_list() {
    let (mut federation, organiser) = invited_vote(toml::toml! { late_members = 1000 });
    let add = |first: u32, region: &str| {
        format!("parmix issuer add $(seq {first} {}) --constituency {region}", first + 399)
    };
    stall(&mut federation);
    organiser.expect(4, &(add(1000, "North") + " --patience 2 > /dev/null"));
    resume(&mut federation);
    organiser.expect(0, &(add(1000, "North") + " --patience 500 > /dev/null"));
    await_all_servers(&federation);
    organiser.expect(0, &format!("timeout 120 {} > /dev/null", add(2000, "Isles")));
}
