//! The files in `vectors/` for Parts 3 and 4 of the specification. They pin every wire format.
//!
//! After a change of format, `UPDATE_VECTORS=1 cargo test -p parmix-conformance --test vectors`
//! writes them anew.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

use std::{env, fs, path::Path};

use hex::encode as hex;
use parmix_conformance::{Parties, Plan, Play};
use parmix_crypto::{BatchId, Digest, MemberId, ServerId, Step};
use parmix_protocol::{
    Attendance, Entry, GiveUp, Presence, Reason, Refusal, Round, Signed, Statement, Track,
    anonymity,
    ballot::{Ballot, Comments, Form, Kind, Question},
    chain::NodeId,
    constituency::{Constituency, ConstituencyId, Turnout},
    early::EarlyPlan,
    layout::Layout,
    manifest::Manifest,
    partition::{self, TrackPlan},
};
use serde_json::{Value, json};

fn pin(file: &str, mut vectors: Value) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors").join(file);
    round_fractions(&mut vectors);
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&path, format!("{vectors:#}\n")).unwrap();
    }
    let unchanged = fs::read_to_string(path).unwrap().parse::<Value>().unwrap() == vectors;
    assert!(
        unchanged,
        "a format in {file} has changed; if that is meant, change the specification too"
    );
}

/// The last digits of a logarithm depend on the machine.
fn round_fractions(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(round_fractions),
        Value::Object(fields) => fields.values_mut().for_each(round_fractions),
        _ if value.is_f64() => {
            *value = format!("{:.10e}", value.as_f64().unwrap()).parse().unwrap()
        }
        _ => {}
    }
}

#[test]
#[allow(clippy::unusual_byte_groupings, reason = "the groups are the fields")]
fn ballots() {
    let question = |options, kind| Question::new("?", vec![""; options], kind);
    let questions = vec![
        question(3, Kind::One),
        question(4, Kind::UpTo { max: 2 }),
        question(9, Kind::UpTo { max: 2 }),
        question(4, Kind::Ranked { max: 3 }),
    ];
    let form =
        Form { questions, comment_bytes: 26, comments: Comments::Together, ..Form::default() };
    let ballot = |choices: [&[u16]; 4], comment: &str| Ballot {
        choices: choices.map(Vec::from).into(),
        comment: comment.into(),
        local: vec![],
    };
    let valid = [
        ballot([&[], &[], &[], &[]], ""),
        ballot([&[2], &[0, 3], &[7, 8], &[3, 0, 1]], "\u{feff}a\0é🗳"),
        ballot([&[0], &[1], &[0], &[2]], &"x".repeat(26)),
    ]
    .map(|ballot| json!({"plaintext": hex(form.encode(&ballot).unwrap()), "ballot": ballot}));

    let spoiled: [(_, u32, &[u8]); 13] = [
        ("no leading bit", 0b0_00_0000_0000_0000_000_000_000, b""),
        ("three of up to two", 0b1_00_0111_0000_0000_000_000_000, b""),
        ("no such option", 0b1_00_0000_1010_0000_000_000_000, b""),
        ("a set out of order", 0b1_00_0000_0010_0001_000_000_000, b""),
        ("twice in a set", 0b1_00_0000_0010_0010_000_000_000, b""),
        ("twice in a ranking", 0b1_00_0000_0000_0000_001_010_001, b""),
        ("a gap in a ranking", 0b1_00_0000_0000_0000_001_000_010, b""),
        ("a byte too long", 1 << 23, &[b'x'; 27]),
        ("a byte after the fill", 1 << 23, b"a\xFFb"),
        ("a cut character", 1 << 23, b"\xC3"),
        ("an overlong NUL", 1 << 23, b"\xC0\x80"),
        ("a surrogate", 1 << 23, b"\xED\xA0\x80"),
        ("beyond Unicode", 1 << 23, b"\xF4\x90\x80\x80"),
    ];
    let spoiled = spoiled.map(|(name, fields, comment)| {
        let mut plaintext = [&fields.to_be_bytes()[1..], comment].concat();
        plaintext.resize(30, 0xFF);
        assert_eq!(form.decode(&plaintext), None, "{name}");
        json!({"name": name, "plaintext": hex(plaintext)})
    });

    let board = Form {
        questions: vec![],
        comment_bytes: 30,
        comments: Comments::Together,
        ..Form::default()
    };
    let message = Ballot { choices: vec![], comment: "hello".into(), local: vec![] };
    let mut spare_bit = board.encode(&message).unwrap();
    let board_valid = [json!({"plaintext": hex(&spare_bit), "ballot": message})];
    spare_bit[0] |= 1;
    assert_eq!(board.decode(&spare_bit), None);
    let board_spoiled = [json!({"name": "a spare bit set", "plaintext": hex(spare_bit)})];

    let apart = Form { comments: Comments::Apart, ..form.clone() };
    let both = ballot([&[2], &[0, 3], &[7, 8], &[3, 0, 1]], "apart");
    let plaintext = apart.encode(&both).unwrap();
    let apart_valid = [json!({"plaintext": hex(&plaintext), "ballot": both})];
    let apart_spoiled = [("no answers", 0), ("no comment", 30)].map(|(name, start)| {
        let mut plaintext = plaintext.clone();
        plaintext[start..start + 30].fill(0);
        json!({"name": name, "plaintext": hex(plaintext)})
    });
    pin(
        "ballots.json",
        json!([
            {"form": form, "width": form.width(), "valid": valid, "spoiled": spoiled},
            {"form": board, "width": board.width(), "valid": board_valid, "spoiled": board_spoiled},
            {"form": apart, "width": apart.width(), "valid": apart_valid, "spoiled": apart_spoiled},
        ]),
    );
}

#[test]
fn batches() {
    let coin = Digest([5; 32]);
    let settings = [(1, 0, 9, 1), (14, 2, 9, 1), (10_007, 4_000, 2, 100)];
    let rounds = settings.map(|(inputs, assumed_known, most, min_cell)| {
        let layout = Layout::new(inputs, parmix_protocol::manifest::most_batches(inputs, assumed_known, most, min_cell));
        let row = |from| Vec::from_iter(layout.batch_ids().map(|to| layout.dealt(from, to)));
        let assigned = layout.assign(&coin);
        json!({
            "inputs": inputs, "assumed_known": assumed_known, "batches": most, "min_cell": min_cell,
            "coin": coin, "dealt": Vec::from_iter(layout.batch_ids().map(row)),
            "first_assigned": Vec::from_iter(assigned.iter().map(|rows| &rows[..rows.len().min(5)])),
            "anonymity": anonymity::report(layout, &[], &coin, assumed_known),
        })
    });
    pin("batches.json", json!(rounds));
}

#[test]
fn early_seals() {
    let (early_coin, coin) = (Digest([4; 32]), Digest([5; 32]));
    // The slots, `min_cell`, `batch_rows`, `assumed_known`, and the inputs at each seal.
    let settings = [
        (100, 1, 0, 2, 20, 46),
        (100, 1, 0, 2, 60, 70),
        (200, 1, 0, 2, 60, 130),
        (900, 2, 120, 300, 500, 640),
        (2_424_000, 100, 134_667, 400_000, 2_263_200, 2_400_000),
        (2_424_000, 100, 134_667, 400_000, 1_000_000, 2_400_000),
        (52_000_000, 100, 385_186, 0, 11_000_000, 12_000_000),
    ];
    let cases = settings.map(|(slots, min_cell, batch_rows, assumed_known, early_inputs, inputs)| {
        let (base, batches) = (Parties::new(Plan::SMALL).round.manifest().clone(), if slots < 1000 { 3 } else { 9 });
        let manifest = Manifest { members: slots - 2, batches, min_cell, batch_rows, ..base };
        let plan = EarlyPlan::new(&manifest, early_inputs, assumed_known);
        let late = plan.and_then(|plan| plan.late_batches(&manifest, inputs, assumed_known));
        let layout = plan.zip(late).filter(|_| slots < 1000).map(|(plan, late)| {
            let late = u32::from(plan.early_batches)..u32::from(plan.early_batches + late);
            let early = Layout::early(Track::Ballots, plan, early_coin, BatchId(0));
            let layout = early.with_late(inputs, late.clone()).of(Track::Ballots, ConstituencyId(0), BatchId(late.end));
            json!({
                "early_coin": early_coin, "coin": coin,
                "dealt": Vec::from_iter(layout.first_phase().map(|from| Vec::from_iter(layout.parts(from)))),
                "first_assigned": Vec::from_iter(layout.assign(&coin).iter().map(|rows| &rows[..3])),
                "anonymity": anonymity::report(layout, &[], &coin, assumed_known),
            })
        });
        json!({
            "slots": slots, "batches": batches, "batch_rows": batch_rows, "min_cell": min_cell, "assumed_known": assumed_known,
            "early_inputs": early_inputs, "inputs": inputs, "plan": plan, "late_batches": late, "layout": layout,
        })
    });
    pin("early.json", json!(cases));
}

/// The settings of one constituency, and its inputs: `assumed_known`, `min_inputs`, inputs, late inputs.
type Sealed = [u32; 4];
type Pool = Option<&'static [u16]>;

/// Each case has the pool that the rule gives, worked out by hand, or `None` if the round aborts.
const POOLS: [(&str, &[Sealed], Pool); 21] = [
    ("none is short", &[[0, 5, 5, 0], [2, 9, 700, 0]], Some(&[])),
    (
        "the short ones are enough",
        &[[0, 5, 4, 0], [0, 5, 6, 0], [0, 5, 4, 0], [0, 5, 4, 0]],
        Some(&[0, 2, 3]),
    ),
    (
        "the short ones lack one",
        &[[0, 5, 4, 0], [0, 5, 7, 0], [0, 5, 4, 0], [0, 5, 3, 0]],
        Some(&[0, 1, 2, 3]),
    ),
    ("the largest other is added", &[[0, 5, 6, 0], [0, 5, 4, 0], [0, 5, 9, 0]], Some(&[1, 2])),
    (
        "the first of two equals is added",
        &[[0, 3, 9, 0], [0, 3, 9, 0], [0, 3, 1, 0]],
        Some(&[0, 2]),
    ),
    (
        "two others are added",
        &[[0, 3, 1, 0], [0, 2, 10, 0], [0, 2, 4, 0], [0, 2, 9, 0], [0, 2, 8, 0]],
        Some(&[0, 1, 3]),
    ),
    (
        "nobody voted in one",
        &[[0, 5, 0, 0], [0, 5, 7, 0], [0, 5, 8, 0], [0, 5, 7, 0]],
        Some(&[0, 2]),
    ),
    (
        "only a late slot voted in one",
        &[[0, 5, 1, 1], [0, 5, 7, 0], [0, 5, 8, 0], [0, 5, 7, 0]],
        Some(&[0, 1, 2]),
    ),
    (
        "known inputs hide nobody",
        &[[0, 5, 0, 0], [6, 7, 9, 0], [0, 1, 2, 0], [0, 1, 1, 0]],
        Some(&[0, 1, 2]),
    ),
    (
        "a deficit is not taken off",
        &[[9, 10, 0, 0], [0, 2, 0, 0], [0, 1, 2, 0], [0, 1, 1, 0]],
        Some(&[0, 1, 2]),
    ),
    (
        "the largest need decides",
        &[[0, 7, 0, 0], [0, 3, 0, 0], [0, 1, 4, 0], [0, 1, 3, 0], [0, 1, 2, 0]],
        Some(&[0, 1, 2, 3]),
    ),
    (
        "the floor has the largest need of any short one",
        &[[0, 2, 1, 0], [0, 4, 0, 0], [0, 1, 10, 0], [0, 1, 9, 0]],
        Some(&[0, 1, 2, 3]),
    ),
    (
        "the floor has no need of the others",
        &[[0, 2, 1, 0], [0, 9, 10, 0], [0, 1, 9, 0]],
        Some(&[0, 1]),
    ),
    (
        "known inputs help to reach the floor",
        &[[0, 2, 1, 0], [5, 6, 10, 0], [0, 1, 9, 0]],
        Some(&[0, 1]),
    ),
    ("late slots leave it short", &[[0, 5, 9, 5], [0, 5, 5, 0]], Some(&[0, 1])),
    ("late slots make none larger", &[[0, 2, 1, 0], [0, 2, 12, 0], [0, 2, 14, 9]], Some(&[0, 1])),
    ("late slots raise the floor", &[[0, 2, 1, 0], [0, 2, 10, 0], [0, 2, 14, 9]], Some(&[0, 1, 2])),
    (
        "late slots do not help to reach the floor",
        &[[0, 2, 1, 0], [0, 2, 14, 5], [0, 2, 8, 0]],
        Some(&[0, 1, 2]),
    ),
    ("all together are under the floor, and enough", &[[0, 9, 3, 0], [0, 2, 6, 0]], Some(&[0, 1])),
    ("all together are too few", &[[0, 9, 3, 0], [0, 2, 5, 0]], None),
    ("late slots fill no pool", &[[0, 9, 9, 6], [0, 2, 5, 0]], None),
];

/// A round with these constituencies, each but the third with a local question, and its turnout.
fn divided(sealed: &[Sealed], by_constituency: bool) -> (Round, Vec<Turnout>) {
    let mut manifest = Parties::new(Plan::APART).round.manifest().clone();
    let mut turnout = Vec::new();
    for (number, &[assumed_known, min_inputs, inputs, late_inputs]) in sealed.iter().enumerate() {
        let question = Question::new("?", ["", ""], Kind::One);
        manifest.form.constituencies.push(Constituency {
            name: number.to_string().into(),
            members: 100_000,
            late_members: 10,
            assumed_known,
            min_inputs,
            questions: if number == 2 { vec![] } else { vec![question] },
        });
        turnout.push(Turnout { inputs, late_inputs, by_proxy: 0 });
    }
    manifest.members = 100_000 * sealed.len() as u32;
    manifest.issuing.late_members = 10 * sealed.len() as u32;
    manifest.form.by_constituency = by_constituency;
    (manifest.batches, manifest.assumed_known, manifest.min_inputs) = (9, 4, 5);
    (Round::new(manifest).unwrap(), turnout)
}

#[test]
fn constituencies() {
    let mut cases = Vec::new();
    for (name, sealed, pool) in POOLS {
        let (round, turnout) = divided(sealed, true);
        let pool = pool.map(|pool| Vec::from_iter(pool.iter().copied().map(ConstituencyId)));
        assert_eq!(partition::pool(round.constituencies(), &turnout), pool, "{name}");
        cases.push((name, (round, turnout)));
    }
    let uneven = [[50, 99, 61_003, 7], [0, 5, 9_000, 0], [0, 5, 4, 0], [3, 5, 800, 0]];
    cases.extend([
        ("each track gets its share of the batches", divided(&uneven, true)),
        ("the common questions are counted together", divided(&uneven, false)),
        ("counted together, and still too few", divided(&[[0, 9, 3, 0], [0, 2, 5, 0]], false)),
        (
            "too few for the round, though none is short",
            divided(&[[0, 2, 2, 0], [0, 2, 3, 1]], true),
        ),
    ]);

    let coin = Digest([5; 32]);
    let track = |plan: &TrackPlan| {
        let assigned = plan.layout.assign(&coin).remove(0);
        json!({
            "track": plan.layout.track(), "constituencies": plan.constituencies,
            "inputs": plan.layout.inputs(), "assumed_known": plan.assumed_known,
            "first_batch": plan.layout.first_batch(), "batches": plan.layout.batches(),
            "tag": hex(plan.layout.tag()), "first_assigned": assigned[..assigned.len().min(3)],
        })
    };
    let cases = cases.into_iter().map(|(name, (round, turnout))| {
        let Manifest { form, assumed_known, min_inputs, batches, min_cell, .. } = round.manifest();
        let tracks = partition::tracks(&round, &turnout);
        json!({
            "name": name, "form": Form { questions: vec![], ..form.clone() }, "assumed_known": assumed_known,
            "min_inputs": min_inputs, "batches": batches, "min_cell": min_cell, "coin": coin, "turnout": turnout,
            "pool": partition::pool(round.constituencies(), &turnout),
            "tracks": tracks.map(|tracks| Vec::from_iter(tracks.iter().map(track))),
        })
    });
    pin("tracks.json", json!(Vec::from_iter(cases)));
}

#[test]
fn ballots_with_local_questions() {
    let plans = [Plan::REGIONS, Plan { comments: Comments::Together, ..Plan::REGIONS }];
    let rounds = plans.map(|plan| {
        let parties = Parties::new(plan);
        let (round, mut valid) = (&parties.round, Vec::new());
        for member in [0, 9, 10, 19, 20, 21].map(MemberId) {
            let ballot = parties.ballot(member).unwrap();
            let plaintext = round.encode(member, &ballot).unwrap();
            assert_eq!(round.decode(member, &plaintext).as_ref(), Some(&ballot));
            let constituency = round.constituencies().of(member);
            valid.push(json!({
                "member": member, "constituency": constituency, "ballot": ballot, "plaintext": hex(plaintext),
            }));
        }
        let manifest = String::from_utf8(round.manifest().to_bytes()).unwrap();
        json!({"manifest": manifest, "width": round.width(), "valid": valid})
    });
    pin("local-ballots.json", json!(rounds));
}

#[test]
fn changes() {
    let mut play = Play::new(Plan::TWO_ISSUERS);
    let p = play.parties.clone();
    let (reissue, revocation) = (p.issue(11, 1, 0), p.revoke(12, 0, 0));
    let submission = play.open().post([reissue.clone()]).submission_at(11, 0, &[0, 1]);
    assert_eq!((play.judge(submission.clone()), play.judge(revocation.clone())), (Ok(()), Ok(())));
    let seeds = ["member", "member 1 1"].map(|kind| hex(Parties::seed(kind, 11)));
    pin(
        "changes.json",
        json!({
            "manifest": String::from_utf8(p.round.manifest().to_bytes()).unwrap(), "round": p.round.id(),
            "roll": hex(p.roll.to_bytes().unwrap()), "key": hex(play.key().to_bytes()),
            "reissue": hex(reissue), "revocation": hex(revocation), "mark": hex(p.mark(13, 0, 0)),
            "addition": hex(p.add(14, 0, 7, 0)), "move": hex(p.move_to((14, 1), 15, 0, 7, 1)),
            "return": hex(p.return_to(12, 14, 0, 8, 0)),
            "member": 11, "versions": [0, 1], "signing_seeds": seeds, "submission": hex(submission),
        }),
    );
}

#[test]
fn presence() {
    let rounds = [1, 2].map(|issuers| {
        let mut play = Play::new(Plan { issuers, ..Plan::SMALL });
        play.open();
        let (round, member) = (play.round(), MemberId(3));
        let halves =
            Vec::from_iter((0..issuers).map(|issuer| (0, Parties::half_key(member, issuer, 0))));
        let at_ms = round.manifest().times.close_ms;
        let [here, left] = [Attendance::Here, Attendance::Left].map(|attendance| {
            let bytes = Presence::sign(round.id(), member, &halves, at_ms, attendance);
            let check = |bytes| {
                Presence::parse(round, bytes).map_err(Into::into).and_then(|presence| {
                    presence.check(&play.parties.roll, play.state().progress())
                })
            };
            assert_eq!(check(bytes.clone()), Ok(()));
            for changed in 0..bytes.len() {
                let mut forged = bytes.to_vec();
                forged[changed] ^= 1;
                assert!(check(forged.into()).is_err(), "byte {changed} is not signed");
            }
            hex(bytes)
        });
        let keys = Vec::from_iter(halves.iter().map(|(_, key)| key.public()));
        json!({
            "round": round.id(), "member": member.0, "keys": keys, "at_ms": at_ms,
            "here": here, "left": left,
        })
    });
    pin("presence.json", json!(rounds));
}

#[test]
fn short_blocks() {
    let rounds = [1, 2].map(|issuers| {
        let mut play = Play::new(Plan { issuers, ..Plan::APART });
        play.open();
        let submissions = [0, 1].map(|member| play.submission(member, 0));
        let block = play.submit(&submissions).blocks.last().unwrap().clone();
        let (round, encoded) = (play.round(), |block| hex(borsh::to_vec(&block).unwrap()));
        let short = block.shortened(round.answers_extent());
        json!({
            "manifest": String::from_utf8(round.manifest().to_bytes()).unwrap(), "round": round.id(),
            "roll": hex(play.parties.roll.to_bytes().unwrap()), "key": hex(play.key().to_bytes()),
            "name": block.digest(), "block": encoded(block.clone()), "short_block": encoded(short),
        })
    });
    pin("short.json", json!(rounds));
}

#[test]
fn a_round() {
    let mut play = Play::new(Plan::SMALL);
    let shuffle = play.mix_until(2).shuffle(1, 2, 6);
    let (share, output) = (play.mix().share(0, 2, true), play.output(2, 3));
    let statements = [
        ("Deal", Statement::Deal { part: 1, bytes: vec![1, 2, 3] }),
        ("Key", play.announcement()),
        ("Coin", Statement::Coin(play.coin_share(4))),
        ("Offer of a shuffle at step T", Statement::Offer(shuffle.offer())),
        ("Offer of a share", Statement::Offer(share.offer())),
        ("Offer of an output", Statement::Offer(output.offer())),
        ("Vouch for that shuffle", shuffle.vouch(4)),
        ("Vouch for that output", output.vouch(4)),
        ("Accuse that share", share.accusation()),
        ("Abort", Statement::Abort("Été".into())),
        ("Archived", Statement::Archived { end_height: 258 }),
        ("EarlyCoin", Statement::EarlyCoin(play.early_coin_share(4))),
        ("Speed", Statement::Speed { deadline_ms: 1_800_000_000_000, speed: 30_000 }),
        ("Pledge", Statement::Pledge { batch: BatchId(2), step: Step(1), input: Digest::of(b"an output") }),
        ("Handover", Statement::Handover { batch: BatchId(2), first_step: Step(3), to: ServerId(1) }),
    ]
    .map(|(name, statement)| json!({"name": name, "server": 4, "entry": hex(play.says(4, statement))}));

    let (round, member, key) = (play.round().id(), MemberId(3), Parties::node_key(NodeId(2)));
    let submission = play.submission(3, 0);
    let refusals = [Reason::Malformed, Reason::AlreadySubmitted, Reason::Closed].map(|reason| {
        Signed::new(
            round,
            ServerId(2),
            &key,
            Refusal { submission: Digest::of(&submission), reason },
        )
    });
    let key_receipt = play.receipt(&play.says(0, play.announcement()));
    let receipt = play.receipt(&submission);
    assert!(key_receipt.key(play.round()).is_ok() && receipt.submission(play.round()).is_ok());
    assert!(matches!(Entry::parse(play.round(), submission.clone()), Ok(Entry::Submission(_))));

    let files = play.finish().files();
    let text = |name: &str| str::from_utf8(&files.0[name]).unwrap();
    pin(
        "round.json",
        json!({
            "manifest": text("manifest.json"), "round": round, "roll": hex(&files.0["roll.bin"]),
            "key": hex(play.key().to_bytes()), "key_receipt": hex(key_receipt.to_bytes()),
            "member": member, "signing_seed": hex(Parties::seed("member", 3)),
            "ballot": Plan::SMALL.ballot(member), "encryption_seed": hex(Parties::seed("attempt 0", 3)),
            "submission": hex(&submission), "receipt": hex(receipt.to_bytes()), "refusals": refusals,
            "give_up": Signed::new(round, ServerId(2), &key, GiveUp { reason: "No quorum".into(), time_ms: 1_800_000_000_000 }),
            "result_signature": Signed::new(round, ServerId(2), &key, parmix_protocol::ResultName { answers: true, remixes: 2, digest: Digest::of(b"{}"), len: 2 }),
            "result_hash": Digest::of(&files.0["result.json"]),
            "statements": statements, "board_log_hash": Digest::of(&files.0["board.log"]),
            "tally": hex(&output.blobs[1]), "plaintexts": hex(play.plaintexts(2)),
            "packed": hex(&output.blobs[0]),
            "result": play.result(),
        }),
    );
}

#[test]
fn vectors_of_registers() {
    use parmix_conformance::{Home, TIMES, WINDOW_MS};
    use parmix_protocol::{
        SignedChange,
        chain::{self, Block},
        register::{Act, Call, Fact, RegisterId, RegisterState, Wording, propose_series},
    };

    let mut play = Play::new(Plan { home: Home::Series, servers: 4, tolerate: 1, ..Plan::SMALL });
    let (parties, round) = (play.open().parties.clone(), play.round().id());
    let (register, series) = (parties.register.clone().unwrap(), parties.series.clone().unwrap());
    let (id, server, manifest) = (series.id(), ServerId(1), parties.round.manifest());

    let (change, mut state) = (parties.issue(3, 0, 0), RegisterState::new(register.clone()));
    let section = Block::new(1, state.tip(), TIMES.open_ms, vec![change.clone()]);
    state.apply(&section).unwrap();
    assert_eq!(state.handover().changes, [SignedChange::parse(&change).unwrap()]);
    let entries = chain::join([(register.id().0, &section)]);
    let block = Block::new(1, register.committee().genesis(), TIMES.open_ms, entries);

    let wording = Wording {
        title: manifest.title.clone(),
        description: None,
        questions: manifest.form.questions.clone(),
    };
    let (digest, successor) = (state.handover_digest(), RegisterId(Digest::of(b"a successor")));
    let (organiser, chair, node) =
        (Parties::organiser_key(), Parties::chair_key(), Parties::node_key(server.into()));
    let mut acts = propose_series(&series, &organiser);
    acts.extend(
        [
            (Act::Approve { id, server }, &node),
            (Act::Withdraw { id }, &organiser),
            (
                Act::Prekeys {
                    server,
                    calls: 2,
                    serial: 3,
                    keys: vec![Parties::secret(server).box_key()],
                },
                &node,
            ),
            (Act::Call(Call::new(id, 1, TIMES.open_ms, TIMES.close_ms, &wording)), &chair),
            (Act::EndSeries { id, server }, &node),
            (Act::Handover { server, digest, successor }, &node),
            (Act::Close { round, close_ms: TIMES.open_ms + WINDOW_MS }, &chair),
        ]
        .map(|(act, key)| act.sign(register.id(), key)),
    );
    acts.push(Fact::Sealed.about(round));
    let serial = parmix_protocol::register::Serial { number: 1, token: [7; 16] };
    let serial = Act::Serial { issuer: parmix_protocol::IssuerId(0), serial };
    acts.push(serial.sign(register.id(), &Parties::issuer_key(0)));

    let text = |bytes| String::from_utf8(bytes).unwrap();
    pin(
        "registers.json",
        json!({
            "register_file": text(register.file().to_bytes()), "register": register.id(),
            "series_file": text(series.file().to_bytes()), "series": id,
            "manifest": text(manifest.to_bytes()), "round": round,
            "acts": Vec::from_iter(acts.iter().map(|act| hex(act.to_entry()))),
            "opening_receipt": hex(play.receipt(&Entry::opening(1)).to_bytes()),
            "block": hex(borsh::to_vec(&block).unwrap()),
            "handover": hex(borsh::to_vec(&state.handover()).unwrap()),
            "handover_digest": digest,
        }),
    );
}

#[test]
fn vectors_of_lines() {
    use parmix_conformance::Home;
    use parmix_protocol::{
        Round,
        chain::NodeId,
        manifest::Manifest,
        register::{
            ChangeList, Endorsement, Lineage, Previous, Register, RegisterFile, RegisterId, Role,
        },
    };

    let parties =
        Parties::new(Plan { home: Home::Register, servers: 4, tolerate: 1, ..Plan::SMALL });
    let (first, list) = (
        parties.register.clone().unwrap(),
        [parties.issue(3, 0, 0), parties.revoke(4, 0, 0)].concat(),
    );
    let mut lineage = Lineage::new(&first);
    let sound = lineage.next(first.id(), &list);
    let file = |version, previous: Previous| RegisterFile {
        version,
        previous: Some(previous),
        ..first.file().clone()
    };
    let successor = Register::new(file(5, sound.clone())).unwrap();
    let id = successor.id();
    lineage.insert(&successor).unwrap();
    lineage.endorse(id, Endorsement::sign(Role::Issuer, id, &Parties::issuer_key(0))).unwrap();
    for role in [Role::Successor, Role::Predecessor] {
        for node in 0..4 {
            lineage
                .endorse(id, Endorsement::sign(role, id, &Parties::node_key(NodeId(node))))
                .unwrap();
        }
    }
    assert!(lineage.is_founded(id));

    let (handover, [low, high]) =
        (Some(Digest::of(b"a handover")), [1, 2].map(|byte| RegisterId(Digest([byte; 32]))));
    let handed = Previous { handover, number: 0, changes: None, ..sound.clone() };
    let too_long = Some(ChangeList { bytes: ChangeList::MAX_BYTES + 1, ..ChangeList::of(&list) });
    let text = |bytes| String::from_utf8(bytes).unwrap();
    let cases = [
        ("a successor", true, file(5, sound.clone())),
        (
            "after two attempts",
            true,
            file(5, Previous { number: 3, attempts: vec![low, high], ..sound.clone() }),
        ),
        ("of version 4", true, file(4, handed.clone())),
        ("a handover in version 5", false, file(5, handed)),
        ("a list in version 4", false, file(4, sound.clone())),
        ("a handover and a list", false, file(5, Previous { handover, ..sound.clone() })),
        ("no number", false, file(5, Previous { number: 0, ..sound.clone() })),
        ("no list", false, file(5, Previous { changes: None, ..sound.clone() })),
        ("too long a list", false, file(5, Previous { changes: too_long, ..sound.clone() })),
        (
            "attempts out of order",
            false,
            file(5, Previous { attempts: vec![high, low], ..sound.clone() }),
        ),
        ("an attempt twice", false, file(5, Previous { attempts: vec![low, low], ..sound })),
    ]
    .map(|(name, valid, file)| {
        let bytes = file.to_bytes();
        assert_eq!(Register::parse(&bytes).is_ok(), valid, "{name}");
        let register = Some(RegisterId(Digest::tagged("parmix v4 register", &[&bytes])));
        let manifest =
            Manifest { register, line: Some(first.id()), ..parties.round.manifest().clone() };
        let manifest = text(Round::new(manifest).unwrap().manifest().to_bytes());
        json!({"name": name, "valid": valid, "register_file": text(bytes), "manifest": manifest})
    });
    pin(
        "lines.json",
        json!({"cases": cases, "successor": id, "list": hex(list), "lineage": text(lineage.to_bytes())}),
    );
}
