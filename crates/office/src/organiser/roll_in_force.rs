//! How a register's roll stands now. A manifest has only the roll with which the register was founded.

use std::sync::Arc;

use anyhow::Result;
use parmix_protocol::{Changes, Credentials, Place, register::Register};

use crate::{
    blocking::block_on,
    board::{Board, Said},
    output::count,
};

const UNKNOWN: &str = "  The members above are the roll as it was founded. Too few nodes say how it has changed since.\n";

/// A line for whoever must consent to a vote on this register. It is empty if nobody has been added or revoked.
pub fn in_words(register: &Arc<Register>) -> Result<String> {
    let board = Board::of(register)?;
    let changes = block_on(async {
        Ok(match board.ask(|status| status.changes > 0).await {
            Said::Agreed(true) => board.0.changes().await.ok(),
            Said::Agreed(false) | Said::NotStarted => Some(Vec::new()),
            Said::Unknown => None,
        })
    })?;
    let Some(changes) = changes else { return Ok(UNKNOWN.into()) };
    let mut roll = Credentials::of_register(register.file().members, &register.file().issuing);
    for (index, change) in (0..).zip(&changes) {
        roll.apply(change, Place { height: 0, index });
    }
    let Some(Changes { added, revoked, .. }) =
        roll.changes().filter(|it| it.added + it.revoked > 0)
    else {
        return Ok(String::new());
    };
    Ok(format!(
        "  Its roll now has {}: {added} added and {revoked} revoked since it was founded. A move counts as both.\n",
        count(roll.entitled(), "member")
    ))
}
