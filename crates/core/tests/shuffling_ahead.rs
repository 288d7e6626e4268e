//! A shuffle made in advance is released only if its input is the one that the board accepts.

#![allow(clippy::indexing_slicing, clippy::unwrap_used, reason = "this is test code")]

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_conformance::{Parties, Plan, Play};
use parmix_core::{
    disk::{Disk, Note},
    job::{Job, Worker},
    ledger::Ledger,
    worker::Honest,
};
use parmix_crypto::{BatchId, Digest, ServerId, Step};
use parmix_protocol::{Blob, Statement};

/// A disk with blobs and no journal.
#[derive(Default)]
struct Blobs(Mutex<BTreeMap<Blob, Bytes>>);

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

    fn released(&self, _: BatchId, _: Step) -> io::Result<Option<Digest>> {
        Ok(None)
    }

    fn note_release(&self, _: BatchId, _: Step, _: Digest) -> io::Result<()> {
        Ok(())
    }

    fn note(&self, _: Note) -> Option<Bytes> {
        None
    }

    fn write_note(&self, _: Note, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_server_that_worked_ahead_on_a_losing_offer_shuffles_the_winning_one() {
    let mut play = Play::new(Plan::SMALL).start_mixing().clone();
    let (loser, winner) = (play.shuffle(0, 0, 5), play.shuffle(0, 0, 0));
    let (me, disk) = (ServerId(3), Arc::new(Blobs::default()));
    for bytes in loser.blobs.iter().chain(&winner.blobs) {
        disk.write(Blob::of(bytes), bytes).unwrap();
    }
    let roll = play.parties.roll.clone();
    let ledger = Ledger::new(play.round().clone(), Arc::new(roll), me.into());
    let worker = Honest::new(me, Parties::secret(me), Arc::new(ledger), disk);

    play.offer(&loser, 0);
    assert_eq!(worker.run(&Job::ShuffleAhead(loser.id), play.state().progress()).unwrap(), []);
    play.accept(&winner);
    let job = Job::Shuffle { batch: BatchId(0), step: Step(1) };
    let posted = worker.run(&job, play.state().progress()).unwrap();
    assert_eq!(posted, [Statement::Offer(play.shuffle(0, 1, me.0).offer())]);
}
