//! A node whose store fails must not take the error for "no such input", nor for a reason to refuse.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

mod support;

use std::sync::{
    Arc,
    atomic::{AtomicU8, Ordering::Relaxed},
};

use parmix_conformance::{Plan, Play, TIMES};
use parmix_core::{gossip::Gossip, ledger::Admission};
use parmix_crypto::{Digest, MemberId, ServerId};
use parmix_protocol::{
    BadBlock, Place, Roll, State, Submission, Track,
    chain::Verdict,
    store::{InputStore, MemoryInputs, RollStore, StoreError},
};
use support::Node;

const MEMBERS: u8 = 1;
const PLACES: u8 = 2;

/// Fails in the part that `failing` names.
struct Flaky {
    sound: MemoryInputs,
    failing: Arc<AtomicU8>,
}

impl Flaky {
    fn part(&self, part: u8) -> Result<&MemoryInputs, StoreError> {
        let is_sound = self.failing.load(Relaxed) != part;
        is_sound.then_some(&self.sound).ok_or(StoreError::Damaged { file: part.to_string() })
    }
}

impl InputStore for Flaky {
    fn append(&self, inputs: &[(Submission, Place)]) -> Result<(), StoreError> {
        self.sound.append(inputs)
    }

    fn number_of(&self, member: MemberId) -> Result<Option<u32>, StoreError> {
        self.part(MEMBERS)?.number_of(member)
    }

    fn has_randomness(&self, randomness: &[u8; 32]) -> Result<bool, StoreError> {
        self.sound.has_randomness(randomness)
    }

    fn get(&self, number: u32) -> Result<(Digest, Place), StoreError> {
        self.part(PLACES)?.get(number)
    }

    fn rows(&self, track: Track, numbers: &[u32]) -> Result<Vec<u8>, StoreError> {
        self.sound.rows(track, numbers)
    }
}

/// A round in which member 0 has voted, that ballot, and a node whose store then fails in one part.
fn after_one_ballot(part: u8) -> (Play, Submission, Node) {
    let mut play = Play::new(Plan::SMALL);
    play.open();
    let ballot = Submission::parse(play.round(), play.submission(0, 0)).unwrap();
    play.at(TIMES.open_ms).post([ballot.bytes().clone()]);
    let failing = Arc::new(AtomicU8::new(0));
    let store = Flaky { sound: MemoryInputs::new(play.round()), failing: failing.clone() };
    let state = State::with_store(play.round().clone(), store);
    let node = Node::start(&play, ServerId(0).into(), state, Arc::default());
    for block in &play.blocks {
        node.finalize(block).unwrap();
    }
    failing.store(part, Relaxed);
    (play, ballot, node)
}

#[test]
fn a_member_cannot_vote_twice_because_the_index_is_unreadable() {
    let (mut play, _, node) = after_one_ballot(MEMBERS);
    play.post([play.submission(0, 1)]);
    let second = play.blocks.last().unwrap();
    assert_eq!(node.vote(second, play.now_ms), Verdict::Reject);
    assert!(matches!(node.finalize(second), Err(BadBlock::Store(_))));
}

#[test]
fn an_input_that_cannot_be_read_is_not_refused() {
    for part in [MEMBERS, PLACES] {
        let (play, ballot, node) = after_one_ballot(part);
        assert_eq!(node.decision(&ballot), None);
        assert!(!matches!(node.admit(&ballot, play.now_ms), Admission::Decided(_)));
        assert!(node.place_of(MemberId(0)).is_err());
    }
}

/// A roll that passed its check, and can no longer be read.
struct LostRoll(Vec<u8>);

impl RollStore for LostRoll {
    fn name(&self) -> (Digest, u64) {
        self.0.name()
    }

    fn read(&self, _: u64, _: &mut [u8]) -> Result<(), StoreError> {
        Err(StoreError::Damaged { file: "roll.bin".into() })
    }
}

#[test]
fn a_peer_is_not_called_a_forger_because_the_roll_is_unreadable() {
    let mut play = Play::new(Plan::SMALL);
    let roll = LostRoll(play.open().parties.roll.to_bytes().unwrap());
    let (me, state) = (ServerId(0).into(), State::new(play.round().clone()));
    let node = Node::with_roll(Roll::new(play.round(), roll).unwrap(), me, state, Arc::default());
    for block in &play.blocks {
        node.finalize(block).unwrap();
    }
    let ballot = Submission::parse(play.round(), play.submission(0, 0)).unwrap();
    assert!(node.hear(ServerId(1).into(), Gossip::Submissions(ballot.bytes().to_vec()), 0));
    assert!(!node.is_pooled(&ballot));
}
