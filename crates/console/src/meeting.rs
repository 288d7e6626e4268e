//! All that a chair can reach of a meeting's folder.

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use parmix_crypto::Digest;
use parmix_office::{
    Folder,
    chair::{self, Chair, State},
    organiser::chair_folder,
    plan,
};
use parmix_server::unix_ms;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    announcement,
    download::REPORT,
    jobs::{JobState, JobStatus},
    problem::Problem,
    settings::Settings,
    workspace::Vote,
};

pub struct Meeting {
    vote: Arc<Vote>,
    series: Digest,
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
    /// The table `[series]` of `round.toml`, so that the form offers only what the bodies have approved.
    #[schema(value_type = Option<Object>)]
    rules: Option<toml::Value>,
}

/// A vote to put to the members.
#[derive(Deserialize, ToSchema)]
pub struct Call {
    /// A title and questions, as in the file of `parmix chair call`.
    #[schema(value_type = Object)]
    vote: plan::Vote,
    seconds: u32,
}

impl Meeting {
    pub fn open(vote: Arc<Vote>) -> Result<Self> {
        let folder = vote.folder().within(chair_folder::FOLDER);
        Ok(Self { chair: Chair::open(&folder)?, series: folder.series()?.id(), vote })
    }

    /// Also sees that the latest vote is verified, even if it was called elsewhere, or the console has been stopped since.
    pub fn sitting(&self) -> Result<Sitting, Problem> {
        let (latest, mut count) = (self.chair.state()?, None);
        let number = latest.as_ref().map_or(0, |state| state.number);
        if latest.is_some() {
            let known = self.vote.jobs.status(&self.task(number))?;
            let still_holds = |it: &JobStatus| {
                it.state != JobState::Interrupted
                    && !announcement::is_outdated(it, &self.folder_of(number))
            };
            count = Some(match known.filter(still_holds) {
                Some(status) => status,
                None => self.count(number)?,
            });
        }
        let reports = (1..=number).filter(|&number| self.report(number).exists()).collect();
        let rules = Settings::read(self.vote.folder().dir())?.values.remove("series");
        Ok(Sitting { now_ms: unix_ms(), latest, count, reports, rules })
    }

    pub fn call(&self, Call { vote, seconds }: &Call) -> Result<(), Problem> {
        let called = self.chair.call(vote, u64::from(*seconds) * 1000)?;
        self.count(called.number).map(drop)
    }

    pub fn close(&self) -> Result<()> {
        self.chair.close().map(drop)
    }

    pub fn count(&self, number: u32) -> Result<JobStatus, Problem> {
        let task = self.task(number);
        let started = self.vote.start(&task, move |folder, _| {
            let chair = Chair::open(&folder.within(chair_folder::FOLDER))?;
            announcement::verify(&chair.vote_folder(Some(number))?.1)
        });
        // The chair's screen and the projector may both ask at once.
        let running = self.vote.jobs.status(&task)?.filter(|it| it.state == JobState::Running);
        running.map_or(started, Ok)
    }

    pub fn report(&self, number: u32) -> PathBuf {
        self.folder_of(number).path(REPORT)
    }

    fn folder_of(&self, number: u32) -> Folder {
        self.vote.folder().within(format!("{}/{}/{number}", chair_folder::FOLDER, chair::VOTES))
    }

    /// A corrected series numbers its votes from 1 again.
    fn task(&self, number: u32) -> String {
        format!("count-{:.16}-{number}", self.series)
    }
}
