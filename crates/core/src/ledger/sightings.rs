//! The offers that a node has seen, kept so that a server which signs two for one task gets named.
//!
//! The board takes an offer only while its task is due, so a liar could show one late offer to some nodes
//! and another to the rest. Each node therefore passes on the offers that the board will not take as their
//! author's first. A server that has seen two [exposes](Statement::Expose) their author.

use std::collections::{BTreeMap, BTreeSet};

use parmix_crypto::sign::Signature;
use parmix_protocol::{Mix, Offer, OfferId, Progress, Signed, Statement, TwoOffers};

/// Gossip can be lost, so a sighting is sent again after this long, and then after pauses that double.
const FIRST_PAUSE_MS: u64 = 200;
/// The most sightings of one author's offers that a node sends in a tick, to leave room in its peers' queues.
const MAX_PER_AUTHOR_PER_TICK: usize = 4;

/// At most two offers for each task and author, none larger than an honest one.
#[derive(Default)]
pub(super) struct Sightings {
    watched: BTreeMap<OfferId, Sighting>,
    /// Lone offers that are on the board. There is nothing to pass on until a second one is noted.
    on_board: BTreeMap<OfferId, Sighting>,
}

#[derive(Default)]
struct Sighting {
    offers: Vec<(Offer, Signature)>,
    times_sent: u32,
    next_ms: u64,
}

/// What a node should tell the others.
#[derive(Default)]
pub(super) struct Due {
    /// Other servers' offers.
    pub(super) offers: Vec<Signed<Statement>>,
    /// Evidence for this server to sign, for one task of each liar.
    pub(super) evidence: Vec<TwoOffers>,
}

impl Sightings {
    /// Notes an authentic statement, if it is an offer that could be evidence.
    pub(super) fn note(&mut self, progress: &Progress, signed: &Signed<Statement>) {
        let (Statement::Offer(offer), Some(mix)) = (&signed.body, progress.mix()) else { return };
        let id = OfferId { task: offer.task, author: signed.server };
        let seen = self
            .watched
            .get(&id)
            .or(self.on_board.get(&id))
            .map_or(&[][..], |sighting| &sighting.offers);
        let is_new = seen.len() < 2 && seen.iter().all(|(other, _)| other != offer);
        if is_new && mix.is_for_this_board(offer) && is_small(mix, offer) {
            let sighting =
                self.watched.entry(id).or_insert(self.on_board.remove(&id).unwrap_or_default());
            sighting.offers.push((offer.clone(), signed.signature));
            (sighting.times_sent, sighting.next_ms) = (0, 0);
        }
    }

    /// What is to be sent now. A witness signs no statements, so it passes a pair on as it is.
    pub(super) fn due(&mut self, progress: &Progress, is_server: bool, now_ms: u64) -> Due {
        let mut due = Due::default();
        let Some(mix) = progress.mix() else { return due };
        // Offers of an attempt that a remix has replaced are no evidence any more.
        self.watched.retain(|id, sighting| {
            now_ms < sighting.next_ms
                || (!progress.blamed().contains_key(&id.author)
                    && mix.attempt_of(id.task.batch()).is_some())
        });
        self.on_board.extend(self.watched.extract_if(.., |&id, sighting| {
            let is_first = |offer| mix.offer(id).is_some_and(|first| first.offer() == offer);
            matches!(sighting.offers.as_slice(), [(only, _)] if is_first(only))
        }));
        let mut exposed = BTreeSet::new();
        for (&id, sighting) in &mut self.watched {
            if now_ms < sighting.next_ms {
                continue;
            }
            let pair = <&[_; 2]>::try_from(sighting.offers.as_slice()).ok();
            if let Some(offers) = pair.filter(|_| is_server) {
                // One pair is enough to blame its author.
                if exposed.insert(id.author) {
                    due.evidence.push(TwoOffers { author: id.author, offers: offers.clone() });
                }
            } else {
                let sent = due.offers.iter().filter(|signed| signed.server == id.author).count();
                let has_stray = sighting.offers.iter().any(|(offer, _)| is_stray(mix, id, offer));
                if !has_stray || sent >= MAX_PER_AUTHOR_PER_TICK {
                    continue;
                }
                for (offer, signature) in sighting.offers.iter().cloned() {
                    let body = Statement::Offer(offer);
                    due.offers.push(Signed { server: id.author, body, signature });
                }
            }
            sighting.next_ms = now_ms + (FIRST_PAUSE_MS << sighting.times_sent.min(10));
            sighting.times_sent += 1;
        }
        due
    }
}

/// Whether an offer is not on the board as its author's first for the task, and never will be.
fn is_stray(mix: &Mix, id: OfferId, offer: &Offer) -> bool {
    match mix.offer(id) {
        Some(first) => first.offer() != offer,
        None => !mix.is_due(id.task) || mix.check_distinct(id).is_err(),
    }
}

/// Whether an offer has no more blobs than its task, and no longer a claim and endorsement than an output.
fn is_small(mix: &Mix, offer: &Offer) -> bool {
    let width = mix.track_of(offer.task.batch()).width();
    offer.blobs.len() <= mix.blob_lens(offer.task).len()
        && offer.claim.len() + offer.endorsement.len() <= 32 * (width + 1) + 128 * width
}
