//! Giving a round back the time for which another vote of its register keeps it shut (spec: A round that must wait).

use parmix_crypto::sign::SigningKey;
use parmix_protocol::Progress;

use super::{Closing, Ladder};
use crate::WallTime;

impl Closing {
    /// Consents to a later cutoff for the round of `board`, if that is due while the `open` round takes ballots.
    ///
    /// The cutoff follows from final blocks alone, so all servers sign the same one, and no leader's clock has a say.
    pub(crate) fn consent_if_kept_shut(
        &mut self,
        key: &SigningKey,
        board: &Progress,
        open: &Progress,
        clock: WallTime,
    ) {
        let manifest = board.round().manifest();
        // A chair can call a vote again, and could not close one that was extended.
        let is_due = manifest.series.is_none() && clock.has_reached(manifest.times.open_ms);
        let wanted_ms = manifest.times.cutoff_behind(open.times().open_ms..open.cutoff_ms());
        if let Some(me) = self.me.filter(|_| is_due && !open.closed())
            && let Some(wanted_ms) = wanted_ms.filter(|&ms| ms > self.period.cutoff_ms)
            && let Some(cutoff_ms) = Ladder::of(board).spare_rung(wanted_ms)
            && self.extensions.incomplete_of(me).all(|ms| ms != cutoff_ms)
        {
            tracing::warn!(
                cutoff_ms,
                "another vote keeps this round shut, so this server consents to a later cutoff"
            );
            self.consent(me, key, cutoff_ms);
        }
    }
}
