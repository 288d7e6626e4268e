//! All that a chair can reach of a meeting's folder.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use parmix_crypto::{Digest, RoundId};
use parmix_office::{
    chair::{Chair, State, Which},
    organiser::{chair_folder, totals},
    plan,
};
use parmix_protocol::{
    Stage,
    ballot::Kind,
    outcome::{Decides, Method, Turnout},
    register::SeriesFile,
};
use parmix_system::unix_ms;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    announcement,
    download::REPORT,
    jobs::{JobState, JobStatus},
    problem::Problem,
    workspace::Vote,
};

pub struct Meeting {
    vote: Arc<Vote>,
    chair: Chair,
}

/// How a meeting stands.
#[derive(Serialize, ToSchema)]
pub struct Sitting {
    /// The console's clock, since a projector's may be wrong.
    now_ms: u64,
    /// Absent before the first call.
    latest: Option<State>,
    /// The verification of the latest vote. Its outcome is an Announcement.
    count: Option<JobStatus>,
    /// The numbers of the votes that have a report.
    reports: Vec<u32>,
    /// Why the latest vote's verification cannot begin, such as a full disk.
    trouble: Option<String>,
    /// Absent if this chair closes one vote, and calls none.
    rules: Option<Allowed>,
}

/// What the bodies have approved, in the words of the table `[series]`.
#[derive(Default, Serialize, ToSchema)]
struct Allowed {
    majorities: Vec<String>,
    elections: Vec<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    quorum: Option<String>,
}

impl Allowed {
    fn by(series: &SeriesFile) -> Self {
        let mut allowed = Self::default();
        for sort in &series.sorts {
            let Some(rule) = &sort.rule else { continue };
            allowed.quorum = rule.least_turnout.map(|turnout| match turnout {
                Turnout::Share(share) => share.to_string(),
                Turnout::Members(_) => turnout.to_string(),
            });
            match (rule.decides, sort.kind, rule.method) {
                (Decides::Motion(_), ..) => {
                    allowed.majorities.push(rule.carried_by(series.template.form.colleges()))
                }
                (_, Kind::One, _) => allowed.elections.push("one"),
                (_, Kind::UpTo { .. }, _) => allowed.elections.push("several"),
                (_, Kind::Ranked { .. }, None) => allowed.elections.push("meek"),
                (_, Kind::Ranked { .. }, Some(Method::Scottish)) => {
                    allowed.elections.push("scottish")
                }
            }
        }
        allowed
    }
}

/// A vote to put to the members.
#[derive(Deserialize, ToSchema)]
pub struct Call {
    /// A title and questions, as in the file of `parmix chair call`.
    #[schema(value_type = Object)]
    vote: plan::Vote,
    seconds: u32,
    /// The number that the chair expects it to get. A request that was held up then calls no further vote.
    number: Option<u32>,
}

/// A vote to close.
#[derive(Deserialize, ToSchema)]
pub struct Close {
    /// The one on the chair's screen. Without it, the latest is closed.
    round: Option<RoundId>,
    /// Whether the chair has been told that too few have voted, and means to void the vote.
    #[serde(default)]
    may_abort: bool,
}

impl Meeting {
    pub fn open(vote: Arc<Vote>) -> Result<Self> {
        let folder = vote.folder().within(chair_folder::FOLDER);
        Ok(Self { chair: Chair::open(&folder)?, vote })
    }

    /// Also sees that the latest vote is verified, even if it was called elsewhere, or the console has been stopped since.
    pub fn sitting(&self) -> Result<Sitting, Problem> {
        let latest = self.chair.state()?;
        // The vote is on the board whatever this disk does, so the chair must see it all the same.
        // Until a single vote opens, a correction can take its place and its number.
        let is_fixed =
            |state: &State| self.chair.series().is_some() || state.stage >= Stage::Intake;
        let to_count = latest.as_ref().filter(|state| !state.is_withdrawn && is_fixed(state));
        let (count, trouble) = match to_count.map(|state| self.counted(state.number)).transpose() {
            Ok(count) => (count, None),
            Err(problem) => (None, Some(problem.message)),
        };
        // Until the latest vote is verified with the present totals, a report on it may have another outcome.
        let is_pending = count.as_ref().is_some_and(|count| count.state != JobState::Done);
        let numbers = 1..=latest.as_ref().map_or(0, |state| state.number - u32::from(is_pending));
        let reports = numbers.filter(|&number| self.report(number).is_some()).collect();
        let rules = self.chair.series().map(|series| Allowed::by(series.file()));
        Ok(Sitting { now_ms: unix_ms(), latest, count, reports, trouble, rules })
    }

    pub fn call(&self, Call { vote, seconds, number }: &Call) -> Result<(), Problem> {
        let called = self.chair.call(vote, u64::from(*seconds) * 1000, *number)?;
        // The call has succeeded. If the count cannot begin, the sitting tries again, and says why.
        let _ = self.count(called.number);
        Ok(())
    }

    pub fn close(&self, Close { round, may_abort }: &Close) -> Result<()> {
        self.chair.close(round.map_or(Which::Latest, Which::Round), *may_abort).map(drop)
    }

    /// A vote's verification, which is begun unless there is one that still holds.
    fn counted(&self, number: u32) -> Result<JobStatus, Problem> {
        let still_holds = |it: &JobStatus| {
            let is_outdated = match self.chair.kept_folder(number) {
                Some(folder) => announcement::is_outdated(it, &folder),
                None => it.outcome.is_some(),
            };
            let tried = || self.vote.totals_tried.lock().get(&self.task(number)).copied();
            let may_be_mended =
                it.state == JobState::Failed && tried() != Some(self.totals(number));
            it.state != JobState::Interrupted && !is_outdated && !may_be_mended
        };
        let known = self.vote.jobs.status(&self.task(number))?.filter(still_holds);
        known.map_or_else(|| self.count(number), Ok)
    }

    pub fn count(&self, number: u32) -> Result<JobStatus, Problem> {
        let task = self.task(number);
        let totals = self.totals(number);
        let started = self.vote.start(&task, move |folder, _| {
            let chair = Chair::open(&folder.within(chair_folder::FOLDER))?;
            announcement::verify(&chair.vote_folder(Which::Number(number))?.1)
        });
        if started.is_ok() {
            self.vote.totals_tried.lock().insert(task.clone(), totals);
        }
        // The chair's screen and the projector may both ask at once.
        let running = self.vote.jobs.status(&task)?.filter(|it| it.state == JobState::Running);
        running.map_or(started, Ok)
    }

    pub fn report(&self, number: u32) -> Option<PathBuf> {
        Some(self.chair.kept_folder(number)?.path(REPORT)).filter(|path| path.exists())
    }

    fn totals(&self, number: u32) -> Option<Digest> {
        totals::fingerprint(&self.chair.kept_folder(number)?).ok()
    }

    /// A corrected series numbers its votes from 1 again.
    fn task(&self, number: u32) -> String {
        format!("count-{:.16}-{number}", self.chair.id())
    }
}
