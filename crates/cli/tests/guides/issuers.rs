//! The guide's steps for a lost letter, a late member and a second issuer.

use serde_json::{Value, json};

use crate::{
    federation::Federation,
    guide::{Desk, block},
};

/// Chen loses a letter, Dara leaves and Eve joins. Ada has voted. Chen and Eve then vote as Ada did.
pub fn change_the_roll(organiser: &Desk, members: &mut [Desk]) {
    assert!(organiser.follow("look-up").contains("0315 has not voted"));
    let said = organiser.follow("reissue");
    assert!(members[2].expect(3, block("step=vote")).contains("has been replaced"));
    members[2].set("LINK", after(&said, "Code"));
    members[2].follow("vote");
    assert!(organiser.expect(3, "parmix issuer reissue 0315").contains("a ballot was cast"));
    assert!(organiser.follow("look-up").contains("0315 has voted"));

    organiser.follow("revoke");
    assert!(members[3].expect(3, block("step=vote")).contains("has been revoked"));
    assert!(organiser.expect(3, "parmix issuer add 2207").contains("is on the roll already"));
    organiser.write("late.csv", block("file=late.csv"));
    organiser.follow("add");
    let late = organiser.read("late-credentials.csv");
    let link = late.lines().last().unwrap().rsplit(',').nth(3).unwrap();
    assert!(organiser.read("late-letters/letters-00001.html").contains("Eve"));
    assert_eq!(after(&organiser.expect(0, "parmix issuer add 3120"), "Link"), link);
    members[3].set("LINK", link);
    members[3].follow("vote");
    assert!(organiser.expect(1, block("step=retire-issuer")).contains("wait for the result"));
}

/// After the result of that round.
pub fn count_and_destroy(organiser: &Desk) {
    let result: Value = organiser.read("result.json").parse().unwrap();
    assert_eq!(result["changes"], json!({"reissued": [1], "added": 1, "revoked": 1, "inputs": 2}));
    assert!(organiser.expect(0, "parmix result record").contains("1  credentials reissued by"));
    organiser.follow("retire-issuer");
    organiser.expect(
        0,
        "test -z \"$(find . -name '*.secret' -o -name '*credentials*' -o -name '*letters*')\"",
    );
}

#[test]
fn with_two_issuers_neither_can_vote_for_a_member_or_make_one_up() {
    let mut federation = Federation::set_up();
    let (mut first, mut second) = (federation.desk("organiser/vote"), federation.desk("second"));
    first.write("members.csv", block("file=members.csv"));
    first.follow("first-of-two");
    first.send("for-second-issuer.secret", &second, "for-second-issuer.secret");
    second.write("members.csv", &block("file=members.csv").replace("1890", "1891"));
    assert!(second.expect(1, block("step=second-of-two")).contains("do not hold the same ids"));
    second.write("members.csv", block("file=members.csv"));
    second.follow("second-of-two");
    ["roll.bin", "issuers.json"].into_iter().for_each(|file| second.send(file, &first, file));

    federation.propose_from(&mut first, "in 0s", "in 1h");
    federation.approve(&first, 0..5);
    let mut ada = federation.members(&first, 0..5).remove(0);
    second.expect(0, "mkdir pages");
    for file in ["manifest.json", "pages/pages.json"] {
        first.send(file, &second, file);
    }
    second.follow("credentials");
    let letters = second.read("credentials.csv");
    let code = letters.lines().nth(1).unwrap().rsplit(',').nth(2).unwrap();
    assert!(ada.expect(1, block("step=vote")).contains("also need the code from The scrutineers"));

    let vote = r#"parmix submit "$LINK" --and "$OTHER" --manifest manifest.json --answer No --answer "" --answer """#;
    ada.set("OTHER", after(&first.expect(0, "parmix issuer reissue 1041"), "Code"));
    assert!(ada.expect(1, vote).contains("also need the code"));
    ada.set("LINK", ada.get("OTHER").to_owned());
    ada.set("OTHER", code);
    ada.expect(0, vote);

    assert!(first.follow("revoke").contains("until the other issuer does the same"));
    second.wait_for("parmix issuer revoke 1890 | grep 'is revoked$'");
    assert!(second.expect(3, "parmix issuer add 3120 --number 0").contains("ask the first issuer"));
    assert!(second.expect(4, "parmix issuer add 3120 --number 4").contains("ask the first issuer"));
    let added: Value = first.expect(0, "parmix issuer add 3120 --json").parse().unwrap();
    second.set("NUMBER", &added["voter_number"]);
    second.wait_for(block("step=add-second").trim());
    assert!(second.follow("add-second").contains("is added"));

    federation.skip_an_hour();
    first.follow("result");
    let result: Value = first.read("result.json").parse().unwrap();
    assert_eq!(
        result["changes"],
        json!({"reissued": [1, 0], "added": 1, "revoked": 1, "inputs": 1})
    );
}

#[test]
fn an_issuer_whose_keys_were_swapped_on_the_roll_sends_no_letters() {
    let federation = Federation::set_up();
    let mut organiser = federation.desk("organiser/vote");
    organiser.write("members.csv", block("file=members.csv"));
    organiser.follow("roll");
    organiser.expect(0, "dd if=roll.bin of=roll.bin bs=32 count=1 seek=3 conv=notrunc");
    federation.propose_from(&mut organiser, "in 0s", "in 1h");
    // No body has approved, so there is no key to wait for.
    organiser
        .expect(0, "parmix pages --ballot-url https://a.example --checker-url https://b.example");
    assert!(organiser.expect(1, "parmix credentials members.csv").contains("changed your keys"));
}

/// The rest of the line that begins with `label`.
fn after<'a>(said: &'a str, label: &str) -> &'a str {
    said.lines().find_map(|line| line.trim().strip_prefix(label)).unwrap().trim()
}
