//! `parmix invite`: the pages and the letters of an approved round.
//!
//! Both follow from the folder's files alone, so a second run writes the same pages and the same codes.

use std::{
    process::ExitCode,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use parmix_api::Status;
use parmix_client::{Client, Options, printable};
use parmix_protocol::{IssuerId, Round, Stage};
use parmix_server::unix_ms;
use serde_json::json;

use super::{federation::Office, pages, propose};
use crate::{
    exit::Exit,
    files,
    issuer::{credentials::Credentials, letters, map::Map, roll},
    output::{Output, count, some_of, utc},
    plan::{self, Plan},
    source::block_on,
    terms::Terms,
};

/// The servers make the key within moments of the last approval.
const KEY_PATIENCE: Duration = Duration::from_secs(15);
const KEY_PAUSE: Duration = Duration::from_millis(200);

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

pub fn run(args: &Args) -> Result<ExitCode> {
    let &Args { unapproved, output, .. } = args;
    let plan = Plan::read()?;
    let _lock = files::lock_folder()?;
    let round = Arc::new(files::own_round()?);
    let has_given_letters = roll::has_given_letters()?;
    let register = Arc::new(files::own_register()?);
    let (map, hosts) = (Map::open(&register)?, plan.hosts(round.manifest())?);
    let is_organiser = map.id() == IssuerId(0);
    let is_first_time = is_organiser && !has_given_letters;
    if is_first_time {
        Office::open(&plan.federation)?.refuse_if_replaced(round.id())?;
        ensure!(
            propose::is_unchanged(&plan, &Office::open(&plan.federation)?, &round)?,
            "{} or the members have changed since you proposed the round; run `parmix propose`",
            plan::FILE
        );
    }

    // The receipt for the key differs from node to node. Keeping the first keeps the pages' hashes.
    let mut key_receipt = pages::key_receipt_in_use(&round);
    if key_receipt.is_empty() && !unapproved {
        eprintln!("Asking the nodes whether the round has started...");
        let Some(receipt) = block_on(fetch_key_receipt(&round))? else {
            match block_on(fetch_status(&round, Duration::ZERO)) {
                Ok(status) if status.stage == Stage::Aborted => return Ok(aborted()),
                Ok(Status { stalled: Some(stalled), .. }) if stalled.for_good => eprintln!(
                    "Nothing was written. A node says that {}.\nCheck that with `parmix status --nodes`. For a new \
                     round, change a time in {}, and run `parmix propose`.",
                    printable(&stalled.message),
                    plan::FILE
                ),
                _ => eprintln!("{}", waiting(&round)),
            }
            return Ok(Exit::Unavailable.into());
        };
        key_receipt = receipt;
    }
    // Letters that exist can be written again while the nodes are out of reach.
    let patience = if has_given_letters { Duration::ZERO } else { KEY_PATIENCE };
    let status = if unapproved { None } else { Some(block_on(fetch_status(&round, patience))) };
    let status =
        if has_given_letters { status.and_then(Result::ok) } else { status.transpose()? };
    let stage = status.as_ref().map(|status| status.stage);
    if stage == Some(Stage::Aborted) {
        return Ok(aborted());
    }
    let is_closed = stage >= Some(Stage::Sealed);
    let cutoff_ms = status.map_or(round.manifest().times.cutoff_ms, |status| status.cutoff_ms);

    let (mut words, mut listing) = (String::new(), None);
    if is_organiser {
        let built =
            pages::write(&plan, parmix_pages::Basis::of_round(None, &round), &hosts, key_receipt)?;
        words += &format!("{built}\n");
        listing = Some(built);
    }

    if roll::letters_are_forgotten()? {
        words += "The letters were made, and their secret is destroyed. To replace one, run `parmix issuer reissue`.";
    } else if is_closed {
        words += "The round has closed, so no letters were written.\nNext: `parmix finish`.";
    } else {
        let credentials = Credentials::checked(&plan, &register, &map)?;
        if is_first_time {
            Office::open(&plan.federation)?.note_letters(round.id())?;
        }
        let left_out = credentials.write_letters(
            &plan,
            &letters::Occasion::of_round(&round, cutoff_ms),
            &hosts,
        )?;
        words += &about_letters(&plan, &round, is_organiser, &left_out);
    }
    output.done(json!({"round": round.id(), "pages": listing}), words)
}

async fn fetch_key_receipt(round: &Arc<Round>) -> Result<Option<Vec<u8>>> {
    let client = Client::new(round.clone(), vec![], Options::default())?;
    let end = Instant::now() + KEY_PATIENCE;
    while let Ok(answer) = tokio::time::timeout_at(end.into(), client.certified_key()).await {
        match answer {
            Ok((_, receipt)) => return Ok(Some(receipt.to_bytes())),
            Err(_) if Instant::now() >= end => break,
            Err(_) => tokio::time::sleep(KEY_PAUSE).await,
        }
    }
    Ok(None)
}

async fn fetch_status(round: &Arc<Round>, patience: Duration) -> Result<Status> {
    let client = Client::new(round.clone(), vec![], Options::default())?;
    let end = Instant::now() + patience;
    loop {
        match client.overview().await {
            Err(_) if Instant::now() < end => tokio::time::sleep(KEY_PAUSE).await,
            status => return Ok(status?),
        }
    }
}

fn aborted() -> ExitCode {
    eprintln!("The round was aborted, so nothing was written. Send no letters.");
    Exit::Aborted.into()
}

fn waiting(round: &Round) -> String {
    let deal_by_ms = round.manifest().times.deal_by_ms;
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

fn about_letters(plan: &Plan, round: &Round, is_organiser: bool, left_out: &[String]) -> String {
    let (dir, merge_file) = (letters::FOLDER, letters::MERGE_FILE);
    let (members, vote) = (round.manifest().members, Terms::of(round.manifest()).vote);
    let mut words = format!(
        "Wrote the codes of {} to {dir}/{merge_file}, for a mail merge. Whoever has them can {vote}.\n",
        count(members as usize - left_out.len(), "member")
    );
    if plan.printed_letters {
        words += &format!("The same are in {dir}/*.html, as letters to print from a browser.\n");
    }
    if !left_out.is_empty() {
        words += &format!(
            "These get no letter, since you have revoked, moved or reissued them: {}. Send a member who was \
             moved or reissued the code that `parmix issuer` gave.\n",
            some_of(left_out)
        );
    }
    words += "The round can no longer be corrected.";
    let from_ms = round.manifest().times.deal_by_ms;
    if unix_ms() < from_ms {
        words += &format!(" `parmix issuer` can change its roll from {}.", utc(from_ms));
    }
    words += "\n";
    if round.issuer_count() == 2 {
        if is_organiser {
            words += "Give manifest.json to the second issuer, who runs `parmix invite` too.\n";
        }
        words +=
            "Send no letter until both issuers have run this, and share no printer or mailer.\n";
    }
    words
        + "Next: try one link on a phone, send the letters, and destroy them here with `parmix forget`.\n\
           After the cutoff: `parmix finish`."
}
