//! Long work. It runs on a thread of its own, so it goes on when a tab is closed.
//!
//! Every step of a vote can safely be run again. So a job keeps no checkpoint: its file says only that it began, and how it
//! ended. One that began and never ended was interrupted, and the page says to press its button again.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, anyhow};
use parking_lot::{Condvar, Mutex};
use parmix_system::{NoThread, durable::create_dir_durably, spawn_thread, unix_ms};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{advice, problem::Problem, stored};

/// A question that nobody answers holds the folder's lock. After this long the answer is no.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3600);
const MAX_REMARKS: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    Running,
    Done,
    Failed,
    /// The console was stopped while it ran.
    Interrupted,
}

/// How a job stands.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct JobStatus {
    pub state: JobState,
    pub began_ms: u64,
    /// What it was started with. The type depends on the task.
    #[serde(default)]
    given: serde_json::Value,
    /// What it has said so far.
    pub remarks: Vec<String>,
    progress: Option<Progress>,
    /// Set while it waits for a yes or a no.
    question: Option<Asking>,
    /// Why it failed.
    error: Option<String>,
    /// What it gave. The type depends on the task.
    pub outcome: Option<serde_json::Value>,
    /// The last run before this one that gave anything. A no, or a failure, undoes nothing of what that did.
    #[serde(default)]
    earlier: Option<EarlierRun>,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
struct EarlierRun {
    remarks: Vec<String>,
    outcome: serde_json::Value,
}

impl JobStatus {
    fn into_earlier(self) -> Option<EarlierRun> {
        let outcome = self.outcome.filter(|outcome| !outcome.is_null());
        outcome.map(|outcome| EarlierRun { remarks: self.remarks, outcome }).or(self.earlier)
    }
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
struct Progress {
    what: String,
    done: u64,
    total: u64,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
struct Asking {
    /// A reply names this, so that a stale tab cannot say yes to what it has not shown.
    id: u32,
    text: String,
}

#[derive(Deserialize, ToSchema)]
pub struct Reply {
    question: u32,
    yes: bool,
}

/// One run of a task.
pub struct Job {
    inner: Mutex<Inner>,
    replied: Condvar,
}

struct Inner {
    status: JobStatus,
    reply: Option<bool>,
    should_stop: bool,
}

impl Job {
    fn new(status: JobStatus) -> Arc<Self> {
        let inner = Inner { status, reply: None, should_stop: false };
        Arc::new(Self { inner: inner.into(), replied: Condvar::new() })
    }

    pub fn status(&self) -> JobStatus {
        self.inner.lock().status.clone()
    }

    /// Waits for somebody's yes or no.
    pub fn ask(&self, text: &str) -> Result<bool> {
        let mut inner = self.inner.lock();
        inner.status.question = Some(Asking { id: getrandom::u32()?, text: text.to_owned() });
        self.replied.wait_while_for(&mut inner, |inner| inner.reply.is_none(), ANSWER_TIMEOUT);
        inner.status.question = None;
        // They led up to the question, and have been read.
        inner.status.remarks.clear();
        Ok(inner.reply.take().unwrap_or(false))
    }

    pub fn reply(&self, reply: &Reply) -> Result<(), Problem> {
        let mut inner = self.inner.lock();
        if inner.status.question.take_if(|asking| asking.id == reply.question).is_none() {
            return Err(Problem::conflict("That question has been answered. Reload this page."));
        }
        inner.reply = Some(reply.yes);
        self.replied.notify_all();
        Ok(())
    }

    /// Asks the work to end at its next chance.
    pub fn stop(&self) {
        self.inner.lock().should_stop = true;
    }

    pub fn should_stop(&self) -> bool {
        self.inner.lock().should_stop
    }

    fn ended(&self, outcome: Result<serde_json::Value>) -> JobStatus {
        let status = JobStatus { progress: None, ..self.status() };
        match outcome {
            Ok(value) => JobStatus { state: JobState::Done, outcome: Some(value), ..status },
            Err(error) => JobStatus {
                state: JobState::Failed,
                error: Some(advice::in_full(&error)),
                ..status
            },
        }
    }
}

impl parmix_office::Progress for Job {
    fn say(&self, line: &str) {
        let remarks = &mut self.inner.lock().status.remarks;
        if remarks.len() == MAX_REMARKS {
            remarks.remove(0);
        }
        remarks.push(line.to_owned());
    }

    fn advance(&self, what: &str, done: u64, total: u64) {
        self.inner.lock().status.progress = Some(Progress { what: what.to_owned(), done, total });
    }
}

/// The latest run of each of one vote's tasks.
pub struct Jobs {
    dir: PathBuf,
    latest: Mutex<BTreeMap<String, Arc<Job>>>,
}

impl Jobs {
    pub fn new(dir: PathBuf) -> Self {
        Self { dir, latest: Mutex::default() }
    }

    pub fn get(&self, task: &str) -> Result<Option<Arc<Job>>> {
        let mut latest = self.latest.lock();
        if !latest.contains_key(task)
            && let Some(mut status) = stored::read::<JobStatus>(&self.path(task))?
        {
            if status.state == JobState::Running {
                status.state = JobState::Interrupted;
            }
            latest.insert(task.to_owned(), Job::new(status));
        }
        Ok(latest.get(task).cloned())
    }

    /// A job that is still at work, and whose key begins so.
    pub fn running(&self, beginning: &str) -> Option<Arc<Job>> {
        let latest = self.latest.lock();
        let mut jobs =
            latest.iter().filter(|(key, _)| key.starts_with(beginning)).map(|(_, job)| job);
        jobs.find(|job| job.status().state == JobState::Running).cloned()
    }

    pub fn status(&self, task: &str) -> Result<Option<JobStatus>> {
        Ok(self.get(task)?.map(|job| job.status()))
    }

    /// Refuses while the same task runs.
    pub fn start<T: Serialize>(
        &self,
        task: &str,
        given: serde_json::Value,
        work: impl FnOnce(&Arc<Job>) -> Result<T> + Send + 'static,
    ) -> Result<JobStatus, Problem> {
        // This reads any run from before a restart. One that cannot be read must not keep the task from running.
        self.get(task).ok();
        let mut latest = self.latest.lock();
        refuse_if_running(latest.get(task))?;
        let status = JobStatus {
            state: JobState::Running,
            began_ms: unix_ms(),
            given,
            remarks: Vec::new(),
            progress: None,
            question: None,
            error: None,
            outcome: None,
            earlier: latest.get(task).and_then(|job| job.status().into_earlier()),
        };
        let (path, job) = (self.path(task), Job::new(status.clone()));
        create_dir_durably(&self.dir)?;
        stored::write(&path, &status)?;
        let running = job.clone();
        spawn_thread(task, move || {
            let outcome =
                catch_unwind(AssertUnwindSafe(|| Ok(serde_json::to_value(work(&running)?)?)));
            let status =
                running.ended(outcome.unwrap_or_else(|panic| match NoThread::behind(&*panic) {
                    Some(refusal) => Err(refusal.into()),
                    None => Err(anyhow!("parmix has a bug; try again")),
                }));
            if let Err(error) = stored::write(&path, &status) {
                tracing::warn!("after a restart, a job will show as interrupted: {error:#}");
            }
            running.inner.lock().status = status;
        })?;
        latest.insert(task.to_owned(), job);
        Ok(status)
    }

    fn path(&self, task: &str) -> PathBuf {
        self.dir.join(format!("{task}.json"))
    }
}

fn refuse_if_running(job: Option<&Arc<Job>>) -> Result<(), Problem> {
    if job.is_some_and(|job| job.status().state == JobState::Running) {
        return Err(Problem::conflict("This step is still at work. Reload the page to see it."));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    fn wait_for<T>(jobs: &Jobs, found: impl Fn(JobStatus) -> Option<T>) -> T {
        let end = Instant::now() + Duration::from_secs(60);
        loop {
            if let Some(value) = found(jobs.status("task").unwrap().unwrap()) {
                return value;
            }
            assert!(Instant::now() < end, "the job never got there");
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    #[test]
    fn a_job_runs_once_takes_only_its_own_questions_reply_and_is_remembered() {
        let dir = tempfile::tempdir().unwrap();
        let restarted = || Jobs::new(dir.path().into());
        let jobs = restarted();
        jobs.start("task", 2.into(), |job| job.ask("Sure?")).unwrap();
        let question = wait_for(&jobs, |status| status.question).id;
        assert!(jobs.start("task", ().into(), |_| Ok(())).is_err());
        assert_eq!(restarted().status("task").unwrap().unwrap().state, JobState::Interrupted);
        assert_eq!(restarted().status("task").unwrap().unwrap().given, 2);

        let job = jobs.get("task").unwrap().unwrap();
        assert!(job.reply(&Reply { question: question ^ 1, yes: false }).is_err());
        job.reply(&Reply { question, yes: true }).unwrap();
        assert_eq!(wait_for(&jobs, |status| status.outcome), true);
        assert_eq!(restarted().status("task").unwrap().unwrap().state, JobState::Done);
    }

    #[test]
    fn a_no_and_a_failure_erase_no_earlier_outcome_even_across_restarts() {
        let dir = tempfile::tempdir().unwrap();
        for outcome in [Ok(Some(7)), Ok(None), Err(anyhow!("no server")), Ok(None)] {
            let jobs = Jobs::new(dir.path().into());
            jobs.start("task", ().into(), |_| outcome).unwrap();
            wait_for(&jobs, |status| (status.state != JobState::Running).then_some(()));
        }
        let status = Jobs::new(dir.path().into()).status("task").unwrap().unwrap();
        assert_eq!(status.earlier.unwrap().outcome, 7);
    }

    #[test]
    fn a_job_that_panics_has_failed_and_can_run_again() {
        let dir = tempfile::tempdir().unwrap();
        let jobs = Jobs::new(dir.path().into());
        jobs.start::<()>("task", ().into(), |_| panic!("on purpose")).unwrap();
        wait_for(&jobs, |status| status.error);
        jobs.start("task", ().into(), |_| Ok(())).unwrap();
    }
}
