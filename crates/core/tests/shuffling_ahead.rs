//! A shuffle made in advance is released only if its input is the one that the board accepts, or has a pledge of, and
//! only one of each half is ever released. A share made in advance leaves only if it is of the accepted mix.

#![allow(clippy::indexing_slicing, clippy::unwrap_used, reason = "this is test code")]

mod support;

use std::sync::Arc;

use parmix_conformance::{Attempt, Parties, Plan, Play};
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

#[test]
fn a_pledged_shuffle_leaves_before_its_input_is_accepted_and_is_the_only_one_after_every_loss() {
    let mut play = Play::new(Plan::SMALL).start_mixing().clone();
    let (pledged, winner) = (play.shuffle(0, 0, 5), play.shuffle(0, 0, 0));
    let expected = [Statement::Offer(play.clone().adopt(&pledged).shuffle(0, 1, ME.0).offer())];
    // Each call has a new worker, with an empty journal.
    let shuffle = |play: &Play| {
        let inputs = pledged.blobs.iter().chain(&winner.blobs).map(|bytes| &bytes[..]);
        worker_holding(play, inputs).0.run(&SHUFFLE, play.state().progress())
    };

    assert!(matches!(shuffle(play.clone().say(4, pledged.pledge(1))), Err(JobError::NotDue)));
    assert_eq!(shuffle(play.say(ME.0, pledged.pledge(1))).unwrap().statements, expected);
    assert_eq!(shuffle(play.accept(&winner)).unwrap().statements, expected);
}

#[test]
fn an_offer_is_checked_ahead_only_against_the_input_that_it_names() {
    let mut play = Play::new(Plan::SMALL).start_mixing().clone();
    let (pledged, other) = (play.shuffle(0, 0, 5), play.shuffle(0, 0, 0));
    let [right, astray] = [&pledged, &other].map(|it| play.clone().adopt(it).shuffle(0, 1, 1));
    let wrong = right.clone().marked();
    play.say(1, pledged.pledge(1));
    let check = |attempt: &Attempt| {
        let blobs = [&pledged, &other, attempt].map(|it| &it.blobs).into_iter().flatten();
        let (worker, _) = worker_holding(&play, blobs.map(|bytes| &bytes[..]));
        let offers = vec![(attempt.id.author, attempt.offer())];
        let job = Job::Ahead { job: Box::new(Job::Check(attempt.id)), offers };
        worker.run(&job, play.state().progress()).map(|outcome| outcome.statements)
    };

    assert_eq!(check(&right).unwrap(), [right.vouch(ME.0)]);
    assert_eq!(check(&wrong).unwrap(), [wrong.accusation()]);
    assert!(matches!(check(&astray), Err(JobError::NotDue)));
}

#[test]
fn a_share_made_ahead_stays_in_memory_and_is_dropped_if_its_input_loses() {
    let mut play = Play::new(Plan { batches: 1, ..Plan::SMALL }).mix_until(2).clone();
    let (loser, winner) = (play.shuffle(0, 2, 5).marked(), play.shuffle(0, 2, 6));
    let (batch, before) = (BatchId(0), play.clone());
    play.accept(&winner);
    for guessed in [&loser, &winner] {
        let inputs = [&loser, &winner].map(|it| &it.blobs[0][..]);
        let (worker, disk) = worker_holding(&play, inputs.into_iter());
        let ahead = Job::ShareAhead { batch, input: guessed.offer().blobs[0] };
        assert_eq!(worker.run(&ahead, before.state().progress()).unwrap(), Outcome::default());
        let early = worker.run(&Job::Share { batch }, before.state().progress());
        assert!(matches!(early, Err(JobError::NotDue)));
        assert_eq!(disk.blobs.lock().len(), inputs.len());

        let posted = worker.run(&Job::Share { batch }, play.state().progress()).unwrap().statements;
        assert_eq!(posted, [Statement::Offer(play.share(0, ME.0, true).offer())]);
    }
}
