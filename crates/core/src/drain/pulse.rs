//! What nodes tell each other many times a second around the cutoff, when heartbeats are too far apart.

use borsh::{BorshDeserialize, BorshSerialize};

/// If the cutoff can move by itself, pulses begin this long before it. That allows for a peer whose clock is δ behind.
pub(crate) const PULSES_FROM_MS: u64 = 1500;
pub(crate) const PULSE_MS: u64 = 50;

/// A node's pulse. The link that carries it authenticates the node and the round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pulse {
    /// The cutoff that it concerns.
    pub cutoff_ms: u64,
    /// The node's clock.
    pub clock_ms: u64,
    /// Whether the node fell behind, stood still or was cut off in the last moments before the cutoff.
    pub had_trouble: bool,
    /// Whether the clock that stamped what it lists was no slower than this one, as far as it knows.
    pub trusts_stamps: bool,
}
