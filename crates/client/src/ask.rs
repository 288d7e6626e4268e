//! Putting one question to the servers by a [`Schedule`], and the clocks that say when the close comes.

use std::{
    future::pending,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, SystemTime},
};

use parmix_api::NoBallot;
use parmix_crypto::{MemberId, ServerId};
use parmix_protocol::manifest::Manifest;
use tokio::time::{Instant, sleep};

use crate::{
    Client, Failures, NodeError,
    http::Answer,
    schedule::{Heard, LOOK_UP_HEDGE_MS, Plan, Schedule},
};

impl Client {
    /// Asks until there is an outcome or a final refusal. If `stop` comes first, says what each server did.
    ///
    /// `judge` gives an outcome, a refusal, or the fault of the answer.
    pub(crate) async fn ask_by_plan<T, R, F>(
        &self,
        plan: Plan,
        stop: impl Future<Output = ()>,
        ask: impl FnMut(ServerId) -> F,
        judge: impl FnMut(ServerId, Answer) -> Result<Result<T, R>, NodeError>,
    ) -> Result<(ServerId, Result<T, R>), Failures>
    where
        R: Ord + Clone + ToString,
        F: Future<Output = Result<Answer, NodeError>>,
    {
        self.ask_with_grace(plan, || 0, stop, ask, judge).await
    }

    /// The same, with a hedge that is put off by `grace_ms`.
    pub(crate) async fn ask_with_grace<T, R, F>(
        &self,
        plan: Plan,
        grace_ms: impl Fn() -> i64,
        stop: impl Future<Output = ()>,
        ask: impl FnMut(ServerId) -> F,
        mut judge: impl FnMut(ServerId, Answer) -> Result<Result<T, R>, NodeError>,
    ) -> Result<(ServerId, Result<T, R>), Failures>
    where
        R: Ord + Clone + ToString,
        F: Future<Output = Result<Answer, NodeError>>,
    {
        let mut faults = vec![None; self.round().server_count()];
        let hear = |server: ServerId, answer: F::Output| {
            let status = answer.as_ref().map_or(0, |answer| answer.status.as_u16());
            let (heard, fault) = match answer.and_then(|answer| judge(server, answer)) {
                Ok(Ok(outcome)) => return Heard::Outcome(outcome),
                Ok(Err(reason)) => {
                    let fault = NodeError::Declined { status, message: reason.to_string() };
                    (Heard::Refusal(reason), fault)
                }
                Err(fault) => (Heard::Failure, fault),
            };
            if let Some(last) = faults.get_mut(server.index()) {
                *last = Some(fault);
            }
            heard
        };
        let (began, hedge_ms) = (Instant::now(), plan.hedge_ms);
        let until_close_ms = || {
            // Liars alone may have borne out a slow clock, so the close may have come by the hedge.
            let until_hedge_ms = hedge_ms.saturating_add(grace_ms()) - millis(began.elapsed());
            let in_doubt = (!self.has_honest_time()).then_some(until_hedge_ms);
            Some(self.until_close_ms().min(in_doubt.unwrap_or(i64::MAX)))
        };
        let mut schedule = Schedule::new(plan);
        tokio::select! {
            biased;
            ending = schedule.run(until_close_ms, &grace_ms, ask, hear) => return Ok(ending),
            () = stop => {}
        }
        let mut failures = Failures::default();
        for ((server, endpoint), fault) in self.round().servers().zip(self.servers()).zip(faults) {
            if let Some(fault) = fault.or(schedule.awaits(server).then_some(NodeError::Slow)) {
                failures.note(&endpoint.url, fault);
            }
        }
        Err(failures)
    }

    /// Ends when no ballot can get in any more, and not before [`Options::patience`](crate::Options::patience) has
    /// passed. The device's clock and every time that a server has told must be that long past the latest cutoff
    /// to which the vote could be extended.
    pub async fn past_every_cutoff(&self) {
        /// The clock is read again this often, since it may be set.
        const RECHECK: Duration = Duration::from_secs(1);
        let (times, patience) = (&self.round().manifest().times, self.0.options.patience);
        let latest = Duration::from_millis(times.cutoff_ms.max(times.latest_cutoff_ms));
        let began = Instant::now();
        loop {
            let earliest_ms =
                self.device_ms().saturating_add(self.0.told.most_behind_ms.load(Relaxed));
            let past =
                Duration::from_millis(earliest_ms.max(0).unsigned_abs()).saturating_sub(latest);
            if past.min(began.elapsed()) > patience {
                return;
            }
            sleep(RECHECK).await;
        }
    }

    /// Asks for the time until T+1 servers have told it, so that waiting ballots need not hurry.
    pub(crate) async fn learn_time(&self, member: MemberId, first: ServerId) {
        let _turn = self.0.told.asking.lock().await;
        if self.has_honest_time() {
            return;
        }
        let judge = |server, answer: Answer| {
            let said: NoBallot = serde_json::from_slice(&answer.body).map_err(NodeError::lie)?;
            self.note_time(server, said.now_ms);
            Ok(self.has_honest_time().then_some(()).ok_or("too few have told the time"))
        };
        let path = format!("/v1/members/{member}");
        let plan = Plan::new(self.round(), member, first, LOOK_UP_HEDGE_MS);
        let _ = self.ask_by_plan(plan, pending(), |server| self.get(server, &path), judge).await;
    }

    fn has_honest_time(&self) -> bool {
        self.0.told.tellers.lock().len() >= self.round().threshold()
    }

    pub(crate) fn note_time(&self, server: ServerId, told_ms: u64) {
        let ahead_ms = signed(told_ms).saturating_sub(self.device_ms());
        self.0.told.most_ahead_ms.fetch_max(ahead_ms, Relaxed);
        self.0.told.most_behind_ms.fetch_min(ahead_ms, Relaxed);
        self.0.told.tellers.lock().insert(server);
    }

    /// By the clock that is furthest ahead, so that a liar can only make the client hurry.
    fn until_close_ms(&self) -> i64 {
        let Manifest { times, series, chair, .. } = self.round().manifest();
        let now_ms = self.device_ms().saturating_add(self.0.told.most_ahead_ms.load(Relaxed));
        // This client does not hear a chair's close, so it takes the earliest that the chair could set.
        let earliest_ms =
            series.as_ref().map(|series| times.open_ms.saturating_add(series.least_window_ms));
        let earliest_ms = earliest_ms.or(chair.map(|chair| chair.from_ms));
        signed(earliest_ms.unwrap_or(times.cutoff_ms - times.closing_ms())).saturating_sub(now_ms)
    }

    pub(crate) fn device_ms(&self) -> i64 {
        millis((self.0.options.clock)().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
    }
}

pub(crate) fn millis(duration: Duration) -> i64 {
    duration.as_millis().try_into().unwrap_or(i64::MAX)
}

fn signed(ms: u64) -> i64 {
    ms.try_into().unwrap_or(i64::MAX)
}
