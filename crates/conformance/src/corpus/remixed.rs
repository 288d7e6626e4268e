//! Records with a remix, valid and forged. The small round has seven servers, so four are a majority.

use parmix_crypto::{BatchId, ServerId};
use parmix_protocol::{Blob, CONSENT_LIFE_MS, Loss, Remix, Statement, Track};

use super::{Case, Script, after};
use crate::{Plan, Play, TIMES};

const STRICT: Plan = Plan { strict_secrecy: true, ..Plan::SMALL };

pub(super) fn honest() -> Vec<Case> {
    let played =
        |name, plan, script: Script| Case::valid(name, script(&mut Play::new(plan)).files());
    vec![
        played("remixed-mid-mix", Plan::SMALL, &|p| p.mix_until(2).remix(1).finish()),
        played("remixed-during-decryption", Plan::SMALL, &|p| {
            p.mix();
            p.accept(&p.output(0, 0)).remix(0).finish()
        }),
        played("remixed-twice-after-the-result", Plan::SMALL, &|p| {
            p.finish().post([]).remix(2).finish().remix(4).finish()
        }),
        played("remixed-with-strict-secrecy", STRICT, &|p| p.finish().remix(0).finish()),
        played("remixed-before-it-was-confirmed", STRICT, &|p| {
            p.mix().confirm(0..4).remix(0).finish()
        }),
        played("remixed-and-aborted", Plan::SMALL, &|p| {
            p.mix_until(2).remix(0).mix_until(1).abort(0..4)
        }),
        played("remixed-with-earlier-blame", Plan::SMALL, &|p| {
            p.mix_until(1);
            p.convict(&p.shuffle(0, 1, 1).marked()).remix(0).finish()
        }),
        played("remixed-for-lost-evidence", Plan::SMALL, &|p| {
            let lie = p.start_mixing().shuffle(0, 0, 1).marked();
            let loss = Loss { batch: BatchId(0), blob: lie.offer().blobs[0] };
            p.convict(&lie);
            p.remix_with(p.parties.remix(2..6, loss, 0)).finish()
        }),
        played("remixed-at-the-limit-of-time", Plan::SMALL, &|p| {
            let remix = spread_over(p.mix_until(1), CONSENT_LIFE_MS);
            p.remix_with(remix).finish()
        }),
        played("comments-remixed", Plan::APART, &|p| p.finish().remix(4).finish()),
        played("answers-remixed-after-the-comments", Plan::APART, &|p| {
            p.finish().remix(0).finish()
        }),
        Case::valid(
            "answers-remixed-and-alone",
            Play::new(Plan::APART).finish_track().remix(0).finish_track().short_files(),
        ),
        played("both-tracks-remixed", Plan::APART, &|p| {
            p.finish().remix(5).remix(0).finish_track().work_on(Track::Comments).finish()
        }),
    ]
}

/// A remix whose last consent is dated so long after the others.
fn spread_over(play: &Play, later_ms: u64) -> Remix {
    let Remix(mut consents) = play.parties.remix(0..3, play.loss(0), TIMES.cutoff_ms);
    consents.extend(play.parties.remix([3], play.loss(0), TIMES.cutoff_ms + later_ms).0);
    Remix(consents)
}

pub(super) fn forged() -> Vec<Case> {
    let mut play = Play::new(Plan::SMALL);
    let loss = play.mix_until(2).loss(0);
    let (entry, proof) = (after("entry", &play), after("proof", &play));
    let parties = play.parties.clone();
    let with = |name, says, remix: Remix| entry(name, says, &|p| p.remix_with(remix.clone())).by(1);
    let mut for_two_blobs = parties.remix(0..3, loss, 0);
    for_two_blobs.0.extend(parties.remix([3], play.loss(1), 0).0);
    let mut forged = parties.remix(0..4, loss, 0);
    forged.0[3].server = ServerId(5);
    let unknown = Loss { blob: Blob::of(b"no blob of this round"), ..loss };
    let old_rows = Play::new(Plan::SMALL).start_mixing().rows(0).clone();
    let mut cases = vec![
        with("remix-by-a-minority", "majority", parties.remix(0..3, loss, 0)),
        with("remix-with-one-consent-twice", "majority", parties.remix([0, 1, 2, 2], loss, 0)),
        with("remix-for-two-blobs", "majority", for_two_blobs),
        with("remix-with-a-forged-consent", "server 5", forged),
        with("remix-with-a-lapsed-consent", "lapsed", spread_over(&play, CONSENT_LIFE_MS + 1)),
        with("remix-for-an-unknown-blob", "not in the record", parties.remix(0..4, unknown, 0)),
        with(
            "remix-for-the-blob-of-another-batch",
            "not in the record",
            parties.remix(0..4, Loss { batch: BatchId(1), ..loss }, 0),
        ),
        entry("remix-for-a-blob-that-was-only-offered", "not in the record", &|p| {
            let offered = p.shuffle(0, 2, 6);
            let loss = Loss { blob: offered.offer().blobs[0], ..loss };
            p.offer(&offered, 1).remix_with(parties.remix(0..4, loss, 0))
        })
        .by(1),
        entry("remix-repeated", "not in the record", &|p| {
            p.remix(0).say(1, Statement::Remix(parties.remix(0..4, loss, 0)))
        })
        .by(1),
        entry("replaced-attempt-goes-on", "is not due", &|p| {
            let next = p.shuffle(0, 2, 6);
            p.remix(0).offer(&next, 0)
        })
        .by(6),
        entry("vouch-in-a-replaced-attempt", "not on the board", &|p| {
            let next = p.shuffle(0, 2, 6);
            p.offer(&next, 0).remix(0).say(5, next.vouch(5))
        })
        .by(5),
        entry("remix-decrypted-unmixed", "is not due", &|p| {
            p.mix().remix(0).mix_until(5);
            p.offer(&p.share(3, 4, true), 0)
        })
        .by(4),
        entry("abort-after-a-remix", "no longer be aborted", &|p| p.mix().remix(0).abort([2]))
            .by(2),
        proof("remix-with-the-old-assignment", "server 6's", &|p| {
            p.remix(0).rows(3).clone_from(&old_rows);
            p.accept(&p.shuffle(3, 0, 6))
        })
        .by(6),
    ];
    cases.extend(forged_after_an_ending());
    cases
}

fn forged_after_an_ending() -> Vec<Case> {
    let case = |check, name, says, plan, script: Script| {
        Case::refused(check, name, says, script(&mut Play::new(plan)).files())
    };
    let mut remixed = Play::new(Plan::SMALL);
    let earlier = remixed.finish().clone();
    remixed.remix(0).finish();
    let mut with_old_blobs = remixed.clone();
    with_old_blobs.blobs.extend(earlier.blobs);
    let (mut unreported, mut one_attempt) = (remixed.clone(), remixed.clone());
    unreported.remixes.clear();
    one_attempt.forget_decrypted_attempts();
    vec![
        case("entry", "remix-after-an-abort", "has ended", Plan::SMALL, &|p| {
            p.mix_until(1).abort(0..4);
            let remix = p.says(1, Statement::Remix(p.parties.remix(0..4, p.loss(0), 0)));
            p.add_to_last_block(remix)
        })
        .by(1),
        case("ending", "remix-in-a-block-after-an-abort", "goes on after", Plan::SMALL, &|p| {
            // Its result is that of the abort, so that the later blocks are its only flaw.
            p.mix_until(1).abort(0..4).remix(0).remixes.clear();
            p
        }),
        case("entry", "remix-in-the-block-of-the-result", "has ended", Plan::SMALL, &|p| {
            let remix = p.finish().remix(0).blocks.pop().unwrap().entries()[0].clone();
            p.add_to_last_block(remix).finish()
        })
        .by(1),
        case("entry", "statement-after-the-result", "has ended", Plan::SMALL, &|p| {
            let late = p.mix().share(0, 5, true);
            p.finish().offer(&late, 0).remix(0).finish()
        })
        .by(5),
        case("ending", "remix-not-finished", "before the round ends", Plan::SMALL, &|p| {
            p.finish().remix(0).mix()
        }),
        case("entry", "remix-with-the-old-confirmation", "not the one on this", STRICT, &|p| {
            let old = p.mix().confirmation();
            p.finish().remix(0).mix().say(6, old).finish()
        })
        .by(6),
        case("entry", "remix-decrypted-unconfirmed", "is not due", STRICT, &|p| {
            p.finish().remix(0).mix().confirm(1..5).finish()
        })
        .by(3),
        Case::refused("files", "blobs-of-a-replaced-attempt", "blobs/", with_old_blobs.files()),
        Case::refused("result", "remix-not-reported", "remixes", unreported.files()),
        Case::refused("result", "anonymity-of-one-attempt", "anonymity", one_attempt.files()),
    ]
}
