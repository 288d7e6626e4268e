//! `parmix forget`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use parmix_office::{
    issuer::{
        forget::{Forgetting, prepare},
        map,
    },
    plan::Plan,
};
use parmix_system::unix_ms;
use serde_json::json;

use crate::{
    exit::Exit,
    output::{Output, confirm, utc},
    terminal::here,
};

const LETTERS_QUESTION: &str = "The letters cannot be made again. Have they all been sent?";

#[derive(clap::Args)]
pub struct Args {
    /// Further files to destroy, such as your copies of the letters
    files: Vec<PathBuf>,
    // Leaves a thief nothing to find. Off, since no letter can be replaced afterwards. Use it once
    // the round is over and the nodes can no longer say so. See journal/five-commands.md.
    /// Destroy everything, though a round may still be open. No lost letter can be replaced afterwards
    #[arg(long)]
    everything: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let folder = &here();
    let forgetting = prepare(folder, &args.files, args.everything)?;
    let Forgetting { letters, desk, term_ends_ms, .. } = &forgetting;
    let with_desk =
        !desk.is_empty() && agrees(&[&letters[..], desk].concat(), &last_question(*term_ends_ms))?;
    if !with_desk && !letters.is_empty() && !agrees(letters, LETTERS_QUESTION)? {
        return Ok(declined());
    }
    let keeps_desk = !with_desk && !desk.is_empty();
    if keeps_desk && letters.is_empty() {
        return Ok(declined());
    }
    let is_over = forgetting.is_over && !keeps_desk;
    let paths = forgetting.destroy(with_desk)?;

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
             Next: once the last vote on these codes is finished, run `parmix forget` again, which destroys those too.",
            map::FILE,
            map::KEY_FILE,
            map::PEOPLE_FILE
        );
    }
    args.output.done(json!({"destroyed": paths}), words)
}

fn last_question(ends_ms: u64) -> String {
    let mut question =
        "Nobody can be looked up afterwards, not even to vote in a meeting.\n".to_owned();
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
