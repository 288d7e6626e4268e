//! Sends one output ahead, so that the next server pledges itself to it and releases a shuffle of it. Then it never offers
//! that output: an even-numbered server offers nothing, and an odd one another valid shuffle.

use parmix_core::job::Job;
use parmix_protocol::Progress;

use super::{Liar, Lie, Said, shuffling::Cheat};

pub struct Bait;

impl Lie for Bait {
    fn does(&self, liar: &Liar, job: &Job, progress: &Progress) -> Said {
        let Some(cheat) = Cheat::of(liar, job, progress)? else { return Ok(None) };
        if !liar.is_odd() {
            return Ok(Some(Vec::new()));
        }
        Ok(Some(vec![cheat.offer(&cheat.in_order((0..cheat.rows()).rev())?)?]))
    }
}
