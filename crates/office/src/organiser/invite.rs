//! The pages and the letters of an approved round.
//!
//! A second run writes the same pages, and letters with the rows on file and the codes in force.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use parmix_api::Status;
use parmix_client::{Client, Options};
use parmix_crypto::Digest;
use parmix_protocol::{IssuerId, Round, Stage, federation::Document, register::Standing};
use serde::Serialize;

use super::{
    draft::{self, Draft},
    explain,
    in_force::InForce,
    line,
    office::Office,
    pages, propose,
};
use crate::{
    Folder, Refusal,
    blocking::block_on,
    board::Board,
    issuer::{
        credentials, entitlement,
        letters::Occasion,
        map::Map,
        printing::{self, Printed},
        roll,
    },
    plan::Plan,
};

/// The servers make the key within moments of the last approval.
const KEY_PATIENCE: Duration = Duration::from_secs(15);
const KEY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Invited {
    /// The pages and the letters of this earlier vote serve.
    NotNeeded {
        home: PathBuf,
    },
    /// Nothing was written, since the series is not approved or has ended.
    SeriesNotInForce,
    /// Nothing was written, since the round has no key yet.
    NotStarted {
        /// Until then it waits for every server.
        deal_by_ms: u64,
        /// What one node says is wrong with the board. It may be lying.
        trouble: Option<String>,
    },
    /// Nothing was written.
    Aborted,
    Written(Box<Written>),
}

#[derive(Serialize)]
pub struct Written {
    #[serde(skip)]
    pub document: Document,
    /// Only the first issuer writes them.
    pub pages: Option<pages::Listing>,
    pub letters: Letters,
    /// When the help desk can begin to change the roll.
    pub changes_from_ms: u64,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Letters {
    /// Those of an earlier vote serve.
    OfEarlierVote,
    /// They were made before, and their secret is destroyed.
    Forgotten,
    /// The round has closed.
    TooLate,
    /// The round was aborted, after its pages or letters were made.
    Aborted,
    /// The series has ended, after its pages or letters were made.
    SeriesEnded,
    Written {
        are_printable: bool,
        count: usize,
        /// The ids on file that get none, since they have no vote or their row is in doubt.
        left_out: Vec<String>,
    },
}

/// With `unapproved`, it does not wait for the bodies, and the pages may lack the round's key.
pub fn invite(folder: &Folder, unapproved: bool) -> Result<Invited> {
    let _lock = folder.lock()?;
    let plan = Plan::read(folder)?;
    let is_on_successor = folder.register().is_ok_and(|it| it.file().previous.is_some());
    if let Some(home) = plan.register.clone().filter(|_| !is_on_successor) {
        return Ok(Invited::NotNeeded { home });
    }
    let Some(mut draft) = Draft::own(folder)? else {
        folder.proposed()?;
        bail!(Refusal::OtherRegister);
    };
    let has_given_letters = roll::has_given_letters(folder)?;
    if has_given_letters && draft.manifest().follows.is_some() {
        let vote = InForce::ask(folder)?;
        if vote.has_opened_uncorrected() {
            let round = vote.round();
            folder.say(format!(
                "Round {:.12} opened before its correction was approved, and stands. This is for that round.",
                round.id()
            ));
            draft.document = Document::Round(round.clone());
        }
    }
    let (register, id) = (&draft.register, draft.document.id());
    let map = plan.register.is_none().then(|| Map::open(folder, register)).transpose()?;
    let hosts = plan.hosts(draft.manifest())?;
    let is_organiser = map.as_ref().is_none_or(|map| map.id() == IssuerId(0));
    if is_organiser && !has_given_letters {
        let office = Office::open(&plan)?;
        if let Some(last) = office.vote(draft::vote_key(&plan)?, None)?.last() {
            ensure!(last.id == id, Refusal::Replaced { by: last.id });
        }
        let lists = entitlement::lists(&plan, || propose::changes_on(register, &[]))?;
        ensure!(draft.is_unchanged(&plan, &lists, &office)?, Refusal::ChangedSinceProposal);
    }
    let board = Board::of(register)?;
    let standing = board.refuse_if_withdrawn(id)?;
    ensure!(
        matches!(standing, Some(Standing::Proposed | Standing::Approved | Standing::Open))
            || !line::is_superseded(&Folder::silent(plan.home()), register),
        "nothing was written. A change of bodies was proposed after this vote, and pages from here would know only the \
         old nodes. Make them in the folder of a vote with the new bodies"
    );
    // Pages that are out serve the register's later votes, so they can be made again once this one is over.
    let is_out = has_given_letters || pages::are_made(folder, draft.manifest());
    let over = match standing.filter(|_| is_out) {
        Some(Standing::Sealed | Standing::Retired) => Some(Letters::TooLate),
        Some(Standing::Aborted) => Some(Letters::Aborted),
        Some(Standing::Ended) => Some(Letters::SeriesEnded),
        _ => None,
    };
    let round = explain::typical_round(&draft.document)?;
    let found = match (over, &draft.document) {
        (Some(over), _) => {
            Found { key_receipt: pages::key_receipt_in_use(folder, &round), occasion: Err(over) }
        }
        (None, Document::Series(series)) => {
            if !unapproved && !block_on(async { Ok(is_approved(&board, id).await) })? {
                return Ok(Invited::SeriesNotInForce);
            }
            Found { key_receipt: Vec::new(), occasion: Ok(Occasion::of_series(series)) }
        }
        (None, _) => match find_round(folder, &board, &round, unapproved, has_given_letters)? {
            Ok(found) => found,
            Err(nothing) => return Ok(nothing),
        },
    };

    if register.number() > 0 && !is_out && !unapproved {
        line::replay_changes(&Folder::silent(plan.home()))?;
    }
    let write_pages = || pages::write(&plan, propose::basis(&draft), &hosts, found.key_receipt);
    let pages = is_organiser.then(write_pages).transpose()?;
    plan.note_hosts(&hosts)?;
    let letters = match (&map, found.occasion) {
        (_, Err(Letters::Aborted)) => Letters::Aborted,
        (None, _) => Letters::OfEarlierVote,
        (Some(_), _) if roll::letters_are_forgotten(folder)? => Letters::Forgotten,
        (Some(_), Err(over)) => over,
        (Some(map), Ok(occasion)) => {
            let Printed { letters: count, left_out } = if has_given_letters {
                printing::write_again(folder, &occasion, &hosts)?
            } else {
                let letters =
                    credentials::write_first_letters(&plan, register, map, &occasion, &hosts)?;
                Printed { letters, left_out: Vec::new() }
            };
            Letters::Written { are_printable: plan.printed_letters, count, left_out }
        }
    };
    let changes_from_ms = register.file().begin_by_ms;
    Ok(Invited::Written(Box::new(Written {
        document: draft.document,
        pages,
        letters,
        changes_from_ms,
    })))
}

/// What the pages and the letters need to know from the nodes.
struct Found {
    key_receipt: Vec<u8>,
    /// The error says why no letters are written.
    occasion: Result<Occasion, Letters>,
}

/// The inner error says why nothing is written.
fn find_round(
    folder: &Folder,
    board: &Board,
    round: &Arc<Round>,
    unapproved: bool,
    has_given_letters: bool,
) -> Result<Result<Found, Invited>> {
    // The receipt for the key differs from node to node. Keeping the first keeps the pages' hashes.
    let mut key_receipt = pages::key_receipt_in_use(folder, round);
    if key_receipt.is_empty() && !unapproved {
        folder.say("Asking the nodes whether the round has started...");
        let Some(receipt) = block_on(fetch_key_receipt(round))? else {
            if block_on(fetch_status(round, Duration::ZERO))
                .is_ok_and(|it| it.stage == Stage::Aborted)
            {
                return Ok(Err(Invited::Aborted));
            }
            let trouble = block_on(async { Ok(board.trouble().await) })?;
            return Ok(Err(Invited::NotStarted {
                deal_by_ms: round.manifest().times.deal_by_ms,
                trouble,
            }));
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
        return Ok(Err(Invited::Aborted));
    }
    let is_closed = stage >= Some(Stage::Sealed);
    let times = &round.manifest().times;
    let cutoff_ms = status.map_or(times.cutoff_ms, |status| status.unwaited_cutoff_ms(times));
    let occasion =
        if is_closed { Err(Letters::TooLate) } else { Ok(Occasion::of_round(round, cutoff_ms)) };
    Ok(Ok(Found { key_receipt, occasion }))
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
