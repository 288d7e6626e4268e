//! Waits that are reported while they last. One that is reported only at its end may end after the cutoff, when the
//! server has already given its word that nobody waited.

use std::{convert::Infallible, pin::pin, time::Duration};

use tokio::{
    runtime::Handle,
    time::{Instant, sleep, timeout},
};

use super::queue::LONG;

/// Awaits `turn`. Once that has taken `patience`, it keeps telling `report` for how long it has waited.
pub async fn report_while_waiting<T>(
    turn: impl Future<Output = T>,
    patience: Duration,
    report: impl Fn(Duration),
) -> T {
    let (began, mut turn, mut limit) = (Instant::now(), pin!(turn), patience);
    loop {
        match timeout(limit, &mut turn).await {
            Ok(turn) => return turn,
            Err(_) => report(began.elapsed()),
        }
        limit = LONG;
    }
}

/// Reports when `threads` stand still for `patience`, as they do on a disk that hangs. A door on them can report nothing, and its
/// callers wait unseen in the kernel. So this must run on other threads.
pub async fn report_stalls(
    threads: Handle,
    patience: Duration,
    report: impl Fn(Duration),
) -> Infallible {
    loop {
        let _ = report_while_waiting(threads.spawn(async {}), patience, &report).await;
        sleep(LONG).await;
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tokio::runtime::Builder;

    use super::*;

    async fn reported_ms(threads: Handle) -> Vec<u128> {
        let reports = Mutex::new(Vec::new());
        let watch = report_stalls(threads, Duration::from_secs(1), |wait| {
            reports.lock().push(wait.as_millis())
        });
        let _ = timeout(Duration::from_millis(1600), watch).await;
        reports.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn threads_that_stand_still_are_reported_while_they_do_and_those_that_run_are_not() {
        assert_eq!(reported_ms(Handle::current()).await, [0; 0]);
        let never_run = Builder::new_current_thread().build().unwrap();
        assert_eq!(reported_ms(never_run.handle().clone()).await, [1000, 1250, 1500]);
        never_run.shutdown_background();
    }
}
