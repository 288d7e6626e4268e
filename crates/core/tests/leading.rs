//! Which waiting submissions a leader takes, and how voters find them.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

mod support;

use bytes::Bytes;
use parmix_conformance::{Plan, Play, TIMES};
use parmix_core::gossip::Gossip;
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{
    Submission,
    chain::{Block, ShortName, WHOLE_BLOCK_BYTES},
};
use support::Node;

const EACH: usize = 150;

/// The block at `now_ms` of a leader that was given [`EACH`] ballots at `given_ms`, beside so many `relayed` ones.
/// Returns its length, and how many of the given ones it has.
fn lead(relayed: usize, given_ms: u64, now_ms: u64) -> (usize, usize) {
    let mut play = Play::new(Plan { inputs: 2 * EACH as u32, ..Plan::SMALL });
    let node = Node::new(&play, ServerId(0).into());
    play.open().blocks.iter().for_each(|block| drop(node.finalize(block).unwrap()));
    let all = Vec::from_iter((0..EACH + relayed).map(|member| play.submission(member as u32, 0)));
    let (own, others) = all.split_at(EACH);
    assert!(node.hear(ServerId(1).into(), Gossip::Submissions(others.concat()), given_ms));
    for bytes in own {
        node.admit(&Submission::parse(play.round(), bytes.clone()).unwrap(), given_ms);
    }
    let entries = node.propose(now_ms).entries;
    let count = |some: &[Bytes]| some.iter().filter(|bytes| entries.contains(bytes)).count();
    assert_eq!(count(others), relayed);
    (Block::new(1, Default::default(), 0, entries.clone()).encoded_len(), count(own))
}

#[test]
fn a_large_block_names_no_ballot_that_voters_cannot_have_yet() {
    assert_eq!(lead(EACH, TIMES.open_ms, TIMES.open_ms + 10).1, 0);
    assert_eq!(lead(EACH, TIMES.open_ms, TIMES.open_ms + 40).1, EACH);
}

#[test]
fn the_newest_ballots_fill_a_block_as_far_as_it_is_sent_whole() {
    let (len, _) = lead(1, TIMES.open_ms, TIMES.open_ms);
    assert!((WHOLE_BLOCK_BYTES * 9 / 10..=WHOLE_BLOCK_BYTES).contains(&len), "{len}");
}

#[test]
fn no_ballot_is_left_to_the_next_leader_if_no_others_wait_or_from_the_close_on() {
    assert_eq!(lead(0, TIMES.open_ms, TIMES.open_ms).1, EACH);
    assert_eq!(lead(EACH, TIMES.close_ms, TIMES.close_ms).1, EACH);
}

#[test]
fn a_short_name_finds_its_ballot_and_no_rival_of_it() {
    let mut play = Play::new(Plan::SMALL);
    let node = Node::new(&play, ServerId(0).into());
    play.open().blocks.iter().for_each(|block| drop(node.finalize(block).unwrap()));
    let rivals = [0, 1, 2].map(|attempt| play.submission(3, attempt));
    for (server, bytes) in [1, 2].into_iter().zip(&rivals) {
        assert!(node.hear(ServerId(server).into(), Gossip::Submissions(bytes.to_vec()), 0));
    }
    let names_in = |block| {
        let name =
            |it: &Bytes| ShortName::new(Submission::key_of(it).unwrap(), Digest::of(it), block);
        rivals.each_ref().map(name)
    };
    let [block, other] = [b"one", b"two"].map(|bytes| Digest::of(bytes));
    let expected = [Some(rivals[0].clone()), Some(rivals[1].clone()), None];
    assert_eq!(node.pooled_submissions(&names_in(block), block), expected);
    assert_eq!(node.pooled_submissions(&names_in(other), block), [None, None, None]);
}
