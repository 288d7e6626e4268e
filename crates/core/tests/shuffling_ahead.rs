//! A shuffle made in advance is released only if its input is the one that the board accepts, and only
//! one of each half is ever released.

#![allow(clippy::indexing_slicing, clippy::unwrap_used, reason = "this is test code")]

mod support;

use std::sync::Arc;

use parmix_conformance::{Parties, Plan, Play};
use parmix_core::{
    disk::{Disk, Release},
    job::{Job, JobError, Outcome, Worker},
    worker::Honest,
};
use parmix_crypto::{BatchId, Digest, ServerId, Step};
use parmix_protocol::{Blob, Statement};
use support::{MemoryDisk, Node};

const ME: ServerId = ServerId(3);
const SEND: Job = Job::SendOutput { batch: BatchId(0), step: Step(1) };
const SHUFFLE: Job = Job::Shuffle { batch: BatchId(0), step: Step(1) };

fn worker_holding<'a>(
    play: &Play,
    blobs: impl Iterator<Item = &'a [u8]>,
) -> (Honest, Arc<MemoryDisk>) {
    let disk = Arc::new(MemoryDisk::default());
    for bytes in blobs {
        disk.write(Blob::of(bytes), bytes).unwrap();
    }
    let ledger = Node::new(play, ME.into()).core.ledger();
    (Honest::new(ME, Parties::secret(ME), ledger, disk.clone()), disk)
}

#[test]
fn a_server_that_worked_ahead_on_a_losing_offer_shuffles_the_winning_one() {
    let mut play = Play::new(Plan::SMALL).start_mixing().clone();
    let (loser, winner) = (play.shuffle(0, 0, 5), play.shuffle(0, 0, 0));
    let inputs = loser.blobs.iter().chain(&winner.blobs).map(|bytes| &bytes[..]);
    let (worker, _) = worker_holding(&play, inputs);

    play.offer(&loser, 0);
    let job = Job::ShuffleAhead { batch: BatchId(0), step: Step(1), input: loser.offer().blobs[0] };
    let ahead = worker.run(&job, play.state().progress());
    assert_eq!(ahead.unwrap(), Outcome::default());
    play.accept(&winner);
    assert_eq!(worker.run(&SEND, play.state().progress()).unwrap(), Outcome::default());
    let posted = worker.run(&SHUFFLE, play.state().progress()).unwrap().statements;
    assert_eq!(posted, [Statement::Offer(play.shuffle(0, 1, ME.0).offer())]);
}

#[test]
fn an_output_leaves_ahead_of_its_proof_but_not_ahead_of_its_input() {
    let mut play = Play::new(Plan::SMALL).start_mixing().clone();
    let input = play.shuffle(0, 0, 0);
    let (worker, disk) = worker_holding(&play, input.blobs.iter().map(|bytes| &bytes[..]));
    let permute =
        Job::Permute { batch: BatchId(0), step: Step(1), input: Some(input.offer().blobs[0]) };

    let mut offered = play.clone();
    offered.offer(&input, 0);
    worker.run(&permute, offered.state().progress()).unwrap();
    assert!(matches!(worker.run(&SEND, offered.state().progress()), Err(JobError::NotDue)));
    assert_eq!((disk.blobs.lock().len(), disk.releases.lock().len()), (input.blobs.len(), 0));

    play.accept(&input);
    let sent = worker.run(&SEND, play.state().progress()).unwrap().sent;
    let blobs = play.shuffle(0, 1, ME.0).offer().blobs;
    assert_eq!(sent, blobs[..1]);
    assert_eq!([blobs[0], blobs[1]].map(|blob| disk.holds(blob)), [true, false]);
}

#[test]
fn a_second_proof_of_the_same_output_is_held_back() {
    let mut play = Play::new(Plan::SMALL).start_mixing().clone();
    let input = play.shuffle(0, 0, 0);
    let (worker, disk) = worker_holding(&play, input.blobs.iter().map(|bytes| &bytes[..]));
    play.accept(&input);
    disk.note_release(Release::Offer(BatchId(0), Step(1)), Digest::of(b"another proof")).unwrap();

    let outcome = worker.run(&SHUFFLE, play.state().progress());
    assert!(matches!(outcome, Err(JobError::SecondShuffle(..))));
    assert!(!disk.holds(play.shuffle(0, 1, ME.0).offer().blobs[1]));
}
