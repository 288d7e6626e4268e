//! `parmix approve`: one yes for a round or a series, and for its register.

use std::{
    process::ExitCode,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parmix_crypto::RoundId;
use parmix_office::organiser::line::Offer;
use parmix_protocol::{
    Round,
    federation::{Document, Kind, Terms},
    register::{Register, RegisterId, Veto},
};
use parmix_server::folder::{Folder, FolderError, ItemFolder, RoundState};
use parmix_system::unix_ms;
use serde_json::{Value, json};

use super::{
    backup,
    place::{ALL_KINDS, NodeRound, in_one_line},
    replaced::Replaced,
    rounds::{is_over, stage},
};
use crate::{
    exit::{Exit, NotFetched},
    organiser::explain,
    output::{Output, confirm, node_names},
    source::block_on,
};

/// A node asks its peers every ten seconds.
const FETCH_WAIT: Duration = Duration::from_secs(30);
const NO_BACKUP: &str = "No backup was made, since this node lacks the round's secret. If you have an earlier one, \
                         keep it and its key, and restore it.";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    round: NodeRound,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let folder = args.round.node.folder();
    // A chair's rounds are approved with their series, and have no proposal.
    let stands = |it: &ItemFolder| {
        it.proposal().is_some() && !folder.is_corrected(it.digest()).unwrap_or(false)
    };
    let find = |states: &[_]| args.round.find_item(&ALL_KINDS, states, stands);
    if args.round.is_named()
        && find(&[RoundState::Proposed, RoundState::Approved]).is_err()
        && find(&[RoundState::Proposed]).is_err()
        && let Ok(absent) = find(&[RoundState::Removed]).or_else(|_| find(&[RoundState::Fetching]))
        && !fetch_again(&folder, &absent)?
    {
        eprintln!("\nNot approved. The register stays removed.");
        return Ok(Exit::Unavailable.into());
    }
    // The node may join a register at any moment, so a proposal is looked for first.
    let proposed = match find(&[RoundState::Proposed]) {
        Ok(proposed) => proposed,
        Err(error) => {
            let approved = find(&[RoundState::Approved]).ok().filter(|_| args.round.is_named());
            return say_approved_already(args, &approved.ok_or(error)?);
        }
    };
    let (id, what, document) = (proposed.digest(), proposed.kind().noun(), proposed.document()?);
    super::clock::require_authenticated(&folder).context("nothing was approved")?;
    let (mut replaced, mut register) = (Replaced::default(), RegisterId(id));
    if let Document::Register(register) = &document {
        args.output.print(register.file(), about_register(&folder, register)?.trim_start())?;
    } else {
        let terms = proposed.proposal().context("its proposal is missing; let the node run")?.terms;
        let on = terms.on.as_ref().ok_or(FolderError::OldVersion(RoundId(id)))?;
        let round = explain::typical_round(&document)?;
        round.check_witnesses().context("do not approve it, and tell the organiser")?;
        replaced = Replaced::by(&folder, &proposed, on, &round.manifest().form)?;
        register = on.register;
        let held = folder.register(register);
        let file = Arc::new(held.read()?);
        let mut about = about_register(&folder, &file)?;
        // The roll of a register that this node has yet to join is as it was founded, or is shown with the succession.
        if held.state() == RoundState::Approved {
            about += &parmix_office::organiser::roll_in_force::in_words(&file)?;
        }
        explain::show(&document, args.output, &(about + &notes(&folder, &round, &terms)?))?;
        for old in &replaced.in_doubt {
            eprintln!(
                "\nWARNING: {old:.12}, of the same vote, has started on another register, whose board is silent. If that has \
                 letters, this is A SECOND VOTE. Remove it if its board is lost, with `parmix retire --round {old:.12} --remove \
                 --unfinished`."
            );
        }
        for old in &replaced.to_decline {
            eprintln!(
                "\nA yes also removes this earlier proposal of the vote, which has not opened on its register:\n  {}",
                in_one_line(old)
            );
        }
        if replaced.has_ended {
            eprintln!(
                "\nTHIS {} HAS ENDED, OR WAS WITHDRAWN, the other nodes say. `parmix rounds` shows any correction.",
                what.to_uppercase()
            );
        }
        let as_round = folder.round(RoundId(id));
        if is_over(&as_round, block_on(async { Ok(stage(&as_round).await) })?).is_some() {
            eprintln!(
                "\nTHIS ROUND IS OVER, the other nodes say. It needs no approval: drop it with \
                 `parmix retire --round {id:.12} --remove`."
            );
        }
    }

    if !confirm(&format!(
        "Is {id:.12} the id that was announced, and does your body approve this {what}?"
    ))? {
        eprintln!("\nNot approved. Run this again when you have decided.");
        return Ok(Exit::Unavailable.into());
    }
    replaced.withdraw(register)?;
    // The backup comes first, so that no round runs on a secret that has none.
    let written = (proposed.kind() == Kind::Round).then(|| folder.back_up(Some(RoundId(id))));
    let (backup, keep) = match written {
        None => (
            Value::Null,
            format!("A {what} has no backup. A restored node takes it back from the board."),
        ),
        Some(Err(FolderError::NoSecret)) => (Value::Null, NO_BACKUP.to_owned()),
        Some(written) => backup::describe(&written?),
    };
    // The removals come first, since nobody runs `approve` again once it has succeeded.
    let mut removed = Vec::new();
    for old in replaced.to_decline {
        old.remove()?;
        removed.extend((old.kind() == Kind::Round && old.is_approved()).then(|| old.digest()));
    }
    if let Err(error) = folder.approve(id, unix_ms()) {
        if !proposed.is_approved() {
            return Err(error).context("nothing was approved");
        }
        // The node completes an approval that is marked, so the only copy of the backup's key must not be lost.
        args.output.print(
            json!({"approved": id, "removed": removed, "backup": backup}),
            format!("\n{keep}\n"),
        )?;
        return Err(error).context(format!(
            "{what} {id:.12} IS approved, and the node tells the board once it can. Mend this, and run the command again"
        ));
    }
    let mut words = format!("\nApproved {what} {id:.12}. ");
    words += match folder.lock() {
        Ok(_) => "The node is NOT running: start it.",
        Err(_) => "The node starts it now.",
    };
    for old in &removed {
        words += &format!("\nRound {old:.12} is removed. Destroy the paper with its key.");
    }
    args.output.done(
        json!({"approved": id, "removed": removed, "backup": backup}),
        format!("{words}\n\n{keep}"),
    )
}

fn say_approved_already(args: &Args, approved: &ItemFolder) -> Result<ExitCode> {
    approved.sync()?;
    let id = approved.digest();
    let words = match approved.kind() {
        Kind::Round => format!(
            "Round {id:.12} is approved already. If you lack its backup's key, run `parmix backup --round {id:.12}`."
        ),
        Kind::Register if !approved.is_approved() => {
            format!(
                "Register {id:.12} needs no approval: its board has run, so the node takes part."
            )
        }
        kind => format!("The {} {id:.12} is approved already.", kind.noun()),
    };
    args.output.done(json!({"approved": id}), words)
}

/// Brings back a register that was removed, and waits for its files. A removed round's secret is gone for good.
/// Returns false if the operator keeps the removal.
fn fetch_again(folder: &Folder, item: &ItemFolder) -> Result<bool> {
    if let Some(on) = item.proposal().and_then(|it| it.terms.on) {
        ensure!(
            item.state() != RoundState::Removed
                || folder.register(on.register).state() == RoundState::Approved,
            "this {} is removed here, and its secrets with it. The node can still vote on its board and confirm a mix: \
             for that, approve its register, with `parmix approve --round {:.12}`",
            item.kind().noun(),
            on.register.0
        );
    }
    if item.kind() == Kind::Register {
        // Nothing of it can be shown until it is back, so that step needs a yes of its own.
        if item.state() == RoundState::Removed
            && !confirm(&format!(
                "Register {:.12} was removed here. Undo that? If its board has run, the node takes part again. If not, you can read and approve it.",
                item.digest()
            ))?
        {
            return Ok(false);
        }
        folder.register(RegisterId(item.digest())).bring_back()?;
        eprintln!("Waiting for the node to fetch this register from the others.");
        let end = Instant::now() + FETCH_WAIT;
        while item.state() == RoundState::Fetching {
            ensure!(Instant::now() < end, NotFetched(in_one_line(item)));
            std::thread::sleep(FETCH_WAIT / 100);
        }
    }
    Ok(true)
}

/// Fails for a successor that this node will not sign.
fn about_register(folder: &Folder, register: &Register) -> Result<String> {
    let (mut words, held) = (explain::about_register(register), folder.register(register.id()));
    if register.number() == 0 || !held.awaits_succession() {
        return Ok(words);
    }
    let offer = Offer::new(register.clone(), folder.lineage(register)?, Some(held.change_list()?))?;
    words += &offer.words()?;
    match folder.check_successor(&offer.lineage, register.id(), &offer.changes) {
        // The node may only be behind, and signs by itself once it has caught up.
        Err(FolderError::Veto(veto @ Veto::Unfinished(_))) => {
            words += &format!("  WARNING: your node does not sign yet, since {veto}.\n");
        }
        checked => {
            checked.context("nothing was approved, since this node cannot sign the new register")?
        }
    }
    Ok(words)
}

/// What the manifest does not show.
fn notes(folder: &Folder, round: &Round, terms: &Terms) -> Result<String> {
    let mut notes =
        "\nThe proposal\n  Your federation's organiser signed it. Its nodes are the federation's, \
                     each with a one-time key that it signed itself.\n"
            .to_owned();
    let keyless = round.nodes().zip(&terms.keys.of_nodes).filter(|(_, key)| key.is_none());
    let keyless = node_names(round, keyless.map(|(node, _)| node));
    if !keyless.is_empty() {
        notes += &format!(
            "  It takes no key of {keyless}, who cannot mix or decrypt. Count them as down.\n"
        );
    }
    if terms.kind == Kind::Round
        && !folder.identity()?.witness
        && !folder.round(round.id()).has_secret()
    {
        notes += "  This node lacks its secret for the round, so it could neither mix nor decrypt.\n  If you have a backup of this round, restore that instead. If the round has not \
                  opened, ask for a new proposal.\n";
    }
    if let Some(old) = round.manifest().follows {
        notes += &format!(
            "  It replaces round {old:.12}, which the board withdraws unless it was aborted. Destroy that round's paper once \
             `parmix rounds` shows it as retired.\n"
        );
    }
    Ok(notes)
}
