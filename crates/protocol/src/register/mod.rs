//! Registers (`docs/spec-registers.md`): one roll, its issuers and one set of nodes, whose board holds many rounds.
//!
//! | type | what it is |
//! |---|---|
//! | [`Register`] | a checked `register.json` |
//! | [`Act`] | an entry of the register's own chain, other than a change to the roll |
//! | [`Series`], [`Call`] | rounds that are approved once, and what a chair adds to make one |
//! | [`RegisterState`] | what that chain has decided |
//! | [`Lineage`], [`Knowledge`], [`Veto`] | the proof that founds a successor, and when a node refuses to sign it |

mod candidates;
mod change_list;
mod kind;
mod lineage;
mod state;
mod veto;

pub(crate) use crate::act::TAG as ACT_TAG;
pub use crate::act::{
    Act, Fact, Serial, SignedAct, Subject, TEXT_PART_BYTES, propose_round, propose_series,
};
pub use crate::manifest::LEAST_LENGTH_MS;
pub use crate::register_file::{
    ChangeList, Previous, Register, RegisterError, RegisterFile, Seats,
};
pub use crate::series::{
    Call, LEAST_ANNOUNCE_MS, MAX_WORDING_BYTES, Series, SeriesFile, Sort, Wording,
};
pub use crate::{manifest::InSeries, register_id::RegisterId};
pub use candidates::{NotShortlisted, Shortlists};
pub use change_list::{Knowledge, parse_changes};
pub use kind::Kind;
pub use lineage::{Endorsement, Lineage, Missing, Role};
pub use state::{
    CarriedVote, Handover, Listed, MAX_PREKEYS, MAX_SERIAL, MAX_WAITING, Prekeys, RegisterState,
    Standing, Succession,
};
pub use veto::Veto;
