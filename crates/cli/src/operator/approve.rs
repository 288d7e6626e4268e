//! `parmix approve`: one yes for a round or a series, and for its register.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use parmix_crypto::{Digest, RoundId};
use parmix_office::{board::refuse_if_void, organiser::line};
use parmix_protocol::{
    Round,
    ballot::Form,
    federation::{Document, Kind, OnRegister, Terms},
    register::{Act, Register, SignedAct, Standing},
};
use parmix_server::{
    check_time,
    folder::{Folder, FolderError, ItemFolder, RoundState},
    is_real, unix_ms,
};
use serde_json::{Value, json};

use super::{
    backup,
    place::{ALL_KINDS, NodeRound},
    rounds::{is_over, on_the_board, stage},
};
use crate::{
    board::{Board, Said, refuse_if_held},
    exit::Exit,
    organiser::explain,
    output::{Output, confirm, node_names},
    source::block_on,
};

const NO_BACKUP: &str = "No backup was made, since this node lacks the round's secret. If you have an earlier one, \
                         keep it and its key, and restore it.";

const TELL_THE_ORGANISER: &str = "nothing was approved. Tell the organiser";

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
    let find = |state| args.round.find_item(&ALL_KINDS, &[state], stands);
    if args.round.is_named()
        && let Ok(approved) = find(RoundState::Approved)
        && find(RoundState::Proposed).is_err()
    {
        approved.sync()?;
        let id = approved.digest();
        let words = match approved.kind() {
            Kind::Round => format!(
                "Round {id:.12} is approved already. If you lack its backup's key, run `parmix backup --round {id:.12}`."
            ),
            kind => format!("The {} {id:.12} is approved already.", kind.noun()),
        };
        return args.output.done(json!({"approved": id}), words);
    }
    let proposed = find(RoundState::Proposed)?;
    let (id, what, document) = (proposed.digest(), proposed.kind().noun(), proposed.document()?);
    let mut left = LeftBehind::default();
    if let Document::Register(register) = &document {
        args.output.print(register.file(), about_register(&folder, register)?.trim_start())?;
    } else {
        let terms = proposed.proposal().context("its proposal is missing; let the node run")?.terms;
        let on = terms.on.as_ref().ok_or(FolderError::OldVersion(RoundId(id)))?;
        let round = explain::typical_round(&document)?;
        round.check_witnesses().context("do not approve it, and tell the organiser")?;
        if is_real(&round) {
            check_time(&folder.settings()?).context("nothing was approved")?;
        }
        left = check_vote(&folder, &proposed, on, &round.manifest().form)?;
        let register = about_register(&folder, &folder.register(on.register).read()?)?;
        explain::show(&document, args.output, &(register + &notes(&folder, &round, &terms)?))?;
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
    for (board, old, act) in &left.to_withdraw {
        board.post_withdrawal(*old, act).with_context(|| {
            format!(
                "nothing was approved, since {old:.12}, of the same vote, must be withdrawn first. Run this again. Only if its \
                 board is lost, remove it with `parmix retire --round {old:.12} --remove --unfinished`"
            )
        })?;
        // A candidate may have withdrawn while the operator was reading.
        board
            .check_last_candidates(*old, &explain::typical_round(&document)?.manifest().form)
            .context(TELL_THE_ORGANISER)?;
    }
    // The backup comes first, so that no round runs on a secret that has none.
    let written = (proposed.kind() == Kind::Round).then(|| folder.back_up(Some(RoundId(id))));
    let (backup, keep) = match written {
        None => {
            (Value::Null, format!("A {what} has no backup. After a restore, approve it again."))
        }
        Some(Err(FolderError::NoSecret)) => (Value::Null, NO_BACKUP.to_owned()),
        Some(written) => backup::describe(&written?),
    };
    // The removals come first, since nobody runs `approve` again once it has succeeded.
    let mut removed = Vec::new();
    for old in left.to_remove {
        old.remove()?;
        removed.extend((old.kind() == Kind::Round && old.is_approved()).then(|| old.digest()));
    }
    folder.approve(id, unix_ms())?;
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

fn about_register(folder: &Folder, register: &Register) -> Result<String> {
    let mut words = explain::about_register(register);
    if folder.register(register.id()).awaits_succession()
        && let Some(old) = folder.predecessor_of(register)?
    {
        words += &line::differences(&old.read()?, register);
    }
    Ok(words)
}

#[derive(Default)]
struct LeftBehind {
    to_withdraw: Vec<(Board, Digest, SignedAct)>,
    to_remove: Vec<ItemFolder>,
}

/// Refuses a proposal that should not start, given the others of its vote. Returns those that it leaves behind on other
/// registers, and any such register that never started.
///
/// On one register the board gives a vote one result, whatever an operator approves. No board sees two registers, so a
/// node helps to start a vote on a new one only once that vote is dead on the others.
fn check_vote(
    folder: &Folder,
    proposed: &ItemFolder,
    on: &OnRegister,
    form: &Form,
) -> Result<LeftBehind> {
    let (id, mut left) = (proposed.digest(), LeftBehind::default());
    let standing = |item: &ItemFolder| block_on(async { Ok(on_the_board(folder, item).await) });
    let mut placed = Vec::new();
    for item in folder.items()?.into_iter().filter(|item| item.digest() != id) {
        placed.extend(item.proposal().and_then(|it| it.terms.on).map(|place| (item, place)));
    }
    let is_shared = |place: &OnRegister| {
        placed.iter().any(|(_, it)| it.register == place.register && it.vote != on.vote)
    };
    let own_standing = standing(proposed)?;
    refuse_if_void(id, own_standing)?;
    if !matches!(own_standing, None | Some(Standing::Proposed)) {
        // The others have started it, so a latecomer has nothing to refuse, and only tidies up.
        for (other, place) in &placed {
            let was_left = place.vote == on.vote && place.register != on.register;
            if was_left && standing(other)? == Some(Standing::Withdrawn) {
                left.to_remove.push(other.clone());
            } else if was_left && never_started(folder, other, place)? {
                left.to_remove.push(other.clone());
                if !is_shared(place) {
                    left.to_remove.push((*folder.register(place.register)).clone());
                }
            }
        }
        return Ok(left);
    }
    ensure!(
        !folder.is_corrected(id)?,
        "the organiser has corrected round {id:.12}, and no node shows that it has started; approve the correction \
         instead. If the other bodies start this round all the same, you can approve it then"
    );
    for (other, place) in placed.iter().filter(|(_, place)| place.vote == on.vote) {
        let (old, register) = (other.digest(), folder.register(place.register));
        if place.register == on.register {
            refuse_if_held(old, standing(other)?)?;
            continue;
        }
        // A register that never arrived here, or that the operator has removed, cannot be asked.
        let board = match register.state() {
            RoundState::Fetching | RoundState::Removed => continue,
            _ => Board::of(&register.read()?.into())?,
        };
        let standing = board.certain_standing(old)?;
        refuse_if_held(old, standing)?;
        let mut is_dead =
            standing.map_or(!folder.round(RoundId(old)).has_begun(), Standing::is_final);
        if standing.is_some_and(Standing::is_final) {
            board.check_last_candidates(old, form).context(TELL_THE_ORGANISER)?;
        } else {
            board.check_candidates(old, form).context(TELL_THE_ORGANISER)?;
        }
        let withdrawal =
            on.withdrawals().into_iter().find(|act| act.body == Act::Withdraw { id: old });
        if let Some(act) = withdrawal.filter(|_| !is_dead && standing.is_some())
            && board.has_changes()? == Said::Agreed(false)
        {
            left.to_withdraw.push((board, old, act));
            is_dead = true;
        }
        ensure!(
            is_dead,
            "{old:.12}, of the same vote, is in force on another register, so nothing was approved. Tell the organiser, whose \
             folders may be from a backup. To go on with this one, the bodies must abort the other. Only if its board is \
             lost, remove it with `parmix retire --round {old:.12} --remove --unfinished`"
        );
        if other.state() == RoundState::Removed {
            continue;
        }
        left.to_remove.push(other.clone());
        if standing.is_none() && !is_shared(place) {
            left.to_remove.push((*register).clone());
        }
    }
    Ok(left)
}

/// Whether this node still holds a proposal whose board, as the servers say, never started.
fn never_started(folder: &Folder, item: &ItemFolder, on: &OnRegister) -> Result<bool> {
    let register = folder.register(on.register);
    if item.state() == RoundState::Removed
        || matches!(register.state(), RoundState::Fetching | RoundState::Removed)
        || folder.round(RoundId(item.digest())).has_begun()
    {
        return Ok(false);
    }
    Ok(Board::of(&register.read()?.into())?.standing(item.digest())? == Said::NotStarted)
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
