//! What the closing period promises: which ballots are owed a place, and when the seal must come.

use super::Outages;

/// A round's times after any extensions, on the observer's clock.
#[derive(Clone, Copy)]
pub struct Closing<'a> {
    /// The length of the closing period.
    pub period_ms: f64,
    /// The final cutoff.
    pub cutoff_ms: f64,
    /// The same without the servers' waiting.
    pub base_ms: f64,
    /// The latest that the servers could have moved it to by themselves. Without an allowance it is the cutoff.
    pub top_ms: f64,
    /// When too many nodes were faulty. Overload and floods are not among these, and so excuse nothing.
    pub outages: &'a Outages,
}

impl Closing<'_> {
    /// A period before the final cutoff. After waiting, that is later than the close that members were told.
    pub fn close_ms(&self) -> f64 {
        self.cutoff_ms - self.period_ms
    }

    /// Whether a ballot had to be counted that was cast at `cast_ms`, by a client that ran until `stopped_ms`.
    pub fn owes_place(&self, cast_ms: f64, stopped_ms: f64) -> bool {
        let Self { period_ms, cutoff_ms, base_ms, top_ms, outages } = *self;
        // Half a period is enough for a receipt. After an outage a client may need the other half to try again.
        let had_its_chance = outages.was_healthy(cast_ms, cast_ms + period_ms / 2.0);
        let was_waited_for = cast_ms <= base_ms - period_ms
            && outages.had_ended(cutoff_ms, top_ms - 2.0 * period_ms);
        let had_a_later_one = outages.was_healthy(self.close_ms(), cutoff_ms) || was_waited_for;
        cast_ms <= self.close_ms()
            && (had_its_chance || (had_a_later_one && stopped_ms >= cutoff_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::Outage;

    const FOR_EVER: f64 = f64::INFINITY;

    /// The close is at 20 s and the cutoff at 30 s. One node too many is down during `outage`.
    fn is_owed(cast_ms: f64, stopped_ms: f64, outage: [f64; 2], allowance_ms: f64) -> bool {
        let [from_ms, until_ms] = outage;
        let down = [0, 1].map(|node| Outage { from_ms, until_ms, ..Outage::throughout(node) });
        let (outages, top_ms) = (&Outages::new(&down, 1, 1), 30e3 + allowance_ms);
        let closing = Closing { period_ms: 10e3, cutoff_ms: 30e3, base_ms: 30e3, top_ms, outages };
        closing.owes_place(cast_ms, stopped_ms)
    }

    #[test]
    fn a_ballot_is_owed_a_place_up_to_the_very_close() {
        let late_outage = [25e3, 40e3];
        assert!(is_owed(20_000.0, FOR_EVER, late_outage, 0.0));
        assert!(!is_owed(20_001.0, FOR_EVER, late_outage, 0.0));
    }

    #[test]
    fn an_outage_excuses_a_loss_only_if_it_ends_within_two_periods_of_the_allowance() {
        let outage = [19e3, 70e3];
        assert!(is_owed(20e3, FOR_EVER, outage, 60e3));
        assert!(!is_owed(20e3, FOR_EVER, outage, 59_999.0));
        assert!(is_owed(14e3, FOR_EVER, outage, 0.0));
    }

    #[test]
    fn an_outage_before_the_period_excuses_only_the_ballot_of_a_client_that_gave_up() {
        assert!(is_owed(2e3, FOR_EVER, [1e3, 15e3], 0.0));
        assert!(!is_owed(2e3, 14e3, [1e3, 15e3], 0.0));
    }
}
