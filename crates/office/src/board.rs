//! What a register's board says of a proposal. It alone decides which round of a vote is in force.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parmix_api::{
    NOT_RUNNING_REGISTER,
    register::{DeskSerial, RegisterStatus},
};
use parmix_client::{Hosts, NodeError, Options, Outcome, RegisterClient};
use parmix_crypto::{Digest, sign::SigningKey};
use parmix_protocol::{
    IssuerId, Reason,
    ballot::Form,
    register::{Act, Register, RegisterId, SignedAct, Standing},
};
use tokio::time::timeout;

use crate::{Refusal, approvals::Approvals, blocking::block_on};

/// A person waits for each answer, and some nodes may be down.
const TIMEOUT: Duration = Duration::from_secs(5);

/// How long a command waits for the nodes.
pub(crate) fn options() -> Options {
    Options { timeout: TIMEOUT, patience: 4 * TIMEOUT, ..Options::default() }
}

/// A register's board, as its servers describe it.
pub struct Board(pub RegisterClient);

/// What the servers say.
#[derive(Clone, Copy, PartialEq)]
pub enum Said<T> {
    /// T+1 that have caught up agree on this, so an honest one says it.
    Agreed(T),
    /// All but T servers say that they have no block. Silence does not count, or T liars and T absent servers would do.
    NotStarted,
    Unknown,
}

impl<T> Said<T> {
    pub fn agreed(self) -> Option<T> {
        if let Self::Agreed(fact) = self { Some(fact) } else { None }
    }
}

impl Board {
    pub fn of(register: &Arc<Register>) -> Result<Self> {
        Ok(Self(RegisterClient::new(register.clone(), vec![], options())?))
    }

    /// One fact from the servers' statuses.
    pub async fn ask<T: PartialEq>(&self, fact: impl Fn(&RegisterStatus) -> T) -> Said<T> {
        let register = self.0.register();
        let mut answers =
            FuturesUnordered::from_iter(register.servers().map(|it| self.0.status(it.into())));
        let (mut facts, mut without_block) = (Vec::new(), 0);
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(status) if status.height > 0 => {
                    let fact = fact(&status);
                    let alike = facts.iter().filter(|&other| *other == fact).count();
                    // A board that has handed over has no later word, and its nodes may never catch up again.
                    let is_current = status.caught_up || status.successor.is_some();
                    if is_current && alike + 1 >= register.threshold() {
                        return Said::Agreed(fact);
                    }
                    facts.extend(is_current.then_some(fact));
                }
                Ok(_) => without_block += 1,
                Err(error) if is_not_running(&error) => without_block += 1,
                Err(_) => {}
            }
        }
        if without_block >= register.approvals_needed() { Said::NotStarted } else { Said::Unknown }
    }

    /// What one server says is wrong with the board. It may be lying.
    pub async fn trouble(&self) -> Option<String> {
        let statuses = self.0.register().servers().map(|it| self.0.status(it.into()));
        join_all(statuses).await.into_iter().find_map(|status| status.ok()?.trouble)
    }

    /// The last serial of the `issuer` that each server has seen, whether or not the board still runs.
    pub async fn last_serials(&self, issuer: IssuerId) -> Vec<DeskSerial> {
        let statuses = self.0.register().servers().map(|it| self.0.status(it.into()));
        let statuses = join_all(statuses).await.into_iter().flatten();
        statuses.filter_map(|status| status.serials.get(issuer.index()).copied()).collect()
    }

    /// Whether T+1 servers say that the board has forked, or has lost too many journals ever to make another block. If
    /// fewer say so, it waits a while for the others' word, and fails without it.
    pub fn is_lost(&self) -> Result<bool> {
        let (register, end) = (self.0.register(), Instant::now() + 4 * TIMEOUT);
        let servers = register.file().nodes().take(register.server_count());
        let hosts = Hosts::new(servers.map(|node| &node.url))?;
        loop {
            let statuses = block_on(async { Ok(hosts.statuses().await) })?.into_iter().flatten();
            let (lost, others): (Vec<_>, Vec<_>) =
                statuses.partition(|status| status.lost.contains(&register.id().0));
            if lost.is_empty() || lost.len() >= register.threshold() {
                return Ok(!lost.is_empty());
            }
            let is_well = self.ask(|status| status.trouble.is_none());
            if block_on(async { Ok(is_well.await) })? == Said::Agreed(true) {
                return Ok(false);
            }
            // By now every server that runs would know, so those who say it may be lying.
            if Instant::now() > end {
                ensure!(
                    others.len() >= register.approvals_needed(),
                    "some servers say that the board of register {:.12} is lost, and too few others answer to be sure. \
                     Run this again when they are up. To leave that board anyway, the organiser proposes with \
                     --new-register",
                    register.id().0
                );
                return Ok(false);
            }
            std::thread::sleep(TIMEOUT / 25);
        }
    }

    /// Which of its nodes have approved `id`, by their own word.
    pub fn approvals(&self, id: Digest) -> Result<Approvals> {
        block_on(Approvals::ask(self.0.register().file().nodes(), id))
    }

    /// How a round or a series stands, if the board has it.
    pub fn standing(&self, id: Digest) -> Result<Said<Option<Standing>>> {
        block_on(async { Ok(self.ask(|status| Some(status.item(id)?.standing)).await) })
    }

    /// As [`standing`](Self::standing), but waits a while for a board that enough servers run, while they catch up or
    /// list its first proposal. A node that left such a board would take away the quorum that withdraws that proposal.
    pub fn settled_standing(&self, id: Digest) -> Result<Said<Option<Standing>>> {
        let (register, end) = (self.0.register(), Instant::now() + 4 * TIMEOUT);
        loop {
            let statuses = register.servers().map(|it| self.0.status(it.into()));
            let statuses = block_on(async { Ok(join_all(statuses).await) })?;
            let running = statuses.iter().flatten();
            let blank = running.clone().filter(|it| it.rounds.is_empty() && it.series.is_empty());
            let said = self.standing(id)?;
            let is_settled = match said {
                Said::Agreed(standing) => {
                    standing.is_some() || blank.count() < register.threshold()
                }
                Said::NotStarted | Said::Unknown => false,
            };
            if is_settled || running.count() < register.approvals_needed() || Instant::now() > end {
                return Ok(said);
            }
            std::thread::sleep(TIMEOUT / 25);
        }
    }

    /// Fails unless it is certain how a proposal stands. It is for a series, which no board withdraws for its replacement.
    pub fn certain_standing(&self, id: Digest) -> Result<Option<Standing>> {
        let said = self.settled_standing(id)?;
        ensure!(said != Said::Unknown, Refusal::FateUnknown { id });
        Ok(said.agreed().flatten())
    }

    /// Otherwise it returns how the round or series stands, if the nodes agree on that.
    pub fn refuse_if_withdrawn(&self, id: Digest) -> Result<Option<Standing>> {
        let standing = self.standing(id)?.agreed().flatten();
        ensure!(standing != Some(Standing::Withdrawn), Refusal::Withdrawn { id });
        refuse_if_void(id, standing).map(|()| standing)
    }

    /// The rounds of the vote to which round `id` belongs. The folder that names it may be from before a correction.
    pub fn vote_of(&self, id: Digest) -> Result<Said<Vec<(Digest, Standing)>>> {
        block_on(async { Ok(self.ask(|status| rounds_of_vote(status, id)).await) })
    }

    /// Whether the vote of round `id` has been sealed here, if that can be known. No later block undoes a seal, so the word
    /// of servers that have not caught up counts too.
    pub fn has_held(&self, id: Digest) -> Result<Option<bool>> {
        let register = self.0.register();
        let statuses = register.servers().map(|it| self.0.status(it.into()));
        let is_held = |status: RegisterStatus| {
            let mut standings = rounds_of_vote(&status, id).into_iter().map(|(_, it)| it);
            standings.any(|it| matches!(it, Standing::Sealed | Standing::Retired))
        };
        let answers = block_on(async { Ok(join_all(statuses).await) })?;
        let (yes, no): (Vec<_>, Vec<_>) =
            answers.into_iter().flatten().map(is_held).partition(|&it| it);
        if yes.len() >= register.threshold() {
            return Ok(Some(true));
        }
        Ok((no.len() >= register.approvals_needed()).then_some(false))
    }

    /// Fails if the board shows that a correction with this `form` could bring back a candidate who has withdrawn from
    /// the `earlier` round. A board enforces that by itself, but only for a correction on its own register.
    pub fn check_candidates(&self, earlier: Digest, form: &Form) -> Result<()> {
        let shortlists = |status: &RegisterStatus| status.item(earlier)?.shortlists.clone();
        match block_on(async { Ok(self.ask(shortlists).await) })? {
            Said::Agreed(Some(shortlists)) => Ok(shortlists.allow(form)?),
            _ => Ok(()),
        }
    }

    /// Returns once the board has taken the proposal back for good.
    pub fn withdraw(&self, id: Digest, organiser: &SigningKey) -> Result<()> {
        self.post_withdrawal(id, &Act::Withdraw { id }.sign(self.0.register().id(), organiser))
    }

    /// Whether its roll has been changed, which takes letters.
    pub fn has_changes(&self) -> Result<Said<bool>> {
        block_on(async { Ok(self.ask(|status| status.changes > 0).await) })
    }

    /// Returns once the board has the organiser's signed withdrawal of `id`.
    pub fn post_withdrawal(&self, id: Digest, act: &SignedAct) -> Result<()> {
        withdrawn(id, block_on(async { Ok(self.0.post(act).await) })?)
    }

    /// Withdraws `id` to make way for a proposal on the `register`. A board that has been left for another may have lost its
    /// quorum, so its silence is no failure. Returns whether it is withdrawn.
    pub fn withdraw_for(&self, register: RegisterId, id: Digest, act: &SignedAct) -> Result<bool> {
        if register == self.0.register().id() {
            return self.post_withdrawal(id, act).map(|()| true);
        }
        match block_on(async { Ok(timeout(TIMEOUT, self.0.post(act)).await) })? {
            Ok(Outcome::Unknown(_)) | Err(_) => Ok(false),
            Ok(outcome) => withdrawn(id, outcome).map(|()| true),
        }
    }
}

fn rounds_of_vote(status: &RegisterStatus, id: Digest) -> Vec<(Digest, Standing)> {
    let vote = status.item(id).and_then(|item| item.vote);
    let rounds = status.rounds.iter().filter(|item| vote.is_some() && item.vote == vote);
    Vec::from_iter(rounds.map(|item| (item.id, item.standing)))
}

fn is_not_running(error: &NodeError) -> bool {
    matches!(error, NodeError::Declined { message, .. } if message.starts_with(NOT_RUNNING_REGISTER))
}

fn withdrawn(id: Digest, outcome: Outcome) -> Result<()> {
    match outcome {
        Outcome::Receipt(_) | Outcome::Refused(Reason::AlreadyDone) => Ok(()),
        Outcome::Refused(reason) => bail!("the board does not withdraw {id:.12}: {reason}"),
        Outcome::Unknown(failures) => Err(failures.of("an answer to the withdrawal").into()),
    }
}

/// What to say when [`Board::withdraw_for`] has had no answer.
pub fn not_withdrawn(id: Digest) -> String {
    format!(
        "WARNING: the old register's board has not withdrawn {id:.12}. Send no letters for that register. If the board \
         comes back, have the bodies abort it."
    )
}

/// Fails if a round that stands so has a result, or may yet get one whatever the organiser does.
pub fn refuse_if_held(round: Digest, standing: Option<Standing>) -> Result<()> {
    match standing {
        Some(Standing::Open) => bail!(Refusal::HasOpened { round }),
        Some(Standing::Sealed | Standing::Retired) => bail!(Refusal::WasHeld { round }),
        _ => Ok(()),
    }
}

/// Fails if the board has thrown a proposal out.
pub fn refuse_if_void(id: Digest, standing: Option<Standing>) -> Result<()> {
    ensure!(
        standing != Some(Standing::Void),
        "the board has made {id:.12} void, as it does a correction that may have a candidate who has withdrawn. The \
         organiser must propose again"
    );
    Ok(())
}
