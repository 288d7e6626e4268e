//! Whether the copy of a desk that signs a successor is the one in charge.
//!
//! A successor starts with no serial, so it cannot show that. Only the nodes of the register before it can.

use std::sync::Arc;

use anyhow::{Result, bail};
use parmix_api::register::DeskSerial;
use parmix_client::Error;
use parmix_protocol::{
    SignedChange,
    register::{Register, RegisterId},
};

use crate::{
    Folder, Refusal,
    blocking::block_on,
    board::{Board, Said, options},
    issuer::{
        desk::{Counter, Named, Visit},
        ledger,
        roll::has_given_letters,
    },
};

const UNCHECKED: &str = "WARNING: too few of the old nodes answer to show that this folder is the copy of the help desk that \
     was used last. So on the new register it changes nothing and sends no code yet. Run this again while they are up. If \
     they are gone, run `parmix issuer take-over` in the copy that was used last, once the new register has started.";

/// A copy of a desk that is not known to be stale.
pub(super) struct DeskCopy {
    /// The changes that it has seen on the board.
    pub changes: Vec<SignedChange>,
    /// Whether the old nodes have shown that it is in charge.
    is_in_charge: bool,
    /// The register before the successor, while its board takes writes.
    live_parent: Option<Arc<Register>>,
}

impl DeskCopy {
    /// Holds the desk in this folder against the nodes of `parent`. It fails in a stale copy.
    pub fn check(folder: &Folder, parent: &Arc<Register>) -> Result<Self> {
        if !has_given_letters(folder)? {
            return Ok(Self { changes: Vec::new(), is_in_charge: true, live_parent: None });
        }
        let (board, counter) = (Board::of(parent)?, counter_on(folder, parent)?);
        let mut live_parent = None;
        let is_in_charge = block_on(async {
            let is_live = board.ask(|it| it.trouble.is_none() && it.successor.is_none()).await;
            if is_live == Said::Agreed(true) {
                match counter.catch_up().await {
                    Ok(()) => {
                        live_parent = Some(parent.clone());
                        return Ok(true);
                    }
                    Err(error) if Refusal::of(&error) == Some(&Refusal::StaleCopy) => {
                        return Err(error);
                    }
                    Err(_) => {}
                }
            }
            // The store is read last, so a write that another process makes meanwhile is not taken for another copy's.
            let serials = board.last_serials(counter.map.id()).await;
            let answers = counter.store()?.read(|tables| {
                let may_begin = parent.number() == 0 || tables.signed()?.contains(&parent.id());
                let judge = |serial: &DeskSerial| {
                    let is_known = tables.position_of_write(&serial.token)?.is_some();
                    Ok((serial.number, is_known || (serial.number == 0 && may_begin)))
                };
                serials.iter().map(judge).collect::<Result<Vec<_>>>()
            })?;
            match is_in_charge(&answers, parent.threshold(), parent.approvals_needed()) {
                Some(false) => bail!(Refusal::StaleCopy),
                verdict => Ok(verdict.is_some()),
            }
        })?;
        Ok(Self { changes: ledger::changes(folder)?, is_in_charge, live_parent })
    }

    /// Puts it in charge on a `successor` that it signs, unless that must wait. No other copy may then go on with the old
    /// register, since the successor would not show what it did there.
    pub fn pass_on(&self, folder: &Folder, successor: RegisterId) -> Result<()> {
        if let Some(parent) = &self.live_parent {
            // A board that has stopped meanwhile takes no other copy's write either.
            match block_on(counter_on(folder, parent)?.shut_others_out()) {
                Err(error) if !matches!(error.downcast_ref(), Some(Error::Unavailable { .. })) => {
                    return Err(error);
                }
                _ => {}
            }
        }
        if self.is_in_charge { ledger::note_signed(folder, successor) } else { Ok(()) }
    }

    /// What to tell whoever signs with it, if that must wait.
    pub fn warning(&self) -> Option<&'static str> {
        (!self.is_in_charge).then_some(UNCHECKED)
    }
}

fn counter_on(folder: &Folder, register: &Arc<Register>) -> Result<Counter> {
    let mut counter = Counter::for_no_round(folder, &Visit::of(Named::Nobody, options().timeout))?;
    counter.register = Board::of(register)?.0;
    Ok(counter)
}

/// Judges a copy by the servers' `answers`: each is the number of a last serial, and whether the copy knows that write. An
/// honest server is among any `threshold` of them, and one that has the last write among any `needed`.
fn is_in_charge(answers: &[(u32, bool)], threshold: usize, needed: usize) -> Option<bool> {
    let last_known =
        answers.iter().filter(|(_, is_known)| *is_known).map(|(number, _)| number).max();
    // A copy that has taken over need not know the writes before that.
    let missed =
        answers.iter().filter(|(number, is_known)| !is_known && Some(number) >= last_known);
    match missed.count() {
        0 => (answers.len() >= needed).then_some(true),
        servers => (servers >= threshold).then_some(false),
    }
}

#[test]
fn a_copy_is_judged_only_on_more_answers_than_liars_and_laggards_can_give() {
    let (old, last, missed) = ((4, true), (5, true), (5, false));
    let judge = |answers: &[_]| is_in_charge(answers, 2, 3);
    assert_eq!(judge(&[last, last, old]), Some(true));
    assert_eq!(judge(&[last, (4, false), (4, false)]), Some(true));
    assert_eq!(judge(&[old, missed, missed]), Some(false));
    assert_eq!(judge(&[missed, missed]), Some(false));
    assert_eq!([judge(&[]), judge(&[last, last]), judge(&[old, old, old, missed])], [None; 3]);
}
