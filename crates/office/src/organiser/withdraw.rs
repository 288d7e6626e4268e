//! Putting on the board that a candidate has withdrawn.
//!
//! The board holds that for one round, and a correction or a rerun is another. So those must leave the candidate out.

use std::{fs, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::{Outcome, printable};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Reason, Round,
    constituency::ConstituencyId,
    outcome::Candidate,
    register::{Act, SignedAct, Standing},
};
use parmix_server::durable::{create_dir_durably, write_durably};
use serde::{Deserialize, Serialize};

use super::office::{OfVote, Office};
use crate::{
    Folder,
    blocking::block_on,
    board::Board,
    files,
    names::same,
    plan::{Plan, option_called},
    result::declare::{constituency_called, names},
};

/// Who withdraws. The title is enough, unless it stands in several elections.
#[derive(Deserialize)]
pub struct Request {
    pub candidate: String,
    /// From 1, among the common questions or among the constituency's own.
    pub question: Option<u32>,
    pub constituency: Option<String>,
}

/// A withdrawal that has not left this machine. It cannot be undone, so a front shows `words` and asks first.
pub struct Withdrawal {
    pub candidate: Candidate,
    pub words: String,
    act: SignedAct,
    board: Board,
    titles: Titles,
    notes: PathBuf,
}

/// A candidate by name, since a correction may change every number.
#[derive(Serialize, Deserialize)]
struct Titles {
    candidate: String,
    election: String,
    /// Empty for a common question.
    constituency: String,
}

pub fn prepare(folder: &Folder, request: &Request) -> Result<Withdrawal> {
    let (round, register) = (folder.round()?, Arc::new(folder.register()?));
    ensure!(
        round.manifest().withdrawals.is_some(),
        "no candidate can withdraw from this round: it has no election, or was proposed with withdrawals = false"
    );
    let (candidate, words) = find(&round, request)?;
    let titles = Titles::of(&round, candidate).context("the candidate has no title")?;
    let office = Office::open(&Plan::read(folder)?)?;
    let (key, notes) = (office.key()?, office.withdrawals(round.id().0));
    let act = Act::WithdrawCandidate { round: round.id(), candidate }.sign(register.id(), &key);
    let board = Board::of(&register)?;
    board.refuse_if_withdrawn(round.id().0)?;
    Ok(Withdrawal { candidate, words, act, board, titles, notes })
}

impl Withdrawal {
    /// Returns once the board has it for good. It does no harm to post it again.
    pub fn post(&self) -> Result<()> {
        let note = serde_json::to_vec(&self.titles)?;
        let path = self.notes.join(Digest::of(&note).to_string());
        create_dir_durably(&self.notes)
            .and_then(|()| write_durably(&path, &note))
            .with_context(|| files::cannot_write(&path))?;
        match block_on(async { Ok(self.board.0.post(&self.act).await) })? {
            Outcome::Receipt(_) | Outcome::Refused(Reason::AlreadyDone) => Ok(()),
            Outcome::Refused(Reason::Closed | Reason::Settled) => {
                bail!(
                    "voting is over, so the board takes no more withdrawals. The result lists any that it has"
                )
            }
            Outcome::Refused(reason) => bail!("the board refuses the withdrawal: {reason}"),
            Outcome::Unknown(failures) => Err(failures.of("an answer to the withdrawal").into()),
        }
    }
}

/// Fails if a `new` round of a vote has a candidate who withdrew from an earlier one.
///
/// The office's notes serve while the nodes are down, and the board serves an office that was restored from a backup.
pub(super) fn refuse_returns(office: &Office, vote: &[OfVote], new: &Round) -> Result<()> {
    let standing = Titles::all(new);
    if standing.is_empty() {
        return Ok(());
    }
    for OfVote { id, on } in vote {
        let (mut withdrawn, board) =
            (noted(office, *id)?, Board::of(&office.register(on.register)?)?);
        if matches!(
            board.standing(*id)?.agreed().flatten(),
            Some(Standing::Approved | Standing::Aborted)
        ) {
            let on_the_board = block_on(async {
                let client = board.0.round(RoundId(*id)).await?;
                let candidates = client.overview().await?.withdrawn.into_iter();
                Ok(Vec::from_iter(candidates.filter_map(|it| Titles::of(client.round(), it))))
            });
            withdrawn.extend(on_the_board.unwrap_or_default());
        }
        if let Some(Titles { candidate, election, .. }) =
            withdrawn.iter().find(|it| it.is_among(&standing))
        {
            bail!(
                "{candidate:?} withdrew from {election:?} in round {id:.12}, and could win a seat in this one. Take \
                 them out of its candidates"
            );
        }
    }
    Ok(())
}

fn noted(office: &Office, round: Digest) -> Result<Vec<Titles>> {
    let (notes, mut noted) = (office.withdrawals(round), Vec::new());
    if files::exists(&notes)? {
        for entry in fs::read_dir(notes)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().parse::<Digest>().is_ok() {
                let note = serde_json::from_slice(&files::read(&entry.path())?);
                noted.push(note.with_context(|| files::cannot_read(&entry.path()))?);
            }
        }
    }
    Ok(noted)
}

impl Titles {
    fn of(round: &Round, candidate: Candidate) -> Option<Self> {
        let election = candidate.election(&round.manifest().form)?;
        Some(Self {
            candidate: String::from(&*election.options.get(usize::from(candidate.option))?.title),
            election: String::from(&*election.title),
            constituency: candidate.constituency.map(|id| names(round, &[id])).unwrap_or_default(),
        })
    }

    fn all(round: &Round) -> Vec<Self> {
        let (form, mut all) = (&round.manifest().form, Vec::new());
        let local = (0..).map(ConstituencyId).map(Some).take(form.constituencies.len());
        for constituency in local.chain([None]) {
            for (question, asked) in (0..).zip(form.questions_of(constituency)) {
                for option in 0..asked.options.len() as u16 {
                    all.extend(Self::of(round, Candidate { constituency, question, option }));
                }
            }
        }
        all
    }

    /// If no election has the old title any more, any in that constituency may be the same one.
    fn is_among(&self, standing: &[Self]) -> bool {
        let mut near =
            Vec::from_iter(standing.iter().filter(|it| same(&it.constituency, &self.constituency)));
        if near.iter().any(|it| same(&it.election, &self.election)) {
            near.retain(|it| same(&it.election, &self.election));
        }
        near.iter().any(|it| same(&it.candidate, &self.candidate))
    }
}

fn find(round: &Round, request: &Request) -> Result<(Candidate, String)> {
    let form = &round.manifest().form;
    let mut places = vec![
        request.constituency.as_deref().map(|name| constituency_called(round, name)).transpose()?,
    ];
    if request.constituency.is_none() && request.question.is_none() {
        places.extend((0..).map(ConstituencyId).map(Some).take(form.constituencies.len()));
    }
    let mut found = Vec::new();
    for constituency in places {
        for (question, asked) in (0..).zip(form.questions_of(constituency)) {
            if asked.seats().is_some()
                && request.question.is_none_or(|number| number == question + 1)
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
