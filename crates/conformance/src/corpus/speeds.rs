//! Records in which servers state their speeds.

use parmix_protocol::Statement;

use super::{Case, after};
use crate::{Plan, Play};

fn speed(play: &Play, after_cutoff_ms: u64, speed: u32) -> Statement {
    let deadline_ms = play.round().manifest().times.cutoff_ms + after_cutoff_ms;
    Statement::Speed { deadline_ms, speed }
}

pub(super) fn honest() -> Vec<Case> {
    let mut play = Play::new(Plan::SMALL);
    let (least, most) = (speed(&play, 0, 0), speed(&play, 0, u32::MAX));
    vec![Case::valid("with-speeds", play.open().say(0, least).say(3, most).finish().files())]
}

pub(super) fn forged() -> Vec<Case> {
    let new = Play::new(Plan::SMALL);
    let entry = after("entry", &new);
    let cases = [
        entry("speed-before-the-opening", "not at the stage", &|p| {
            p.say(3, speed(&new, 0, 1)).finish()
        }),
        entry("speed-after-the-seal", "not at the stage", &|p| {
            p.open().intake().seal().say(3, speed(&new, 0, 1)).finish()
        }),
        entry("speed-for-another-deadline", "not at the stage", &|p| {
            p.open().say(3, speed(&new, 1, 1)).finish()
        }),
        entry("speed-twice", "said before", &|p| {
            p.open().say(3, speed(&new, 0, 1)).say(3, speed(&new, 0, 2)).finish()
        }),
    ];
    cases.into_iter().map(|case| case.by(3)).collect()
}
