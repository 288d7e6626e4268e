//! What approving a proposal means for the other proposals of its vote.
//!
//! On one register the board gives a vote one result, whatever an operator approves. But it links only rounds, and no
//! board sees two registers. So wherever a series or a new register is involved, the earlier proposals must be dead first.

use anyhow::{Context, Result, ensure};
use parmix_crypto::{Digest, RoundId};
use parmix_office::{Refusal, board::refuse_if_void};
use parmix_protocol::{
    ballot::Form,
    federation::{Kind, OnRegister},
    register::{Act, SignedAct, Standing},
    result::{Outcome, RoundResult},
};
use parmix_server::folder::{Folder, ItemFolder, RoundFolder, RoundState};

use super::rounds::on_the_board;
use crate::{
    board::{Board, Said, refuse_if_held},
    source::block_on,
};

pub const TELL_THE_ORGANISER: &str = "nothing was approved. Tell the organiser";

/// The proposals that a vote leaves behind, and that no board withdraws by itself.
#[derive(Default)]
pub struct LeftBehind {
    pub to_withdraw: Vec<(Board, Digest, SignedAct)>,
    /// Earlier rounds and series that have never taken a ballot. A register is never among them: its board may hold
    /// votes that no proposal shows.
    pub to_decline: Vec<ItemFolder>,
    /// Whether the proposal itself has come to its end. It then replaces nothing.
    pub has_ended: bool,
}

/// Refuses a proposal that should not start, given the others of its vote.
pub fn check_vote(
    folder: &Folder,
    proposed: &ItemFolder,
    on: &OnRegister,
    form: &Form,
) -> Result<LeftBehind> {
    let (id, mut left) = (proposed.digest(), LeftBehind::default());
    let own_standing = standing(folder, proposed)?;
    refuse_if_void(id, own_standing)?;
    if own_standing.is_some_and(Standing::is_final) {
        return Ok(LeftBehind { has_ended: true, ..left });
    }
    // A latecomer to what the others have started has nothing to refuse, and only tidies up.
    let is_late = !matches!(own_standing, None | Some(Standing::Proposed));
    ensure!(
        is_late || !folder.is_corrected(id)?,
        "the organiser has corrected round {id:.12}, and no node shows that it has started; approve the correction \
         instead. If the other bodies start this round all the same, you can approve it then"
    );
    // A successor knows of withdrawals only once it has started. A body that joins does not have the old register.
    if let Some(earlier) = on.rerun_of().filter(|_| !is_late)
        && let Some(old) = folder.predecessor_of(&folder.register(on.register).read()?)?
    {
        let board = Board::of(&old.read()?.into())?;
        board.refuse_if_vote_was_held(&[earlier.0]).context(TELL_THE_ORGANISER)?;
        board.check_candidates(earlier.0, form).context(TELL_THE_ORGANISER)?;
    }
    for other in folder.items()?.into_iter().filter(|item| item.digest() != id) {
        let place = other.proposal().and_then(|it| it.terms.on);
        let Some(place) = place.filter(|place| place.vote == on.vote) else { continue };
        let are_rounds = (other.kind(), proposed.kind()) == (Kind::Round, Kind::Round);
        if place.register == on.register && (are_rounds || is_late) {
            if !is_late {
                refuse_if_held(other.digest(), standing(folder, &other)?)?;
            }
            continue;
        }
        // A register that never arrived here, or that the operator has removed, cannot be asked.
        let register = folder.register(place.register);
        let board = match register.state() {
            RoundState::Fetching | RoundState::Removed => continue,
            _ => Board::of(&register.read()?.into())?,
        };
        let has_run = has_run_here(folder, &other)?;
        let never_opened = if is_late {
            let said = board.standing(other.digest())?;
            said == Said::Agreed(Some(Standing::Withdrawn))
                || (said == Said::NotStarted && !has_run)
        } else if place.register != on.register && is_written_off(&board, &other, has_run)? {
            board.check_candidates(other.digest(), form).context(TELL_THE_ORGANISER)?;
            true
        } else {
            left.require_dead(board, &other, has_run, on, form)?
        };
        if never_opened && place.at_ms <= on.at_ms && other.state() != RoundState::Removed {
            left.to_decline.push(other);
        }
    }
    Ok(left)
}

impl LeftBehind {
    /// Fails unless `other` is dead on its `board`, or can be withdrawn there. Returns whether it never opened.
    fn require_dead(
        &mut self,
        board: Board,
        other: &ItemFolder,
        has_run: bool,
        on: &OnRegister,
        form: &Form,
    ) -> Result<bool> {
        let old = other.digest();
        let standing = board.certain_standing(old)?;
        refuse_if_held(old, standing)?;
        ensure!(
            (other.kind(), standing) != (Kind::Series, Some(Standing::Approved)),
            "series {old:.12}, which this replaces, is in force, so nothing was approved. A majority of the servers must \
             first run `parmix end-series --round {old:.12}`"
        );
        let is_same_register = board.0.register().id() == on.register;
        if is_same_register && (other.kind(), standing) == (Kind::Series, None) {
            refuse_to_start(&board, other)?;
        }
        let mut is_dead = standing.map_or(!has_run, Standing::is_final);
        if standing.is_some_and(Standing::is_final) {
            board.check_last_candidates(old, form).context(TELL_THE_ORGANISER)?;
        } else {
            board.check_candidates(old, form).context(TELL_THE_ORGANISER)?;
        }
        let withdrawal =
            on.withdrawals().into_iter().find(|act| act.body == Act::Withdraw { id: old });
        // A status is unsigned. Where this node has seen the round begin, only signatures show that it has no result.
        let needs_proof = has_run && other.kind() == Kind::Round;
        match standing {
            Some(Standing::Aborted) if needs_proof => require_signed_abort(&board, old)?,
            Some(Standing::Void) if needs_proof => is_dead = false,
            Some(_) if needs_proof && !other.is_retired() => is_dead = false,
            _ => {}
        }
        let is_withdrawn = standing == Some(Standing::Withdrawn);
        if let Some(act) =
            withdrawal.filter(|_| standing.is_some() && (!is_dead || (is_withdrawn && needs_proof)))
            && (is_same_register || is_withdrawn || board.has_changes()? == Said::Agreed(false))
        {
            self.to_withdraw.push((board, old, act));
            is_dead = true;
        }
        ensure!(
            is_dead,
            "{old:.12}, of the same vote, is in force{}, so nothing was approved. Tell the organiser, whose \
             folders may be from a backup. To go on with this one, the bodies must abort the other. Only if its board is \
             lost, remove it with `parmix retire --round {old:.12} --remove --unfinished`",
            if is_same_register { "" } else { " on another register" }
        );
        // An aborted round has a record, and the records of a series' votes need its file.
        Ok(!matches!(standing, Some(Standing::Aborted | Standing::Ended)))
    }
}

/// Whether `other` can be left on a board that will never withdraw it. One that was in force takes the operator's own
/// word for that, which is its removal.
fn is_written_off(board: &Board, other: &ItemFolder, has_run: bool) -> Result<bool> {
    let old = other.digest();
    let standing = board.standing(old)?.agreed().flatten();
    refuse_if_held(old, standing)?;
    let is_listed = standing.is_some_and(|it| !it.is_final());
    if !(board.is_lost()? || (is_listed && board.is_deserted()?)) {
        return Ok(false);
    }
    ensure!(
        other.state() == RoundState::Removed || (!has_run && standing != Some(Standing::Approved)),
        "nothing was approved. {old:.12}, of the same vote, is on a board that can make no block. Only if its board is lost \
         or left for good, run `parmix retire --round {old:.12} --remove --unfinished`, and then this again"
    );
    Ok(true)
}

/// Fails if one more node on the board could put a `series` in force, whose approvals have not reached the board yet.
fn refuse_to_start(board: &Board, series: &ItemFolder) -> Result<()> {
    let (id, register) = (series.digest(), board.0.register());
    // A board that has run keeps the approvals that it has heard, even if their servers take them back.
    let is_stopped = block_on(async { Ok(board.ask(|status| status.trouble.is_some()).await) })?;
    ensure!(is_stopped != Said::Agreed(true), Refusal::FateUnknown { id });
    let approvals = board.approvals(id)?;
    // A node that has approved it runs the board already, and is about to take that approval back.
    ensure!(
        series.is_approved()
            || approvals.count(false, register.server_count()) >= register.approvals_needed(),
        "nothing was approved, since this node could start the board with series {id:.12}, which this replaces. The bodies \
         that approved that one must approve this one first, with their nodes running: {}",
        [Some(true), None].map(|answer| approvals.names(answer)).join(" ").trim()
    );
    Ok(())
}

fn require_signed_abort(board: &Board, id: Digest) -> Result<()> {
    let signed = block_on(async { Ok(board.0.round(RoundId(id)).await?.result().await?) });
    let signed = signed.with_context(|| {
        format!(
            "nothing was approved, since too few servers sign that {id:.12}, of the same vote, was aborted. If they have \
             removed it, do so too, with `parmix retire --round {id:.12} --remove`"
        )
    })?;
    let is_published =
        matches!(RoundResult::from_bytes(&signed)?.outcome, Outcome::Published { .. });
    ensure!(!is_published, Refusal::WasHeld { round: id });
    Ok(())
}

fn standing(folder: &Folder, item: &ItemFolder) -> Result<Option<Standing>> {
    block_on(async { Ok(on_the_board(folder, item).await) })
}

/// Whether this node has itself seen the round begin, or a vote of the series. No other server's word outweighs that.
fn has_run_here(folder: &Folder, item: &ItemFolder) -> Result<bool> {
    // To remove it is how an operator says that its board is lost.
    if item.state() == RoundState::Removed {
        return Ok(false);
    }
    if item.kind() == Kind::Round {
        return Ok(folder.round(RoundId(item.digest())).has_begun());
    }
    let series_of = |round: &RoundFolder| round.manifest().ok()?.manifest().series;
    Ok(folder.rounds()?.iter().filter_map(series_of).any(|series| series.id == item.digest()))
}
