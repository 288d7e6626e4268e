//! A job may begin with a blob that is still being written. Its verdict must wait for that write (spec 3.10).

#![allow(clippy::indexing_slicing, clippy::unwrap_used, reason = "this is test code")]

mod support;

use std::{io, sync::Arc};

use bytes::Bytes;
use parmix_conformance::{Attempt, Parties, Plan, Play};
use parmix_core::{
    disk::{Disk, Note, Release},
    job::{Job, JobError, Worker},
    worker::Honest,
};
use parmix_crypto::{BatchId, Digest, ServerId};
use parmix_protocol::{Blob, Statement};
use support::{MemoryDisk, Node};

const ME: ServerId = ServerId(3);

/// A disk on which one blob can be read, but its write fails.
struct Failing {
    rest: MemoryDisk,
    unwritten: Option<Blob>,
}

impl Disk for Failing {
    fn holds(&self, blob: Blob) -> bool {
        self.can_read(blob) && Some(blob) != self.unwritten
    }

    fn can_read(&self, blob: Blob) -> bool {
        self.rest.holds(blob)
    }

    fn read(&self, blob: Blob) -> Option<Bytes> {
        self.rest.read(blob)
    }

    fn write(&self, blob: Blob, bytes: &[u8]) -> io::Result<()> {
        self.rest.write(blob, bytes)
    }

    fn released(&self, release: Release) -> io::Result<Option<Digest>> {
        self.rest.released(release)
    }

    fn note_release(&self, release: Release, digest: Digest) -> io::Result<()> {
        self.rest.note_release(release, digest)
    }

    fn note(&self, note: Note) -> Option<Bytes> {
        self.rest.note(note)
    }

    fn write_note(&self, note: Note, bytes: &[u8]) -> io::Result<()> {
        self.rest.write_note(note, bytes)
    }
}

/// A lone batch that has had its last shuffle, and that shuffle.
fn mixed() -> (Play, Attempt) {
    let mut play = Play::new(Plan { batches: 1, ..Plan::SMALL }).mix_until(2).clone();
    let last = play.shuffle(0, 2, 6);
    play.accept(&last);
    (play, last)
}

/// `job` must end in `verdict` if the first blob of `judged` reaches the disk, and in nothing if it does not.
fn waits_for_the_disk(
    play: &Play,
    job: &Job,
    (judged, others): (&Attempt, &[&Attempt]),
    verdict: Statement,
) {
    let run = |unwritten| {
        let disk = Failing { rest: MemoryDisk::default(), unwritten };
        for bytes in others.iter().chain([&judged]).flat_map(|attempt| &attempt.blobs) {
            disk.write(Blob::of(bytes), bytes).unwrap();
        }
        let ledger = Node::new(play, ME.into()).core.ledger();
        let worker = Honest::new(ME, Parties::secret(ME), ledger, Arc::new(disk));
        worker.run(job, play.state().progress()).map(|outcome| outcome.statements)
    };
    assert_eq!(run(None).unwrap(), [verdict]);
    let outcome = run(Some(judged.offer().blobs[0]));
    assert!(
        matches!(outcome, Err(JobError::Missing)),
        "a verdict on an unwritten blob: {outcome:?}"
    );
}

#[test]
fn a_shuffle_is_neither_vouched_for_nor_accused_before_it_is_on_the_disk() {
    let mut play = Play::new(Plan::SMALL).start_mixing().clone();
    let first = play.shuffle(0, 0, 6);
    let right = play.accept(&first).shuffle(0, 1, 0);
    let wrong = right.clone().marked();
    for (shuffle, verdict) in [(&right, right.vouch(ME.0)), (&wrong, wrong.accusation())] {
        let job = Job::Check(shuffle.id);
        waits_for_the_disk(play.clone().offer(shuffle, 0), &job, (shuffle, &[&first]), verdict);
    }
}

#[test]
fn an_output_that_does_not_unpack_is_not_accused_before_it_is_on_the_disk() {
    let (mut play, last) = mixed();
    let junk = play.output(0, 5).edit(0, |packed| packed[0] = 33);
    play.offer(&junk, 0);
    waits_for_the_disk(&play, &Job::Check(junk.id), (&junk, &[&last]), junk.accusation());
}

#[test]
fn a_combiner_does_not_accuse_a_share_before_it_is_on_the_disk() {
    let (mut play, last) = mixed();
    let [one, two, bad] = [(0, true), (1, true), (5, false)].map(|(by, ok)| play.share(0, by, ok));
    play.offer(&one, 0).offer(&two, 0).offer(&bad, 0);
    let job = Job::Combine { batch: BatchId(0), shares: [0, 1, 5].map(ServerId).into() };
    waits_for_the_disk(&play, &job, (&bad, &[&last, &one, &two]), bad.accusation());
}
