//! Keeps the running rounds in step with the node's folder.
//!
//! The operator's commands change only the folder, so they work whether or not the node runs, and the node
//! needs no port for them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parmix_crypto::RoundId;
use parmix_protocol::store::StoreError;
use tokio::{
    sync::mpsc,
    task::block_in_place,
    time::{Instant, sleep},
};

use super::{round::Resources, runner::Runner};
use crate::{
    Error,
    folder::{Folder, FolderError, RoundFolder, RoundState},
};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A round that has failed is started again after this long, and twice as long each time up to the limit.
const FIRST_RETRY: Duration = Duration::from_secs(2);
const LONGEST_RETRY: Duration = Duration::from_secs(60);
/// Peers usually bring a restored round's manifest and roll within this time. The log then says once in this long
/// that they have not.
const FETCH_PATIENCE: Duration = Duration::from_secs(15);
const REMIND_EVERY: Duration = Duration::from_secs(600);

type Failure = (RoundId, Error);

pub(super) struct Supervisor {
    folder: Folder,
    resources: Arc<Resources>,
    stop_on_failure: bool,
    rounds: BTreeMap<RoundId, Supervised>,
    report: mpsc::UnboundedSender<Failure>,
    failures: mpsc::UnboundedReceiver<Failure>,
}

struct Supervised {
    /// The present run, and whether it began with the round secret.
    run: Option<(Runner, bool)>,
    not_before: Instant,
    retry: Duration,
    /// When to say that the round is approved and lacks its files, while that is so.
    remind_at: Option<Instant>,
}

impl Supervisor {
    pub(super) fn new(folder: Folder, resources: Resources, stop_on_failure: bool) -> Self {
        let (resources, (report, failures)) = (Arc::new(resources), mpsc::unbounded_channel());
        Self { folder, resources, stop_on_failure, rounds: BTreeMap::new(), report, failures }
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
        let Ok(folders) = self.folder.rounds() else { return };
        self.rounds.retain(|id, _| folders.iter().any(|folder| folder.id() == *id));
        if let Ok(replaced) = self.folder.replaced_rounds() {
            self.resources.site.note_replaced(replaced);
        }
        let is_due = |folder: &&RoundFolder| folder.is_approved() && !folder.is_retired();
        self.resources.site.expect(folders.iter().filter(is_due).map(RoundFolder::id).collect());
        folders.iter().for_each(|folder| self.look_at(folder));
        let lacks_secret =
            |folder: &&RoundFolder| !folder.has_secret() && folder.state() == RoundState::Proposed;
        let without_secret = folders.iter().filter(lacks_secret).map(RoundFolder::id);
        self.resources.site.note_without_secret(without_secret.collect());
    }

    fn look_at(&mut self, folder: &RoundFolder) {
        let (id, now) = (folder.id(), Instant::now());
        let new = || Supervised { run: None, not_before: now, retry: FIRST_RETRY, remind_at: None };
        let round = self.rounds.entry(id).or_insert_with(new);
        let state = folder.state();
        if state != RoundState::Fetching || !folder.is_approved() || folder.is_retired() {
            round.remind_at = None;
        } else if now >= *round.remind_at.get_or_insert(now + FETCH_PATIENCE) {
            round.remind_at = Some(now + REMIND_EVERY);
            tracing::warn!(
                "round {id:.12} is approved, but no other node has supplied its manifest and roll yet; \
                 if it was corrected, approve the correction; \
                 if every node was restored, none has them, and the organiser must run `parmix propose` again"
            );
        }
        let has_secret = state == RoundState::Approved && folder.has_secret();
        match &mut round.run {
            // The failure that ended it must be noted first, or it would start again at once.
            Some((runner, _)) if runner.has_ended() && self.failures.is_empty() => round.run = None,
            Some((runner, had_secret))
                if state == RoundState::Removed
                    || (*had_secret != has_secret && !runner.has_shed_secret()) =>
            {
                runner.stop();
            }
            None if matches!(state, RoundState::Approved | RoundState::Retired)
                && now >= round.not_before =>
            {
                let report = self.report.clone();
                let failed = move |error| drop(report.send((id, error)));
                let runner = Runner::start(folder.clone(), self.resources.clone(), failed.clone());
                round.run = runner.map_err(failed).ok().map(|runner| (runner, has_secret));
            }
            _ => {}
        }
    }

    fn note_failure(&mut self, id: RoundId, error: Error) -> Result<(), Error> {
        // A round that starts again builds its files anew, so that mends this failure.
        let is_mended = matches!(
            error,
            Error::Store(StoreError::Damaged { .. })
                | Error::Folder(FolderError::Store(StoreError::Damaged { .. }))
        );
        if self.stop_on_failure && !is_mended {
            return Err(error);
        }
        if let Some(round) = self.rounds.get_mut(&id) {
            let has_run_long = round.not_before.elapsed() > 10 * LONGEST_RETRY;
            let wait = if has_run_long { FIRST_RETRY } else { round.retry };
            (round.not_before, round.retry) = (Instant::now() + wait, LONGEST_RETRY.min(2 * wait));
            tracing::error!("round {id:.12} has stopped, and starts again in {wait:?}: {error}");
        }
        Ok(())
    }
}
