//! Waiting for the network.

use anyhow::Result;

/// Runs `work` on a runtime of its own, so the caller must not be an asynchronous task.
pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new().map_err(parmix_system::NoThread::explain)?;
    let outcome = runtime.block_on(work);
    // A look-up of a dead node's name cannot be cancelled, and dropping the runtime would wait for it.
    runtime.shutdown_timeout(std::time::Duration::from_secs(1));
    outcome
}
