//! The public record of a round: writing it, reading it, and verifying it.
//!
//! | file | content |
//! |---|---|
//! | `manifest.json` | the manifest, whose hash is the round's id |
//! | `register.json`, `series.json` | those that the manifest names, if any |
//! | `roll.bin` | the members' keys |
//! | `board.log` | every block up to the one that ends the round, and the proof that this one is final |
//! | `blobs/<digest>` | the accepted shuffles and outputs, and the evidence against blamed servers |
//! | `result.json` | the outcome, the tally and the anonymity report |
//! | `index/` | no part of the record, but what makes a copy on a web server [a mirror](index) |
//!
//! [`Writer`] makes the folder. [`Record::open`] reads it and takes the board's word, and
//! [`verify`] takes nobody's. It is built on [`Verifier`], which can also follow a round while it runs.

mod cells;
mod counts;
mod error;
pub mod export;
pub mod folder;
pub mod index;
mod known;
pub mod log;
mod page;
mod papers;
mod record;
mod replay;
mod size;
mod unfinished;
mod verify;
mod writer;

pub use error::{Error, Flaw, Signer};
pub use known::{Known, KnownError, Recognized, TrackAnonymity};
pub use page::{Page, Tip};
pub use papers::Paper;
pub use record::{Input, Output, Record};
pub use replay::Replay;
pub use size::Size;
pub use unfinished::{Arriving, Blobs, Unfinished, is_complete, reopen};
pub use verify::{
    Answers, Check, Checked, Helper, Job, Mixed, NoInputs, NotMixed, Outline, Part, Readers,
    RightResult, Share, Verified, VerifiedShare, Verifier, check_result_file, run_all,
    run_as_blobs_arrive, verify, verify_in_memory, verify_share,
};
pub use writer::{Writer, extent_in};
