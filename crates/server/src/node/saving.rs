//! What the ledger must still know after a restart: undecided submissions, and extensions of the cutoff.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::Arc,
    time::Duration,
};

use parmix_core::{
    job::JobError,
    ledger::{Ledger, Save},
};

use crate::{Error, clock::Clock, disk::Files, durable::write_durably, open_files::patiently};

/// Gives the ledger what was saved, and returns the task that goes on saving until the seal.
pub(crate) fn keep_saving(
    data_dir: &Path,
    files: Arc<Files>,
    ledger: Arc<Ledger>,
    clock: Arc<Clock>,
) -> io::Result<impl Future<Output = Result<(), Error>> + use<>> {
    ledger.load_extensions(files.as_ref())?;
    let path = data_dir.join("submissions");
    match fs::read(&path) {
        Ok(saved) => ledger.load_saved(&saved),
        Err(error) if error.kind() == io::ErrorKind::NotFound => write_durably(&path, &[])?,
        Err(error) => return Err(error),
    }
    Ok(async move {
        while let Some(tick_ms) = ledger.next_tick_ms(clock.now_ms()) {
            let (path, files, ledger) = (path.clone(), files.clone(), ledger.clone());
            let now_ms = clock.now_ms();
            let saved = tokio::task::spawn_blocking(move || save(&path, &files, &ledger, now_ms));
            saved.await?.map_err(JobError::Disk)?;
            tokio::time::sleep(Duration::from_millis(tick_ms)).await;
        }
        // The file is of no more use, and one that stays does no harm.
        let _ = fs::remove_file(path);
        Ok(())
    })
}

fn save(path: &Path, files: &Files, ledger: &Ledger, now_ms: u64) -> io::Result<()> {
    let written = match ledger.next_save(now_ms) {
        Some(Save::Replace(bytes)) => write_durably(path, &bytes),
        Some(Save::Append(bytes)) => append(path, &bytes),
        None => Ok(()),
    };
    written.map_err(|it| io::Error::new(it.kind(), format!("{}: {it}", path.display())))?;
    ledger.save_extensions(files)
}

fn append(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = patiently(|| File::options().append(true).open(path))?;
    file.write_all(bytes)?;
    file.sync_data()
}
