//! The formats and rules of a parmix round, with no I/O and no clock.
//!
//! A round's inputs are dealt into batches of nearly equal size, by a coin that is opened after the
//! seal:
//!
//! ```
//! use parmix_crypto::Digest;
//! use parmix_protocol::layout::Layout;
//!
//! let batches = Layout::new(10, 3).assign(&Digest::of(b"the coin"));
//! assert_eq!(Vec::from_iter(batches.iter().map(Vec::len)), [4, 3, 3]);
//!
//! let mut inputs = batches.concat();
//! inputs.sort();
//! assert_eq!(inputs, Vec::from_iter(0..10));
//! ```

pub mod anonymity;
pub mod assurance;
pub mod ballot;
pub mod chain;
pub mod early;
pub mod electors;
pub mod federation;
pub mod layout;
pub mod manifest;
pub mod outcome;
pub mod partition;
pub mod plaintexts;
pub mod presence;
pub mod proxies;
pub mod register;
pub mod result;
pub mod shortfall;
pub mod store;
pub mod tally;
pub mod text;
pub mod version;

mod act;
mod authentic;
mod change;
mod encode;
mod entry;
mod extension;
mod invalid;
mod place;
mod rankings;
mod receipt;
mod refusal;
mod register_file;
mod register_id;
mod remix;
mod result_text;
mod roll;
mod round;
mod series;
mod signed;
mod signed_result;
mod state;
mod submission;
mod task;

pub use assurance::Assurance;
pub use ballot::{Track, constituency, weighting};
pub use change::{Action, Change, IssuerId, Mark, Pseudonym, RequestId, SignedChange, Stamp, Stub};
pub use entry::{DEAL_PART_BYTES, Entry, GiveUp, MAX_REASON_BYTES, Statement};
pub use extension::{BadExtension, Consent, Extension, ExtensionState, ServerSignature, Word};
pub use invalid::{BadBlock, Invalid};
pub use place::Place;
pub use presence::{Attendance, Presence};
pub use receipt::{Receipt, ReceiptError};
pub use refusal::{Reason, Refusal};
pub use remix::{CONSENT_LIFE_MS, Loss, Remix, RemixConsent};
pub use result_text::ResultText;
pub use roll::{Roll, WrongRoll};
pub use round::Round;
pub use signed::{Forged, Signable, Signed};
pub use signed_result::{ResultName, ResultSignatures};
pub use state::{
    AcceptedMix, Attempt, Blamed, Bookmark, Changes, Credentials, Draft, Electorate, Ending,
    Evidence, Half, Inputs, Keygen, Mix, MixTrack, Offered, Opened, Pledge, Progress, Remixed,
    Seal, SeatHandover, Stage, State, ToConfirm, Transition, milestone,
};
pub use submission::{MAX_VERSION, Submission};
pub use task::{Blob, Held, Offer, OfferId, Task, TaskInput, TwoOffers, concat};

fn is_zero<N: Default + PartialEq>(number: &N) -> bool {
    *number == N::default()
}
