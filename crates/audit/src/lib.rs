//! The verifier as the audit page runs it. `make wasm` builds this crate into `web/dist/verifier.wasm`.
//!
//! Nothing here judges a record: [`parmix_record::Verifier`] does. This crate brings it the bytes, from the nodes or
//! from saved files, and spreads its arithmetic over a browser's workers, which share no memory. One worker leads
//! ([`Audit`]), and each of the others runs a [`HelperWorker`]. All that needs a clock, a network or a screen is
//! behind [`Host`], which `browser.rs` connects to the page's script in `web/src/audit`.

#[cfg(target_family = "wasm")]
mod browser;
mod estimate;
mod helpers;
mod host;
mod lead;
mod nodes;
mod proofs;
mod verdict;

pub use estimate::{Estimate, sample_work};
pub use helpers::HelperWorker;
pub use host::{Host, News};
pub use lead::{Audit, FromNodes, Passed};
pub use verdict::{Failure, Found, Verdict};
