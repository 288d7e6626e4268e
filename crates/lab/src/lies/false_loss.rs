//! Says that blobs of the record are lost, and consents at once to a remix for each. It begins with those of the
//! liars' own offers, which may have a single honest holder. Before there is a record, it makes one up.

use parmix_core::{
    gossip::{Gossip, Outgoing},
    peers::Appeal,
    tuning::remix::APPEAL_MS,
};
use parmix_crypto::BatchId;
use parmix_protocol::{Blob, Loss, RemixConsent};

use super::{Liar, Lie};

pub struct FalseLoss;

impl Lie for FalseLoss {
    fn gossips(&self, liar: &Liar) -> Option<Vec<Outgoing>> {
        let at_ms = {
            let mut stash = liar.stash.lock();
            if stash.now_ms < stash.appealed_ms + APPEAL_MS {
                return None;
            }
            stash.appealed_ms = stash.now_ms;
            stash.now_ms
        };
        let progress = liar.progress();
        let mut recorded = progress.recorded();
        recorded.sort_by_key(|offered| !liar.is_liar(offered.id().author));
        // An offer's last blob is its proof or its tally. Only its checkers need a proof.
        let last_blobs = recorded.iter().filter_map(|offered| offered.held().pop());
        let losses = last_blobs.map(|held| Loss { batch: held.task.batch(), blob: held.blob });
        let made_up = Loss { batch: BatchId(0), blob: Blob::of(b"lost") };
        let losses = Vec::from_iter(losses.chain([made_up]).take(liar.round().server_count()));
        let consents = losses.iter().map(|&loss| liar.sign(RemixConsent { loss, at_ms })).collect();
        let appeal = Appeal { missing: losses, consents };
        Some(vec![Outgoing::to_all(Gossip::Appeal(appeal))])
    }
}
