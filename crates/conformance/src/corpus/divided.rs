//! Records with constituencies. [`Plan::REGIONS`] lists the tracks and their batches.

use parmix_protocol::{Changes, Track, ballot::Comments};
use parmix_record::folder::{MANIFEST, RESULT};
use serde_json::{Value, json};

use super::{Case, Script, after, tampered::replace};
use crate::{Plan, Play, Region};

const STRICT: Plan = Plan { strict_secrecy: true, ..Plan::REGIONS };

/// As [`Plan::REGIONS`], with another `min_inputs` for each constituency.
fn needing(min_inputs: [u32; 4]) -> Plan {
    let regions = Plan::REGIONS.constituencies.iter().zip(min_inputs);
    let regions = regions.map(|(&region, min_inputs)| Region { min_inputs, ..region });
    Plan { constituencies: Vec::from_iter(regions).leak(), ..Plan::REGIONS }
}

/// Both late slots vote, a credential of the last constituency is reissued and votes, and another is revoked.
fn with_changes() -> Play {
    let mut play = Play::new(Plan::REGIONS);
    let p = play.parties.clone();
    play.open().post([p.issue(20, 0, 0), p.issue(21, 0, 0), p.issue(18, 0, 0), p.revoke(19, 0, 0)]);
    play.submit(&[21, 18, 20].map(|member| play.submission_at(member, 0, &[1])));
    play.changes =
        Some(Changes { reissued: vec![1], added: 2, revoked: 1, inputs: 3, on_paper: 0 });
    play.electorate_changes = [(0, 1), (1, 1), (3, -1)].into();
    play
}

pub(super) fn honest() -> Vec<Case> {
    let played = |name: &str, plan, script: Script| {
        Case::valid(&format!("constituencies-{name}"), script(&mut Play::new(plan)).files())
    };
    let whole = |name, plan| played(name, plan, &|p| p.finish());
    vec![
        whole("pooled", Plan::REGIONS),
        whole("none-short", needing([3, 2, 2, 3])),
        whole("all-short", needing([9; 4])),
        whole("counted-together", Plan { by_constituency: false, ..Plan::REGIONS }),
        whole("with-comments-together", Plan { comments: Comments::Together, ..Plan::REGIONS }),
        whole("with-only-local-questions", Plan { questions: false, ..Plan::REGIONS }),
        whole("with-strict-secrecy", STRICT),
        Case::valid(
            "constituencies-answers-alone",
            Play::new(Plan::REGIONS).finish_track().short_files(),
        ),
        played("with-no-pool", needing([3, 16, 2, 3]), &|p| p.open().intake().seal().abort([2])),
        played("aborted-with-one-track-mixed", Plan::REGIONS, &|p| p.mix().abort(0..3)),
        played("blame-in-a-local-track", Plan::REGIONS, &|p| {
            p.start_mixing().work_on_nth(4).mix_until(1);
            p.convict(&p.shuffle(6, 1, 0).marked()).finish()
        }),
        played("one-remixed", STRICT, &|p| p.finish().remix(2).finish()),
        played("one-remixed-before-the-others-were-mixed", Plan::REGIONS, &|p| {
            p.mix().remix(1).finish()
        }),
        Case::valid("constituencies-with-changes", with_changes().finish().files()),
    ]
}

pub(super) fn forged() -> Vec<Case> {
    let mut cases = false_partitions();
    let mut play = Play::new(Plan::REGIONS);
    let (entry, proof) = (after("entry", play.start_mixing()), after("proof", &play));
    let strict = after("entry", Play::new(STRICT).start_mixing());
    cases.extend([
        entry("constituency-decrypted-before-the-others-are-mixed", "is not due", &|p| {
            p.mix();
            p.offer(&p.share(0, 2, true), 0)
        })
        .by(2),
        entry("answers-decrypted-before-a-local-track-is-mixed", "is not due", &|p| {
            for position in 0..4 {
                p.work_on_nth(position).mix();
            }
            p.work_on_nth(4).mix_until(1);
            p.offer(&p.share(0, 2, true), 0)
        })
        .by(2),
        entry("comments-decrypted-before-a-local-track-is-published", "is not due", &|p| {
            p.mix_group();
            for batch in 0..6 {
                p.accept(&p.output(batch, 0));
            }
            p.begin_comments().mix();
            p.offer(&p.share(7, 2, true), 0).work_on(Track::Answers)
        })
        .by(2),
        strict("constituency-confirmed-alone", "not the one on this", &|p| {
            let alone = p.mix().confirmation();
            p.mix_group().say(2, alone)
        })
        .by(2),
        proof("input-in-another-constituencys-track", "server 1's", &|p| {
            let stranger = p.work_on_nth(2).rows(3)[..64].to_vec();
            p.work_on_nth(1).rows(2)[..64].copy_from_slice(&stranger);
            p.accept(&p.shuffle(2, 0, 1))
        })
        .by(1),
    ]);
    cases.extend(edited_files());
    cases
}

/// Records whose servers divide the inputs otherwise than the seal says. The first offer for a batch that
/// should have another size gets its author blamed, and so the first vouch for it is invalid.
fn false_partitions() -> Vec<Case> {
    let case = |name, says, mut play: Play, divided_as| {
        play.divided_as = divided_as;
        Case::refused("entry", name, says, play.finish().files())
    };
    let (pooled, no_pool) = (Play::new(Plan::REGIONS), Play::new(needing([3, 16, 2, 3])));
    let together = Plan { by_constituency: false, ..Plan::REGIONS };
    let mut padded = with_changes();
    padded.counts_late_slots = true;
    let mut undivided = Play::new(Plan { inputs: 2, ..Plan::SMALL });
    let change = undivided.parties.issue(5, 0, 0);
    undivided.open().post([change]);
    undivided.submit(&[undivided.submission_at(5, 0, &[1])]);
    vec![
        case(
            "short-constituency-counted-alone",
            "blamed",
            pooled.clone(),
            Some(needing([3, 2, 2, 3])),
        )
        .by(1),
        case("pool-with-a-larger-constituency", "blamed", pooled, Some(needing([3, 3, 2, 5])))
            .by(3),
        case("results-by-constituency-unasked", "blamed", Play::new(together), Some(Plan::REGIONS))
            .by(1),
        case("constituency-padded-with-late-slots", "blamed", padded, None).by(1),
        case("round-padded-with-late-slots", "not at the stage", undivided, None).by(1),
        case("coin-with-no-pool", "not at the stage", no_pool, None).by(1),
    ]
}

fn edited_files() -> Vec<Case> {
    let files = Play::new(Plan::REGIONS).finish().files();
    let result = |name, says, pointer: &str, change: fn(&mut Value)| {
        let mut result: Value = serde_json::from_slice(&files.0[RESULT]).unwrap();
        change(result.pointer_mut(pointer).unwrap());
        Case::refused("result", name, says, files.clone().with(RESULT, result.to_string()))
    };
    let manifest = |name, says, from, to| {
        let files = files.clone().edit(MANIFEST, |text| replace(text, from, to));
        Case::refused("manifest", name, says, files)
    };
    let more = |value: &mut Value| *value = json!(value.as_u64().unwrap() + 1);
    let whole = Play::new(Plan::SMALL).finish().files().edit(MANIFEST, |text| {
        replace(text, "\"together\"", "\"together\",\n    \"by_constituency\": true")
    });
    vec![
        result(
            "local-count-changed",
            ".by_track[5]",
            "/by_track/5/tally/questions/0/counts/0",
            more,
        ),
        result("local-abort-not-reported", ".by_track has", "/by_track", |all| {
            all.as_array_mut().unwrap().remove(4);
        }),
        result("pool-misreported", ".constituencies", "/by_track/0/constituencies/1", more),
        result("electorate-changed", ".electorate", "/constituencies/2/electorate", more),
        result("short-not-reported", ".short", "/constituencies/1/short", |it| *it = json!(false)),
        manifest("slot-in-no-constituency", "add up", "\"members\": 8", "\"members\": 7"),
        manifest(
            "late-slot-in-no-constituency",
            "add up",
            "\"late_members\": 1",
            "\"late_members\": 0",
        ),
        manifest(
            "constituency-with-no-crowd",
            "greater than",
            "\"assumed_known\": 1",
            "\"assumed_known\": 3",
        ),
        manifest(
            "local-question-allows-too-many",
            "Region 0",
            "\"max\": 4\n              }",
            "\"max\": 5\n              }",
        ),
        manifest("constituency-written-backwards", "reorder text", "Region 2", "\u{202e}Region 2"),
        Case::refused("manifest", "results-by-no-constituency", "at least one", whole),
    ]
}
