//! Registers (`docs/spec-registers.md`): one roll, its issuers and one set of nodes, whose board holds many rounds.
//!
//! | type | what it is |
//! |---|---|
//! | [`Register`] | a checked `register.json` |
//! | [`Act`] | an entry of the register's own chain, other than a change to the roll |
//! | [`Series`], [`Call`] | rounds that are approved once, and what a chair adds to make one |
//! | [`RegisterState`] | what that chain has decided |

mod act;
mod file;
mod kind;
mod series;
mod state;

pub(crate) use act::TAG as ACT_TAG;
pub use act::{Act, Fact, SignedAct, Subject, TEXT_PART_BYTES, propose_round, propose_series};
pub use file::{Previous, Register, RegisterError, RegisterFile, RegisterId, Seats};
pub use kind::Kind;
pub use series::{
    Call, InSeries, LEAST_ANNOUNCE_MS, LEAST_LENGTH_MS, MAX_WORDING_BYTES, Series, SeriesFile,
    Wording,
};
pub use state::{Handover, Listed, MAX_PREKEYS, MAX_WAITING, Prekeys, RegisterState, Standing};
