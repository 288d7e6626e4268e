//! One of two issuers revokes its half of every slot. That keeps nobody from voting, so only its allowance stops it.
//!
//! The test measures its process, so it has this file to itself.

#![allow(clippy::unwrap_used, reason = "this is test code")]

use parmix_conformance::{Plan, Play};
use parmix_protocol::{BadBlock, Invalid, Reason, chain::Block};
use rayon::prelude::*;

const FEDERATION: u64 = 2_400_000;

fn resident_bytes() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096
}

/// A node that mixes needs 709 MiB of its 1 GiB (docs/benchmarks.md).
#[test]
fn one_issuer_cannot_use_up_a_nodes_memory_by_revoking_its_half_of_every_slot() {
    let members = 100_000;
    let mut play = Play::new(Plan { inputs: members, ..Plan::TWO_ISSUERS });
    play.open();
    let (mut state, before) = (play.state(), resident_bytes());
    let allowed = play.parties.round.manifest().most_revocations().min(members);
    for first in (0..allowed).step_by(8192) {
        let slots = (first..allowed.min(first + 8192)).into_par_iter();
        let entries = slots.map(|member| play.parties.revoke(member, 1, 0)).collect();
        let block = Block::new(state.height() + 1, state.tip(), play.now_ms, entries);
        state.apply(&block).unwrap();
    }
    for member in allowed..members {
        let entries = vec![play.parties.revoke(member, 1, 0)];
        let refused =
            state.apply(&Block::new(state.height() + 1, state.tip(), play.now_ms, entries));
        let spent = Invalid::Refused(Reason::TooManyRevocations);
        assert!(
            matches!(refused, Err(BadBlock::Entry { why, .. }) if why == spent),
            "slot {member}"
        );
    }
    let each = resident_bytes().saturating_sub(before) / u64::from(members);
    let mib = (each * FEDERATION) >> 20;
    assert!(
        mib < 200,
        "one issuer's revocations use up a node's memory: {each} bytes each, {mib} MiB in all"
    );
}
