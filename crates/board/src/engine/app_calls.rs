//! The engine's slow calls to the app, one at a time and off the engine's threads.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::SystemTime,
};

use tokio::sync::Mutex;

use crate::{app::App, config::Config, error::Error, tasks::Tasks};

#[derive(Clone)]
pub(crate) struct AppCalls {
    app: Arc<dyn App>,
    clock_offset_ms: Arc<AtomicI64>,
    tasks: Tasks,
    /// Keeps the work of abandoned views from piling up in the app.
    one_at_a_time: Arc<Mutex<()>>,
}

impl AppCalls {
    pub fn new(app: Arc<dyn App>, config: &Config, tasks: Tasks) -> Self {
        let clock_offset_ms = config.clock_offset_ms.clone();
        Self { app, clock_offset_ms, tasks, one_at_a_time: Arc::default() }
    }

    /// The time that the app is told.
    pub fn now_ms(&self) -> u64 {
        let now =
            self.tasks.time_of_day().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        (now.as_millis() as u64).saturating_add_signed(self.clock_offset_ms.load(Relaxed))
    }

    /// Runs `call` with the app and the time.
    pub async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn App, u64) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (lock, calls) = (self.one_at_a_time.clone().lock_owned().await, self.clone());
        let call = move || {
            let _lock = lock;
            Ok(call(&*calls.app, calls.now_ms()))
        };
        self.tasks.blocking(call).await
    }
}
