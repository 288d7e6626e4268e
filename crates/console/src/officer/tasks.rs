//! The officer's long work, and the routes that start and follow it.

use std::sync::Arc;

use anyhow::{Error, Result, anyhow, bail, ensure};
use axum::{Json, extract::Path};
use parmix_crypto::Digest;
use parmix_office::{
    Folder, Refusal, files,
    issuer::forget,
    mail::Kind,
    organiser::{
        check::{self, About},
        finish,
        in_force::InForce,
        invite::{self, Invited, Letters},
        propose::{self, Prepared, Ready, Review},
        withdraw,
    },
    output::{some_of, utc},
    plan::Naming,
};
use serde::Deserialize;
use utoipa::ToSchema;

use super::{as_proposed, mail};
use crate::{
    access::Officer,
    announcement::{self, Announcement},
    jobs::{Job, JobStatus, Reply},
    problem::{Answer, Problem, blocking},
    settings::Settings,
    workspace::Vote,
};

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Task {
    Check,
    Propose,
    Invite,
    Sample,
    Mail,
    Remind,
    Rerun,
    Withdraw,
    Finish,
    Forget,
}

impl Task {
    pub const ALL: [Self; 10] = [
        Self::Check,
        Self::Propose,
        Self::Invite,
        Self::Sample,
        Self::Mail,
        Self::Remind,
        Self::Rerun,
        Self::Withdraw,
        Self::Finish,
        Self::Forget,
    ];

    /// What its job is kept under, which names the round or the list that it is about. No outcome is shown for another.
    pub fn key(self, folder: &Folder) -> String {
        let about = match self {
            Self::Check => Settings::read(folder.dir()).map(|it| it.list_version(folder.dir())),
            Self::Remind | Self::Rerun | Self::Withdraw | Self::Finish => {
                folder.read(files::MANIFEST).map(|it| Digest::of(&it).to_string())
            }
            _ => return self.name().to_owned(),
        };
        about.map_or(self.name().to_owned(), |about| format!("{}-{about:.16}", self.name()))
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Check => "check",
            Self::Propose => "propose",
            Self::Invite => "invite",
            Self::Sample => "sample",
            Self::Mail => "mail",
            Self::Remind => "remind",
            Self::Rerun => "rerun",
            Self::Withdraw => "withdraw",
            Self::Finish => "finish",
            Self::Forget => "forget",
        }
    }
}

/// What some tasks need to know.
#[derive(Default, Deserialize, ToSchema)]
#[serde(default)]
pub struct Particulars {
    /// Where a sample goes.
    to: String,
    /// Each member gets the reminder with this number once.
    reminder: u32,
    /// Who withdraws.
    candidate: String,
    /// The election's title, for a candidate who stands in several.
    question: Option<String>,
    /// Whose own question that is, unless it is a common one.
    region: Option<String>,
}

type OfTask = Path<(String, Task)>;

#[utoipa::path(post, path = "/api/votes/{vote}/jobs/{task}", tag = "officer", responses((status = OK, body = JobStatus)))]
pub async fn start(
    officer: Officer,
    Path((vote, task)): OfTask,
    Json(given): Json<Particulars>,
) -> Answer<JobStatus> {
    let vote = officer.workspace().vote(&vote)?;
    blocking(move || begin(&vote, task, given)).await
}

fn begin(vote: &Arc<Vote>, task: Task, given: Particulars) -> Result<JobStatus, Problem> {
    let name = &task.key(&vote.folder());
    match task {
        Task::Check => vote.start(name, |folder, _| Ok(check::check(folder))),
        Task::Propose => vote.start(name, propose),
        Task::Invite => vote.start(name, |folder, _| invite(folder)),
        Task::Sample => mail::start(vote, name, Kind::Sample { to: given.to }),
        Task::Mail => mail::start(vote, name, Kind::Codes),
        Task::Remind => mail::start(vote, name, Kind::Reminder(given.reminder)),
        Task::Rerun => mail::start(vote, name, Kind::Rerun),
        Task::Withdraw => vote.start(name, |folder, job| withdraw(folder, job, given)),
        Task::Finish => {
            let (own, key) = (vote.clone(), name.clone());
            vote.start(name, move |folder, job| verify(&own, &key, folder, job))
        }
        Task::Forget => vote.start(name, forget),
    }
}

/// If a correction came too late, the earlier round is the folder's again, and its result belongs under that round's key.
fn verify(vote: &Vote, key: &str, folder: &Folder, job: &Job) -> Result<Option<Announcement>> {
    InForce::settled(folder)?;
    let settled = Task::Finish.key(folder);
    if settled == key {
        return announcement::verify(folder).map(Some);
    }
    let said = job.status().remarks;
    let begun = vote.start(&settled, move |folder, _| {
        said.into_iter().for_each(|remark| folder.say(remark));
        announcement::verify(folder)
    });
    begun.map(|_| None).map_err(|problem| anyhow!(problem.message))
}

#[utoipa::path(get, path = "/api/votes/{vote}/jobs/{task}", tag = "officer", responses((status = OK, body = JobStatus)))]
pub async fn status(officer: Officer, of: OfTask) -> Answer<JobStatus> {
    with_job(&officer, of, |job| Ok(job.status()))
}

#[utoipa::path(post, path = "/api/votes/{vote}/jobs/{task}/reply", tag = "officer", responses((status = OK)))]
pub async fn reply(officer: Officer, of: OfTask, Json(reply): Json<Reply>) -> Answer<()> {
    with_job(&officer, of, |job| job.reply(&reply))
}

/// Only the tasks that send mail heed it.
#[utoipa::path(post, path = "/api/votes/{vote}/jobs/{task}/stop", tag = "officer", responses((status = OK)))]
pub async fn stop(officer: Officer, of: OfTask) -> Answer<()> {
    with_job(&officer, of, |job| {
        job.stop();
        Ok(())
    })
}

fn with_job<T>(
    officer: &Officer,
    Path((vote, task)): OfTask,
    work: impl FnOnce(&Job) -> Result<T, Problem>,
) -> Answer<T> {
    let vote = officer.workspace().vote(&vote)?;
    // A screen goes on following its job when a correction changes the folder's round.
    let job = vote.jobs.get(&task.key(&vote.folder()))?;
    let job = job.or_else(|| vote.jobs.running(task.name()));
    work(&*job.ok_or_else(|| Problem::missing("job"))?).map(Json)
}

fn propose(folder: &Folder, job: &Job) -> Result<()> {
    let settings = Settings::read(folder.dir())?;
    let mut prepared = propose::prepare(folder, &propose::Request::default());
    if let Some(Refusal::LeftOver { .. }) = prepared.as_ref().err().and_then(Refusal::of)
        && job.ask("This holds the vote again. Shall the earlier round's files be set aside?")?
    {
        finish::set_aside(folder)?;
        prepared = propose::prepare(folder, &propose::Request::default());
    }
    if let Some(Refusal::KeysTaken { .. }) = prepared.as_ref().err().and_then(Refusal::of) {
        let tell_of_lost = Some(job.ask(
            "Earlier proposals never reached the bodies, and have used up their keys. Shall the bodies be told of one, so \
             that they make new keys? Nobody can approve it.",
        )?);
        prepared =
            propose::prepare(folder, &propose::Request { tell_of_lost, ..Default::default() });
    }
    let ready = match prepared.map_err(|error| with_every_problem(folder, error))? {
        Prepared::AwaitsSecondIssuer => {
            bail!("Nothing was sent yet. The second issuer must make its part of the roll.")
        }
        Prepared::ListChanged => bail!(
            "Nothing was sent. The list of members has changed since the codes were made. Undo that, and use the help desk."
        ),
        Prepared::Unchanged(ready) => *ready,
        Prepared::New(proposal) => {
            folder.say(&proposal.review.words);
            if !job.ask(&question(&proposal.review))? {
                return Ok(());
            }
            proposal.accept()?
        }
    };
    as_proposed::keep(folder, settings.text)?;
    send(&ready)
}

/// Proposing stops at the first fault, and an officer should learn of all at once.
fn with_every_problem(folder: &Folder, error: Error) -> Error {
    if Refusal::of(&error).is_some() {
        return error;
    }
    let mut lines = String::new();
    for check::Problem { about, line, what, .. } in check::check(folder).problems {
        let step = match about {
            About::List | About::Letters => "Members",
            About::Questions => "Questions",
            _ => "Details",
        };
        let row = line.map(|line| format!(", row {line}")).unwrap_or_default();
        lines += &format!("\nUnder {step}{row}: {what}");
    }
    if lines.is_empty() { error } else { anyhow!("Nothing was sent. Mend this first:{lines}") }
}

fn question(review: &Review) -> String {
    let mut text = String::new();
    if review.has_papers {
        text += "Paper ballots may have been handed out. Those members' codes will work again, so none of those papers may \
                 be counted.\n";
    }
    text + "Is all this right, and shall it go to the bodies?"
}

fn send(ready: &Ready) -> Result<()> {
    let mut answers = String::new();
    let sent = ready.send(|answer| answers += &format!("\n{} {}", answer.name, answer.said))?;
    ensure!(
        sent.is_spread,
        "Too few bodies have the proposal. Mend what they say, and propose it again.{answers}"
    );
    Ok(())
}

/// Returns any warning.
fn invite(folder: &Folder) -> Result<Option<String>> {
    match invite::invite(folder, false)? {
        Invited::NotNeeded { .. } => Ok(None),
        Invited::SeriesNotInForce => {
            bail!("The meeting is not approved, or has ended. Approval shows who is missing.")
        }
        Invited::NotStarted { deal_by_ms, trouble } => bail!(
            "The vote waits for every body until {}, and then for enough of them. Approval shows who is missing.\n{}",
            utc(deal_by_ms),
            trouble.map(|said| format!("A node says that {said}.")).unwrap_or_default()
        ),
        Invited::Aborted => {
            bail!("The vote was aborted. To hold it again, change its times and propose it.")
        }
        Invited::Written(written) => Ok(match written.letters {
            Letters::Forgotten => {
                Some("The codes have been destroyed, so only the pages were made.".into())
            }
            Letters::OfEarlierVote => None,
            Letters::TooLate => Some("The vote has closed, so only the pages were made.".into()),
            Letters::Aborted => Some("The vote was aborted, so only the pages were made.".into()),
            Letters::SeriesEnded => {
                Some("The meeting has ended, so only the pages were made.".into())
            }
            Letters::Written { left_out, .. } => (!left_out.is_empty()).then(|| {
                format!(
                    "These have no vote, or a row that is in doubt, and so get no letter: {}.",
                    some_of(&left_out)
                )
            }),
        }),
    }
}

/// Returns whether the officer said yes.
fn withdraw(folder: &Folder, job: &Job, given: Particulars) -> Result<bool> {
    let Particulars { candidate, question, region, .. } = given;
    let vote = InForce::ask(folder)?;
    let question = question.map(Naming::Title);
    let withdrawal = withdraw::prepare(
        folder,
        &vote,
        &withdraw::Request { candidate, question, constituency: region },
    )?;
    folder.say(&withdrawal.words);
    let is_sure = job.ask("This is public, and cannot be undone. Shall they withdraw?")?;
    if is_sure {
        withdrawal.post()?;
    }
    Ok(is_sure)
}

/// Returns what it has done.
fn forget(folder: &Folder, job: &Job) -> Result<&'static str> {
    let forgetting = forget::prepare(folder, &[], false)?;
    let last_question = "Is the last vote on these codes over, and are all disputes settled?\nAfter a yes, the help desk is \
                         gone for good: nobody can be looked up, added, removed or sent a code.";
    if !forgetting.desk.is_empty() && job.ask(last_question)? {
        forgetting.destroy(true)?;
        Ok("The codes and the help desk's secrets are destroyed. Destroy their backups too.")
    } else if !forgetting.letters.is_empty()
        && job.ask("The letters cannot be made again. Have they all been sent?")?
    {
        forgetting.destroy(false)?;
        Ok(
            "The letters are destroyed. Destroy their backups too, and have the printer destroy its copies.",
        )
    } else {
        Ok("Nothing was destroyed.")
    }
}
