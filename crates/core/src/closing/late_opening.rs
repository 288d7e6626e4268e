//! A round that opens late closes as much later (spec: A round that opens late).

use parmix_crypto::sign::SigningKey;
use parmix_protocol::Progress;

use super::{Closing, timers::LATE_OPENING_MS};
use crate::WallTime;

impl Closing {
    /// Consents to a later close for the round of `board`, if it has opened late or `in_the_way` keeps it shut.
    ///
    /// The time follows from final blocks alone, so all servers sign the same one.
    pub(crate) fn consent_if_late(
        &mut self,
        key: &SigningKey,
        board: &Progress,
        in_the_way: Option<&Progress>,
        clock: WallTime,
    ) {
        let manifest = board.round().manifest();
        // A chair can call a vote again, and could not close one that was extended.
        if manifest.series.is_some() || !clock.has_reached(manifest.times.open_ms) {
            return;
        }
        let (opens_ms, least_ms) = match (board.opening(), in_the_way) {
            (Some(opening), _) => (opening.time_ms, LATE_OPENING_MS),
            (None, Some(open)) if !open.closed() => (open.cutoff_ms(), 0),
            (None, _) => return,
        };
        let wanted_ms = manifest.times.cutoff_if_opened_at(opens_ms, self.period.cutoff_ms);
        if let Some(cutoff_ms) = wanted_ms.filter(|&ms| ms >= self.period.cutoff_ms + least_ms)
            && self.consent(key, [cutoff_ms])
        {
            tracing::warn!(
                cutoff_ms,
                "this round opens late, so this server consents to a later close"
            );
        }
    }
}
