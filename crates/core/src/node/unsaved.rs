//! "Persist this, then send that", as one value.

use std::{io, sync::Arc};

use parmix_protocol::chain::Fork;

use crate::{disk::Disk, fork, ledger::Ledger};

/// A result that must not leave the node before something is on the disk. The only way to it is
/// [`Unsaved::save`], so no driver can get the order wrong.
#[must_use = "nothing is written until this is saved"]
pub struct Unsaved<T> {
    write: Option<(Write, Arc<Ledger>)>,
    value: T,
}

/// What has to be written. The bytes are made when the write begins, so that of two threads the slower cannot
/// replace newer content with older.
pub(super) enum Write {
    /// The extension that the node holds, and whether it has voted to seal.
    Extensions,
    /// The members who are present, and when the server was last well.
    Presence,
    /// Evidence of a fork, which has been verified.
    Fork(Box<Fork>),
}

impl<T> Unsaved<T> {
    pub(super) fn new(write: Option<(Write, Arc<Ledger>)>, value: T) -> Self {
        Self { write, value }
    }

    /// Writes and syncs whatever has changed, on the caller's thread, and then gives up the result.
    ///
    /// # Errors
    /// If the disk fails. The result is then lost, and the node must stop, since it can promise nothing more.
    pub fn save(self, disk: &dyn Disk) -> io::Result<T> {
        match self.write {
            None => {}
            Some((Write::Extensions, ledger)) => ledger.save_extensions(disk)?,
            Some((Write::Presence, ledger)) => {
                ledger.save_presence(disk)?;
                ledger.save_last_well(disk)?
            }
            Some((Write::Fork(evidence), _)) => fork::keep(disk, &evidence)?,
        }
        Ok(self.value)
    }
}
