//! `parmix mail`.

use std::{env, process::ExitCode};

use anyhow::Result;
use parmix_crypto::RoundId;
use parmix_office::{
    issuer::which::Which,
    mail::{self, Kind, POST_FOLDER, Request, Summary},
};
use serde_json::json;

use crate::{
    exit::Exit,
    output::{Output, count},
    terminal,
};

#[derive(clap::Args)]
#[command(
    group = clap::ArgGroup::new("kind").args(["sample", "reminder", "rerun", "again"]),
    group = clap::ArgGroup::new("of_a_round").args(["reminder", "rerun"]),
    after_help = "mail.toml names the server. The password goes in the variable PARMIX_MAIL_PASSWORD."
)]
pub struct Args {
    /// Send only the first member's mail, with a code that does not work, to this address
    #[arg(long, value_name = "ADDRESS")]
    sample: Option<String>,
    /// Remind those who have not voted. The same number goes on with that reminder, and a new one begins another
    #[arg(long, value_name = "NUMBER")]
    reminder: Option<u32>,
    /// Tell every member that the vote is held again, or has been corrected
    #[arg(long)]
    rerun: bool,
    /// The round that the reminder is about, or that is the rerun [default: the one that is open, or next]
    #[arg(long, value_name = "ID", requires = "of_a_round")]
    round: Option<RoundId>,
    /// Send these members their codes again, at the address on file
    #[arg(long, value_name = "ID", num_args = 1..)]
    again: Option<Vec<String>>,
    /// Print the usual words. Save them as mail.txt to change them, or with --rerun as rerun.txt
    #[arg(long, conflicts_with_all = ["sample", "reminder", "again"])]
    show_template: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(
    Args { sample, reminder, rerun, round, again, show_template, output }: Args,
) -> Result<ExitCode> {
    if show_template {
        let template = if rerun { mail::RERUN_TEMPLATE } else { mail::TEMPLATE };
        return output.done(json!({"template": template}), template.trim_end());
    }
    let kind = match (sample, reminder, again) {
        (Some(to), ..) => Kind::Sample { to },
        (_, Some(number), _) => Kind::Reminder(number),
        (.., Some(ids)) => Kind::Again { ids, by: terminal::user() },
        (None, None, None) if rerun => Kind::Rerun,
        (None, None, None) => Kind::Codes,
    };
    let password = env::var("PARMIX_MAIL_PASSWORD").ok();
    let request = Request {
        kind,
        password: password.as_deref(),
        should_stop: &|| false,
        round: round.map_or(Which::Meant, Which::Id),
    };
    let summary @ Summary { sent, sent_before, for_post, deferred, without_row, withheld } =
        mail::send(&terminal::here(), &request)?;
    let left_out = without_row + withheld;
    let mut words = format!("The mail server took {}.", count(sent, "mail"));
    if sent_before > 0 {
        words += &format!(" It had taken {sent_before} before.");
    }
    if for_post > 0 && matches!(request.kind, Kind::Again { .. }) {
        words += &format!(
            "\nMail cannot reach {}. Print and post the letters in {}/.",
            count(for_post, "member"),
            mail::todays_post()
        );
    } else if for_post + deferred + left_out > 0 {
        words += &format!(
            "\nNo mail went to {}: {} says why.",
            count(for_post + deferred + left_out, "member"),
            request.kind.unreached_file()
        );
    }
    if for_post > 0 && request.kind == Kind::Codes {
        words += &format!("\n{POST_FOLDER}/ has {} to print and post.", count(for_post, "letter"));
    }
    if deferred > 0 {
        words += &format!("\nThe server may take {deferred} of them later, so run this again.");
    }
    output.print(summary, words)?;
    Ok(if deferred > 0 {
        Exit::Unavailable.into()
    } else if left_out > 0 {
        Exit::Wrong.into()
    } else {
        ExitCode::SUCCESS
    })
}
