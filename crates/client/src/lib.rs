//! Submit to a parmix round, check a receipt and follow the round.
//!
//! A [`Client`] starts from a round's id, or from the register's that is in every [`Credential`], and trusts no
//! single server. Whatever it returns was checked against that id, but for a [`Client::status`], which is
//! one node's word. Where a register holds several votes, a [`RegisterClient`] lists them and finds the open one.
//!
//! Casting a ballot needs a running round, so this example is only compiled:
//!
//! ```no_run
//! use parmix_client::{Client, Credential, Opening, Options, Outcome};
//! use parmix_protocol::ballot::Ballot;
//!
//! # async fn vote(credential: Credential, fresh_seed: [u8; 32]) -> Result<(), Box<dyn std::error::Error>> {
//! let urls = ["https://north.example".to_owned()];
//! let client = Client::connect(Some(credential.round()), &urls, Options::default()).await?;
//! let ballot = Ballot { choices: vec![vec![1]], ..Ballot::default() };
//! let plaintext = client.round().encode(credential.member(), &ballot)?;
//! // A server could keep a ballot that is signed before the opening, so sign only with its proof.
//! let Opening::Proved { key, server } = client.opening(credential.member()).await? else {
//!     return Err("voting is not open".into());
//! };
//! let submission = credential.submission(key, &plaintext, &fresh_seed)?;
//! match client.cast(submission, server).await {
//!     Outcome::Receipt(receipt) => std::fs::write("receipt.bin", receipt.to_bytes())?,
//!     Outcome::Refused(reason) => println!("refused: {reason}"),
//!     Outcome::Unknown(_) => println!("no answer, and the vote is over"),
//! }
//! # Ok(()) }
//! ```

mod acts;
mod agenda;
mod ask;
mod backlog;
mod changes;
mod client;
mod connect;
mod credential;
mod download;
mod error;
mod federation;
mod follow;
mod given_up;
mod host;
mod http;
mod issuer;
mod journey;
pub mod line;
mod listed;
mod opening;
mod options;
mod outbox;
mod overview;
mod queued;
mod receipt_limit;
mod register;
pub mod schedule;
mod series_file;
mod slots;
mod standing;
mod statements;
mod submit;
mod turnout;
mod uplink;
mod window;

pub use agenda::{Agenda, Purpose};
pub use client::Client;
pub use credential::{BadCredential, Credential, RoundKey, named_by_codes, plain_digit};
pub use download::Fetched;
pub use error::{Error, Failures};
pub use federation::FederationClient;
pub use given_up::GivenUp;
pub use host::Hosts;
pub use issuer::Issuer;
pub use listed::ListedRound;
pub use opening::{Opening, check_opened};
pub use options::Options;
pub use parmix_download::{NodeError, excerpt, printable};
pub use register::{Opened, RegisterClient};
pub use slots::Slot;
pub use submit::{Outcome, check_refusal};
