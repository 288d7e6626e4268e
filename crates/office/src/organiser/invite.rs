//! `parmix invite`: the pages and the letters of an approved round.
//!
//! Both follow from the folder's files alone, so a second run writes the same pages and the same codes.

use std::{
    process::ExitCode,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use parmix_api::Status;
use parmix_client::{Client, Options, printable};
use parmix_crypto::Digest;
use parmix_protocol::{IssuerId, Round, Stage, federation::Document, register::Standing};
use parmix_server::unix_ms;
use serde_json::json;

use super::{
    draft::{self, Draft},
    explain,
    office::Office,
    pages, propose,
};
use crate::{
    board::Board,
    exit::Exit,
    issuer::{
        credentials::Credentials,
        letters::{self, Occasion},
        map::Map,
        roll,
    },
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
    let folder = &crate::terminal::here();
    let &Args { unapproved, output, .. } = args;
    let plan = Plan::read(folder)?;
    let _lock = folder.lock()?;
    if let Some(home) = &plan.register {
        let words = format!(
            "This needs no pages or letters: those of {} serve it too. Tell the members when it opens.",
            home.display()
        );
        return output.done(json!({"pages": null}), words);
    }
    let Some(draft) = Draft::own()? else {
        folder.round()?;
        bail!(
            "manifest.json is not of the register in this folder; run `parmix propose`, or get both files from the \
             organiser. If parmix 0.3.0 made its letters, go on with that version"
        );
    };
    let (register, id) = (&draft.register, draft.document.id());
    let has_given_letters = roll::has_given_letters(folder)?;
    let (map, hosts) = (Map::open(folder, register)?, plan.hosts(draft.manifest())?);
    let is_organiser = map.id() == IssuerId(0);
    if is_organiser && !has_given_letters {
        let office = Office::open(&plan)?;
        if let Some(last) = office.vote(draft::own_issuer(&plan), None)?.last() {
            ensure!(
                last.id == id,
                "round {:.12} replaces this one, so this one gets no letters. Work in the folder that proposed it. If that \
                 correction was a mistake, run `parmix propose` here, which replaces it in turn",
                last.id
            );
        }
        ensure!(
            draft.is_unchanged(&plan, &office)?,
            "{} or the members have changed since you proposed the round; run `parmix propose`",
            plan::FILE
        );
    }
    let board = Board::of(register)?;
    board.refuse_if_withdrawn(id)?;
    let found = match &draft.document {
        Document::Series(series) => {
            if !unapproved && !block_on(async { Ok(is_approved(&board, id).await) })? {
                eprintln!(
                    "The series is not in force, so nothing was written.\n\
                     `parmix propose` shows who has approved. Run `parmix invite` again later."
                );
                return Ok(Exit::Unavailable.into());
            }
            Found {
                key_receipt: Vec::new(),
                occasion: Occasion::of_series(series),
                is_closed: false,
            }
        }
        round => {
            match find_round(
                &board,
                &explain::typical_round(round)?,
                unapproved,
                has_given_letters,
            )? {
                Ok(found) => found,
                Err(exit) => return Ok(exit),
            }
        }
    };

    let (mut words, mut listing) = (String::new(), None);
    if is_organiser {
        let built = pages::write(&plan, propose::basis(&draft), &hosts, found.key_receipt)?;
        words += &format!("{built}\n");
        listing = Some(built);
    }

    if roll::letters_are_forgotten(folder)? {
        words += "The letters were made, and their secret is destroyed. To replace one, run `parmix issuer reissue`.";
    } else if found.is_closed {
        words += "The round has closed, so no letters were written.\nNext: `parmix finish`.";
    } else {
        let credentials = Credentials::checked(&plan, register, &map)?;
        let left_out = credentials.write_letters(&plan, &found.occasion, &hosts)?;
        words += &about_letters(&plan, &draft, is_organiser, &left_out)?;
    }
    output.done(json!({draft.document.kind().noun(): id, "pages": listing}), words)
}

/// What the pages and the letters need to know from the nodes.
struct Found {
    key_receipt: Vec<u8>,
    occasion: Occasion,
    is_closed: bool,
}

/// The inner error is how to exit, once this has said why.
fn find_round(
    board: &Board,
    round: &Arc<Round>,
    unapproved: bool,
    has_given_letters: bool,
) -> Result<Result<Found, ExitCode>> {
    // The receipt for the key differs from node to node. Keeping the first keeps the pages' hashes.
    let mut key_receipt = pages::key_receipt_in_use(round);
    if key_receipt.is_empty() && !unapproved {
        eprintln!("Asking the nodes whether the round has started...");
        let Some(receipt) = block_on(fetch_key_receipt(round))? else {
            if block_on(fetch_status(round, Duration::ZERO))
                .is_ok_and(|it| it.stage == Stage::Aborted)
            {
                return Ok(Err(aborted()));
            }
            eprintln!("{}", waiting(round));
            if let Some(trouble) = block_on(async { Ok(board.trouble().await) })? {
                eprintln!(
                    "A node says that {}.\nIf the board is lost for good, change a time in {}, and run `parmix propose`.",
                    printable(&trouble),
                    plan::FILE
                );
            }
            return Ok(Err(Exit::Unavailable.into()));
        };
        key_receipt = receipt;
    }
    // Letters that exist can be written again while the nodes are out of reach.
    let patience = if has_given_letters { Duration::ZERO } else { KEY_PATIENCE };
    let status = if unapproved { None } else { Some(block_on(fetch_status(round, patience))) };
    let status =
        if has_given_letters { status.and_then(Result::ok) } else { status.transpose()? };
    let stage = status.as_ref().map(|status| status.stage);
    if stage == Some(Stage::Aborted) {
        return Ok(Err(aborted()));
    }
    let is_closed = stage >= Some(Stage::Sealed);
    let cutoff_ms = status.map_or(round.manifest().times.cutoff_ms, |status| status.cutoff_ms);
    Ok(Ok(Found { key_receipt, occasion: Occasion::of_round(round, cutoff_ms), is_closed }))
}

async fn is_approved(board: &Board, series: Digest) -> bool {
    let end = Instant::now() + KEY_PATIENCE;
    loop {
        match board.ask(|status| Some(status.item(series)?.standing)).await.agreed().flatten() {
            None | Some(Standing::Proposed) if Instant::now() < end => {
                tokio::time::sleep(KEY_PAUSE).await
            }
            standing => return standing == Some(Standing::Approved),
        }
    }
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
    eprintln!(
        "The round was aborted, so nothing was written. To hold the vote again, run `parmix propose`."
    );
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

fn about_letters(
    plan: &Plan,
    draft: &Draft,
    is_organiser: bool,
    left_out: &[String],
) -> Result<String> {
    let round = explain::typical_round(&draft.document)?;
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
            "These get no letter, since you have revoked, moved, reissued or marked them: {}. Send a member who was \
             moved or reissued the code that `parmix issuer` gave.\n",
            some_of(left_out)
        );
    }
    words += "The list of members is now fixed.";
    let from_ms = draft.register.file().begin_by_ms;
    if unix_ms() < from_ms {
        words += &format!(" `parmix issuer` can change its roll from {}.", utc(from_ms));
    }
    words += "\n";
    if round.issuer_count() == 2 {
        if is_organiser {
            words += &format!(
                "Give {} and register.json to the second issuer, who runs `parmix invite` too.\n",
                draft.document.kind().file_name()
            );
        }
        words +=
            "Send no letter until both issuers have run this, and share no printer or mailer.\n";
    }
    words += "Next: try one link on a phone, send the letters, and destroy them here with `parmix forget`.";
    if plan.series.is_none() {
        words += "\nAfter the cutoff: `parmix finish`.";
    }
    Ok(words)
}
