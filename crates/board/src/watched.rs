//! A value that tasks can wait on.

use std::pin::pin;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A mutex with a condition variable, for async tasks.
///
/// `tokio::sync::watch` wakes its waiters in a random order, so a simulation could not be replayed.
#[derive(Default)]
pub(crate) struct Watched<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), changed: Notify::new() }
    }

    /// Reads the value, or changes it in a way that no task waits for.
    pub fn with<R>(&self, look: impl FnOnce(&mut T) -> R) -> R {
        look(&mut self.value.lock())
    }

    /// Changes the value, and wakes the tasks that wait.
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = self.with(change);
        self.wake();
        result
    }

    /// Makes the tasks that wait test their conditions again.
    pub fn wake(&self) {
        self.changed.notify_waiters();
    }

    /// Waits until `find` finds something.
    pub async fn until<R>(&self, mut find: impl FnMut(&mut T) -> Option<R>) -> R {
        loop {
            let changed = pin!(self.changed.notified());
            if let Some(found) = self.with(&mut find) {
                return found;
            }
            changed.await;
        }
    }

    pub async fn until_true(&self, mut holds: impl FnMut(&mut T) -> bool) {
        self.until(|value| holds(value).then_some(())).await;
    }
}
