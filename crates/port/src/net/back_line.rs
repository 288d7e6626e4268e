//! Where the requests of addresses in debt wait, when they come through a proxy.
//!
//! Members may share such an address, and nothing but the signature says which requests are theirs. So each is
//! checked, in order, whenever the threads have nothing else to do. A flood then costs everybody else one check at a
//! time, and costs its neighbours a wait.

use tokio::{sync::Semaphore, task::yield_now};

pub(super) struct BackLine {
    room: Semaphore,
    turns: Semaphore,
}

impl BackLine {
    /// A line with `room` places, before `threads` threads.
    pub(super) fn new(room: usize, threads: usize) -> Self {
        Self { room: Semaphore::new(room), turns: Semaphore::new(threads) }
    }

    /// Waits for the caller's turn. Returns `None` at once if the line is full.
    pub(super) async fn wait(&self) -> Option<()> {
        let _place = self.room.try_acquire().ok()?;
        let _turn = self.turns.acquire().await.ok()?;
        // The runtime resumes this only once it has polled its sockets, so whatever was ready goes first.
        yield_now().await;
        Some(())
    }
}

#[cfg(test)]
#[tokio::test]
async fn the_line_is_served_in_order_and_refuses_only_for_lack_of_room() {
    let (line, served) = (BackLine::new(3, 1), parking_lot::Mutex::new(Vec::new()));
    let ask = async |number| {
        let outcome = line.wait().await;
        served.lock().push((number, outcome.is_some()));
    };
    futures::future::join_all((0..4).map(ask)).await;
    ask(4).await;
    assert_eq!(*served.lock(), [(3, false), (0, true), (1, true), (2, true), (4, true)]);
}
