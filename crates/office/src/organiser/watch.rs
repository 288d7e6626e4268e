//! Following a vote that is proposed. Nothing here takes the folder's lock.

use std::sync::Arc;

use anyhow::Result;
use parmix_api::RoundState;
use parmix_client::{FederationClient, Options, RegisterClient};
use parmix_crypto::Digest;
use parmix_protocol::{Stage, federation::SignedTerms, register::Standing};
use serde::Serialize;

use super::{
    draft::Draft, explain::typical_round, in_force::InForce, office::Office, propose::NodeAnswer,
};
use crate::{
    Folder, Refusal,
    blocking::block_on,
    board::Board,
    files::MANIFEST,
    issuer::{
        attendance::{Attendance, Attended},
        map::{self, Map},
    },
    plan::Plan,
    result::shortfall,
};

#[derive(Serialize, utoipa::ToSchema)]
pub struct Approvals {
    /// The round or the series.
    pub id: Digest,
    /// Each node's own word.
    pub nodes: Vec<NodeAnswer>,
    pub approved: usize,
    pub servers_needed: usize,
    /// Servers and witnesses together.
    pub nodes_needed: usize,
    pub approve_by_ms: u64,
    /// What the board says, once it runs and holds the proposal.
    pub standing: Option<Standing>,
}

#[derive(Serialize, utoipa::ToSchema)]
pub struct Turnout {
    pub stage: Stage,
    pub open_ms: u64,
    /// The close in force.
    pub close_ms: u64,
    pub voted: u32,
    pub electorate: u32,
    /// Set while a close would void the vote, or a constituency's own questions. It says which group is short.
    pub would_abort: Option<String>,
    /// The earliest close, while the chair has yet to close the vote.
    pub chair_closes_from_ms: Option<u64>,
    /// Empty if the roll has no constituencies, or the desk's files are destroyed.
    pub constituencies: Vec<Attended>,
    /// The titles of the elections in force, each once. The folder's plan may be a correction that waits.
    pub elections: Vec<String>,
}

/// Who has approved what was last proposed from the folder.
pub fn approvals(folder: &Folder) -> Result<Approvals> {
    let Draft { register, document } =
        Draft::own(folder)?.ok_or(Refusal::NotProposed { file: MANIFEST })?;
    let (office, id, round) =
        (Office::open(&Plan::read(folder)?)?, document.id(), typical_round(&document)?);
    let (client, key) = (FederationClient::new(&office.federation)?, office.key()?);
    let terms = SignedTerms::new(office.proposed(id)?.terms, &key);
    let answers = block_on(async { Ok(client.mention(&terms, &key).await) })?;
    let nodes = Vec::from_iter(
        round.nodes().zip(answers).map(|(node, answer)| NodeAnswer::new(&round, node, answer)),
    );
    Ok(Approvals {
        id,
        approved: nodes.iter().filter(|node| node.state == Some(RoundState::Approved)).count(),
        nodes,
        servers_needed: register.approvals_needed(),
        nodes_needed: register.committee().quorum(),
        approve_by_ms: round.manifest().times.deal_by_ms,
        standing: Board::of(&register)?.standing(id)?.agreed().flatten(),
    })
}

/// The turnout of the folder's vote so far.
pub fn turnout(folder: &Folder) -> Result<Turnout> {
    let (round, register) = (InForce::ask(folder)?.round().clone(), Arc::new(folder.register()?));
    let (times, chair) = (round.manifest().times, round.manifest().chair);
    let is_divided =
        !round.manifest().form.constituencies.is_empty() && folder.has(map::KEY_FILE)?;
    let map = is_divided.then(|| Map::open(folder, &register)).transpose()?;
    let mut elections = Vec::new();
    for question in round.manifest().form.all_questions().filter(|it| it.seats().is_some()) {
        let title = String::from(&*question.title);
        if !elections.contains(&title) {
            elections.push(title);
        }
    }
    block_on(async {
        let round = parmix_client::Client::new(round, vec![], Options::default())?;
        let (status, mut constituencies) = (round.overview().await?, Vec::new());
        if let Some(Map(desk)) = &map {
            let register = RegisterClient::new(register, vec![], Options::default())?;
            if status.stage < Stage::Sealed {
                constituencies =
                    Attendance::fetch(folder, &register, &round).await?.by_constituency(desk);
            } else {
                constituencies = Attendance::at_close(folder, &register, &round, &status)
                    .await?
                    .by_constituency(desk);
                // No figures are better than some that do not add up.
                if constituencies.iter().map(|it| it.members).sum::<u32>() != status.electorate {
                    constituencies.clear();
                }
            }
        }
        Ok(Turnout {
            stage: status.stage,
            open_ms: times.open_ms,
            close_ms: status.close_ms(&times),
            voted: status.inputs,
            electorate: status.electorate,
            would_abort: shortfall::warning(round.round(), &status.shortfalls)
                .filter(|_| status.stage == Stage::Intake),
            chair_closes_from_ms: chair
                .filter(|_| status.cutoff_ms == times.cutoff_ms)
                .map(|it| it.from_ms),
            constituencies,
            elections,
        })
    })
}
