//! What a proposal means for the other votes of its register, and they for it.

use anyhow::{Result, bail, ensure};
use parmix_api::{
    RoundState,
    register::{Item, RegisterStatus},
};
use parmix_client::FederationClient;
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Stage,
    federation::{Kind, SignedTerms},
    register::{MAX_WAITING, Standing},
};
use parmix_server::unix_ms;

use super::{
    draft::Draft,
    office::{OfVote, Office, notes_in},
};
use crate::{
    Folder, Refusal,
    blocking::block_on,
    board::{Board, Said},
    plan::Plan,
};

/// The later votes on the register of the `last` proposal, which a correction leaves without letters. Returns a warning
/// that names them, and adds those that the board holds to `to_withdraw`.
pub(super) fn stranded(
    office: &Office,
    last: &OfVote,
    to_withdraw: &mut Vec<(Board, Digest)>,
) -> Result<String> {
    let (register, mut words) = (office.register(last.on.register)?, String::new());
    for terms in office.proposed_on(register.id())? {
        if terms.on.is_some_and(|on| on.vote == last.on.vote) {
            continue;
        }
        let (id, board) = (terms.id, Board::of(&register)?);
        let fate = match (terms.kind, board.certain_standing(id).unwrap_or(None)) {
            (Kind::Series, Some(Standing::Approved)) => bail!(Refusal::SeriesInForce { id }),
            (_, Some(Standing::Proposed | Standing::Approved)) => {
                to_withdraw.push((board, id));
                "A yes withdraws it"
            }
            (_, Some(standing)) if standing.is_final() => continue,
            _ => "It must not be held there",
        };
        words += &format!(
            "\nWARNING: the later vote {id:.12} is on the old register, which gets no letters. {fate}. Run `parmix propose` \
             in its folder next.\n"
        );
    }
    Ok(words)
}

/// Looks for the same vote on its own board and the `earlier` ones, for a folder that knows of no proposal of its own and
/// so may be from a backup. Fails if one is approved for the same time. Any other gets a warning: a body may well ask its
/// question again, and a board never hears that a proposal is declined.
pub(super) fn twins(draft: &Draft, earlier: &[Board]) -> Result<String> {
    let own = Board::of(&draft.register)?;
    [&own].into_iter().chain(earlier).map(|board| twins_on(board, draft)).collect()
}

fn twins_on(board: &Board, draft: &Draft) -> Result<String> {
    let (own, mut words) = (draft.manifest(), String::new());
    // A roll is handed over only between votes, so two boards never hold theirs at once.
    let is_own_board = board.0.register().id() == draft.register.id();
    let namesakes = |status: &RegisterStatus| {
        let rounds = status.rounds.iter().filter(|it| it.title.as_deref() == Some(&*own.title));
        Vec::from_iter(rounds.map(|it| (it.id, it.standing)))
    };
    for (id, standing) in
        block_on(async { Ok(board.ask(namesakes).await.agreed()) })?.unwrap_or_default()
    {
        if standing.is_final() && standing != Standing::Retired {
            continue;
        }
        let other = block_on(async { Ok(board.0.round(RoundId(id)).await.ok()) })?;
        let Some(other) = other.as_ref().map(|it| it.round().manifest()) else { continue };
        if other.form != own.form || other.series.is_some() {
            continue;
        }
        ensure!(
            !(is_own_board && standing.is_pending())
                || other.times.close_ms <= own.times.open_ms
                || own.times.close_ms <= other.times.open_ms,
            "nothing was sent. Round {id:.12} has the same title and questions at the same time, so this folder may be \
             from a backup. To correct that round, give `--replaces {id}`. If this is another vote, give it another title"
        );
        words += &format!(
            "\nWARNING: round {id:.12} has the same title and questions, and this would be A SECOND VOTE. If this folder \
             is from a backup, say no.\n"
        );
    }
    Ok(words)
}

/// The round `id`, if one of these `boards` has had it. Fails if its vote may have a result there.
pub(super) fn ended_without_result(
    plan: &Plan,
    boards: &[Board],
    id: Digest,
) -> Result<Option<RoundId>> {
    let home = Folder::silent(plan.home());
    let mut notes = [notes_in(plan.folder.dir())?, notes_in(home.dir())?].concat();
    // The first federation's folder knows its later votes too. It may be gone.
    if let Ok(first) = Plan::read(&home) {
        notes.extend(notes_in(&home.path(&first.federation)).unwrap_or_default());
    }
    let noted = notes.into_iter().find(|it| it.terms.id == id);
    let noted_on = noted.and_then(|it| Some(it.terms.on?.register));
    for board in boards {
        // A board that is gone has left its marks to its successor, which takes any id. One with a slip would get none.
        let is_noted = noted_on == Some(board.0.register().id());
        if board.refuse_if_vote_was_held(&[id])?.agreed().map_or(is_noted, |it| !it.is_empty()) {
            return Ok(Some(RoundId(id)));
        }
    }
    Ok(None)
}

/// Fails unless the round `id` of one of the `earlier` boards may be held again as the `draft`. Returns a warning if none
/// of them can say.
pub(super) fn check_rerun(earlier: &[Board], id: Digest, draft: &Draft) -> Result<String> {
    let (mut of_vote, mut is_silent) = (vec![id], false);
    // Oldest first, since a rerun may follow any round that the board before it had of the vote.
    for board in earlier.iter().rev() {
        match board.refuse_if_vote_was_held(&of_vote)?.agreed() {
            Some(rounds) => of_vote.extend(rounds),
            None => is_silent = true,
        }
        // A successor knows of withdrawals only once it has started, and would then throw out a round that all had approved.
        board.check_candidates(id, &draft.manifest().form)?;
    }
    Board::of(&draft.register)?.refuse_if_vote_was_held(&of_vote)?;
    let is_listed = of_vote.len() > 1;
    if is_listed || !is_silent {
        return Ok(String::new());
    }
    Ok(format!(
        "\nWARNING: too few servers answer for the register of round {id:.12}. If that round or a correction of it has a \
         result, this would be A SECOND VOTE.\n"
    ))
}

/// Looks for aborted votes with marks for paper or withdrawals, which a `draft` that follows no round would leave behind.
/// Fails if one has the draft's title, and returns a warning for each other.
pub(super) fn unfinished(folder: &Folder, draft: &Draft, earlier: &[Board]) -> Result<String> {
    let (own, mut followed, mut words) = (Board::of(&draft.register)?, Vec::new(), String::new());
    // A board never hears that a proposal is declined, so one that still waits does not count.
    let goes_on = |it: &Item| {
        it.standing.is_pending() || matches!(it.standing, Standing::Sealed | Standing::Retired)
    };
    // Nodes that have removed a round no longer know its title, so that is asked apart.
    let facts = |status: &RegisterStatus| {
        let is_left = |it: &&Item| {
            it.standing == Standing::Aborted
                && !status.rounds.iter().any(|other| other.vote == it.vote && goes_on(other))
        };
        Vec::from_iter(
            status
                .rounds
                .iter()
                .filter(is_left)
                .map(|it| (it.id, it.vote, it.shortlists.is_some())),
        )
    };
    let follows = |status: &RegisterStatus| {
        Vec::from_iter(status.rounds.iter().filter(|it| goes_on(it)).filter_map(|it| it.follows))
    };
    for board in [&own].into_iter().chain(earlier) {
        let Some(left) = block_on(async { Ok(board.ask(facts).await.agreed()) })? else {
            if board.0.register().id() != draft.register.id() {
                words += &format!(
                    "\nWARNING: too few servers answer for the earlier register {:.12}. If this holds one of its aborted \
                     votes again, give `--replaces` and that round's id, or members with paper could vote twice.\n",
                    board.0.register().id()
                );
            }
            continue;
        };
        for &(id, vote, has_withdrawal) in &left {
            let is_held_again =
                left.iter().any(|it| it.1 == vote && followed.contains(&RoundId(it.0)));
            if is_held_again || !(has_withdrawal || may_have_papers(folder, board, id)?) {
                continue;
            }
            let is_namesake = |status: &RegisterStatus| {
                status
                    .item(id)
                    .is_some_and(|it| it.title.as_deref() == Some(&*draft.manifest().title))
            };
            let advice = format!(
                "round {id:.12} was aborted, and may have marks for paper or withdrawals. To hold it again, give \
                 `--replaces {id}`, or those members could vote twice"
            );
            ensure!(
                block_on(async { Ok(board.ask(is_namesake).await.agreed()) })? != Some(true),
                "nothing was sent: {advice}. If this is another vote, give it another title"
            );
            words += &format!("\nWARNING: {advice}.\n");
        }
        followed
            .extend(block_on(async { Ok(board.ask(follows).await.agreed()) })?.unwrap_or_default());
    }
    Ok(words)
}

/// A board holds few proposals that wait, and never hears that one is declined. If it has no room for the `draft`, this
/// withdraws those that too many servers have removed for them ever to be approved.
pub(super) fn make_room(folder: &Folder, office: &Office, draft: &Draft) -> Result<()> {
    let (board, key) = (Board::of(&draft.register)?, office.key()?);
    let own = [Some(draft.document.id()), draft.manifest().follows.map(|id| id.0)];
    let others = |status: &RegisterStatus| {
        let waiting = status
            .rounds
            .iter()
            .chain(&status.series)
            .filter(|it| it.standing == Standing::Proposed);
        Vec::from_iter(waiting.map(|it| it.id).filter(|&id| !own.contains(&Some(id))))
    };
    let waiting = block_on(async { Ok(board.ask(others).await.agreed()) })?.unwrap_or_default();
    if waiting.len() < MAX_WAITING {
        return Ok(());
    }
    let (client, mut kept) = (FederationClient::new(&office.federation)?, Vec::new());
    for id in waiting {
        let mut answers = Vec::new();
        if let Ok(proposed) = office.proposed(id) {
            let terms = SignedTerms::new(proposed.terms, &key);
            answers = block_on(async { Ok(client.mention(&terms, &key).await) })?;
        }
        answers.truncate(draft.register.server_count());
        answers.retain(|it| matches!(it, Ok(RoundState::Removed | RoundState::Retired)));
        if answers.len() >= draft.register.threshold() {
            board.withdraw(id, &key)?;
            folder.say(format!(
                "Withdrew {id:.12}, which the bodies have declined, to make room on the board."
            ));
        } else {
            kept.push(format!("{id:.12}"));
        }
    }
    if kept.len() >= MAX_WAITING {
        folder.say(format!(
            "WARNING: THE BOARD HAS NO ROOM FOR THIS, since {} wait there. Have the bodies approve or decline one, and then \
             propose this again.",
            kept.join(", ")
        ));
    }
    Ok(())
}

/// Marks do not follow a vote to a register of another line. Whoever holds a paper ballot of the round that it leaves could vote twice.
pub(super) fn may_have_papers(folder: &Folder, board: &Board, id: Digest) -> Result<bool> {
    let own = Draft::own(folder)?.filter(|own| own.document.id() == id);
    let took_paper = own.is_none_or(|own| own.manifest().issuing.paper > 0);
    let has_marks = async {
        let client = board.0.round(RoundId(id)).await?;
        if client.round().manifest().issuing.paper == 0 {
            return Ok(false);
        }
        let Ok(status) = client.overview().await else { return Ok(true) };
        let has_changes = status.roll_changes.iter().any(|&made| made > 0);
        if !has_changes || status.stage != Stage::Aborted {
            return Ok(has_changes);
        }
        // The status counts additions and revocations too. Only a round that has closed can show that it has no mark.
        let stretches = client.turnout(|_| ()).await;
        Ok(!stretches.is_ok_and(|all| all.iter().all(|it| it.is_closed && it.marks.is_empty())))
    };
    Ok(match board.standing(id)? {
        Said::Agreed(None | Some(Standing::Proposed | Standing::Void)) => false,
        Said::Agreed(Some(_)) => block_on(has_marks).unwrap_or(took_paper),
        // A board that was lost looks like one that never started. None takes a mark before it has begun.
        Said::NotStarted | Said::Unknown => {
            took_paper && unix_ms() >= board.0.register().file().begin_by_ms
        }
    })
}
