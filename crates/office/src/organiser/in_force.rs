//! The folder holds what was proposed last. Until the bodies approve that, an earlier round of its vote may be in force.

use std::time::Duration;

use anyhow::{Result, ensure};
use parmix_crypto::RoundId;
use parmix_protocol::{Round, Stage, federation::Kind, register::Standing};

use super::office::notes_in;
use crate::{
    Folder,
    blocking::block_on,
    board::Board,
    fate::Fate,
    files::{self, MANIFEST, REGISTER},
    result::follow,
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

/// The round of the folder's vote that members vote in.
pub(super) fn round(folder: &Folder, board: &Board, own: Round) -> Result<Round> {
    let earlier = fate(folder, board, &own)?.and_then(uncorrected);
    earlier.map_or(Ok(own), |(id, _)| fetch(board, id))
}

pub(super) fn fetch(board: &Board, id: RoundId) -> Result<Round> {
    let client = block_on(async { Ok(board.0.round(id).await?) })?;
    Ok(Round::new(client.round().manifest().clone())?)
}

/// Waits while an earlier round is in force, and the folder's correction may yet replace it. Once that round can no longer
/// be aborted, it is the folder's again.
pub fn settle(folder: &Folder) -> Result<()> {
    let mut awaited = None;
    loop {
        let own = folder.round()?;
        if own.manifest().follows.is_none() || !folder.has(REGISTER)? {
            return Ok(());
        }
        let board = Board::of(&folder.register()?.into())?;
        // An outage changes nothing that the servers have said.
        let earlier = fate(folder, &board, &own)?.map_or(awaited, uncorrected);
        let Some((id, standing)) = earlier else {
            if let Some((id, _)) = awaited {
                folder.say(format!(
                    "Round {id:.12} is no longer in force. This follows its correction."
                ));
            }
            return Ok(());
        };
        if standing == Standing::Retired || block_on(is_past_aborting(&board, id))? {
            let (round, _lock) = (fetch(&board, id)?, folder.lock()?);
            folder.say(format!(
                "The correction {:.12} came too late: round {id:.12} was held, and is this folder's round again.",
                own.id()
            ));
            return files::replace(&folder.path(MANIFEST), &round.manifest().to_bytes());
        }
        if std::mem::replace(&mut awaited, earlier).is_none() {
            folder.say(format!(
                "Round {id:.12} is in force, and its correction is not approved. Waiting until it is replaced, aborted or held."
            ));
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

/// Fails if the round is given up, since nothing might then end the wait.
async fn is_past_aborting(board: &Board, id: RoundId) -> Result<bool> {
    let Ok(client) = board.0.round(id).await else { return Ok(false) };
    let statuses = client.statuses().await;
    let stage = client.overview_of(&statuses).map(|status| status.stage);
    if stage.is_ok_and(|stage| stage >= Stage::Embargoed && stage != Stage::Aborted) {
        return Ok(true);
    }
    ensure!(
        follow::confirmed(&client, &statuses).await.is_none(),
        "round {id} is in force, and a majority of the servers has given it up. There is no result to announce"
    );
    Ok(false)
}
