//! Whether a folder of letters still says what is in force. Such a folder is only a printout of the store and the board.

use anyhow::Result;
use parmix_crypto::Digest;
use parmix_pages::Hosts;

use super::{
    letters::{self, Occasion, STAMP_FILE},
    store::Store,
    values::Values,
};
use crate::{Folder, files, plan::Plan};

/// A digest of all that goes into a letter: the rows and the codes, the round's words and times, and the template.
pub struct Stamp(Digest);

impl Stamp {
    /// It must be taken before any row or code is read, so that a change in between leaves the letters out of date.
    pub fn now(plan: &Plan, store: &Store, occasion: &Occasion, hosts: &Hosts) -> Result<Self> {
        let sources = (
            (store.version()?, store.read(|tables| tables.last_write())?),
            (Values::new(plan, occasion, hosts)?.of_round(), occasion.manifest.nonce),
            (hosts.ballot(), hosts.checker()),
            (letters::template(&plan.folder)?, plan.printed_letters, &plan.address_columns),
        );
        Ok(Self(Digest::of(&serde_json::to_vec(&sources)?)))
    }

    pub fn is_on(&self, folder: &Folder, name: &str) -> bool {
        folder
            .within(name)
            .read(STAMP_FILE)
            .is_ok_and(|found| found == self.0.to_string().as_bytes())
    }

    pub fn put_on(&self, folder: &Folder, name: &str) -> Result<()> {
        files::replace(&folder.path(name).join(STAMP_FILE), self.0.to_string().as_bytes())
    }
}
