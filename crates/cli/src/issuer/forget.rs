//! `parmix forget`: destroys the secrets that are no longer needed.
//!
//! Whoever has the letters can vote, so they go as soon as they are sent. The map goes after the round: the
//! record is public for ever and shows which slots were used, so the map would show for ever who abstained.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parmix_api::Voting;
use parmix_client::{Client, Options, Slot};
use parmix_crypto::MemberId;
use parmix_protocol::{
    Round,
    result::{Outcome, RoundResult},
};
use parmix_server::unix_ms;
use serde_json::json;

use super::{
    letters, map,
    roll::{self, HANDOVER_FILE, LETTERS_SECRET},
};
use crate::{
    exit::Exit,
    files,
    output::{Output, confirm},
};

const PATIENCE: Duration = Duration::from_secs(10);
const BEFORE_A_RERUN: &str = "WARNING: if this round was aborted and the vote will be held again, answer no for now, \
    and first run `parmix issuer export`. Only issuer.secret can tell who was revoked, moved or added.\n";

#[derive(clap::Args)]
pub struct Args {
    /// Further files to destroy, such as your copies of the letters
    files: Vec<PathBuf>,
    // Leaves a thief nothing to find. Off, since no letter can be replaced afterwards. Use it once
    // the round is over and the nodes can no longer say so. There is no gain to measure. See
    // journal/five-commands.md.
    /// Destroy everything, though the round may still be open. No lost letter can be replaced afterwards
    #[arg(long)]
    everything: bool,
    #[command(flatten)]
    output: Output,
}

pub async fn run(args: &Args) -> Result<ExitCode> {
    let _lock = files::lock_folder()?;
    let _no_changes = lock_map()?;
    let is_over = args.everything || is_over(files::own_round()?).await?;
    ensure!(
        is_over || roll::has_given_letters()?,
        "there are no letters to forget yet; run `parmix invite` first"
    );
    let mut paths = args.files.clone();
    for path in &paths {
        ensure!(path.is_file(), "there is no file {}", path.display());
    }
    paths.extend([LETTERS_SECRET, HANDOVER_FILE].map(PathBuf::from));
    paths.extend(letters_and_drafts()?);
    if is_over {
        paths.push(map::FILE.into());
    }
    // A file that cannot be looked at stays on the list, and destroying it gives the error.
    paths.retain(|path| path.try_exists().unwrap_or(true));

    let names = Vec::from_iter(paths.iter().map(|path| path.display().to_string())).join(", ");
    let mut words = "There is nothing left to destroy for now.".to_owned();
    if !paths.is_empty() {
        let question = if is_over {
            "Nobody can be looked up afterwards, not even to vote in a meeting. Is the vote over, and are all disputes settled?"
        } else {
            "The letters cannot be made again. Have they all been sent?"
        };
        // An aborted round is over too, but its vote may not be.
        let is_map_wanted = paths.contains(&map::FILE.into()) && !has_counts();
        let warning = if is_map_wanted { BEFORE_A_RERUN } else { "" };
        if !confirm(&format!("This destroys {names}.\n{warning}{question}"))? {
            eprintln!("\nNothing was destroyed.");
            return Ok(Exit::Unavailable.into());
        }
        for path in &paths {
            destroy(path)?;
        }
        words = format!(
            "Overwrote and removed {names}.\nDestroy their backups too, and have the printer destroy its copies."
        );
    }
    if !is_over {
        words += &format!(
            "\nKeep {}, which replaces lost letters and looks members up.\n\
             Next: after the cutoff, `parmix finish`, and later `parmix forget` again.",
            map::FILE
        );
    }
    args.output.done(json!({"destroyed": paths}), words)
}

async fn is_over(round: Round) -> Result<bool> {
    // An embargo lasts until a meeting, where those who want to vote must be looked up.
    if unix_ms() < round.manifest().times.reveal_ms && !Path::new(files::RESULT).exists() {
        return Ok(false);
    }
    if unix_ms() >= round.manifest().times.latest_cutoff_ms {
        return Ok(true);
    }
    // The nodes may be gone by now.
    if verified_outcome(&round).is_some() {
        return Ok(true);
    }
    let options = Options { patience: PATIENCE, ..Options::default() };
    // No round has this slot, so the answer says whether voting is open.
    let found = Client::new(Arc::new(round), vec![], options)?.look_up(MemberId(u32::MAX)).await;
    Ok(matches!(found, Ok(Slot::Unused { voting: Voting::Closed, .. })))
}

/// How the round ended, if `finish` has written that here. It does so only from a verified record.
fn verified_outcome(round: &Round) -> Option<Outcome> {
    let result = fs::read(Path::new(files::RESULT).join("result.json")).ok()?;
    let result: RoundResult = serde_json::from_slice(&result).ok()?;
    (result.round == round.id()).then_some(result.outcome)
}

/// Whether this folder shows that its round was counted, and so not aborted.
fn has_counts() -> bool {
    let outcome = files::own_round().ok().and_then(|round| verified_outcome(&round));
    matches!(outcome, Some(Outcome::Published { .. }))
}

/// Waits for any `parmix issuer` command, which may be writing letters or noting a change.
fn lock_map() -> Result<Option<File>> {
    if !files::exists(Path::new(map::FILE))? {
        return Ok(None);
    }
    let file = File::open(map::FILE).and_then(|file| file.lock().map(|()| Some(file)));
    file.with_context(|| format!("cannot read {}", map::FILE))
}

/// The folders from `parmix invite` and from `parmix issuer` with `--out`, and any secret that was never finished.
fn letters_and_drafts() -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(".")? {
        let path = PathBuf::from(entry?.file_name());
        let is_secret = if path.is_dir() {
            letters::is_folder_of_letters(&path)
        } else {
            letters::is_unfinished(&path)
        };
        if is_secret {
            found.push(path);
        }
    }
    found.sort();
    Ok(found)
}

fn destroy(path: &Path) -> Result<()> {
    if !path.is_dir() {
        return files::destroy(path);
    }
    letters::destroy(path)?;
    if fs::remove_dir(path).is_err() {
        eprintln!("Warning: {} holds other files too. Look at them yourself.", path.display());
    }
    Ok(())
}
