//! The earlier proposals of a vote, which approving a later one replaces.
//!
//! Between rounds on one register, the board sees to that. A series, or a proposal on another register, is looked up here.

use anyhow::{Context, Result, ensure};
use parmix_crypto::{Digest, RoundId};
use parmix_office::{Refusal, board::refuse_if_void};
use parmix_protocol::{
    ballot::Form,
    federation::{Kind, OnRegister},
    register::{Act, RegisterId, SignedAct, Standing},
    result::{Outcome, RoundResult},
};
use parmix_server::folder::{Folder, ItemFolder, RoundFolder, RoundState};

use super::rounds::on_the_board;
use crate::{
    board::{Board, Said, not_withdrawn, refuse_if_held},
    source::block_on,
};

const TELL_THE_ORGANISER: &str = "nothing was approved. Tell the organiser";

/// What a yes does besides approving.
#[derive(Default)]
pub struct Replaced {
    /// The organiser's withdrawals that are yet to be posted.
    withdrawals: Vec<(Board, Digest, SignedAct)>,
    /// Earlier proposals that can be removed, since they have no record. A register is never among them: its board may
    /// hold votes that no proposal shows.
    pub to_decline: Vec<ItemFolder>,
    /// Earlier proposals on a board that does not say what has become of them.
    pub in_doubt: Vec<Digest>,
    /// Whether the proposal itself has come to its end. It then replaces nothing.
    pub has_ended: bool,
}

impl Replaced {
    /// Fails if the `proposed` round or series should not start, given the others of its vote.
    pub fn by(
        folder: &Folder,
        proposed: &ItemFolder,
        on: &OnRegister,
        form: &Form,
    ) -> Result<Self> {
        let (id, mut replaced) = (proposed.digest(), Self::default());
        let own_standing = block_on(async { Ok(on_the_board(folder, proposed).await) })?;
        refuse_if_void(id, own_standing)?;
        if own_standing.is_some_and(Standing::is_final) {
            return Ok(Self { has_ended: true, ..replaced });
        }
        // A latecomer to what the others have started has nothing to refuse, and only tidies up.
        let is_late = !matches!(own_standing, None | Some(Standing::Proposed));
        ensure!(
            is_late || !folder.is_corrected(id)?,
            "the organiser has corrected round {id:.12}, and no node shows that it has started; approve the correction \
             instead. If the other bodies start this round all the same, you can approve it then"
        );
        if !is_late {
            refuse_second_result(folder, on.vote, on.register).context(TELL_THE_ORGANISER)?;
        }
        let line = folder.register(on.register).read()?.line();
        for other in folder.items()?.into_iter().filter(|item| item.digest() != id) {
            let place = other.proposal().and_then(|proposal| proposal.terms.on);
            let Some(place) = place.filter(|place| place.vote == on.vote) else { continue };
            // A register that never arrived here, or that the operator has removed, cannot be asked.
            let register = folder.register(place.register);
            if matches!(register.state(), RoundState::Fetching | RoundState::Removed) {
                continue;
            }
            let board = Board::of(&register.read()?.into())?;
            let is_same_register = place.register == on.register;
            let are_rounds = (other.kind(), proposed.kind()) == (Kind::Round, Kind::Round);
            // Silence must not pass for a board that has not started, where this yes could put both in force. Only a
            // successor stops the old board, and a removal is the operator's word that a board is gone.
            let is_same_line = board.0.register().line() == line;
            let must_be_certain = !is_late
                && if is_same_register {
                    !are_rounds
                } else {
                    !is_same_line
                        && other.kind() == Kind::Series
                        && other.state() != RoundState::Removed
                        && !board.is_lost()?
                };
            let standing = if must_be_certain {
                board.certain_standing(other.digest())?
            } else if !is_late && !is_same_line {
                board.settled_standing(other.digest())?.agreed().flatten()
            } else {
                board.standing(other.digest())?.agreed().flatten()
            };
            if is_same_register && (are_rounds || is_late) {
                refuse_if_held(other.digest(), standing.filter(|_| !is_late))?;
                continue;
            }
            let has_run = has_run_here(folder, &other)?;
            let mut has_no_record = match standing {
                None | Some(Standing::Proposed) => !has_run,
                Some(standing) => matches!(standing, Standing::Withdrawn | Standing::Void),
            };
            if !is_same_register && is_same_line {
                // The old nodes stop that register before this one starts, so only a result can be in the way.
                let ended = standing.filter(|&standing| standing != Standing::Open);
                refuse_if_held(other.digest(), ended.filter(|_| !is_late))?;
            } else if !is_late {
                board.check_candidates(other.digest(), form).context(TELL_THE_ORGANISER)?;
                has_no_record |= replaced.end(folder, board, &other, standing, on)?;
                if has_run && standing.is_none() && other.state() != RoundState::Removed {
                    replaced.in_doubt.push(other.digest());
                }
            }
            if has_no_record && place.at_ms <= on.at_ms && other.state() != RoundState::Removed {
                replaced.to_decline.push(other);
            }
        }
        Ok(replaced)
    }

    /// Fails if `other` has a result, or is in force and cannot be withdrawn. Returns whether it is withdrawn after a yes.
    fn end(
        &mut self,
        folder: &Folder,
        board: Board,
        other: &ItemFolder,
        standing: Option<Standing>,
        on: &OnRegister,
    ) -> Result<bool> {
        let (id, is_same_register) = (other.digest(), board.0.register().id() == on.register);
        refuse_if_held(id, standing)?;
        ensure!(
            (other.kind(), standing) != (Kind::Series, Some(Standing::Approved)),
            "series {id:.12}, which this replaces, is in force, so nothing was approved. A majority of the servers must \
             first run `parmix end-series --round {id:.12}`"
        );
        if is_same_register && (other.kind(), standing) == (Kind::Series, None) {
            refuse_to_start(&board, other)?;
        }
        let withdrawal = on.withdrawals().into_iter().find(|act| act.body == Act::Withdraw { id });
        let round = folder.round(RoundId(id));
        // The node has that from its own board, or from T + 1 servers' signed news. It may be newer than `standing`.
        if round.is_withdrawn() {
            return Ok(true);
        }
        if other.state() != RoundState::Removed && round.is_key_retired() {
            return require_no_result(&board, id, standing, withdrawal).map(|()| false);
        }
        if standing.is_none_or(Standing::is_final) {
            return Ok(false);
        }
        // A roll that has been changed has letters, which the organiser's folder does not know of.
        let has_letters = !is_same_register && board.has_changes()? == Said::Agreed(true);
        let withdrawal = withdrawal.filter(|_| !has_letters).with_context(|| {
            format!(
                "{id:.12}, of the same vote, is in force{}, so nothing was approved. Tell the organiser, whose folders may \
                 be from a backup. To go on with this one, the bodies must abort the other",
                if is_same_register { "" } else { " on another register" }
            )
        })?;
        self.withdrawals.push((board, id, withdrawal));
        Ok(true)
    }

    /// Posts the withdrawals, before a proposal on the `register` is approved.
    pub fn withdraw(&mut self, register: RegisterId) -> Result<()> {
        for (board, id, act) in &self.withdrawals {
            let is_done = board.withdraw_for(register, *id, act).with_context(|| {
                format!("nothing was approved, since {id:.12}, of the same vote, must be withdrawn first")
            })?;
            if !is_done {
                self.to_decline.retain(|item| item.digest() != *id);
                eprintln!("{}", not_withdrawn(*id));
            }
        }
        Ok(())
    }
}

/// Fails if this node has itself seen `vote` held, on another register than `new`. That board may be gone.
pub(super) fn refuse_second_result(folder: &Folder, vote: Digest, new: RegisterId) -> Result<()> {
    folder.held_elsewhere(vote, new)?.map_or(Ok(()), |round| Err(Refusal::WasHeld { round }.into()))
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

/// A status is unsigned. Where this node has seen a round end, only signatures show that it has no result.
fn require_no_result(
    board: &Board,
    id: Digest,
    standing: Option<Standing>,
    withdrawal: Option<SignedAct>,
) -> Result<()> {
    let unproven = || {
        format!(
            "nothing was approved, since too few servers sign that {id:.12}, of the same vote, ended without a result. If \
             it did, remove it with `parmix retire --round {id:.12} --remove`"
        )
    };
    if let Some(act) = withdrawal.filter(|_| standing == Some(Standing::Withdrawn)) {
        return board.post_withdrawal(id, &act).with_context(unproven);
    }
    let signed = block_on(async { Ok(board.0.round(RoundId(id)).await?.result().await?) });
    let outcome = RoundResult::from_bytes(&signed.with_context(unproven)?)?.outcome;
    ensure!(!matches!(outcome, Outcome::Published { .. }), Refusal::WasHeld { round: id });
    Ok(())
}

/// Whether this node has itself seen the round begin, or a vote of the series.
fn has_run_here(folder: &Folder, item: &ItemFolder) -> Result<bool> {
    if item.kind() == Kind::Round {
        return Ok(folder.round(RoundId(item.digest())).has_begun());
    }
    let series_of = |round: &RoundFolder| round.manifest().ok()?.manifest().series;
    Ok(folder.rounds()?.iter().filter_map(series_of).any(|series| series.id == item.digest()))
}
