//! The latest certificates that a node has seen, from its engine, its journal or its peers.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use commonware_codec::Encode;
use commonware_consensus::Viewable;
use parmix_crypto::Digest;
use parmix_protocol::chain::Certificate;

use super::{
    keys::Keys,
    types::{AnyCertificate, Finalization, digest},
};
use crate::watched::Watched;

/// A node that is further behind than this gets the certificates with the blocks.
const MAX_WAITING: usize = 256;
/// The most certificates that are kept above the last final block, which takes a few megabytes.
const MAX_UNFINAL: usize = 4096;

pub(crate) struct Certificates {
    keys: Arc<Keys>,
    known: Watched<Known>,
}

#[derive(Default)]
struct Known {
    latest: Option<AnyCertificate>,
    finalization: Option<Finalization>,
    /// By view, the final blocks that may not be stored as such yet.
    waiting: BTreeMap<u64, (Digest, Certificate)>,
    /// By view, the certificates above the last final block. A view may be both notarized and skipped.
    unfinal: BTreeMap<(u64, bool), AnyCertificate>,
}

impl Certificates {
    pub fn new(keys: Arc<Keys>) -> Self {
        Self { keys, known: Watched::default() }
    }

    /// Takes note of a verified certificate.
    pub fn learn(&self, certificate: AnyCertificate) {
        let view = certificate.view().get();
        self.known.update(|known| {
            if let AnyCertificate::Finalization(finalization) = &certificate {
                let block = digest(finalization.proposal.payload);
                known.waiting.extend(self.keys.publish(finalization).map(|c| (view, (block, c))));
                if known.waiting.len() > MAX_WAITING {
                    known.waiting.pop_first();
                }
                if view > view_of(&known.finalization) {
                    known.finalization = Some(finalization.clone());
                    known.unfinal = known.unfinal.split_off(&(view + 1, false));
                }
            } else if view > view_of(&known.finalization) && known.unfinal.len() < MAX_UNFINAL {
                let is_skip = matches!(certificate, AnyCertificate::Nullification(_));
                known.unfinal.insert((view, is_skip), certificate.clone());
            }
            if view > view_of(&known.latest) {
                known.latest = Some(certificate);
            }
        });
    }

    /// The highest view with a certificate of any kind.
    pub fn view(&self) -> u64 {
        self.known.with(|known| view_of(&known.latest))
    }

    /// The view of the highest block known to be final.
    pub fn final_view(&self) -> u64 {
        self.known.with(|known| view_of(&known.finalization))
    }

    /// Waits until that view is above `view`.
    pub async fn final_view_above(&self, view: u64) {
        self.known.until_true(|known| view_of(&known.finalization) > view).await;
    }

    /// That view, and the block itself.
    pub fn final_view_and_block(&self) -> (u64, Option<Digest>) {
        self.known.with(|Known { finalization, .. }| {
            (view_of(finalization), finalization.as_ref().map(|last| digest(last.proposal.payload)))
        })
    }

    pub fn finalization(&self) -> Option<Finalization> {
        self.known.with(|known| known.finalization.clone())
    }

    /// Waits until the block of `view`, or a later one, is known to be final.
    pub async fn until_final(&self, view: u64) {
        self.known.until_true(|known| view_of(&known.finalization) >= view).await;
    }

    /// Waits for final blocks above `view`, and returns them in order. Those at or below it are forgotten.
    pub async fn finals_after(&self, view: u64) -> Vec<(Digest, Certificate)> {
        let next = |known: &mut Known| {
            known.waiting = known.waiting.split_off(&(view + 1));
            (!known.waiting.is_empty()).then(|| known.waiting.values().cloned().collect())
        };
        self.known.until(next).await
    }

    /// The certificates of `views` that finalize nothing, as the engine encodes them.
    pub fn unfinal(&self, views: Range<u64>) -> Vec<Vec<u8>> {
        self.known.with(|known| {
            let held = known.unfinal.range((views.start, false)..(views.end, false));
            held.map(|(_, certificate)| certificate.encode().to_vec()).collect()
        })
    }

    /// The latest finalization and the latest certificate of any kind, as the engine encodes them.
    pub fn encoded(&self) -> [Option<Vec<u8>>; 2] {
        self.known.with(|known| {
            let finalization = known.finalization.clone().map(AnyCertificate::Finalization);
            [&finalization, &known.latest].map(|held| held.as_ref().map(|c| c.encode().to_vec()))
        })
    }
}

fn view_of(certificate: &Option<impl Viewable>) -> u64 {
    certificate.as_ref().map_or(0, |certificate| certificate.view().get())
}
