//! Starting a thread, and saying plainly when the system refuses one.

use std::{
    any::Any,
    io,
    thread::{Builder, JoinHandle},
};

/// The system has refused a thread.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "the system refuses this program another thread. End other programs, or raise the limit on processes (`ulimit -u`, \
     or `TasksMax` for a service)"
)]
pub struct NoThread;

impl NoThread {
    /// Puts into plain words the error of something that starts threads, such as a runtime.
    pub fn explain(error: io::Error) -> io::Error {
        if error.kind() == io::ErrorKind::WouldBlock { Self.into() } else { error }
    }

    /// Whether this is the panic with which tokio, rayon or the standard library answers a refusal. They have no error
    /// for it where they start a thread by themselves.
    pub fn behind(panic: &(dyn Any + Send)) -> Option<Self> {
        const SIGNS: [&str; 3] =
            ["OS can't spawn worker thread", "ThreadPoolBuildError", "failed to spawn thread"];
        let message = panic.downcast_ref::<String>()?;
        SIGNS.iter().any(|sign| message.contains(sign)).then_some(Self)
    }
}

impl From<NoThread> for io::Error {
    fn from(refusal: NoThread) -> Self {
        Self::other(refusal)
    }
}

/// Starts a thread with this name.
pub fn spawn_thread<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<JoinHandle<T>, NoThread> {
    Builder::new().name(name.into()).spawn(work).or(Err(NoThread))
}
