//! An issuer uses up its allowances, all over the roll.
//!
//! The test measures its process, so it has this file to itself.

#![allow(clippy::unwrap_used, reason = "this is test code")]

use std::sync::Arc;

use parmix_conformance::{Parties, Plan};
use parmix_crypto::MemberId;
use parmix_protocol::{Action, Change, Credentials, IssuerId, Round, Stamp, State, chain::Block};
use rayon::prelude::*;

const MEMBERS: u32 = 600_000;

fn resident_bytes() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096
}

/// `preflight` and `propose` rely on the estimate. The measure is of the second half, when the heaps are warm.
#[test]
fn the_changes_take_about_the_memory_that_is_set_aside_for_them() {
    let mut manifest = Parties::new(Plan::TWO_ISSUERS).round.manifest().clone();
    (manifest.members, manifest.issuing.reissues) = (MEMBERS, MEMBERS / 10);
    let estimate = Credentials::most_bytes_per_issuer(&manifest);
    let round = Arc::new(Round::new(manifest).unwrap());
    let (mut state, key) = (State::new(round.clone()), Parties::issuer_key(1));
    let time_ms = round.manifest().times.deal_by_ms;
    let change = |member: u32| {
        let action =
            if member.is_multiple_of(10) { Action::Revoke } else { Action::Issue(key.public()) };
        let stamp = Some(Stamp { stage: 0, request: u128::from(member).to_le_bytes() });
        let body =
            Change { stamp, member: MemberId(member), issuer: IssuerId(1), version: 0, action };
        body.sign(round.id(), &key).to_entry()
    };
    let mut use_up = |slots: std::ops::Range<u32>| {
        for first in slots.step_by(1000) {
            let entries = (first..first + 1000).into_par_iter().step_by(5).map(change).collect();
            state.apply(&Block::new(state.height() + 1, state.tip(), time_ms, entries)).unwrap();
        }
        resident_bytes()
    };
    let (half, whole) = (use_up(0..MEMBERS / 2), use_up(MEMBERS / 2..MEMBERS));
    let taken = 2 * whole.saturating_sub(half);
    assert!(taken < estimate * 3 / 2, "{taken} bytes, and {estimate} are set aside");
}
