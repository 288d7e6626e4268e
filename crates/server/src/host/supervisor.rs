//! Keeps the running registers in step with the node's folder.
//!
//! The operator's commands change only the folder, so they work whether or not the node runs, and the node
//! needs no port for them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parmix_protocol::register::RegisterId;
use tokio::{
    sync::mpsc,
    task::block_in_place,
    time::{Instant, sleep},
};

use super::{Resources, runner::Runner};
use crate::{
    Error,
    folder::{RegisterFolder, RoundState},
};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A register that has failed is started again after this long, however often it has failed. While it is stopped it
/// cannot know whether a vote is about to close, so any longer wait could cost ballots.
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// Peers usually bring a restored register's roll within this time. The log then says once in this long
/// that they have not.
const FETCH_PATIENCE: Duration = Duration::from_secs(15);
const REMIND_EVERY: Duration = Duration::from_secs(600);

type Failure = (RegisterId, Error);

pub(super) struct Supervisor {
    resources: Arc<Resources>,
    registers: BTreeMap<RegisterId, Supervised>,
    report: mpsc::UnboundedSender<Failure>,
    failures: mpsc::UnboundedReceiver<Failure>,
}

struct Supervised {
    run: Option<Runner>,
    not_before: Instant,
    /// When to say that the register is approved and lacks its files, while that is so.
    remind_at: Option<Instant>,
    /// Whether the log has said that this successor waits for its roll.
    has_told_of_wait: bool,
}

impl Supervisor {
    pub(super) fn new(resources: Arc<Resources>) -> Self {
        let (report, failures) = mpsc::unbounded_channel();
        Self { resources, registers: BTreeMap::new(), report, failures }
    }

    pub(super) async fn run(mut self) -> Result<(), Error> {
        loop {
            block_in_place(|| self.look());
            tokio::select! {
                Some((id, error)) = self.failures.recv() => self.note_failure(id, error)?,
                () = sleep(LOOK_EVERY) => {}
            }
        }
    }

    fn look(&mut self) {
        // A listing that fails, as for want of file descriptors, is no reason to stop anything.
        let Ok(folders) = self.resources.folder.registers() else { return };
        self.registers.retain(|id, _| folders.iter().any(|folder| folder.id() == *id));
        folders.iter().for_each(|folder| self.look_at(folder));
    }

    fn look_at(&mut self, folder: &RegisterFolder) {
        let (id, now, state) = (folder.id(), Instant::now(), folder.state());
        let new =
            || Supervised { run: None, not_before: now, remind_at: None, has_told_of_wait: false };
        let register = self.registers.entry(id).or_insert_with(new);
        let lacks_files = state == RoundState::Fetching && folder.takes_part();
        if !lacks_files {
            register.remind_at = None;
        } else if now >= *register.remind_at.get_or_insert(now + FETCH_PATIENCE) {
            register.remind_at = Some(now + REMIND_EVERY);
            tracing::warn!(
                "register {:.12} is approved, but no other node has supplied its roll yet; \
                 if it was corrected, approve the correction; \
                 if every node was restored, none has it, and the organiser must run `parmix propose` again",
                id.0
            );
        }
        match &mut register.run {
            // The failure that ended it must be noted first, or it would start again at once.
            Some(runner) if runner.has_ended() && self.failures.is_empty() => register.run = None,
            Some(runner) if matches!(state, RoundState::Removed | RoundState::Proposed) => {
                runner.stop()
            }
            None if state == RoundState::Approved && folder.awaits_succession() => {
                if !register.has_told_of_wait {
                    tracing::info!(
                        "register {:.12} is waiting for the roll to pass to it; /readyz says who may have to act",
                        id.0
                    );
                }
                register.has_told_of_wait = true;
            }
            None if state == RoundState::Approved && now >= register.not_before => {
                let report = self.report.clone();
                let failed = move |error| drop(report.send((id, error)));
                let runner = Runner::start(folder.clone(), self.resources.clone(), failed.clone());
                register.run = runner.map_err(failed).ok();
            }
            _ => {}
        }
    }

    fn note_failure(&mut self, id: RegisterId, error: Error) -> Result<(), Error> {
        if self.resources.stop_on_failure && !error.is_mended_by_starting_again() {
            return Err(error);
        }
        if let Some(register) = self.registers.get_mut(&id) {
            self.resources.site.exchange.note_failure(id.0, Some(error.to_string()));
            register.not_before = Instant::now() + RETRY_AFTER;
            tracing::error!(
                "register {:.12} has stopped, and starts again in {RETRY_AFTER:?}: {error}",
                id.0
            );
        }
        Ok(())
    }
}
