//! Following a [`Schedule`] in real time.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, future::abortable, stream::FuturesUnordered};
use parmix_crypto::ServerId;
use tokio::time::{Instant, sleep_until};

use super::{RANDOM_RANGE, Schedule};

/// What one server's answer comes to, once it is checked.
pub enum Heard<T, R> {
    /// It is enough by itself.
    Outcome(T),
    /// It counts once T + 1 servers have given this reason.
    Refusal(R),
    /// It is of no use.
    Failure,
}

impl<R: Ord + Clone> Schedule<R> {
    /// Makes requests with `ask` until `judge` finds an outcome, or the same refusal from T + 1 servers. Returns
    /// that, with the server whose answer ended it. Dropping the future cancels the requests.
    ///
    /// `until_close_ms` says how far off the close is just now, if there is one, and `grace_ms` what the hedge has gained.
    pub async fn run<T, F: Future>(
        &mut self,
        until_close_ms: impl Fn() -> Option<i64>,
        grace_ms: impl Fn() -> i64,
        mut ask: impl FnMut(ServerId) -> F,
        mut judge: impl FnMut(ServerId, F::Output) -> Heard<T, R>,
    ) -> (ServerId, Result<T, R>) {
        let began = Instant::now();
        let age_ms = || began.elapsed().as_millis() as i64;
        let (mut open, mut handles) = (FuturesUnordered::new(), BTreeMap::new());
        loop {
            let now_ms = age_ms();
            if let Some(left_ms) = until_close_ms() {
                self.set_close(now_ms.saturating_add(left_ms));
            }
            self.set_grace(grace_ms());
            for request in self.poll(now_ms, || rand::random_range(0..RANDOM_RANGE)) {
                let (answer, handle) = abortable(ask(request.server));
                open.push(async move { (request, answer.await) });
                handles.insert(request.number, handle);
                if let Some(replaced) = request.replaces.and_then(|number| handles.get(&number)) {
                    replaced.abort();
                }
            }
            let wake_at = began + Duration::from_millis(self.wake_ms().unsigned_abs());
            let (request, answer) = tokio::select! {
                biased;
                Some(ended) = open.next() => ended,
                () = sleep_until(wake_at) => continue,
            };
            handles.remove(&request.number);
            let Ok(answer) = answer else { continue };
            match judge(request.server, answer) {
                Heard::Outcome(outcome) => return (request.server, Ok(outcome)),
                Heard::Refusal(reason) => {
                    if self.refused(age_ms(), request.number, reason.clone()) {
                        return (request.server, Err(reason));
                    }
                }
                Heard::Failure => self.failed(request.number),
            }
        }
    }
}
