//! The commands that take a node through a round: `rounds`, `approve` and `retire`.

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
use parmix_protocol::{Round, Stage, chain::Extent, federation::Terms, manifest::VERSION};
use parmix_server::{
    check_time,
    folder::{FolderError, RoundFolder, RoundState},
    is_real, unix_ms,
};
use serde_json::{Value, json};

use super::{
    backup,
    place::{NodeDir, NodeRound, in_one_line, line_with},
};
use crate::{
    exit::Exit,
    observer::verify,
    organiser::explain,
    output::{Output, confirm, node_names},
    source,
};

const NO_BACKUP: &str = "No backup was made, since this node lacks the round's secret. If you have an earlier one, \
                         keep it and its key, and restore it.";

#[derive(clap::Args)]
pub struct List {
    #[command(flatten)]
    node: NodeDir,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct Approve {
    #[command(flatten)]
    round: NodeRound,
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
    // server for good. Use it for a round that will never end. There is no gain to measure. See
    // journal/node-folder.md and journal/bug-03-the-answers-for-the-whole.md.
    /// Destroy the secret without that proof. If the round goes on, it must do without this server
    #[arg(long, conflicts_with = "record")]
    unfinished: bool,
    // Frees the round's memory and disk: a record of 2.4 million ballots is 6.7 GB. Off, since
    // auditors can then no longer fetch it here. Use it once the record is archived, or to decline
    // a proposal. See journal/many-rounds.md and journal/a-smaller-record.md.
    /// Also stop serving the round, and delete its files. This is how to decline a proposal, too
    #[arg(long)]
    remove: bool,
    #[command(flatten)]
    output: Output,
}

pub async fn list(args: &List) -> Result<ExitCode> {
    let folder = args.node.folder();
    folder.membership()?;
    let mut rounds = folder.rounds()?;
    rounds.retain(|round| round.state() != RoundState::Removed);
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
            "secret_gone": round.is_secret_gone(),
            "secret_overdue": is_overdue,
        });
        let is_corrected = state == RoundState::Proposed && folder.is_corrected(round.digest())?;
        let name =
            if is_corrected { "corrected".to_owned() } else { format!("{state:?}").to_lowercase() };
        let words = match (is_over(round, stage), stage) {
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
    if rounds.is_empty() {
        eprintln!("No round has been proposed to this node.");
    }
    Ok(ExitCode::SUCCESS)
}

/// The stage that T+1 servers say the round has reached, so that liars alone cannot call it ended.
async fn stage(folder: &RoundFolder) -> Option<Stage> {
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
fn is_over(folder: &RoundFolder, stage: Option<Stage>) -> Option<&'static str> {
    stage.filter(|&it| it >= Stage::Published && !folder.is_approved()).map(standing)
}

pub fn approve(args: &Approve) -> Result<ExitCode> {
    let folder = args.round.node.folder();
    if args.round.is_named()
        && let Ok(approved) = args.round.find(&[RoundState::Approved])
        && args.round.find(&[RoundState::Proposed]).is_err()
    {
        approved.sync()?;
        let id = approved.id();
        let words = format!(
            "Round {id:.12} is approved already. If you lack its backup's key, run `parmix backup --round {id:.12}`."
        );
        return args.output.done(json!({"approved": id}), words);
    }
    let stands = |it: &RoundFolder| !folder.is_corrected(it.digest()).unwrap_or(false);
    let proposed = args.round.find_rather(&[RoundState::Proposed], stands)?;
    let (id, round) = (proposed.id(), proposed.manifest()?);
    if folder.is_corrected(id.0)? {
        // The other bodies may have turned the correction down.
        ensure!(
            has_a_key(&proposed)?,
            "the organiser has corrected round {id:.12}, and no node shows that it has started; approve the correction \
             instead. If the other bodies start this round all the same, you can approve it then"
        );
    }
    round.check_witnesses().context("do not approve it, and tell the organiser")?;
    ensure!(round.manifest().version == VERSION, FolderError::OldVersion(id));
    if is_real(&round) {
        check_time(&folder.settings()?).context("nothing was approved")?;
    }
    let terms = proposed.proposal().context("its proposal is missing; let the node run")?.terms;
    let lacks_secret = !folder.identity()?.witness && !proposed.has_secret();
    explain::show(&round, args.output, &notes(&round, &terms, lacks_secret)?)?;
    if is_over(&proposed, source::block_on(async { Ok(stage(&proposed).await) })?).is_some() {
        eprintln!(
            "\nTHIS ROUND IS OVER, the other nodes say. It needs no approval: drop it with \
             `parmix retire --round {id:.12} --remove`."
        );
    }

    if !confirm(&format!(
        "Is {id:.12} the id that was announced, and does your body approve this round?"
    ))? {
        eprintln!("\nNot approved. Run this again when you have decided.");
        return Ok(Exit::Unavailable.into());
    }
    // The backup comes first, so that no round runs on a secret that has none.
    let (backup, keep) = match folder.back_up(Some(id)) {
        Err(FolderError::NoSecret) => (Value::Null, NO_BACKUP.to_owned()),
        written => backup::describe(&written?),
    };
    folder.approve(id.0, unix_ms())?;
    let mut words = format!("\nApproved round {id:.12}. ");
    words += match folder.lock() {
        Ok(_) => "The node is NOT running: start it.",
        Err(_) => "The node starts it now.",
    };
    args.output.done(json!({"approved": id, "backup": backup}), format!("{words}\n\n{keep}"))
}

/// Whether some node proves that enough bodies have approved the round for it to get its key.
fn has_a_key(folder: &RoundFolder) -> Result<bool> {
    let round = Arc::new(folder.manifest()?);
    source::block_on(async {
        Ok(Client::new(round, vec![], Options::default())?.key().await.is_ok())
    })
}

/// What the manifest does not show.
fn notes(round: &Round, terms: &Terms, lacks_secret: bool) -> Result<String> {
    let mut notes =
        "\nThe proposal\n  Your federation's organiser signed it. Its nodes are the federation's, \
                     each with a one-time key that it signed itself.\n"
            .to_owned();
    let keyless = round.nodes().zip(&terms.keys.of_nodes).filter(|(_, key)| key.is_none());
    let keyless = node_names(round, keyless.map(|(node, _)| node));
    if !keyless.is_empty() {
        notes += &format!(
            "  It takes no key of {keyless}, who cannot mix, decrypt or help to start the board. Count them as down.\n"
        );
    }
    if lacks_secret {
        notes += "  This node lacks its secret for the round, so it could neither mix nor decrypt.\n  If you have a backup of this round, restore that instead. If the round has not \
                  opened, ask for a new proposal.\n";
    }
    Ok(notes)
}

pub fn retire(args: &Retire) -> Result<ExitCode> {
    use RoundState::{Approved, Fetching, Proposed, Retired};
    let round = args.round.find(&[Approved, Retired, Proposed, Fetching])?;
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
    } else if is_approved && !round.is_retired() {
        ensure!(
            args.unfinished,
            "show that the round has ended with --record and a folder from `parmix fetch`, or give --unfinished"
        );
    }
    ensure!(
        is_approved || args.remove,
        "this round is only proposed; to decline it, give --remove"
    );
    let destroyed = round.retire()?;
    let what = if destroyed { "Destroyed the secret of" } else { "There is no secret here for" };
    let retired =
        format!("{what} round {:.12}. Now destroy the paper with its backup's key.", round.id());
    if args.remove {
        round.remove()?;
    }
    let words = match (is_approved, args.remove) {
        (false, _) => format!("Removed the proposal of round {:.12}.", round.id()),
        (true, true) => format!("{retired}\nThe node no longer serves it."),
        (true, false) if round.manifest().is_err() => retired,
        (true, false) => format!("{retired}\nThe node goes on serving its result and its record."),
    };
    args.output.done(json!({"round": round.id(), "destroyed": destroyed}), words)
}

/// Fails unless `dir` holds a right record, after which nothing of this round is left to decrypt.
fn require_the_end(dir: &Path, round: RoundId) -> Result<()> {
    const NO_PROOF: &str = "the record does not show that the round ended";
    verify::limit_memory();
    let verified = verify::verify_offline(dir, Some(round)).context(NO_PROOF)?.context(NO_PROOF)?;
    let record = verified.record();
    ensure!(
        record.extent() == Extent::Whole || record.progress().stage() == Stage::Aborted,
        "this record holds the answers alone, and the comments may still need the secret; give one that \
         `parmix fetch` has made without --answers"
    );
    Ok(())
}
