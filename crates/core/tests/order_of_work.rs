//! What a server does first when liars have made work for it.

#![allow(clippy::unwrap_used, reason = "this is test code")]

use std::{io, sync::Arc};

use bytes::Bytes;
use parmix_conformance::{Plan, Play};
use parmix_core::{
    disk::{Disk, Note, Release},
    job::Job,
    mixer::{Losses, Mixer},
    peers::Contact,
    tuning::remix::PATIENCE_MS,
};
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{Blob, OfferId};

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
