//! When a server consents to a remix, and when a node still votes for one.

#![allow(clippy::unwrap_used, reason = "this is test code")]

mod support;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_conformance::{Parties, Plan, Play, Region};
use parmix_core::{
    Event,
    disk::{Disk, Note, Release},
    job::{Job, JobError, Worker},
    mixer::{self, Losses, Mixer},
    peers::{Appeal, Contact},
    tuning::{
        remix::{MAX_NAMED_BYTES, MAX_NAMES, PATIENCE_MS},
        repeat::LOST_BLOB_MS,
    },
    worker::Honest,
};
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{
    Blob, CONSENT_LIFE_MS, Loss, Progress, Remix, Signed, Statement, Task,
    chain::{NodeId, Verdict},
};
use support::Node;

const ME: ServerId = ServerId(6);
const CLOCK_MS: u64 = 1 << 41;

/// Holds every blob but these. The last are those that it has seen, and had no room for.
#[derive(Default)]
struct Lacks(Mutex<Vec<Blob>>, Mutex<BTreeMap<Note, Bytes>>, Mutex<BTreeSet<Blob>>);

impl Disk for Lacks {
    fn holds(&self, blob: Blob) -> bool {
        !self.0.lock().contains(&blob)
    }
    fn read(&self, _: Blob) -> Option<Bytes> {
        None
    }
    fn write(&self, _: Blob, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
    fn take_sighting(&self, blob: Blob) -> bool {
        self.2.lock().remove(&blob)
    }
    fn released(&self, _: Release) -> io::Result<Option<Digest>> {
        Ok(None)
    }
    fn note_release(&self, _: Release, _: Digest) -> io::Result<()> {
        Ok(())
    }
    fn note(&self, note: Note) -> Option<Bytes> {
        self.1.lock().get(&note).cloned()
    }
    fn write_note(&self, note: Note, bytes: &[u8]) -> io::Result<()> {
        self.1.lock().insert(note, Bytes::copy_from_slice(bytes));
        Ok(())
    }
}

/// A server after the result, which lacks the tallies of batches 0 and 1. Server 0 names the first.
struct Server {
    play: Play,
    progress: Progress,
    disk: Arc<Lacks>,
    mixer: Mixer,
    contact: Contact,
    now_ms: u64,
}

impl Server {
    fn new() -> Self {
        Self::lacking(Play::new(Plan::SMALL).finish().clone(), &[0, 1])
    }

    fn lacking(play: Play, batches: &[u32]) -> Self {
        let lacked = batches.iter().map(|&batch| play.loss(batch).blob).collect();
        let disk = Arc::new(Lacks(Mutex::new(lacked), Mutex::default(), Mutex::default()));
        let mixer = Mixer::new(
            ME,
            disk.clone(),
            Losses::new(ME, Parties::node_key(ME.into()), PATIENCE_MS),
        );
        let appeals = BTreeMap::from([(ServerId(0), naming(play.loss(0)))]);
        let contact = Contact { in_step: true, appeals, clock_ms: CLOCK_MS, ..Contact::default() };
        let progress = play.state().progress().clone();
        let mut server = Self { play, progress, disk, mixer, contact, now_ms: 0 };
        server.after(0);
        server
    }

    fn after(&mut self, ms: u64) -> mixer::Plan {
        self.now_ms += ms;
        self.mixer.poll(&self.progress, &self.contact, self.now_ms)
    }

    fn consents_after(&mut self, ms: u64) -> bool {
        self.after(ms).appeal.is_some_and(|appeal| !appeal.consents.is_empty())
    }

    fn hears_consent(&mut self, server: u16, at_ms: u64) {
        let Remix(consents) = self.play.parties.remix([server], self.play.loss(0), at_ms);
        self.contact.appeals.insert(ServerId(server), Appeal { missing: Vec::new(), consents });
    }
}

fn naming(loss: Loss) -> Appeal {
    Appeal { missing: vec![loss], consents: Vec::new() }
}

#[test]
fn only_time_with_a_quorum_counts_towards_consent() {
    let mut server = Server::new();
    assert!(!server.consents_after(PATIENCE_MS - 1000));
    server.contact.in_step = false;
    assert!(!server.consents_after(3 * PATIENCE_MS));
    server.contact.in_step = true;
    assert!(!server.consents_after(500));
    assert!(server.consents_after(500));
}

#[test]
fn a_server_with_no_room_for_a_named_blob_consents_only_if_nobody_serves_it() {
    let mut server = Server::new();
    let blob = server.play.loss(0).blob;
    assert!(server.after(0).probes.iter().any(|held| held.blob == blob));
    server.disk.2.lock().insert(blob);
    assert!(!server.consents_after(PATIENCE_MS));
    assert!(server.consents_after(PATIENCE_MS), "it may have been lost since");
}

#[test]
fn a_server_that_was_long_catching_up_asks_its_peers_before_it_shuffles_again() {
    let mut server = Server::lacking(Play::new(Plan::SMALL).finish().clone(), &[]);
    for offered in server.progress.mix().unwrap().accepted_offers() {
        if offered.id().author == ME && matches!(offered.id().task, Task::Shuffle { .. }) {
            server.disk.0.lock().extend(offered.held().into_iter().map(|held| held.blob));
            break;
        }
    }
    let first_look = server.after(2 * LOST_BLOB_MS);
    assert!(first_look.start.is_empty() && !first_look.fetch.is_empty());
    assert!(server.after(LOST_BLOB_MS / 2).start.is_empty());
    assert!(!server.after(LOST_BLOB_MS / 2).start.is_empty());
}

#[test]
fn a_named_blob_goes_ahead_of_all_other_downloads_long_before_the_server_consents() {
    let mut server = Server::new();
    let (first, second) = (server.play.loss(0), server.play.loss(1));
    server.contact.appeals.clear();
    server.after(PATIENCE_MS / 2);
    server.contact.appeals.insert(ServerId(1), naming(second));
    let wanted = |plan: mixer::Plan| Vec::from_iter(plan.fetch.iter().map(|held| held.blob));
    assert_eq!(wanted(server.after(1)), [first.blob, second.blob]);
    assert_eq!(wanted(server.after(PATIENCE_MS / 2)), [second.blob, first.blob]);
}

#[test]
fn a_liar_has_one_blob_of_a_track_pursued_at_a_time() {
    let mut server = Server::new();
    server.contact.appeals.insert(ServerId(0), naming(server.play.loss(1)));
    assert_eq!(server.after(PATIENCE_MS).missing.len(), 1);
}

#[test]
fn lost_blobs_of_two_tracks_cost_one_wait() {
    let play = Play::new(Plan::APART).finish().clone();
    let last = play.state().progress().mix().unwrap().batch_ids().last().unwrap().0;
    let losses = vec![play.loss(0), play.loss(last)];
    let [mut namer, mut hearer] = [(); 2].map(|()| Server::lacking(play.clone(), &[0, last]));
    namer.contact.downloads = losses.clone();
    namer.after(0);
    let appeal = namer.after(PATIENCE_MS / 10).appeal.unwrap();
    assert_eq!(BTreeSet::from_iter(&appeal.missing), BTreeSet::from_iter(&losses));

    hearer.contact.appeals = [(ServerId(0), appeal)].into();
    hearer.after(0);
    assert_eq!(hearer.after(PATIENCE_MS).appeal.unwrap().consents.len(), 2);
}

/// Whether a server that has lost a blob of each track consents to all their remixes within two waits, if each remix
/// follows its consent at once. `max_named_bytes` is given the length of the longest of those blobs.
fn all_tracks_cost_two_waits(tracks: usize, max_named_bytes: fn(u64) -> u64) -> bool {
    let region =
        Region { members: 3, late_members: 0, assumed_known: 0, min_inputs: 2, options: 0 };
    let mut regions = vec![region; tracks];
    // The plan's roll has three members who do not submit, and two late slots.
    regions.first_mut().unwrap().late_members = 2;
    regions.last_mut().unwrap().members += 3;
    let plan = Plan {
        inputs: 3 * tracks as u32,
        comment_bytes: 20,
        constituencies: regions.leak(),
        by_constituency: true,
        ..Plan::SMALL
    };
    let play = Play::new(plan).finish().clone();
    let state = play.state();
    let mix = state.progress().mix().unwrap();
    let track_of = |batch| mix.attempt_of(batch).unwrap().track().layout().first_batch().0;
    let mut lost = BTreeMap::new();
    for held in state.progress().record_blobs() {
        let batch = held.task.batch();
        lost.entry(track_of(batch)).or_insert(Loss { batch, blob: held.blob });
    }
    assert_eq!(BTreeSet::from_iter(lost.values().map(|loss| loss.blob)).len(), tracks);

    let mut server = Server::lacking(play.clone(), &[]);
    server.contact.appeals.clear();
    server.disk.0.lock().extend(lost.values().map(|loss| loss.blob));
    server.contact.downloads = lost.into_values().collect();
    let longest = server.contact.downloads.iter().map(|loss| loss.blob.len).max().unwrap();
    let losses = Losses::new(ME, Parties::node_key(ME.into()), PATIENCE_MS)
        .with_max_named_bytes(max_named_bytes(longest));
    server.mixer = Mixer::new(ME, server.disk.clone(), losses);
    while server.now_ms < 2 * (PATIENCE_MS + PATIENCE_MS / 10) {
        let appeal = server.after(PATIENCE_MS / 100).appeal;
        for consent in appeal.into_iter().flat_map(|appeal| appeal.consents) {
            server.disk.0.lock().retain(|&blob| blob != consent.body.loss.blob);
            server.contact.downloads.retain(|&loss| loss != consent.body.loss);
        }
    }
    server.contact.downloads.is_empty()
}

#[test]
fn a_loss_within_twice_what_a_server_may_name_costs_two_waits_at_most() {
    assert!(all_tracks_cost_two_waits(2 * MAX_NAMES, |_| MAX_NAMED_BYTES));
    assert!(all_tracks_cost_two_waits(2, |longest| longest));
}

#[test]
#[should_panic(expected = "bug 40: many tracks")]
fn known_issue_40_a_loss_in_very_many_tracks_costs_two_waits_at_most() {
    let holds = all_tracks_cost_two_waits(2 * MAX_NAMES + 1, |_| MAX_NAMED_BYTES);
    assert!(holds, "bug 40: many tracks take a third wait");
}

/// The limit is scaled down, as if each blob had 64 MiB.
#[test]
#[should_panic(expected = "bug 40: large blobs")]
fn known_issue_40_a_loss_of_large_blobs_in_three_tracks_costs_two_waits_at_most() {
    assert!(
        all_tracks_cost_two_waits(3, |longest| longest),
        "bug 40: large blobs take a third wait"
    );
}

/// Liars hold the only copies of six blobs of one track, and serve whichever is named just before the server would
/// consent. Each honest server names one blob of a track, so against all of them it takes a few dozen.
#[test]
#[should_panic(expected = "bug 40: after two waits")]
fn known_issue_40_liars_who_serve_each_lost_blob_at_the_last_moment_cost_two_waits_at_most() {
    let mut server = Server::lacking(Play::new(Plan::SMALL).finish().clone(), &[]);
    server.contact.appeals.clear();
    for held in server.progress.record_blobs().into_iter().take(6) {
        server.disk.0.lock().push(held.blob);
        server.contact.downloads.push(Loss { batch: held.task.batch(), blob: held.blob });
    }
    let (step_ms, mut tried_ms) = (PATIENCE_MS / 100, BTreeMap::new());
    while server.now_ms < 2 * (PATIENCE_MS + PATIENCE_MS / 10) {
        let plan = server.after(step_ms);
        if plan.appeal.is_some_and(|appeal| !appeal.consents.is_empty()) {
            return;
        }
        for held in plan.missing {
            let tried_ms = tried_ms.entry(held.blob).or_insert(0);
            *tried_ms += step_ms;
            if *tried_ms >= PATIENCE_MS - 2 * step_ms {
                server.disk.0.lock().retain(|&blob| blob != held.blob);
                server.contact.downloads.retain(|loss| loss.blob != held.blob);
            }
        }
    }
    assert!(
        server.disk.0.lock().is_empty(),
        "bug 40: after two waits a server still lacks a blob, and has not consented to a remix"
    );
}

#[test]
fn a_stale_or_forged_consent_neither_counts_nor_spoils_the_others() {
    let mut server = Server::new();
    server.hears_consent(0, CLOCK_MS - CONSENT_LIFE_MS);
    (1..4).for_each(|other| server.hears_consent(other, CLOCK_MS));
    server.contact.appeals.get_mut(&ServerId(1)).unwrap().consents[0].body.at_ms += 1;
    assert_eq!(server.after(PATIENCE_MS).post, []);
    server.hears_consent(4, CLOCK_MS);
    let remix = server.after(1000).post.pop().unwrap();
    assert_eq!(server.play.judge(server.play.says(6, remix)), Ok(()));
}

#[test]
fn a_remix_wakes_an_ended_board_until_its_consents_lapse() {
    let mut play = Play::new(Plan::SMALL);
    let (round, node) = (play.round().clone(), Node::new(&play, NodeId(6)));
    play.finish().blocks.iter().for_each(|block| drop(node.finalize(block).unwrap()));
    let remix = Statement::Remix(play.parties.remix(0..4, play.loss(0), CLOCK_MS));
    let block = play.say(1, remix.clone()).blocks.last().unwrap();
    assert_eq!(node.vote(block, CLOCK_MS + 2 * CONSENT_LIFE_MS), Verdict::Accept);
    assert_eq!(node.vote(block, CLOCK_MS + 2 * CONSENT_LIFE_MS + 1), Verdict::Reject);

    let signed = Signed::new(round.id(), ServerId(1), &Parties::node_key(NodeId(1)), remix);
    let _ = node.handle(Event::Statement(signed), CLOCK_MS);
    assert_eq!(node.propose(CLOCK_MS + CONSENT_LIFE_MS).entries.len(), 1);
    assert_eq!(node.propose(CLOCK_MS + CONSENT_LIFE_MS + 1).entries.len(), 0);
}

#[test]
fn with_strict_secrecy_a_server_confirms_each_attempt_but_never_another_seal() {
    let mut here = Play::new(Plan { strict_secrecy: true, ..Plan::SMALL });
    let mut other_side = here.open().intake().clone();
    other_side.submit(&[other_side.submission(Plan::SMALL.inputs, 0)]).seal();
    let ledger = Node::new(&here, ME.into()).core.ledger();
    let worker = Honest::new(ME, Parties::secret(ME), ledger, Arc::new(Lacks::default()));
    let confirm = |play: &Play| {
        let Statement::Confirm(digest) = play.confirmation() else { unreachable!() };
        worker.run(&Job::Confirm(digest), play.state().progress())
    };
    assert!(confirm(here.seal().mix()).is_ok());
    let second_seal = confirm(other_side.mix_until(1).remix(0).mix());
    assert!(matches!(second_seal, Err(JobError::SecondConfirmation)));
    assert!(confirm(here.remix(0).mix()).is_ok());
}
