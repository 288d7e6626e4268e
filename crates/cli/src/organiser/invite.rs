//! `parmix invite`.

use std::process::ExitCode;

use anyhow::Result;
use parmix_client::printable;
use parmix_office::{
    issuer::letters,
    organiser::{
        explain,
        invite::{Invited, Letters, Written, invite},
    },
    plan,
    terms::Terms,
};
use parmix_protocol::federation::Kind;
use parmix_system::unix_ms;
use serde_json::json;

use crate::{
    exit::Exit,
    output::{Output, count, some_of, utc},
    terminal::here,
};

#[derive(clap::Args)]
pub struct Args {
    // Gets the letters to the printer before the bodies have approved. Off, since the round may
    // never start, and a page without the key needs three connections in place of two. Use it when
    // the post cannot wait. The time gained was not measured. See
    // journal/the-page-on-the-network.md.
    /// Do not wait for the bodies. The round may never start, and until you run this again without the
    /// option, the pages lack its key and cost each member one more connection
    #[arg(long)]
    unapproved: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(&Args { unapproved, output }: &Args) -> Result<ExitCode> {
    match invite(&here(), unapproved)? {
        Invited::NotNeeded { home } => {
            let words = format!(
                "This needs no pages or letters: those of {} serve it too. Tell the members when it opens.",
                home.display()
            );
            output.done(json!({"pages": null}), words)
        }
        Invited::SeriesNotInForce => {
            eprintln!(
                "The series is not in force, so nothing was written.\n\
                 `parmix propose` shows who has approved. Run `parmix invite` again later."
            );
            Ok(Exit::Unavailable.into())
        }
        Invited::NotStarted { deal_by_ms, trouble } => {
            eprintln!("{}", waiting(deal_by_ms));
            if let Some(trouble) = trouble {
                eprintln!(
                    "A node says that {}.\nIf the board is lost for good, change a time in {}, and run `parmix propose`.",
                    printable(&trouble),
                    plan::FILE
                );
            }
            Ok(Exit::Unavailable.into())
        }
        Invited::Aborted => {
            eprintln!(
                "The round was aborted, so nothing was written. To hold the vote again, run `parmix propose`."
            );
            Ok(Exit::Aborted.into())
        }
        Invited::Written(written) => {
            let Written { document, pages, letters, .. } = &*written;
            let mut words = pages.as_ref().map(|pages| format!("{pages}\n")).unwrap_or_default();
            match letters {
                Letters::OfEarlierVote => {
                    words += "The members keep their letters. The nodes have changed, so these pages must replace those of the first vote before this one opens.";
                }
                Letters::Forgotten => {
                    words += "The letters were made, and their secret is destroyed. To replace one, run `parmix issuer reissue`.";
                }
                Letters::TooLate => {
                    words +=
                        "The round has closed, so no letters were written.\nNext: `parmix finish`.";
                }
                Letters::Aborted => {
                    eprintln!(
                        "{words}The round was aborted, so no letters were written. To hold the vote again, run `parmix propose`."
                    );
                    return Ok(Exit::Aborted.into());
                }
                Letters::SeriesEnded => {
                    words += "The series has ended, so no letters were written.";
                }
                Letters::Written { are_printable, count, left_out } => {
                    words += &about_letters(&written, *are_printable, *count, left_out)?
                }
            }
            output.done(json!({document.kind().noun(): document.id(), "pages": pages}), words)
        }
    }
}

fn waiting(deal_by_ms: u64) -> String {
    let who = if unix_ms() < deal_by_ms {
        format!("It waits for every server until {}, and then for enough of them", utc(deal_by_ms))
    } else {
        "It waits for enough bodies to approve it".to_owned()
    };
    format!(
        "The round has not started, so nothing was written. {who}.\n\
         `parmix propose` shows who has approved. Run `parmix invite` again later."
    )
}

fn about_letters(
    written: &Written,
    are_printable: bool,
    members: usize,
    left_out: &[String],
) -> Result<String> {
    let round = explain::typical_round(&written.document)?;
    let (dir, merge_file) = (letters::FOLDER, letters::MERGE_FILE);
    let vote = Terms::of(round.manifest()).vote;
    let mut words = format!(
        "Wrote the codes of {} to {dir}/{merge_file}, for a mail merge. Whoever has them can {vote}.\n",
        count(members, "member")
    );
    if are_printable {
        words += &format!("The same are in {dir}/*.html, as letters to print from a browser.\n");
    }
    if !left_out.is_empty() {
        words += &format!(
            "These get no letter, since they have no vote or their row is in doubt: {}.\n",
            some_of(left_out)
        );
    }
    words += "The list of members is now fixed.";
    let from_ms = written.changes_from_ms;
    if unix_ms() < from_ms {
        words += &format!(" `parmix issuer` can change its roll from {}.", utc(from_ms));
    }
    words += "\n";
    if round.issuer_count() == 2 {
        if written.pages.is_some() {
            words += &format!(
                "Give {} and register.json to the second issuer, who runs `parmix invite` too.\n",
                written.document.kind().file_name()
            );
        }
        words +=
            "Send no letter until both issuers have run this, and share no printer or mailer.\n";
    }
    words += "Next: try one link on a phone, send the letters, and destroy them here with `parmix forget`.";
    if written.document.kind() == Kind::Round {
        words += "\nAfter the cutoff: `parmix finish`.";
    }
    Ok(words)
}
