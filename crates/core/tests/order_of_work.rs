//! What a server does ahead of its turn, and what it does first when liars have made work for it.

#![allow(clippy::unwrap_used, reason = "this is test code")]

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use parmix_conformance::{Plan, Play};
use parmix_core::{
    disk::{Disk, Note, Release},
    job::Job,
    mixer::{Debts, Lane, Losses, Mixer},
    peers::{Contact, EarlyOutput},
    scheduler::Queue,
    tuning::remix::PATIENCE_MS,
};
use parmix_crypto::{BatchId, Digest, ServerId, Step};
use parmix_protocol::{Blob, OfferId, Task};

/// The mixer only asks what is held. Reading and writing are its worker's.
struct Holds(bool);

impl Disk for Holds {
    fn note(&self, _: Note) -> Option<Bytes> {
        None
    }

    fn write_note(&self, _: Note, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn holds(&self, _: Blob) -> bool {
        self.0
    }

    fn read(&self, _: Blob) -> Option<Bytes> {
        None
    }

    fn write(&self, _: Blob, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn released(&self, _: Release) -> io::Result<Option<Digest>> {
        Ok(None)
    }

    fn note_release(&self, _: Release, _: Digest) -> io::Result<()> {
        Ok(())
    }
}

/// Holds every blob but the lost one, and counts the look-ups.
#[derive(Default)]
struct Counting {
    lost: OnceLock<Blob>,
    look_ups: AtomicUsize,
}

impl Disk for Counting {
    fn holds(&self, blob: Blob) -> bool {
        self.look_ups.fetch_add(1, SeqCst);
        self.lost.get() != Some(&blob)
    }

    fn removals(&self) -> Option<u64> {
        Some(self.lost.get().is_some().into())
    }

    fn note(&self, _: Note) -> Option<Bytes> {
        None
    }

    fn write_note(&self, _: Note, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn read(&self, _: Blob) -> Option<Bytes> {
        None
    }

    fn write(&self, _: Blob, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn released(&self, _: Release) -> io::Result<Option<Digest>> {
        Ok(None)
    }

    fn note_release(&self, _: Release, _: Digest) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_server_looks_for_a_tracks_blobs_again_only_once_it_has_lost_one() {
    let mut play = Play::new(Plan::SMALL);
    let state = play.start_mixing().mix().state();
    let (progress, disk, mut debts) = (state.progress(), Counting::default(), Debts::default());
    let first = progress.record_blobs().remove(0);
    let mut owed =
        || (debts.owed(progress, first.holders[0], &disk), disk.look_ups.swap(0, SeqCst));
    assert!(matches!(owed(), (none, 1..) if none.is_empty()));
    assert_eq!(owed(), (Vec::new(), 0));
    disk.lost.set(first.blob).unwrap();
    for _ in 0..2 {
        assert_eq!(owed().0, std::slice::from_ref(&first));
    }
}

/// Polls, and finishes the check that the mixer starts.
fn next_check(mixer: &mut Mixer, play: &Play, now_ms: u64) -> OfferId {
    let present = play.round().servers().collect();
    let contact = Contact { in_step: true, present, ..Contact::default() };
    let started = mixer.poll(play.state().progress(), &contact, now_ms).start;
    let checked = |(job, _)| if let Job::Check(id) = job { Some(id) } else { None };
    let id = started.into_iter().find_map(checked).unwrap();
    mixer.finished(Job::Check(id), Ok(Vec::new().into())).unwrap();
    id
}

#[test]
fn an_offer_that_the_round_waits_for_is_checked_before_older_ones_that_are_beaten() {
    let mut play = Play::new(Plan::nine(81)).start_mixing().clone();
    for batch in [4, 5] {
        let (decoy, winner) = (play.shuffle(batch, 0, 1), play.shuffle(batch, 0, batch as u16));
        play.offer(&decoy, 0).say(2, decoy.accusation()).offer(&winner, 0);
        for server in batch + 1..=batch + 3 {
            play.say(server as u16, winner.vouch(server as u16));
        }
    }
    let losses = Losses::new(
        ServerId(3),
        parmix_conformance::Parties::node_key(ServerId(3).into()),
        PATIENCE_MS,
    );
    let mut mixer = Mixer::new(ServerId(3), Arc::new(Holds(true)), losses);
    assert_eq!(next_check(&mut mixer, &play, 100).author, ServerId(1));

    let awaited = play.shuffle(0, 0, 0);
    play.offer(&awaited, 0);
    assert_eq!(next_check(&mut mixer, &play, 200), awaited.id);
    assert_eq!(next_check(&mut mixer, &play, 300).author, ServerId(1));
}

/// The batches whose beaten shuffle by server 1 is downloaded by server 3, while none of them is served.
fn decoys_fetched(is_accused: bool) -> Vec<u32> {
    let mut play = Play::new(Plan::nine(81)).start_mixing().clone();
    let mut decoys = Vec::new();
    for batch in [4, 5, 6] {
        let (decoy, winner) = (play.shuffle(batch, 0, 1), play.shuffle(batch, 0, batch as u16));
        play.offer(&decoy, 0);
        if is_accused {
            play.say(2, decoy.accusation());
        }
        play.offer(&winner, 0);
        for server in (batch + 1..=batch + 3).map(|server| server as u16 % 9) {
            play.say(server, winner.vouch(server));
        }
        decoys.push((batch, decoy.id));
    }
    let key = parmix_conformance::Parties::node_key(ServerId(3).into());
    let losses = Losses::new(ServerId(3), key, PATIENCE_MS);
    let mut mixer = Mixer::new(ServerId(3), Arc::new(Holds(false)), losses);
    let present = play.round().servers().collect();
    let contact = Contact { in_step: true, present, ..Contact::default() };
    let state = play.state();
    let progress = state.progress();
    let fetched = mixer.poll(progress, &contact, 100).fetch;
    let is_fetched = |id| {
        let needs = progress.mix().unwrap().offer(id).unwrap().held();
        needs.iter().all(|need| fetched.iter().any(|held| held.blob == need.blob))
    };
    decoys.into_iter().filter(|&(_, id)| is_fetched(id)).map(|(batch, _)| batch).collect()
}

#[test]
fn of_one_authors_beaten_shuffles_one_at_a_time_is_fetched_for_a_spot_check() {
    assert_eq!(decoys_fetched(false), [4]);
}

/// Only its oldest accusation makes a duty.
#[test]
fn an_accomplices_accusations_spare_no_beaten_shuffle_its_spot_check() {
    assert_eq!(decoys_fetched(true), [4, 5]);
}

/// All that server `me` does for batch 0 once server 0 has sent its output ahead, and that output.
fn work_on_an_early_output(plan: Plan, me: u16) -> (Vec<Job>, Blob) {
    let play = Play::new(plan).start_mixing().clone();
    let offer = play.shuffle(0, 0, 0).offer();
    let output = *offer.blobs.first().unwrap();
    let early = EarlyOutput { task: offer.task, blobs: vec![output] };
    let (present, early_outputs) =
        (play.round().servers().collect(), [(ServerId(0), vec![early])].into());
    let contact = Contact { in_step: true, present, early_outputs, ..Contact::default() };
    let key = parmix_conformance::Parties::node_key(ServerId(me).into());
    let losses = Losses::new(ServerId(me), key, PATIENCE_MS);
    let mut mixer = Mixer::new(ServerId(me), Arc::new(Holds(true)), losses);
    let mut jobs = Vec::new();
    for now_ms in 0..5 {
        let plan = mixer.poll(play.state().progress(), &contact, now_ms);
        for (job, _) in plan.start {
            mixer.finished(job.clone(), Ok(Vec::new().into())).unwrap();
            jobs.push(job);
        }
    }
    jobs.retain(|job| !matches!(job, Job::SendOutput { batch: BatchId(1..), .. }));
    jobs.retain(|job| job.duty().is_none_or(|duty| duty.task().batch() == BatchId(0)));
    jobs.sort();
    (jobs, output)
}

#[test]
fn a_lone_batch_is_decoded_and_shuffled_on_while_it_is_being_proved_but_nothing_is_released() {
    let (batch, step, lone) = (BatchId(0), Step(1), || Plan { batches: 1, ..Plan::nine(9) });
    let task = Task::Shuffle { batch, step: Step(0) };
    let (of_successor, input) = work_on_an_early_output(lone(), 1);
    let shuffling = [
        Job::Permute { batch, step, input: Some(input) },
        Job::ShuffleAhead { batch, step, input },
        Job::Pledge { batch, step, input },
    ];
    let decoding = [None, Some(input)].map(|output| Job::Decode { task, output });
    assert_eq!(of_successor, [&shuffling[..], &decoding].concat());
    assert_eq!(work_on_an_early_output(lone(), 3).0, decoding);
    assert_eq!(work_on_an_early_output(lone(), 4).0, []);
}

#[test]
fn an_early_output_makes_no_work_for_a_server_that_has_other_batches() {
    assert_eq!(work_on_an_early_output(Plan::nine(81), 1).0, []);
}

fn mixer_of(me: u16, holds_all: bool) -> Mixer {
    let key = parmix_conformance::Parties::node_key(ServerId(me).into());
    Mixer::new(
        ServerId(me),
        Arc::new(Holds(holds_all)),
        Losses::new(ServerId(me), key, PATIENCE_MS),
    )
}

fn all_present(play: &Play, has_room_for_pairs: bool) -> Contact {
    let present = play.round().servers().collect();
    Contact { in_step: true, present, has_room_for_pairs, ..Contact::default() }
}

#[test]
fn only_a_server_with_room_for_pairs_starts_a_second_job_in_a_queue() {
    let mut play = Play::new(Plan::nine(81)).start_mixing().clone();
    for batch in 0..3 {
        play.offer(&play.shuffle(batch, 0, batch as u16), 0);
    }
    let checking_lanes = |has_room| {
        let plan =
            mixer_of(3, true).poll(play.state().progress(), &all_present(&play, has_room), 0);
        let checks = plan.start.into_iter().filter(|(job, _)| matches!(job, Job::Check(_)));
        Vec::from_iter(checks.map(|(_, lane)| lane))
    };
    assert_eq!(checking_lanes(false), [Lane::Whole(Queue::Checking)]);
    assert_eq!(checking_lanes(true), [Lane::Whole(Queue::Checking), Lane::Second(Queue::Checking)]);
}

#[test]
fn an_unsigned_output_is_shuffled_on_only_in_an_idle_queue_and_is_proved_once() {
    let mut play = Play::new(Plan::nine(81)).start_mixing().clone();
    let before = play.shuffle(0, 0, 0);
    let (batch, step, input) = (BatchId(0), Step(1), *before.offer().blobs.first().unwrap());
    let early = EarlyOutput { task: before.id.task, blobs: vec![input] };
    let early_outputs = [(ServerId(0), vec![early])].into();
    let (contact, mut mixer) =
        (Contact { early_outputs, ..all_present(&play, true) }, mixer_of(1, true));
    let mut after = |finished: Option<&Job>, play: &Play| {
        finished.inspect(|&job| mixer.finished(job.clone(), Ok(Vec::new().into())).unwrap());
        let started = mixer.poll(play.state().progress(), &contact, 0).start.into_iter();
        Vec::from_iter(started.filter(|(_, lane)| *lane != Lane::Short).map(|(job, _)| job))
    };
    let (own, mut finished) = (BatchId(1), None);
    let in_turn = [
        Job::Permute { batch: own, step: Step(0), input: None },
        Job::Shuffle { batch: own, step: Step(0) },
        Job::Permute { batch, step, input: Some(input) },
        Job::ShuffleAhead { batch, step, input },
    ];
    for job in &in_turn {
        assert_eq!(after(finished.replace(job), &play), std::slice::from_ref(job));
    }
    // The duty comes while the proof is being made, and a second lane is free.
    assert_eq!(after(None, play.accept(&before)), []);
}

#[test]
fn before_the_cutoff_a_server_fetches_the_early_parts_of_just_its_batches_of_phase_two() {
    let mut play = Play::new(Plan::EARLY);
    let early = play.open().seal_early().open_early_coin().mix_early().clone();
    play.start_mixing();
    let early_state = early.state();
    let last_step = Step(early.round().threshold() as u16 - 1);
    let offers = early_state.progress().mix().unwrap().accepted_offers();
    let answers = offers.filter(
        |it| matches!(it.id().task, Task::Shuffle { batch: BatchId(0), step } if step == last_step),
    );
    let parts = BTreeSet::from_iter(answers.flat_map(|it| it.offer().blobs.clone()));
    let fetched = |me: ServerId, play: &Play| {
        let mut mixer = mixer_of(me.0, false);
        // What a server has signed for and lacks, it fetches in any case.
        let state = play.state();
        let owed = parmix_core::mixer::owed(state.progress(), me, &Holds(false));
        let mut fetch = mixer.poll(state.progress(), &all_present(play, false), 0).fetch;
        fetch.retain(|held| parts.contains(&held.blob) && !owed.contains(held));
        BTreeSet::from_iter(fetch.into_iter().map(|held| held.blob))
    };
    assert!(early.round().servers().any(|me| !fetched(me, &early).is_empty()));
    for me in early.round().servers() {
        assert_eq!(fetched(me, &early), fetched(me, &play), "server {me}");
    }
}
