//! Putting on the board that a candidate has withdrawn.
//!
//! No successor inherits that, and the old board may be gone by then. So the folder with the roll keeps a note of it.

use std::{fs, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::{Outcome, printable};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Reason, Round,
    constituency::ConstituencyId,
    outcome::Candidate,
    register::{Act, Register, RegisterId, SignedAct},
};
use parmix_system::{durable::create_dir_durably, unix_ms};
use serde::{Deserialize, Serialize};

use super::{
    draft::Draft,
    in_force::InForce,
    office::{Office, read_json, write_json},
};
use crate::{
    Folder,
    blocking::block_on,
    board::Board,
    files,
    names::skeleton,
    output::utc,
    plan::{Naming, Plan, option_called},
    result::declare::{constituency_called, names},
};

/// Where the folder with the roll has its notes.
const WITHDRAWN: &str = "withdrawn";

/// That a candidate has withdrawn from a vote with this title.
#[derive(Serialize, Deserialize)]
struct Note {
    register: RegisterId,
    round: Digest,
    title: String,
    candidate: String,
}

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
    note: Note,
    home: PathBuf,
}

pub fn prepare(folder: &Folder, vote: &InForce, request: &Request) -> Result<Withdrawal> {
    let (round, register) = (vote.round(), Arc::new(folder.register()?));
    let board = Board::of(&register)?;
    ensure!(
        round.manifest().withdrawals.is_some(),
        "no candidate can withdraw from this round: it has no election, or was proposed with withdrawals = false"
    );
    let (candidate, words) = find(round, request)?;
    let plan = Plan::read(folder)?;
    let key = Office::open(&plan)?.key()?;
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
    let note = Note {
        register: register.id(),
        round: round.id().0,
        title: round.manifest().title.to_string(),
        candidate: request.candidate.clone(),
    };
    Ok(Withdrawal {
        candidate,
        words,
        until_ms,
        round: round.id(),
        act,
        board,
        note,
        home: plan.home(),
    })
}

/// Fails if the `draft`, for which the roll is to leave the `earlier` registers, has the title of a vote that has no result
/// there, and a candidate who has withdrawn from that.
pub(super) fn refuse_comeback(
    home: &Folder,
    draft: &Draft,
    earlier: &[Arc<Register>],
) -> Result<()> {
    let (dir, manifest) = (home.path(WITHDRAWN), draft.manifest());
    if !files::exists(&dir)? {
        return Ok(());
    }
    let local = manifest.form.constituencies.iter().flat_map(|it| &it.questions);
    let elections = manifest.form.questions.iter().chain(local).filter(|it| it.seats().is_some());
    for entry in fs::read_dir(&dir)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().parse::<Digest>().is_err() {
            continue;
        }
        let Note { register, round, title, candidate } = read_json(&entry.path())?;
        let Some(register) = earlier.iter().find(|it| it.id() == register) else { continue };
        let mut options = elections.clone().flat_map(|election| &election.options);
        let is_back = title == *manifest.title
            && options.any(|option| skeleton(&option.title) == skeleton(&candidate));
        ensure!(
            !is_back || Board::of(register)?.has_held(round)? == Some(true),
            "nothing was sent. {candidate:?} has withdrawn from round {round:.12}, which has the same title and no result \
             that its servers show. Take that name out. If this is another vote, give it another title"
        );
    }
    Ok(())
}

impl Withdrawal {
    /// Returns once the board has it for good. It does no harm to post it again.
    pub fn post(&self) -> Result<()> {
        match block_on(async { Ok(self.board.0.post(&self.act).await) })? {
            Outcome::Receipt(_) | Outcome::Refused(Reason::AlreadyDone) => self
                .keep_note()
                .context("the candidate has withdrawn, but no note of that could be kept. Run this again"),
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

    fn keep_note(&self) -> Result<()> {
        let dir = self.home.join(WITHDRAWN);
        create_dir_durably(&dir).with_context(|| files::cannot_write(&dir))?;
        write_json(&dir.join(Digest::of(&self.act.to_entry()).to_string()), &self.note)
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
