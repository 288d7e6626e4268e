//! Putting on the board that a candidate has withdrawn.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use parmix_client::{Outcome, printable};
use parmix_crypto::RoundId;
use parmix_protocol::{
    Reason, Round,
    constituency::ConstituencyId,
    outcome::Candidate,
    register::{Act, SignedAct},
};
use parmix_system::unix_ms;
use serde::Deserialize;

use super::{in_force::InForce, office::Office};
use crate::{
    Folder,
    blocking::block_on,
    board::Board,
    output::utc,
    plan::{Naming, Plan, option_called},
    result::declare::{constituency_called, names},
};

/// Who withdraws. The title is enough, unless it stands in several elections.
#[derive(Deserialize)]
pub struct Request {
    pub candidate: String,
    pub question: Option<Naming>,
    pub constituency: Option<String>,
}

/// A withdrawal that has not left this machine. It cannot be undone, so a front shows `words` and asks first.
pub struct Withdrawal {
    pub candidate: Candidate,
    pub words: String,
    /// Until when it is worth sending again. It is not if the bodies have approved no round of the vote.
    pub until_ms: Option<u64>,
    round: RoundId,
    act: SignedAct,
    board: Board,
}

pub fn prepare(folder: &Folder, vote: &InForce, request: &Request) -> Result<Withdrawal> {
    let (round, register) = (vote.round(), Arc::new(folder.register()?));
    let board = Board::of(&register)?;
    ensure!(
        round.manifest().withdrawals.is_some(),
        "no candidate can withdraw from this round: it has no election, or was proposed with withdrawals = false"
    );
    let (candidate, words) = find(round, request)?;
    let key = Office::open(&Plan::read(folder)?)?.key()?;
    let act = Act::WithdrawCandidate { round: round.id(), candidate }.sign(register.id(), &key);
    board.refuse_if_withdrawn(round.id().0)?;
    if vote.awaits_correction() {
        folder.say(format!(
            "Round {:.12} is in force, since its correction is not approved. If that names this candidate too, take the name \
             out and propose again.",
            round.id()
        ));
    }
    let until_ms = (!vote.is_unapproved()).then_some(round.manifest().times.latest_cutoff_ms);
    Ok(Withdrawal { candidate, words, until_ms, round: round.id(), act, board })
}

impl Withdrawal {
    /// Returns once the board has it for good. It does no harm to post it again.
    pub fn post(&self) -> Result<()> {
        match block_on(async { Ok(self.board.0.post(&self.act).await) })? {
            Outcome::Receipt(_) | Outcome::Refused(Reason::AlreadyDone) => Ok(()),
            Outcome::Refused(Reason::Closed | Reason::Settled) => {
                self.board.refuse_if_withdrawn(self.round.0)?;
                bail!(
                    "voting is over, so the board takes no more withdrawals. The result lists any that it has"
                )
            }
            Outcome::Refused(reason) => bail!("the board refuses the withdrawal: {reason}"),
            Outcome::Unknown(failures) => {
                let error = anyhow::Error::from(failures.of("an answer to the withdrawal"));
                let begin_by_ms = self.board.0.register().file().begin_by_ms;
                if unix_ms() >= begin_by_ms {
                    return Err(error);
                }
                Err(error.context(format!(
                    "the board takes no withdrawal before the first \"Approve by\", which is {}",
                    utc(begin_by_ms)
                )))
            }
        }
    }
}

fn find(round: &Round, request: &Request) -> Result<(Candidate, String)> {
    let form = &round.manifest().form;
    let mut places = vec![
        request.constituency.as_deref().map(|name| constituency_called(round, name)).transpose()?,
    ];
    if request.constituency.is_none() && !matches!(request.question, Some(Naming::Number(_))) {
        places.extend((0..).map(ConstituencyId).map(Some).take(form.constituencies.len()));
    }
    let mut found = Vec::new();
    for constituency in places {
        for (question, asked) in (0..).zip(form.questions_of(constituency)) {
            if asked.seats().is_some()
                && request.question.iter().all(|named| named.fits(question as usize, &asked.title))
                && let Ok(option) = option_called(&asked.options, &request.candidate)
            {
                let place = constituency
                    .map(|id| format!(" in {}", names(round, &[id])))
                    .unwrap_or_default();
                let words = format!(
                    "{} withdraws from question {}{place}, \"{}\", and can win no seat.",
                    request.candidate,
                    question + 1,
                    &*asked.title
                );
                found.push((Candidate { constituency, question, option }, printable(&words)));
            }
        }
    }
    let (Some(only), []) = (found.pop(), found.as_slice()) else {
        ensure!(
            found.is_empty(),
            "{:?} stands in several elections; name the question, and any constituency",
            request.candidate
        );
        bail!(
            "no such election has a candidate called {:?}; give the whole title",
            request.candidate
        );
    };
    Ok(only)
}
