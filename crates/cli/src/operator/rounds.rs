//! `parmix rounds` and `parmix retire`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use parmix_api::standing;
use parmix_client::{Client, Options};
use parmix_crypto::RoundId;
use parmix_office::result::follow::verify_offline;
use parmix_protocol::{
    Stage,
    chain::Extent,
    federation::Kind,
    register::{RegisterId, Standing},
};
use parmix_server::folder::{Folder, ItemFolder, RoundFolder, RoundState};
use parmix_system::unix_ms;
use serde_json::json;

use super::place::{ALL_KINDS, NodeDir, NodeRound, in_one_line, line_with};
use crate::{
    board::Board,
    observer::verify,
    output::{Output, utc},
    source,
};

#[derive(clap::Args)]
pub struct List {
    #[command(flatten)]
    node: NodeDir,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct Retire {
    #[command(flatten)]
    round: NodeRound,
    /// The round's whole record, as proof that it has ended. It is verified first
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    // Destroys the secret of a round that has no record. Off, since a round that goes on loses this
    // server for good. Use it for a round that will never end. See journal/node-folder.md and
    // journal/bugs/bug-03-the-answers-for-the-whole.md.
    /// Destroy the secret without that proof. If the round goes on, it must do without this server
    #[arg(long, conflicts_with = "record")]
    unfinished: bool,
    // Frees the round's memory and disk: a record of 2.4 million ballots is 6.7 GB. Off, since
    // auditors can then no longer fetch it here. Use it once the record is archived, or to decline
    // a proposal. See journal/many-rounds.md and journal/a-smaller-record.md.
    /// Also stop serving the round, and delete its files, as soon as it has ended. This is how to decline a proposal, too
    #[arg(long)]
    remove: bool,
    #[command(flatten)]
    output: Output,
}

pub async fn list(args: &List) -> Result<ExitCode> {
    let folder = args.node.folder();
    folder.membership()?;
    let mut rounds = folder.rounds()?;
    rounds.retain(|round| round.state() != RoundState::Removed || round.awaits_removal());
    rounds.sort_by_cached_key(|round| round.proposal().map(|it| it.terms.until_ms));
    for (round, stage) in rounds.iter().zip(join_all(rounds.iter().map(stage)).await) {
        let state = round.state();
        let is_overdue = round.manifest().is_ok_and(|it| {
            let times = it.manifest().times;
            let has_ended = stage.is_some_and(|stage| stage >= Stage::Published);
            round.is_secret_overdue(times, has_ended.then_some(times.cutoff_ms), unix_ms())
        });
        let line = json!({
            "round": round.id(),
            "state": state,
            "stage": stage,
            "folder": round.path(),
        "register": round.register().map(|register| register.id()),
            "secret_gone": round.is_secret_gone(),
            "secret_overdue": is_overdue,
        });
        let is_corrected =
            !round.has_begun() && !round.is_retired() && folder.is_corrected(round.digest())?;
        let name =
            if is_corrected { "corrected".to_owned() } else { format!("{state:?}").to_lowercase() };
        let words = match (is_over(round, stage), stage) {
            _ if state == RoundState::Removed => "removed once it ends".into(),
            (Some(how), _) => format!("{how}: remove it"),
            (None, Some(stage)) => format!("{name}, {}", standing(stage)),
            (None, None) if round.is_retired() && !round.is_secret_gone() => {
                "NOT retired: run `parmix retire`".into()
            }
            (None, None) => name,
        };
        let words = if is_overdue { format!("{words}; SECRET OVERDUE: retire it") } else { words };
        args.output.print(line, line_with(round, &format!("{words:<22}")))?;
    }
    let mut others = folder.items()?;
    others.retain(|item| item.kind() != Kind::Round && item.state() != RoundState::Removed);
    for item in others.iter().rev() {
        let (state, standing) = (item.state(), on_the_board(&folder, item).await);
        let name = if standing.is_some_and(Standing::is_final) {
            "ended".into()
        } else {
            format!("{state:?}").to_lowercase()
        };
        let words = line_with(item, &format!("{name:<22}"));
        if item.kind() == Kind::Series {
            args.output.print(
                json!({"series": item.digest(), "state": state, "standing": standing}),
                words,
            )?;
        } else if !args.output.json {
            // Programs read one line for each round.
            eprintln!("{words}");
        }
    }
    if rounds.is_empty() && others.is_empty() {
        eprintln!("No round has been proposed to this node.");
    }
    Ok(ExitCode::SUCCESS)
}

/// How T+1 servers say that a round or a series stands on its register's board.
pub async fn on_the_board(folder: &Folder, item: &ItemFolder) -> Option<Standing> {
    let register = folder.register(item.proposal()?.terms.on?.register).read().ok()?;
    let board = Board::of(&register.into()).ok()?;
    board.ask(|status| Some(status.item(item.digest())?.standing)).await.agreed()?
}

/// The stage that T+1 servers say the round has reached, so that liars alone cannot call it ended.
pub async fn stage(folder: &RoundFolder) -> Option<Stage> {
    let round = folder.manifest().ok().filter(|_| !folder.is_retired())?;
    let client = Client::new(Arc::new(round), vec![], Options::default()).ok()?;
    let statuses = client.statuses().await.into_iter();
    client.attested(statuses.map(|it| it.ok().filter(|it| it.caught_up).map(|it| it.stage)))
}

/// Whether T+1 servers say that a remix is under way or in sight, so that liars alone cannot put off retiring.
async fn awaits_remix(folder: &RoundFolder) -> bool {
    let Some(round) = folder.manifest().ok().filter(|_| !folder.is_retired()) else { return false };
    let Ok(client) = Client::new(Arc::new(round), vec![], Options::default()) else { return false };
    let statuses = client.statuses().await.into_iter();
    let awaits = statuses.map(|it| it.ok().map(|it| it.remixing || !it.missing.is_empty()));
    client.attested(awaits) == Some(true)
}

/// Why a proposal is no longer worth approving. A restored node hears again of last week's rounds.
pub fn is_over(folder: &RoundFolder, stage: Option<Stage>) -> Option<&'static str> {
    stage.filter(|&it| it >= Stage::Published && !folder.is_approved()).map(standing)
}

pub fn retire(args: &Retire) -> Result<ExitCode> {
    use RoundState::{Approved, Fetching, Proposed, Removed, Retired};
    let found =
        args.round.find_item(&ALL_KINDS, &[Approved, Retired, Proposed, Fetching], |_| true);
    // A removal that waits for the board can still be given the record.
    let item = found.or_else(|error| {
        let removed = args.round.find_item(&[Kind::Round], &[Removed], |_| true).ok();
        removed.filter(ItemFolder::awaits_removal).ok_or(error)
    })?;
    if item.kind() != Kind::Round {
        return remove_other(args, &item);
    }
    let round = args.round.node.folder().round(RoundId(item.digest()));
    let is_approved = round.was_approved()?;
    // A proposal that was to be declined may not have arrived, which would leave an old round as the only one.
    ensure!(
        args.round.is_named() || !(args.remove && is_approved),
        "to delete a round that this node has approved, name it with --round:\n  {}",
        in_one_line(&round)
    );
    if let Some(record) = &args.record {
        require_the_end(record, round.id())?;
        ensure!(
            args.unfinished || !source::block_on(async { Ok(awaits_remix(&round).await) })?,
            "the nodes have lost part of the record, and a remix needs this secret; wait until `parmix status` \
             shows no remix and nothing missing, or give --unfinished"
        );
        round.note_recorded()?;
    } else if is_approved && !round.is_retired() && (round.is_approved() || !args.remove) {
        ensure!(
            args.unfinished,
            "show that the round has ended with --record and a folder from `parmix fetch`, or give --unfinished"
        );
    }
    ensure!(
        is_approved || args.remove,
        "this round is only proposed; to decline it, give --remove"
    );
    let may_still_count = round.register().is_some()
        && !round.has_begun()
        && !round.is_key_retired()
        && args.record.is_none();
    let destroyed = round.retire()?;
    let what = if destroyed { "Destroyed the secret of" } else { "There is no secret here for" };
    let retired =
        format!("{what} round {:.12}. Now destroy the paper with its backup's key.", round.id());
    if args.remove {
        round.remove()?;
    }
    let words = match (is_approved, args.remove) {
        _ if round.awaits_removal() => format!(
            "{retired}\nThe board has not ended this round, so the node goes on running it, without mixing or decrypting, \
             and deletes it afterwards. This does NOT call the vote off: for that, a majority of the servers must run \
             `parmix abort`.\nIf the round has its result, give --record to delete it now. If its board is lost, remove \
             the register too."
        ),
        (false, _) => format!("Removed the proposal of round {:.12}.", round.id()),
        (true, true) if may_still_count => format!(
            "{retired}\nIf your approval has reached the board, it STILL COUNTS, and the round can start without this \
             server. To call the vote off, have the organiser correct it, or a majority of the servers run `parmix abort`."
        ),
        (true, true) => format!("{retired}\nThe node no longer serves it."),
        (true, false) if round.manifest().is_err() => retired,
        (true, false) => format!("{retired}\nThe node goes on serving its result and its record."),
    };
    args.output.done(json!({"round": round.id(), "destroyed": destroyed, "removal_waits": round.awaits_removal()}), words)
}

/// Declines a series, or deletes a register with its board.
fn remove_other(args: &Retire, item: &ItemFolder) -> Result<ExitCode> {
    let (folder, id, what) = (args.round.node.folder(), item.digest(), item.kind().noun());
    ensure!(
        args.remove && (args.round.is_named() || !item.was_approved()?),
        "a {what} has no secret to retire; to delete it, give --round {id:.12} --remove"
    );
    if item.kind() == Kind::Register {
        for round in folder.rounds()? {
            ensure!(
                round.state() == RoundState::Removed
                    || round.register().is_none_or(|of| of.digest() != id),
                "this register's board holds the record of a round; remove that first:\n  {}",
                in_one_line(&round)
            );
        }
        let ends_ms = folder.register(RegisterId(id)).read().ok().map(|it| it.file().ends_ms);
        ensure!(
            args.unfinished
                || ends_ms.is_some_and(|ends_ms| unix_ms() > ends_ms)
                || !item.was_approved()?,
            "this register's codes can serve further votes until {}, and only the nodes hold the changes to its roll. \
             If the organiser wants no more, give --unfinished",
            ends_ms.map_or("its term ends".into(), utc)
        );
    } else if item.was_approved()? {
        let standing = source::block_on(async { Ok(on_the_board(&folder, item).await) })?;
        let is_past = item.proposal().is_some_and(|it| unix_ms() > it.terms.until_ms);
        ensure!(
            args.unfinished
                || (is_past && item.kind() == Kind::Series)
                || standing.is_some_and(Standing::is_final),
            "this {what} may still be in use; `parmix end-series` ends a series. To leave it to the others, give --unfinished"
        );
    }
    item.remove()?;
    args.output.done(json!({what: id}), format!("Removed {what} {id:.12}."))
}

/// Fails unless `dir` holds a right record, after which nothing of this round is left to decrypt.
fn require_the_end(dir: &Path, round: RoundId) -> Result<()> {
    const NO_PROOF: &str = "the record does not show that the round ended";
    verify::limit_memory();
    let verified = verify_offline(&crate::terminal::here(), dir, Some(round))
        .context(NO_PROOF)?
        .context(NO_PROOF)?;
    let record = verified.record();
    ensure!(
        record.extent() == Extent::Whole || record.progress().stage() == Stage::Aborted,
        "this record holds the answers alone, and the comments may still need the secret; give one that \
         `parmix fetch` has made without --answers"
    );
    Ok(())
}
