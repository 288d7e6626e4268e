//! Records forged with every node's keys. Each has one thing wrong, and goes on to a result as if
//! nothing were.

use bytes::Bytes;
use parmix_crypto::{
    BatchId, MemberId, ServerId, Step, hazmat,
    shuffle::{self, Slot},
};
use parmix_protocol::{Evidence, Extension, Signed, Statement, Submission, chain::NodeId};

use super::{Case, Script, after};
use crate::{Attempt, Parties, Plan, Play, TIMES};

/// Every forged record.
pub fn cases() -> Vec<Case> {
    let stages = [
        key_generation,
        submissions,
        extensions,
        statements,
        mix_rules,
        forks,
        proofs,
        blame,
        endings,
    ];
    stages
        .into_iter()
        .flat_map(|stage| stage(Play::new(Plan::SMALL)))
        .chain(tracks())
        .chain(super::short::forged())
        .chain(super::changed::forged())
        .chain(super::declared::forged())
        .chain(super::remixed::forged())
        .chain(super::archived::forged())
        .chain(super::stored::forged())
        .chain(super::registered::forged())
        .chain(super::rulebook::forged())
        .chain(super::seats::forged())
        .chain(super::speeds::forged())
        .chain(super::pledges::forged())
        .chain(super::divided::forged())
        .chain(super::early::forged())
        .chain(super::meetings::forged())
        .collect()
}

fn key_generation(play: Play) -> Vec<Case> {
    let case = after("entry", &play);
    let mut other = Play::new(Plan { title: "Another round", ..Plan::SMALL });
    let false_key = other.open().announcement();
    vec![
        case("second-deal", "said before", &|p| p.deal_from([2, 2])).by(2),
        case("key-before-the-deadline", "not at the stage", &|p| {
            p.deal_from(0..6).make_keys().open()
        })
        .by(0),
        case("too-few-deals", "not at the stage", &|p| {
            p.deal_from(0..4).at(TIMES.deal_by_ms).make_keys()
        })
        .by(0),
        case("late-deal", "not at the stage", &|p| {
            p.deal_from(0..5).at(TIMES.deal_by_ms).make_keys().deal_from([5])
        })
        .by(5),
        case("deal-part-skipped", "not at the stage", &|p| {
            p.say(2, Statement::Deal { part: 1, bytes: Vec::new() })
        })
        .by(2),
        case("false-key", "other than", &|p| p.deal_from(0..7).say(3, false_key.clone())).by(3),
    ]
}

fn submissions(mut play: Play) -> Vec<Case> {
    let case = after("entry", play.open());
    let with =
        |name, says, entry: Bytes| case(name, says, &|p| p.submit(std::slice::from_ref(&entry)));
    let (round, member) = (play.round().id(), MemberId(11));
    let signed = |body: &[u8]| Submission::sign(round, member, &Parties::member_key(member), body);
    let body = |bytes| Submission::parse(play.round(), bytes).unwrap().body().to_vec();
    let own = body(play.submission(11, 0));
    let foreign =
        Play::new(Plan { title: "Another round", ..Plan::SMALL }).open().submission(11, 0);
    let same_randomness = {
        let (key, seed) = (play.key(), [7; 32]);
        [MemberId(11), MemberId(12)].map(|member| {
            let body = hazmat::encrypt_with_shared_factor(round, key, member, &seed).unwrap();
            Submission::sign(round, member, &Parties::member_key(member), &body)
        })
    };
    vec![
        with("stranger", "no such member", play.submission(14, 0)),
        with(
            "submission-signed-by-another",
            "not signed",
            Submission::sign(round, member, &Parties::member_key(MemberId(0)), &own),
        ),
        with("submission-of-another-round", "not signed", foreign),
        with("submission-copied", "proof does not hold", signed(&body(play.submission(13, 0))))
            .by_member(11),
        with(
            "submission-without-randomness",
            "invalid point",
            signed(&[&[0; 32], &own[32..]].concat()),
        )
        .by_member(11),
        with("second-submission", "already submitted", play.submission(3, 1)),
        case("randomness-repeated", "repeats the randomness", &|p| p.submit(&same_randomness)),
        case("submission-before-opening", "not open", &|p| {
            p.at(TIMES.open_ms - 1).submit(&[signed(&own)]).at(TIMES.open_ms)
        }),
        case("submission-after-the-seal", "closed", &|p| p.intake().seal().submit(&[signed(&own)])),
    ]
}

fn extensions(mut play: Play) -> Vec<Case> {
    let (parties, case) = (play.parties.clone(), after("entry", play.open()));
    let with = |name, says, it: Extension| case(name, says, &|p| p.extend(it.clone())).by(1);
    let later = TIMES.cutoff_ms + 5000;
    let (valid, mut moved) = (parties.extension(0..4, later), parties.extension(0..4, later));
    moved.cutoff_ms += 1;
    let past_limit = parties.extension(0..7, TIMES.latest_cutoff_ms + 1);
    vec![
        with("extension-by-a-minority", "majority", parties.extension(0..3, later)),
        with("extension-signed-twice-by-one", "majority", parties.extension([0, 1, 1, 2], later)),
        with("extension-signed-by-a-witness", "server 7", parties.extension([0, 1, 2, 7], later)),
        with("extension-to-another-time", "signature is not", moved),
        with("extension-past-the-limit", "latest that the manifest", past_limit),
        case("extension-repeated", "not later", &|p| p.extend(valid.clone()).extend(valid.clone()))
            .by(1),
        case("extension-after-the-seal", "sealed", &|p| p.intake().seal().extend(valid.clone()))
            .by(1),
    ]
}

fn statements(mut play: Play) -> Vec<Case> {
    let case = after("entry", play.open().intake().seal());
    let abort = |round, server, key| {
        Signed::new(
            round,
            ServerId(server),
            &Parties::node_key(NodeId(key)),
            Statement::Abort("".into()),
        )
        .to_entry()
    };
    let with = |name, says, entry: Bytes| case(name, says, &|p| p.post([entry.clone()]));
    let (round, other) = (play.round().id(), Parties::new(Plan::nine(1)).round.id());
    vec![
        with("statement-signed-by-another", "not that of server 2", abort(round, 2, 3)),
        with("statement-of-another-round", "not that of server 2", abort(other, 2, 2)),
        with("statement-by-a-witness", "not that of server 7", abort(round, 7, 7)),
        with(
            "statement-with-a-byte-more",
            "decoded",
            [&abort(round, 2, 2)[..], &[0]].concat().into(),
        ),
        case("forgery-makes-a-true-statement-invalid", "not that of server 2", &|p| {
            p.post([abort(round, 2, 3), abort(round, 2, 2)])
        }),
        with("unknown-kind", "decoded", vec![5; 80].into()),
        with(
            "false-coin-share",
            "coin is false",
            play.says(6, Statement::Coin(play.coin_share(5))),
        )
        .by(6),
        case("coin-not-opened", "not at the stage", &|p| p.assign()).by(0),
    ]
}

fn mix_rules(mut play: Play) -> Vec<Case> {
    let case = after("entry", play.start_mixing());
    let take = |p: &mut Play, batch, step, author| {
        p.accept(&p.shuffle(batch, step, author));
    };
    let shuffles = |name, says, from, slots: &[(u32, u16, u16)]| {
        let case = case(name, says, &|p| {
            p.mix_until(from);
            slots.iter().for_each(|&(batch, step, author)| take(p, batch, step, author));
            p
        });
        case.by(slots.last().unwrap().2)
    };
    let vouched = |name, says, vouchers: &[u16]| {
        case(name, says, &|p| {
            let shuffle = p.shuffle(0, 0, 0);
            p.offer(&shuffle, 0).adopt(&shuffle);
            vouchers.iter().fold(p, |p, &server| p.say(server, shuffle.vouch(server)))
        })
    };
    vec![
        shuffles("first-step-skipped", "skips a step", 0, &[(1, 1, 5)]),
        shuffles("step-skipped", "skips a step", 4, &[(2, 5, 3)]),
        shuffles("step-redone", "done already", 0, &[(1, 0, 5), (1, 0, 6)]),
        shuffles("server-reused-in-phase-one", "in this phase, at step 0", 2, &[(1, 2, 1)]),
        shuffles("server-reused-in-phase-two", "in this phase, at step 3", 4, &[(0, 4, 3)]),
        shuffles("phase-two-before-distribution", "skips a step", 2, &[(0, 2, 2), (0, 3, 3)]),
        vouched("too-few-vouches", "skips a step", &[4]).by(1),
        vouched("vouch-repeated", "said before", &[4, 4]).by(4),
        vouched("author-vouches", "said before", &[4, 0]).by(0),
        case("exposure-of-one-offer", "does not prove", &|p| {
            let offer = p.mix_until(0).shuffle(0, 0, 6);
            p.say(3, p.exposure([&offer, &offer]))
        })
        .by(3),
        case("exposure-signed-by-another", "does not prove", &|p| {
            let offer = p.mix_until(0).shuffle(0, 0, 6);
            p.say(3, p.exposure([&offer, &p.shuffle(0, 0, 5)]))
        })
        .by(3),
        case("exposure-from-a-fork", "does not prove", &|p| {
            let offer = p.mix_until(0).shuffle(0, 0, 6);
            let elsewhere = Attempt { input: Default::default(), ..offer.clone() };
            p.say(3, p.exposure([&offer, &elsewhere]))
        })
        .by(3),
        case("last-step-skipped", "is not due", &|p| {
            p.mix_until(5);
            take(p, 0, 5, 5);
            p.accept(&p.output(0, 4))
        })
        .by(4),
        case("blamed-server-shuffles", "has been blamed", &|p| {
            p.convict(&p.shuffle(0, 0, 3).marked());
            p.accept(&p.shuffle(1, 0, 3))
        })
        .by(3),
        case("false-endorsement", "endorsement is false", &|p| {
            let mut output = p.mix().output(0, 0);
            output.endorsements.swap(1, 2);
            p.accept(&output)
        })
        .by(1),
        case("abort-after-the-last-shuffle", "no longer be aborted", &|p| p.mix().abort([2])).by(2),
    ]
}

/// Statements that are true on another side of a fork, and decryption with too few confirmations.
fn forks(mut lax: Play) -> Vec<Case> {
    let mut strict = Play::new(Plan { strict_secrecy: true, ..Plan::SMALL });
    let case = after("entry", strict.start_mixing());
    let mut other_side = strict.clone();
    other_side.accept(&other_side.shuffle(0, 0, 5));
    let replayed = other_side.shuffle(0, 1, 6);
    let of_other_side = other_side.mix().confirmation();
    vec![
        case("shuffle-replayed-from-a-fork", "not the one on this board", &|p| {
            p.mix_until(1).accept(&replayed)
        })
        .by(6),
        case("confirmation-replayed-from-a-fork", "not the one on this board", &|p| {
            p.mix().confirm(0..4).say(4, of_other_side.clone())
        })
        .by(4),
        case("too-few-confirmations", "is not due", &|p| p.mix().confirm(1..5)).by(0),
        case("confirmation-repeated", "said before", &|p| p.mix().confirm([1, 2, 3, 4, 4])).by(4),
        case("confirmation-before-the-last-shuffle", "not at the stage", &|p| {
            p.mix_until(5).confirm(2..7)
        })
        .by(2),
        after("entry", lax.mix())("confirmation-not-asked-for", "not at the stage", &|p| {
            p.confirm([3])
        })
        .by(3),
    ]
}

/// The answers are batches 0 to 2, and the comments 3 to 5. Both are one point wide, so that what was
/// made for one has the right shape for the other.
fn tracks() -> Vec<Case> {
    let mut play = Play::new(Plan { comment_bytes: 29, ..Plan::APART });
    let of_answers = play.start_mixing().shuffle(0, 0, 6);
    let answers_rows = play.rows(0).clone();
    let early = play.clone().mix().begin_comments().finish().files();
    let (entry, proof) =
        (after("entry", play.finish_track().begin_comments()), after("proof", &play));
    let cut_short = play.clone().mix_until(1).files();
    vec![
        Case::refused("entry", "comments-before-the-answers-are-published", "is not due", early)
            .by(3),
        Case::refused("ending", "comments-not-finished", "before the round ends", cut_short),
        entry("comments-decrypted-unmixed", "is not due", &|p| p.accept(&p.output(3, 4))).by(4),
        entry("abort-after-the-answers", "no longer be aborted", &|p| p.abort([2])).by(2),
        proof("shuffle-replayed-across-tracks", "server 6's", &|p| {
            let mut replayed = p.shuffle(3, 0, 6);
            replayed.blobs.clone_from(&of_answers.blobs);
            p.accept(&replayed)
        })
        .by(6),
        proof("answers-mixed-as-comments", "server 6's", &|p| {
            p.rows(3).clone_from(&answers_rows);
            p.accept(&p.shuffle(3, 0, 6))
        })
        .by(6),
        proof("comment-marked", "server 6's", &|p| {
            p.mix_until(4);
            p.accept(&p.shuffle(5, 4, 6).marked())
        })
        .by(6),
        proof("tally-of-a-comment-more", "server 6's", &|p| {
            p.mix();
            p.accept(&p.output(4, 6).edit(1, |tally| tally[8] += 1))
        })
        .by(6),
    ]
}

fn proofs(mut play: Play) -> Vec<Case> {
    let case = after("proof", play.start_mixing());
    let row = play.round().ciphertext_len();
    let lie = |name, step, make: &dyn Fn(&mut Play) -> Attempt| {
        let script: Script = &|p| {
            let attempt = make(p.mix_until(step));
            p.accept(&attempt)
        };
        case(name, "server 6's", script).by(6)
    };
    let on_changed_input = |name, step, change: &dyn Fn(&mut Play)| {
        lie(name, step, &|p| {
            change(p);
            p.shuffle(0, step, 6)
        })
    };
    let in_slot = |name, change: fn(Slot) -> Slot| {
        lie(name, 1, &|p| {
            p.shuffle_with(0, 1, 6, |slot, secret, input| {
                shuffle::shuffle(&change(*slot), p.key(), secret, input).unwrap()
            })
        })
    };
    let swap_between_batches = |p: &mut Play| {
        let mut first = p.rows(0)[..row].to_vec();
        p.rows(1)[..row].swap_with_slice(&mut first);
        p.rows(0)[..row].copy_from_slice(&first);
    };
    vec![
        lie("row-doubled", 0, &|p| {
            p.shuffle_with(0, 0, 6, |slot, secret, input| {
                hazmat::shuffle_in_order(slot, p.key(), secret, input, &[3, 1, 1, 0]).unwrap()
            })
        }),
        lie("row-marked-in-a-part", 2, &|p| p.shuffle(0, 2, 6).marked()),
        lie("row-marked-at-the-last-step", 5, &|p| p.shuffle(0, 5, 6).marked()),
        lie("rows-reordered", 4, &|p| p.shuffle(0, 4, 6).edit(0, |rows| rows.rotate_left(row))),
        in_slot("of-another-step", |slot| Slot { step: Step(0), ..slot }),
        in_slot("of-another-batch", |slot| Slot { batch: BatchId(1), ..slot }),
        in_slot("of-another-server", |slot| Slot { server: ServerId(5), ..slot }),
        in_slot("of-another-round", |slot| Slot {
            round: Parties::new(Plan::nine(1)).round.id(),
            ..slot
        }),
        on_changed_input("input-replaced", 0, &|p| {
            let ballot = p.submission(12, 0);
            p.rows(0)[..row].copy_from_slice(&ballot[5..][..row]);
        }),
        on_changed_input("assignment-steered", 0, &swap_between_batches),
        on_changed_input("distribution-steered", 3, &swap_between_batches),
        lie("output-marked", 6, &|p| p.output(0, 6).marked()),
        lie("output-reordered", 6, &|p| {
            p.output(0, 6).edit_points(|rows| rows.rotate_left(row - 32))
        }),
        lie("tally-of-a-ballot-more", 6, &|p| p.output(0, 6).edit(1, |tally| tally[0] += 1)),
        lie("tally-of-another-vote", 6, &|p| p.output(0, 6).edit(1, |tally| tally[16] ^= 1)),
        lie("tally-empty", 6, &|p| p.output(0, 6).edit(1, Vec::clear)),
        lie("output-not-canonical", 6, &|p| p.output(0, 6).edit_points(|rows| rows[31] |= 0x80)),
        lie("output-with-its-padding", 6, &|p| p.output(0, 6).with_padding()),
        lie("output-with-a-byte-more", 6, &|p| p.output(0, 6).edit(0, |packed| packed.push(0))),
    ]
}

fn blame(mut play: Play) -> Vec<Case> {
    let case = after("blame", play.mix_until(2));
    let framed = |name, step, honest: fn(&Play) -> Attempt| {
        let script: Script = &|p| {
            let attempt = honest(p.mix_until(step));
            p.convict(&attempt)
        };
        case(name, "servers 4, 5, 6 signed", script).by(4)
    };
    vec![
        framed("for-a-true-shuffle", 2, |p| p.shuffle(0, 2, 3)),
        framed("for-a-true-share", 6, |p| p.share(0, 3, true)),
        framed("for-a-true-output", 6, |p| p.output(0, 3)),
    ]
}

fn endings(play: Play) -> Vec<Case> {
    let case = |name, says, script: Script| {
        Case::refused("ending", name, says, script(&mut play.clone()).files())
    };
    let mut few = Play::new(Plan { inputs: 2, ..Plan::SMALL });
    vec![
        case("not-reached", "before the round ends", &|p| p.mix()),
        case("block-added", "goes on after", &|p| p.finish().post([])),
        case("minority-abort", "before the round ends", &|p| p.open().intake().seal().abort(0..3)),
        case("output-fails-its-claim", "before the round ends", &|p| {
            let mut plaintexts = p.mix().plaintexts(0);
            hazmat::mark(&mut plaintexts).unwrap();
            let output = p.output_of(0, 6, plaintexts);
            p.accept(&output).blame(6, Evidence::FalseOutput { task: output.id.task }).finish()
        }),
        Case::refused("entry", "too-few-inputs-mixed", "not at the stage", few.finish().files())
            .by(1),
    ]
}
