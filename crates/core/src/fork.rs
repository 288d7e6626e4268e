//! What a node does about a fork of the board: it keeps the evidence, and stops working for good.
//!
//! Decrypting both sides of a fork reveals the ballots in which they differ. The node cannot tell whether
//! the other side has decrypted already, so it must not help to decrypt its own.

use std::io;

use parmix_protocol::chain::Fork;

use crate::disk::{Disk, Note};

/// Journals evidence that has been verified, unless the node has some already.
pub(crate) fn keep(disk: &dyn Disk, fork: &Fork) -> io::Result<()> {
    if is_known(disk) {
        return Ok(());
    }
    disk.write_note(Note::Fork, &fork.to_bytes())?;
    tracing::error!(
        height = fork.height(),
        "the board has forked, so this node will help to decrypt nothing more; tell the organiser"
    );
    Ok(())
}

/// Whether the node has ever seen a fork.
pub(crate) fn is_known(disk: &dyn Disk) -> bool {
    disk.note(Note::Fork).is_some()
}

/// The evidence that the node has kept.
pub(crate) fn evidence(disk: &dyn Disk) -> Option<Fork> {
    borsh::from_slice(&disk.note(Note::Fork)?).ok()
}
