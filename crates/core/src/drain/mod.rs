//! The drain: how the board takes in every ballot that was accepted before the cutoff, and none that was
//! sent too late, before it seals.
//!
//! Let C be the cutoff, and δ half the manifest's tolerance. A node *holds* a submission from the moment
//! when its bytes arrive, by the node's own clock.
//!
//! | until | a node |
//! |---|---|
//! | C | accepts submissions from members, if it is a server, and relays them at once |
//! | C + δ | may propose what it holds by then, and makes sure that every other node has it too |
//! | C + 2δ | votes for what it holds by then, and for what enough nodes have signed as held by then |
//!
//! So if honest nodes reach each other within δ, they can all propose what an honest server accepted, and
//! all vote for what an honest leader proposes. No submission gets in unless an honest node held it by
//! C + 2δ.
//!
//! The first block dated C or later seals the inputs, so leaders date their blocks C − 1 until the drain
//! is over. [`holdings`] tracks who holds what, and [`reports`] decides when the drain is over.
//! [`extensions`] can move C, and [`outage`] says when a server asks for that by itself.

pub mod extensions;
pub mod holdings;
pub mod outage;
pub mod pulse;
pub mod reports;

/// A cutoff, with the two thresholds that follow from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Cutoff {
    pub(crate) at_ms: u64,
    pub(crate) tolerance_ms: u64,
}

impl Cutoff {
    /// δ, the delay between honest nodes that the drain allows for.
    pub(crate) fn delta_ms(self) -> u64 {
        self.tolerance_ms / 2
    }

    /// A leader proposes only what it held by then.
    pub(crate) fn propose_by_ms(self) -> u64 {
        self.at_ms + self.delta_ms()
    }

    /// A voter approves only what was held by then.
    pub(crate) fn approve_by_ms(self) -> u64 {
        self.at_ms + self.tolerance_ms
    }
}
