//! A shuffle made in advance is released only if its input is the one that the board accepts, and only
//! one of each half is ever released.

#![allow(clippy::indexing_slicing, clippy::unwrap_used, reason = "this is test code")]

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_conformance::{Parties, Plan, Play};
use parmix_core::{
    disk::{Disk, Note, Release},
    job::{Job, JobError, Outcome, Worker},
    ledger::Ledger,
    worker::Honest,
};
use parmix_crypto::{BatchId, Digest, ServerId, Step};
use parmix_protocol::{Blob, Statement};

/// A disk with blobs and a journal of releases.
#[derive(Default)]
struct Blobs(Mutex<BTreeMap<Blob, Bytes>>, Mutex<BTreeMap<Release, Digest>>);

impl Disk for Blobs {
    fn holds(&self, blob: Blob) -> bool {
        self.0.lock().contains_key(&blob)
    }

    fn read(&self, blob: Blob) -> Option<Bytes> {
        self.0.lock().get(&blob).cloned()
    }

    fn write(&self, blob: Blob, bytes: &[u8]) -> io::Result<()> {
        self.0.lock().insert(blob, Bytes::copy_from_slice(bytes));
        Ok(())
    }

    fn released(&self, release: Release) -> io::Result<Option<Digest>> {
        Ok(self.1.lock().get(&release).copied())
    }

    fn note_release(&self, release: Release, digest: Digest) -> io::Result<()> {
        self.1.lock().insert(release, digest);
        Ok(())
    }

    fn note(&self, _: Note) -> Option<Bytes> {
        None
    }

    fn write_note(&self, _: Note, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

const ME: ServerId = ServerId(3);
const SEND: Job = Job::SendOutput { batch: BatchId(0), step: Step(1) };
const SHUFFLE: Job = Job::Shuffle { batch: BatchId(0), step: Step(1) };

fn worker_holding<'a>(play: &Play, blobs: impl Iterator<Item = &'a [u8]>) -> (Honest, Arc<Blobs>) {
    let disk = Arc::new(Blobs::default());
    for bytes in blobs {
        disk.write(Blob::of(bytes), bytes).unwrap();
    }
    let roll = play.parties.roll.clone();
    let ledger = Ledger::new(play.round().clone(), Arc::new(roll), ME.into());
    (Honest::new(ME, Parties::secret(ME), Arc::new(ledger), disk.clone()), disk)
}

#[test]
fn a_server_that_worked_ahead_on_a_losing_offer_shuffles_the_winning_one() {
    let mut play = Play::new(Plan::SMALL).start_mixing().clone();
    let (loser, winner) = (play.shuffle(0, 0, 5), play.shuffle(0, 0, 0));
    let inputs = loser.blobs.iter().chain(&winner.blobs).map(|bytes| &bytes[..]);
    let (worker, _) = worker_holding(&play, inputs);

    play.offer(&loser, 0);
    let ahead = worker.run(&Job::ShuffleAhead(loser.id), play.state().progress());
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
    let permute = Job::Permute { batch: BatchId(0), step: Step(1), after: Some(input.id.author) };

    let mut offered = play.clone();
    offered.offer(&input, 0);
    worker.run(&permute, offered.state().progress()).unwrap();
    assert!(matches!(worker.run(&SEND, offered.state().progress()), Err(JobError::NotDue)));
    assert_eq!((disk.0.lock().len(), disk.1.lock().len()), (input.blobs.len(), 0));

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
