//! A round of an earlier protocol version must be finished by the program that opened it.

use std::collections::BTreeSet;

use parmix_board::Stored;
use parmix_crypto::RoundId;
use parmix_protocol::{
    chain::chains_in,
    register::{Act, Fact, SignedAct},
};

use crate::{
    Error,
    folder::{Folder, RegisterFolder, RoundState},
    node::section_of,
};

/// Fails if this node has seen such a round open, and has not seen it finish. It only reads.
pub(super) fn refuse_unfinished_round(folder: &Folder) -> Result<(), Error> {
    let mut suspects = folder.rounds()?;
    suspects.retain(|round| round.has_begun() && !round.is_retired());
    for suspect in suspects {
        // A manifest that cannot be read is fetched again, which needs the node to run.
        let Ok(round) = suspect.manifest() else { continue };
        let Some(register) = round.manifest().register.map(|id| folder.register(id)) else {
            continue;
        };
        // There is then no way back, and the node has met the round while catching up. It may only lack the round's end.
        if folder.has_taken_over(&register)? {
            continue;
        }
        if round.manifest().is_outdated() && unfinished_rounds(&register)?.contains(&round.id()) {
            return Err(Error::UnfinishedOldRound(round.id()));
        }
    }
    Ok(())
}

/// The rounds that the stored blocks open, and neither abort nor retire.
fn unfinished_rounds(folder: &RegisterFolder) -> Result<BTreeSet<RoundId>, Error> {
    let mut unfinished = BTreeSet::new();
    if folder.state() != RoundState::Approved || !Stored::exists(&folder.data_dir()) {
        return Ok(unfinished);
    }
    let (stored, chain) =
        (Stored::open(&folder.data_dir(), folder.read()?.committee())?, folder.id().0);
    for height in 1..=stored.height() {
        let block = stored.block(height)?.filter(|block| chains_in(block).any(|id| id == chain));
        let Some(section) = block.and_then(|block| section_of(&block, chain)) else { continue };
        for entry in section.block.entries() {
            match SignedAct::parse(entry).map(|act| act.body) {
                Ok(Act::Fact { round, fact: Fact::Opened }) => _ = unfinished.insert(round),
                Ok(Act::Fact { round, fact: Fact::Aborted | Fact::Retired }) => {
                    unfinished.remove(&round);
                }
                _ => {}
            }
        }
    }
    Ok(unfinished)
}
