//! The state machine's rules, one test each. The small round has seven servers and T = 2.

#![allow(clippy::unwrap_used, reason = "this is test code")]

mod changes;
mod constituencies;
mod declaring;
mod early;
mod ending;
mod intake;
mod keygen;
mod manifest;
mod meetings;
mod mixing;
mod remix;
mod resuming;
mod retiring;
mod tracks;

use parmix_conformance::{Plan, Play};
use parmix_protocol::{Invalid, Progress, Stage, Statement};

fn small() -> Play {
    Play::new(Plan::SMALL)
}

fn progress(play: &Play) -> Progress {
    play.state().progress().clone()
}

fn stage(play: &Play) -> Stage {
    progress(play).stage()
}

/// What a voter would say if `server` said this next.
fn judge(play: &Play, server: u16, statement: Statement) -> Result<(), Invalid> {
    play.judge(play.says(server, statement))
}
