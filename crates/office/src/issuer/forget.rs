//! `parmix forget`: destroys the secrets that are no longer needed.
//!
//! Whoever has the letters can vote, so they go as soon as they are sent. The key for pseudonyms goes after the
//! register's last vote: a record is public for ever and shows which slots were used, so the key would show for ever who
//! abstained. The codes outlast it, but no desk does.

use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use parmix_api::Voting;
use parmix_client::{Client, Options, RegisterClient, Slot};
use parmix_crypto::MemberId;
use parmix_protocol::{Round, result::RoundResult};
use parmix_server::unix_ms;
use serde_json::json;

use super::{
    desk::is_of_version_3,
    letters, map,
    roll::{self, HANDOVER_FILE, LETTERS_SECRET},
};
use crate::{
    exit::Exit,
    files,
    output::{Output, confirm, utc},
    plan::Plan,
};

const PATIENCE: Duration = Duration::from_secs(10);
const LETTERS_QUESTION: &str = "The letters cannot be made again. Have they all been sent?";

#[derive(clap::Args)]
pub struct Args {
    /// Further files to destroy, such as your copies of the letters
    files: Vec<PathBuf>,
    // Leaves a thief nothing to find. Off, since no letter can be replaced afterwards. Use it once
    // the round is over and the nodes can no longer say so. There is no gain to measure. See
    // journal/five-commands.md.
    /// Destroy everything, though a round may still be open. No lost letter can be replaced afterwards
    #[arg(long)]
    everything: bool,
    #[command(flatten)]
    output: Output,
}

pub async fn run(args: &Args) -> Result<ExitCode> {
    let folder = &crate::terminal::here();
    let _lock = folder.lock()?;
    let _no_new_letters = letters::lock(folder)?;
    let mut is_over = args.everything || are_all_votes_over().await?;
    ensure!(
        is_over || roll::has_given_letters(folder)?,
        "there are no letters to forget yet; run `parmix invite` first"
    );
    let mut paths = args.files.clone();
    for path in &paths {
        ensure!(path.is_file(), "there is no file {}", path.display());
    }
    paths.extend([LETTERS_SECRET, HANDOVER_FILE].map(PathBuf::from));
    paths.extend(letters_and_drafts()?);
    // A file that cannot be looked at stays on the list, and destroying it gives the error.
    let is_there = |path: &PathBuf| path.try_exists().unwrap_or(true);
    paths.retain(is_there);
    // The key goes first, since the rest leads to nobody without it.
    let desk = [map::KEY_FILE, map::PEOPLE_FILE, map::FILE, roll::LETTERS_NOTE].map(PathBuf::from);
    let desk = Vec::from_iter(desk.into_iter().filter(is_there));

    if is_over && !desk.is_empty() {
        let all = [&paths[..], &desk].concat();
        is_over = agrees(&all, &last_question())?;
        if is_over {
            paths = all;
        } else if paths.is_empty() || !agrees(&paths, LETTERS_QUESTION)? {
            return Ok(declined());
        }
    } else if !paths.is_empty() && !agrees(&paths, LETTERS_QUESTION)? {
        return Ok(declined());
    }
    for path in &paths {
        destroy(path)?;
    }

    let mut words = "There is nothing left to destroy for now.".to_owned();
    if !paths.is_empty() {
        words = format!(
            "Overwrote and removed {}.\nDestroy their backups too, and have the printer destroy its copies.",
            names(&paths)
        );
    }
    if let Some(home) = Plan::read(folder).ok().and_then(|plan| plan.register) {
        words += &format!(
            "\nThis vote's secrets are in {}. Run `parmix forget` there, after the last vote on these codes.",
            home.display()
        );
    } else if !is_over {
        words += &format!(
            "\nKeep {}, {} and {}, which replace lost letters and look members up.\n\
             Next: after the cutoff, `parmix finish`, and after the last vote on these codes, `parmix forget` again.",
            map::FILE,
            map::KEY_FILE,
            map::PEOPLE_FILE
        );
    }
    args.output.done(json!({"destroyed": paths}), words)
}

fn last_question() -> String {
    let folder = &crate::terminal::here();
    let mut question =
        "Nobody can be looked up afterwards, not even to vote in a meeting.\n".to_owned();
    let ends_ms = folder.register().map_or(0, |register| register.file().ends_ms);
    if unix_ms() < ends_ms {
        question += &format!(
            "WARNING: the codes serve further votes until {}, and an aborted vote can be held again with them. For any \
             of those, answer no: nobody could be added or revoked, or be given a new code or a paper ballot.\n",
            utc(ends_ms)
        );
    }
    question + "Is the last vote over, and are all disputes settled?"
}

fn agrees(paths: &[PathBuf], question: &str) -> Result<bool> {
    confirm(&format!("This destroys {}.\n{question}", names(paths)))
}

fn names(paths: &[PathBuf]) -> String {
    Vec::from_iter(paths.iter().map(|path| path.display().to_string())).join(", ")
}

fn declined() -> ExitCode {
    eprintln!("\nNothing was destroyed.");
    Exit::Unavailable.into()
}

/// Whether this folder's round is over, and its register has no other round or series that needs a help desk.
async fn are_all_votes_over() -> Result<bool> {
    let folder = &crate::terminal::here();
    let has_round = files::exists(Path::new(files::MANIFEST))?;
    if has_round && !is_over(folder.round()?).await? {
        return Ok(false);
    }
    if is_of_version_3(folder)? {
        return Ok(true);
    }
    let register = Arc::new(folder.register()?);
    if unix_ms() >= register.file().ends_ms {
        return Ok(true);
    }
    let client = RegisterClient::new(
        register,
        vec![],
        Options { patience: PATIENCE, ..Options::default() },
    )?;
    // After a single vote the nodes may be gone. Only they can say that a series has ended.
    Ok(client.has_votes_to_come().await.map_or(has_round, |has_votes| !has_votes))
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
    if has_result(&round) {
        return Ok(true);
    }
    let options = Options { patience: PATIENCE, ..Options::default() };
    // No round has this slot, so the answer says whether voting is open.
    let found = Client::new(Arc::new(round), vec![], options)?.look_up(MemberId(u32::MAX)).await;
    Ok(matches!(found, Ok(Slot::Unused { voting: Voting::Closed, .. })))
}

/// Whether `finish` has written here how the round ended. It does so only from a verified record.
fn has_result(round: &Round) -> bool {
    let result = fs::read(Path::new(files::RESULT).join("result.json")).unwrap_or_default();
    serde_json::from_slice(&result).is_ok_and(|result: RoundResult| result.round == round.id())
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
