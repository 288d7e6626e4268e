//! The guide's steps for a lost letter, a late member and a second issuer.

use serde_json::{Value, json};

use crate::{
    federation::{Federation, propose_from, write_plan},
    guide::{Desk, block, cell},
};

/// Chen loses a letter, Dara leaves and Eve joins. Ada has voted. Chen and Eve then vote as Ada did.
pub fn change_the_roll(organiser: &Desk, members: &mut [Desk]) {
    assert!(organiser.follow("look-up").contains("0315 has not voted"));
    let said = organiser.follow("reissue");
    assert!(members[2].expect(3, block("step=vote")).contains("has been replaced"));
    members[2].set("LINK", after(&said, "Code"));
    members[2].follow("vote");
    assert!(organiser.expect(3, block("step=reissue-again")).contains("a ballot was cast"));
    assert!(organiser.follow("look-up").contains("0315 has voted"));

    organiser.follow("revoke");
    assert!(members[3].expect(3, block("step=vote")).contains("has been revoked"));
    assert!(organiser.expect(3, "parmix issuer add 2207").contains("is on the roll already"));
    organiser.write("late.csv", block("file=late.csv"));
    organiser.follow("add");
    let late = organiser.read("late-letters/credentials.csv");
    let link = cell(&late, 0, "link");
    assert!(organiser.read("late-letters/letters-00001.html").contains("Eve"));
    assert!(organiser.expect(0, "parmix issuer add 3120").contains("done BEFORE"));
    members[3].set("LINK", link);
    members[3].follow("vote");
    organiser.expect(0, "cp -r late-letters more-letters");
    assert!(organiser.answer(0, "forget", "yes").contains("Keep issuer.secret"));
    organiser.expect(0, "test ! -e late-letters -a ! -e more-letters -a -e issuer.secret");
    organiser.expect(0, "parmix issuer reissue 2207 --out lost-letters");
}

/// After the result of that round.
pub fn count_and_destroy(organiser: &Desk) {
    let result: Value = organiser.read("result/result.json").parse().unwrap();
    assert_eq!(result["changes"], json!({"reissued": [2], "added": 1, "revoked": 1, "inputs": 2}));
    assert!(organiser.expect(0, "parmix result record").contains("2  credentials reissued by"));
    organiser.answer(4, "forget", "no");
    organiser.expect(0, "test -e issuer.secret");
    organiser.answer(0, "forget", "yes");
    organiser.expect(
        0,
        "test -z \"$(find . -name '*.secret' -o -name '*credentials*' -o -name '*letters*' -o -name roll.map)\"",
    );
}

#[test]
fn with_two_issuers_neither_can_vote_for_a_member_or_make_one_up() {
    let mut federation = Federation::set_up();
    let (mut first, mut second) = (federation.new_round("vote"), federation.desk("second"));
    write_plan(&first, toml::toml! { second_issuer = "The scrutineers" });
    assert!(first.follow("propose").contains("to the second issuer"));
    assert!(first.expect(1, block("step=second-issuer")).contains("the first issuer's folder"));
    for file in ["for-second-issuer.secret", "round.toml"] {
        first.send(file, &second, file);
    }
    second.write("members.csv", &block("file=members.csv").replace("1890", "1891"));
    assert!(second.expect(1, block("step=second-issuer")).contains("do not hold the same ids"));
    second.write("members.csv", block("file=members.csv"));
    second.follow("second-issuer");
    ["roll.bin", "roll.json"].into_iter().for_each(|file| second.send(file, &first, file));

    propose_from(&mut first);
    federation.approve(&first, 0..5);
    let mut ada = federation.members(&first, 0..5).remove(0);
    ["register.json", "manifest.json"].into_iter().for_each(|file| first.send(file, &second, file));
    second.follow("invite");
    let letters = second.read("letters/credentials.csv");
    let code = cell(&letters, 0, "code");
    assert!(ada.expect(1, block("step=vote")).contains("also need the code from The scrutineers"));

    let vote = r#"parmix submit "$LINK" --and "$OTHER" --manifest manifest.json --answer No --answer "" --answer """#;
    ada.set("OTHER", after(&first.expect(0, "parmix issuer reissue 1041"), "Code"));
    assert!(ada.expect(1, vote).contains("also need the code"));
    ada.set("LINK", ada.get("OTHER").to_owned());
    ada.set("OTHER", code);
    ada.expect(0, vote);

    assert!(first.follow("revoke").contains("until the other issuer does the same"));
    second.wait_for("parmix issuer revoke 1890 | grep 'is revoked$'");
    assert!(
        second.expect(3, "parmix issuer add 3120 --number 0").contains("the first issuer must add")
    );
    assert!(
        second.expect(3, "parmix issuer add 3120 --number 4").contains("the first issuer must add")
    );
    let added: Value = first.expect(0, "parmix issuer add 3120 --json").parse().unwrap();
    second.set("NUMBER", &added["voter_number"]);
    second.wait_for(block("step=add-second").trim());
    assert!(second.follow("add-second").contains("done BEFORE"));

    federation.skip_an_hour();
    first.follow("finish");
    let result: Value = first.read("result/result.json").parse().unwrap();
    assert_eq!(
        result["changes"],
        json!({"reissued": [1, 0], "added": 1, "revoked": 1, "inputs": 1})
    );
}

#[test]
fn an_issuer_whose_keys_were_swapped_on_the_roll_sends_no_letters() {
    let federation = Federation::set_up();
    let mut organiser = federation.new_round("vote");
    write_plan(&organiser, toml::Table::new());
    organiser.answer(4, "propose", "no");
    organiser.expect(0, "dd if=roll.bin of=roll.bin bs=32 count=1 seek=3 conv=notrunc");
    propose_from(&mut organiser);
    assert!(organiser.expect(1, "parmix invite --unapproved").contains("changed your keys"));
    organiser.expect(0, "test ! -e letters");
}

/// The rest of the line that begins with `label`.
fn after<'a>(said: &'a str, label: &str) -> &'a str {
    said.lines().find_map(|line| line.trim().strip_prefix(label)).unwrap().trim()
}
