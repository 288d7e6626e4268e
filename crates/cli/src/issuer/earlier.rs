//! Taking over the changes to the roll from the round that a correction replaces.

use std::{
    io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use parmix_crypto::{RoundId, sign::VerifyingKey};
use parmix_protocol::Round;

use super::{
    history::{Event, History, Owed},
    map::{self, Map},
};
use crate::output::count;

#[derive(clap::Args)]
#[group(id = "earlier")]
pub struct Args {
    /// In a correction from a new folder: where your folder of the replaced round is now
    #[arg(long, value_name = "FOLDER")]
    pub changes_from: Option<PathBuf>,
    /// Go on though such a folder is lost, or was another issuer's. Make its changes to the roll again yourself
    #[arg(long, conflicts_with = "changes_from")]
    pub without_changes: bool,
}

/// What to do when the changes of `round` cannot be read.
pub fn advice(round: RoundId) -> String {
    format!(
        "this replaces round {round:.12}, whose revocations, paper marks and additions must not be lost. Name \
         your folder of that round with --changes-from FOLDER, or give --without-changes if there is none"
    )
}

/// The events in the folder of `round`, and where they came from. `key` is that of its issuer.
pub fn read(round: RoundId, folder: &Path, key: VerifyingKey) -> Result<Vec<Event>> {
    let (found, history) = map::history_in(folder)?;
    ensure!(found == key, "{} holds another round's secret", folder.display());
    let folder = folder.canonicalize()?.as_os_str().as_bytes().to_vec();
    Ok([vec![Event::Copied { round, folder, key: key.0 }], history.into_events()].concat())
}

/// The old round goes on until the bodies have approved the new one, so its folder may have more changes by now.
/// This must not be called with a [`Map`] open.
pub fn read_again() -> Result<Vec<Event>> {
    let mut events = Vec::new();
    for (round, folder, key) in own_history()?.sources() {
        let is_gone = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
        match map::history_in(&folder) {
            Ok((found, history)) if found.0 == key => events.extend(history.into_events()),
            Err(error) if !error.downcast_ref().is_some_and(is_gone) => {
                return Err(error)
                    .with_context(|| format!("cannot read the changes of round {round:.12}"));
            }
            _ => eprintln!(
                "Warning: round {round:.12} is no longer in {}. Any change that was made there after this \
                 correction was proposed is not known here.",
                folder.display()
            ),
        }
    }
    Ok(events)
}

/// Whether the events of `round` have been copied to this folder.
pub fn is_copied(round: RoundId) -> Result<bool> {
    Ok(own_history()?.sources().iter().any(|&(copied, ..)| copied == round))
}

fn own_history() -> Result<History> {
    Ok(map::history_in(Path::new("."))?.1)
}

/// What `propose` says of the changes that `round` would lack, with `events` from another folder.
pub fn warning(round: &Round, events: &[Event]) -> Result<String> {
    let mut map = Map::open(round)?;
    map.take_over(events.to_vec());
    let owed = map.owed(round);
    if owed.is_empty() {
        return Ok(String::new());
    }
    Ok(format!("\nWARNING: {}\n", describe(&owed)))
}

/// Fails while the round lacks a change of the rounds that it replaces.
pub fn refuse_owed(map: &Map, round: &Round) -> Result<()> {
    let owed = map.owed(round);
    ensure!(owed.is_empty(), describe(&owed));
    Ok(())
}

fn describe(owed: &[Owed]) -> String {
    let mut words = format!(
        "this round lacks {} that you made to the roll of a round that it replaces:\n",
        count(owed.len(), "change")
    );
    for change in owed {
        words += &format!("  {change}\n");
    }
    words
        + "It gets no letters until each is made again with `parmix issuer` once the round has started, is in \
           the members' list, or is given up with `parmix issuer drop ID`."
}
