//! A roll that is too long for the page cache. A node must not wait for its disk once for each ballot.

#![allow(clippy::unwrap_used, reason = "this is test code")]

mod support;

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use parmix_conformance::{Plan, Play, TIMES};
use parmix_core::gossip::Gossip;
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{
    Roll, State, Submission,
    chain::Verdict,
    store::{RollStore, StoreError},
};
use support::Node;

const BALLOTS: u32 = 50;

/// A disk that serves all that it has been asked for in one wait.
#[derive(Default)]
struct Disk {
    asked: BTreeSet<u64>,
    cached: BTreeSet<u64>,
    waits: usize,
    reads: usize,
}

struct ColdRoll(Vec<u8>, Arc<Mutex<Disk>>);

impl RollStore for ColdRoll {
    fn name(&self) -> (Digest, u64) {
        self.0.name()
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> Result<(), StoreError> {
        let Disk { asked, cached, waits, reads } = &mut *self.1.lock();
        if cached.insert(offset) {
            cached.append(asked);
            *waits += 1;
        }
        *reads += 1;
        self.0.read(offset, bytes)
    }

    fn prefetch(&self, offset: u64) {
        self.1.lock().asked.insert(offset);
    }
}

#[test]
fn a_bundle_a_relay_or_a_block_waits_for_the_disk_once_and_no_key_is_read_again() {
    let mut play = Play::new(Plan { inputs: BALLOTS, ..Plan::TWO_ISSUERS });
    let opening = play.open().blocks.clone();
    let sent = Vec::from_iter((0..BALLOTS).map(|member| play.submission(member, 0)));
    play.at(TIMES.open_ms).post(sent.clone());
    let parse = |bytes| Submission::parse(play.round(), bytes).unwrap();
    let ballots = Vec::from_iter(sent.iter().cloned().map(parse));

    let ways: [&dyn Fn(&Node); 3] = [
        &|node| drop(node.core.admit_together(&Vec::from_iter(&ballots), play.now_ms)),
        &|node| assert!(node.hear(ServerId(1).into(), Gossip::Submissions(sent.concat()), 0)),
        &|node| assert_eq!(node.vote(play.blocks.last().unwrap(), play.now_ms), Verdict::Accept),
    ];
    for first_way in ways {
        let disk = Arc::<Mutex<Disk>>::default();
        let cold = ColdRoll(play.parties.roll.to_bytes().unwrap(), disk.clone());
        let (roll, state) = (Roll::new(play.round(), cold), State::new(play.round().clone()));
        let node = Node::with_roll(roll.unwrap(), ServerId(0).into(), state, Arc::default());
        opening.iter().for_each(|block| drop(node.finalize(block).unwrap()));

        first_way(&node);
        assert!(ballots.iter().all(|ballot| node.is_pooled(ballot)));
        ways.iter().for_each(|way| way(&node));
        let disk = disk.lock();
        assert_eq!((disk.waits, disk.reads), (1, 2 * ballots.len()));
    }
}
