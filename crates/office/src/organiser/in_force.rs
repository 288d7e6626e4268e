//! The folder holds what was proposed last. Until the bodies approve that, an earlier round of its vote may be in force.

use std::{sync::Arc, time::Duration};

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

/// The round of a folder's vote that members vote in. Only this module makes one, after it has asked the board, and each
/// act of the organiser's on a vote takes one. A desk has no vote of its own, and asks the register's agenda.
pub struct InForce {
    round: Arc<Round>,
    /// What the board says of the folder's own round, if enough servers have answered.
    fate: Option<Fate>,
}

impl InForce {
    /// The round that is in force now. While the board is silent, that is taken to be the folder's own.
    pub fn ask(folder: &Folder) -> Result<Self> {
        let (own, board) =
            (folder.proposed()?.into_round(), Board::of(&folder.register()?.into())?);
        let fate = fate(folder, &board, &own)?;
        let round = fate.and_then(uncorrected).map_or(Ok(own), |(id, _)| fetch(&board, id))?;
        Ok(Self { round: round.into(), fate })
    }

    /// The round that has the vote's result. This waits while a correction may yet replace the one in force.
    pub fn settled(folder: &Folder) -> Result<Self> {
        Ok(Self { round: settle(folder)?.into(), fate: None })
    }

    pub fn round(&self) -> &Arc<Round> {
        &self.round
    }

    /// Whether the folder holds a correction of it, which the bodies have not approved.
    pub(super) fn awaits_correction(&self) -> bool {
        self.fate.and_then(uncorrected).is_some()
    }

    /// Whether it has opened while the folder's correction waited, so that only an abort could still replace it.
    pub(super) fn has_opened_uncorrected(&self) -> bool {
        self.fate.and_then(uncorrected).is_some_and(|(_, standing)| standing != Standing::Approved)
    }

    /// Whether the board says that the bodies have approved no round of the vote.
    pub(super) fn is_unapproved(&self) -> bool {
        let is_waiting = |fate: Fate| matches!(fate.standing, None | Some(Standing::Proposed));
        !self.awaits_correction() && self.fate.is_some_and(is_waiting)
    }
}

/// What the `board` says of the folder's `own` round, if enough servers answer.
fn fate(folder: &Folder, board: &Board, own: &Round) -> Result<Option<Fate>> {
    let earlier = Vec::from_iter(
        notes_in(folder.dir())?
            .iter()
            .filter(|it| it.terms.kind == Kind::Round)
            .map(|it| it.terms.id),
    );
    block_on(async { Ok(board.ask(|status| Fate::of(own, &earlier, status)).await.agreed()) })
}

/// The earlier round that is in force, if the bodies have not approved the folder's own.
fn uncorrected(fate: Fate) -> Option<(RoundId, Standing)> {
    fate.in_force
        .filter(|_| matches!(fate.standing, None | Some(Standing::Proposed | Standing::Void)))
}

fn fetch(board: &Board, id: RoundId) -> Result<Round> {
    let client = block_on(async { Ok(board.0.round(id).await?) })?;
    Ok(Round::new(client.round().manifest().clone())?)
}

/// Waits while an earlier round is in force, and the folder's correction may yet replace it. Once that round can no longer
/// be aborted, it is the folder's again.
fn settle(folder: &Folder) -> Result<Round> {
    let mut awaited = None;
    loop {
        let own = folder.proposed()?.into_round();
        if own.manifest().follows.is_none() || !folder.has(REGISTER)? {
            return Ok(own);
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
            return Ok(own);
        };
        if standing == Standing::Retired || block_on(is_past_aborting(&board, id))? {
            let (round, _lock) = (fetch(&board, id)?, folder.lock()?);
            folder.say(format!(
                "The correction {:.12} came too late: round {id:.12} was held, and is this folder's round again.",
                own.id()
            ));
            files::replace(&folder.path(MANIFEST), &round.manifest().to_bytes())?;
            return Ok(round);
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
