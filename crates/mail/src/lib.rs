//! Sending members their codes by SMTP.
//!
//! A [`Mailer`] fills in a [`Template`] for each [`Letter`], and gives each a [`Fate`]. A fault of the server, the
//! password or the template is an [`Error`] instead: it ends the run, and is held against no address.
//! The [`Outbox`] lets the next run go on where this one ended.

mod connection;
mod mailer;
mod outbox;
mod recipient;
mod run;
mod session;
mod settings;
mod template;
mod witnesses;

use std::{io, path::PathBuf};

pub use mailer::Mailer;
pub use outbox::Outbox;
pub use recipient::is_one_mailbox;
use serde::Serialize;
pub use settings::{Security, Settings};
pub use template::Template;

/// Says whether the user wants the work to end. It is asked before each mail, and throughout each wait.
pub type ShouldStop<'a> = &'a (dyn Fn() -> bool + Sync);

/// One member's mail, before the template is filled in.
#[derive(Clone)]
pub struct Letter {
    /// Names what the mail says, such as whose code it carries. An [`Outbox`] sends a key to an address once.
    pub key: String,
    /// The address as the list has it. It may be empty, or no address at all.
    pub address: String,
    /// The member's name, which may be empty.
    pub name: String,
    /// The template's variables.
    pub values: minijinja::Value,
}

/// Someone to write to. A run may take hours, so their letter is made once more just before each try.
pub trait Addressee: Send {
    /// Why no letter could be made, which ends the run.
    type Error: From<Error> + Send;

    /// Learns of any change that bears on the letter. It may be slow, so only a mail that is about to go waits for it.
    fn catch_up(&self) -> Result<(), Self::Error>;

    /// Their letter as far as is known, unless they are no longer due one.
    fn letter(&mut self) -> Result<Option<Letter>, Self::Error>;
}

/// A letter that never changes.
impl Addressee for Letter {
    type Error = Error;

    fn catch_up(&self) -> Result<(), Error> {
        Ok(())
    }

    fn letter(&mut self) -> Result<Option<Letter>, Error> {
        Ok(Some(self.clone()))
    }
}

/// What became of a letter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The server has taken it.
    Sent,
    /// The server took it in an earlier run.
    SentBefore,
    /// The address is absent, malformed or refused, for this reason.
    ForPost(String),
    /// The server did not take it, for this reason, but may later. The next run tries again.
    Deferred(String),
}

/// How many letters met each [`Fate`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[allow(missing_docs)]
#[schema(as = Mailed)]
pub struct Summary {
    pub sent: u64,
    pub sent_before: u64,
    pub for_post: u64,
    pub deferred: u64,
    /// Members with a code, for whom no letter could be made since no row is on file.
    pub without_row: u64,
    /// Late members who may have a code under another spelling of their id.
    pub withheld: u64,
}

impl Summary {
    /// Counts one more letter.
    pub fn add(&mut self, fate: &Fate) {
        match fate {
            Fate::Sent => self.sent += 1,
            Fate::SentBefore => self.sent_before += 1,
            Fate::ForPost(_) => self.for_post += 1,
            Fate::Deferred(_) => self.deferred += 1,
        }
    }
}

/// Why a run did not start, or did not finish.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("the settings for mail are wrong: {0}")]
    Settings(String),
    #[error("the mail's template is wrong: {0}")]
    Template(String),
    #[error(
        "there is no secure connection to the mail server ({0}). Check `server`, `port` and `security`"
    )]
    Insecure(String),
    #[error("the mail server refused the user or the password ({0}). Mend that, and send again")]
    SignIn(String),
    #[error("the mail server refuses to send for you ({0}). Ask whoever runs it, and send again")]
    Refused(String),
    #[error(
        "the mail server is not available ({0}). Check `server` and `port`, or send again later"
    )]
    Unavailable(String),
    #[error("the same mail is being sent already. Wait for that to end")]
    Busy,
    #[error("sending was stopped. Send again to go on")]
    Stopped,
    #[error("cannot keep the record of sent mail in {}", path.display())]
    Outbox { path: PathBuf, source: io::Error },
}
