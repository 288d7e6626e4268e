//! What a node knows of its peers, and what it asks of them.
//!
//! [`Peers`] joins the failure detector ([`Presence`]), the load on the node's own [`Link`], and the
//! choice of whom to download each blob from. Servers and witnesses both have one.
//!
//! Times are on a clock that starts at 0 and does not count time in which the node itself was stopped.
//! A node that wakes from a pause would otherwise conclude that everyone else had fallen silent.

mod auditors;
mod download;
mod downloads;
mod link;
mod pace;
mod pieces;
mod presence;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub use auditors::Auditors;
use borsh::{BorshDeserialize, BorshSerialize};
pub use download::Request;
use downloads::Downloads;
pub use link::Link;
use parmix_crypto::{ServerId, Step};
use parmix_protocol::{Blob, Held, Loss, Mix, Progress, Round, Task, chain::NodeId};
pub use pieces::{PieceSet, Pieces};
pub use presence::{Appeal, Contact, Presence};

use crate::tuning::{
    download::{EARLY_OUTPUTS_KEPT, MAX_ANNOUNCED, STARVED_NEWS_MS},
    remix::{APPEAL_NEWS_MS, MAX_NAMES},
};

/// What a node tells the others of its downloads for the mix.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// What it has of blobs that it has not signed for yet, and will pass on.
    pieces: Vec<(Blob, PieceSet)>,
    /// The blobs of which it asks for more, and gets nothing. A hash alone would not do: a liar's offer can
    /// have an honest blob's hash with another length.
    starved: Vec<Blob>,
}

/// A server's word that it will offer a shuffle with this output. It binds nobody, and only starts a download.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EarlyOutput {
    /// The shuffle.
    pub task: Task,
    /// The blobs of its offer, but for the proof.
    pub blobs: Vec<Blob>,
}

/// One node's view of its peers.
pub struct Peers {
    /// Takes heartbeats and blocks as they come.
    pub(crate) presence: Presence,
    /// Takes a reading with every heartbeat.
    pub link: Link,
    /// Says when the node's own mirror may use the link.
    pub auditors: Auditors,
    me: NodeId,
    downloads: Downloads,
    /// When each peer last announced, and the blobs that it was starved of.
    starved: BTreeMap<NodeId, (u64, Vec<Blob>)>,
    /// Each server's last appeal, and when it came.
    appeals: BTreeMap<ServerId, (u64, Appeal)>,
    /// Every blob that this node is downloading.
    wanted: Vec<Loss>,
    early_outputs: BTreeMap<ServerId, Vec<EarlyOutput>>,
    round: Arc<Round>,
    /// The latest time that any thread has brought.
    latest_ms: u64,
}

impl Peers {
    /// The view of node `me`, as after any start.
    pub fn new(round: Arc<Round>, me: NodeId) -> Self {
        let downloads = Downloads::new(me, round.nodes());
        let (link, auditors, starved, appeals, wanted, early_outputs) = Default::default();
        let presence = Presence::new(round.clone(), me);
        Self {
            presence,
            link,
            auditors,
            me,
            downloads,
            starved,
            appeals,
            wanted,
            early_outputs,
            round,
            latest_ms: 0,
        }
    }

    /// Returns the time for the next calls. A thread that waited for the lock may bring an earlier time than
    /// another has, and nothing here expects time to run backwards.
    pub(crate) fn advance_to(&mut self, now_ms: u64) -> u64 {
        self.latest_ms = self.latest_ms.max(now_ms);
        self.latest_ms
    }

    /// Says whether members are still voting. Downloads then leave the link's queue nearly empty.
    pub(crate) fn yield_to_intake(&mut self, is_open: bool) {
        self.downloads.yield_to_intake(is_open);
    }

    /// What the scheduler needs to know, given whether this node has caught up.
    pub fn contact(&self, caught_up: bool, now_ms: u64) -> Contact {
        let recent = self.starved.iter().filter(|(_, (at_ms, _))| now_ms < at_ms + STARVED_NEWS_MS);
        let heard =
            recent.flat_map(|(&peer, (_, blobs))| blobs.iter().map(move |&blob| (peer, blob)));
        let own = self.downloads.starved(now_ms).map(|blob| (self.me, blob));
        let starved = heard.chain(own).collect();
        let mut appeals = BTreeMap::new();
        for (&server, (at_ms, appeal)) in &self.appeals {
            if now_ms < at_ms + APPEAL_NEWS_MS {
                appeals.insert(server, appeal.clone());
            }
        }
        let downloads = self.wanted.clone();
        Contact {
            starved,
            appeals,
            downloads,
            early_outputs: self.early_outputs.clone(),
            ..self.presence.contact(&self.link, caught_up, now_ms)
        }
    }

    /// The other nodes that have not been heard from lately.
    pub fn absent(&self, now_ms: u64) -> Vec<NodeId> {
        self.presence.absent(&self.link, now_ms)
    }

    /// The requests that should be open now. All others should be dropped. Both lists come most urgent first,
    /// and `others` come after all that is `for_mix`. The pieces of a blob in neither list are forgotten.
    ///
    /// Call it when the lists change, when a piece arrives or a request fails, and at [`Self::next_review_ms`].
    pub fn requests(
        &mut self,
        for_mix: &[Held],
        others: &[Held],
        now_ms: u64,
    ) -> BTreeSet<Request> {
        let wanted = for_mix.iter().chain(others);
        self.wanted =
            wanted.map(|held| Loss { batch: held.task.batch(), blob: held.blob }).collect();
        self.downloads.poll((for_mix, others), &self.absent(now_ms), now_ms)
    }

    /// When [`Self::requests`] should be called next, if nothing happens before.
    pub fn next_review_ms(&self, now_ms: u64) -> Option<u64> {
        self.downloads.next_review_ms(now_ms)
    }

    /// Whether to send the public the next `bytes` of a blob of `task` now. If not, ask again soon.
    ///
    /// An auditor cannot finish before the mix does. So on a thin link, the blobs of the track that is being
    /// mixed go out slowly and evenly, and leave no queue for the mix to wait in.
    pub fn may_send_public(
        &mut self,
        progress: &Progress,
        task: Task,
        bytes: u64,
        now_ms: u64,
    ) -> bool {
        self.auditors.note_download(now_ms);
        still_mixing(progress, task).is_none_or(|mix| {
            let shuffle = Task::Shuffle { batch: task.batch(), step: Step(0) };
            let offer_bytes = mix.blob_lens(shuffle).iter().sum::<usize>() as u64;
            self.link.admit_public(bytes, offer_bytes, now_ms)
        })
    }

    /// Notes that a request has brought a true piece, and returns whether its blob is now whole.
    pub fn received(&mut self, request: Request, piece: usize, now_ms: u64) -> bool {
        self.downloads.received(request, piece, &mut self.link, now_ms)
    }

    /// Notes that a request has ended without all its pieces.
    pub fn failed(&mut self, request: Request, now_ms: u64) {
        self.downloads.failed(request, now_ms);
    }

    /// The pieces that have arrived of a blob that is not whole yet.
    pub fn arrived(&self, blob: Blob) -> PieceSet {
        self.downloads.arrived(blob)
    }

    /// What to send with the next heartbeat, if anything.
    pub fn announcement(&mut self, now_ms: u64) -> Option<Announcement> {
        let pieces = self.downloads.pieces_to_announce();
        let starved = Vec::from_iter(self.downloads.starved(now_ms));
        (pieces.len() + starved.len() > 0).then_some(Announcement { pieces, starved })
    }

    /// Takes a peer's appeal, and returns whether an honest node could have sent it.
    pub fn hear_appeal(&mut self, from: NodeId, appeal: Appeal, now_ms: u64) -> bool {
        let Some(server) = self.round.as_server(from) else { return false };
        // A server pursues what each server names.
        let fits = appeal.missing.len() <= MAX_NAMES
            && appeal.consents.len() <= MAX_NAMES * self.round.server_count();
        if fits {
            self.appeals.insert(server, (now_ms, appeal));
        }
        fits
    }

    /// Takes a peer's word of an early output, and returns whether an honest node could have sent it.
    pub fn hear_early_output(&mut self, from: NodeId, early: EarlyOutput) -> bool {
        let fits = early.blobs.len() <= parmix_protocol::manifest::MAX_BATCHES.into();
        let Some(server) = self.round.as_server(from).filter(|_| fits) else { return false };
        let latest = self.early_outputs.entry(server).or_default();
        latest.truncate(EARLY_OUTPUTS_KEPT - 1);
        latest.insert(0, early);
        true
    }

    /// Takes a peer's announcement.
    pub fn hear_announcement(&mut self, from: NodeId, heard: &Announcement, now_ms: u64) {
        self.downloads.hear(from, &heard.pieces);
        let starved = heard.starved.iter().copied().take(MAX_ANNOUNCED);
        self.starved.insert(from, (now_ms, starved.collect()));
    }
}

/// Whether a node may fetch a blob of `task` because the public asks for it. It does not while the mix needs
/// the links.
pub fn may_fetch_for_public(progress: &Progress, task: Task) -> bool {
    still_mixing(progress, task).is_none()
}

fn still_mixing(progress: &Progress, task: Task) -> Option<&Mix> {
    let running = progress.mix().filter(|_| progress.ending().is_none());
    running
        .filter(|mix| mix.attempt_of(task.batch()).is_some_and(|attempt| !attempt.is_published()))
}
