//! The folder holds what was proposed last. Until the bodies approve that, an earlier round of its vote may be in force.

use std::time::Duration;

use anyhow::Result;
use parmix_crypto::RoundId;
use parmix_protocol::{Round, federation::Kind, register::Standing};

use super::office::notes_in;
use crate::{
    Folder,
    blocking::block_on,
    board::Board,
    fate::Fate,
    files::{self, MANIFEST, REGISTER},
};

const LOOK_EVERY: Duration = Duration::from_secs(5);

/// What the `board` says of the folder's `own` round, if enough servers answer.
pub(super) fn fate(folder: &Folder, board: &Board, own: &Round) -> Result<Option<Fate>> {
    let earlier = Vec::from_iter(
        notes_in(folder.dir())?
            .iter()
            .filter(|it| it.terms.kind == Kind::Round)
            .map(|it| it.terms.id),
    );
    block_on(async { Ok(board.ask(|status| Fate::of(own, &earlier, status)).await.agreed()) })
}

/// The earlier round that is in force, if the bodies have not approved the folder's own.
pub(super) fn uncorrected(fate: Fate) -> Option<(RoundId, Standing)> {
    fate.in_force
        .filter(|_| matches!(fate.standing, None | Some(Standing::Proposed | Standing::Void)))
}

pub(super) fn fetch(board: &Board, id: RoundId) -> Result<Round> {
    let client = block_on(async { Ok(board.0.round(id).await?) })?;
    Ok(Round::new(client.round().manifest().clone())?)
}

/// Waits while a correction races the opening of the round that it corrects. If it loses, that round is the folder's again.
pub fn settle(folder: &Folder) -> Result<()> {
    let mut has_said = false;
    loop {
        let own = folder.round()?;
        if own.manifest().follows.is_none() || !folder.has(REGISTER)? {
            return Ok(());
        }
        let board = Board::of(&folder.register()?.into())?;
        let Some((id, standing)) = fate(folder, &board, &own)?.and_then(uncorrected) else {
            return Ok(());
        };
        if standing != Standing::Approved {
            let (round, _lock) = (fetch(&board, id)?, folder.lock()?);
            folder.say(format!(
                "The correction {:.12} came too late: round {id:.12} has opened, and is this folder's round again.",
                own.id()
            ));
            return files::replace(&folder.path(MANIFEST), &round.manifest().to_bytes());
        }
        if !std::mem::replace(&mut has_said, true) {
            folder.say(format!(
                "Round {id:.12} is in force until the bodies approve its correction. Waiting for that, or for its opening."
            ));
        }
        std::thread::sleep(LOOK_EVERY);
    }
}
