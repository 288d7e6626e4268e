//! What a proposal means for the other votes of its register, and they for it.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use parmix_api::{
    RoundState,
    register::{Item, RegisterStatus},
};
use parmix_client::FederationClient;
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Stage,
    federation::{Document, Kind, SignedTerms},
    manifest::Times,
    register::{MAX_WAITING, Register, Standing},
};
use parmix_system::unix_ms;

use super::{
    draft::Draft,
    office::{OfVote, Office},
};
use crate::{
    Folder, Refusal,
    blocking::block_on,
    board::{Board, Said, refuse_if_held},
    output::utc,
};

/// Votes may be planned back to back, if the second waits no longer than this. A chair's closing period fits.
const BRIEF_WAIT_MS: u64 = 15_001;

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
        let fate = match (terms.kind, board.standing(id)?.agreed().flatten()) {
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

/// Looks for the same vote on its own board, for a folder that knows of no proposal of its own and so may be from a backup.
/// Fails if one is approved for the same time. Any other gets a warning: a body may well ask its question again, and a
/// board never hears that a proposal is declined.
pub(super) fn twins(draft: &Draft) -> Result<String> {
    let (board, own, mut words) = (Board::of(&draft.register)?, draft.manifest(), String::new());
    for (id, standing) in namesakes(&board, draft)?.unwrap_or_default() {
        let Some(other) = twin(&board, id, standing, draft)? else { continue };
        ensure!(
            !standing.is_pending()
                || other.close_ms <= own.times.open_ms
                || own.times.close_ms <= other.open_ms,
            "nothing was sent. Round {id:.12} has the same title and questions at the same time, so this folder may be \
             from a backup. To correct that round, give `--replaces {id}`. If this is another vote, give it another title"
        );
        words += &second_vote(id);
    }
    Ok(words)
}

/// One vote of a register takes ballots at a time, and does so until its cutoff. Fails if the `draft` or another vote than
/// its own is due after the other's close, and would have to wait for that one's closing period.
pub(super) fn check_closing_periods(office: &Office, draft: &Draft, own: &[OfVote]) -> Result<()> {
    let Document::Round(round) = &draft.document else { return Ok(()) };
    let new = round.manifest().times;
    let keeps_shut = |first: Times, next: Times| {
        first.close_ms <= next.open_ms + 1 && next.open_ms + BRIEF_WAIT_MS < first.cutoff_ms
    };
    for note in office.latest_on(draft.register.id())? {
        let (id, Some(other)) = (note.terms.id, note.times) else { continue };
        if own.iter().any(|it| it.id == id) || !(keeps_shut(other, new) || keeps_shut(new, other)) {
            continue;
        }
        let standing = Board::of(&draft.register)?.standing(id)?.agreed().flatten();
        if standing.is_some_and(|it| it.is_final() || it == Standing::Sealed) {
            continue;
        }
        ensure!(
            !keeps_shut(other, new),
            "nothing was sent. One vote on these letters takes ballots at a time, and round {id:.12} does so until its \
             cutoff, {}. Open this vote no sooner, or correct that one with a shorter closing_period",
            utc(other.cutoff_ms.next_multiple_of(1000))
        );
        bail!(
            "nothing was sent. One vote on these letters takes ballots at a time, and this one would do so until {}, \
             though round {id:.12} opens at {}. Close this vote sooner, or set a shorter closing_period",
            utc(new.cutoff_ms),
            utc(other.open_ms)
        );
    }
    Ok(())
}

/// The rounds with the draft's title, if enough servers agree on them.
fn namesakes(board: &Board, draft: &Draft) -> Result<Option<Vec<(Digest, Standing)>>> {
    let title = Some(&*draft.manifest().title);
    let with_title = |status: &RegisterStatus| {
        let rounds = status.rounds.iter().filter(|item| item.title.as_deref() == title);
        Vec::from_iter(rounds.map(|item| (item.id, item.standing)))
    };
    block_on(async { Ok(board.ask(with_title).await.agreed()) })
}

/// The times of round `id`, if it has the draft's questions and may have a result.
fn twin(board: &Board, id: Digest, standing: Standing, draft: &Draft) -> Result<Option<Times>> {
    if standing.is_final() && standing != Standing::Retired {
        return Ok(None);
    }
    let Ok(client) = block_on(async { Ok(board.0.round(RoundId(id)).await) })? else {
        return Ok(None);
    };
    let other = client.round().manifest();
    Ok((other.form == draft.manifest().form && other.series.is_none()).then_some(other.times))
}

fn second_vote(id: Digest) -> String {
    format!(
        "\nWARNING: round {id:.12} has the same title and questions, and this would be A SECOND VOTE. If this folder is \
         from a backup, say no.\n"
    )
}

/// Fails unless it is certain that the folder's `own` last proposal has no result on the `earlier` register where it was
/// made. An organiser who `insists` on a new register goes ahead without that certainty, and is warned.
pub(super) fn refuse_second_result(
    own: &Draft,
    new: &Draft,
    earlier: &[Arc<Register>],
    insists: bool,
) -> Result<()> {
    let (round, register) = (own.document.id(), &own.register);
    // No node signs a successor that passes over a register on which it has seen a block.
    let is_passed_over = new.register.predecessors().skip(1).any(|id| id == register.id());
    if is_passed_over || earlier.iter().all(|other| other.id() != register.id()) {
        return Ok(());
    }
    match Board::of(register)?.has_held(round)? {
        Some(true) => bail!(Refusal::WasHeld { round }),
        None if !insists => bail!(
            "nothing was sent. Too few servers of register {:.12} answer to show that round {round:.12} has no result \
             there, so this could be A SECOND VOTE. Run this again while they are up. If they are gone, and you are sure \
             that it has none, give --new-register, or write the vote in a new folder",
            register.id()
        ),
        _ => Ok(()),
    }
}

/// What the line's earlier registers hold of a vote. None of it binds a later register, so the organiser must be told.
#[derive(Default)]
pub(super) struct Precedents {
    pub warnings: String,
    /// Whether members may hold paper ballots of it, and so could vote twice.
    pub has_papers: bool,
}

impl Precedents {
    /// Looks on the `earlier` registers for rounds with the title of the `draft`, and for the folder's `own` last proposal.
    /// Fails if the vote of that has a result, or if the draft brings back a candidate who has withdrawn from it.
    pub fn of(
        folder: &Folder,
        draft: &Draft,
        own: Option<&Draft>,
        earlier: &[Arc<Register>],
    ) -> Result<Self> {
        let mut found = Self::default();
        for register in earlier {
            let board = Board::of(register)?;
            let own = own.filter(|own| own.register.id() == register.id());
            let own = own.map(|own| own.document.id());
            let mut rounds = match own {
                Some(id) => board.vote_of(id)?.agreed().unwrap_or_default(),
                None => Vec::new(),
            };
            for &(id, standing) in &rounds {
                // The old nodes leave a round open only once they have given it up.
                refuse_if_held(id, Some(standing).filter(|_| standing != Standing::Open))?;
                board.check_candidates(id, &draft.manifest().form)?;
            }
            let Some(namesakes) = namesakes(&board, draft)? else {
                found.warnings += &format!(
                    "\nWARNING: too few servers answer for the earlier register {:.12}. If this vote has a result there, this \
                     would be A SECOND VOTE. If it was stopped there, count none of its paper ballots.\n",
                    register.id()
                );
                found.has_papers |=
                    own.map_or(Ok(false), |id| may_have_papers(folder, &board, id))?;
                continue;
            };
            rounds.retain(|round| !namesakes.contains(round));
            for (id, standing) in namesakes.into_iter().chain(rounds) {
                // A lost board may have gone further than the nodes that remember it.
                if matches!(standing, Standing::Open | Standing::Sealed | Standing::Retired) {
                    found
                        .warnings
                        .extend(twin(&board, id, standing, draft)?.map(|_| second_vote(id)));
                }
                if standing == Standing::Retired {
                    continue;
                }
                found.has_papers |= may_have_papers(folder, &board, id)?;
                if let Err(error) = board.check_candidates(id, &draft.manifest().form) {
                    found.warnings +=
                        &format!("\nWARNING: in round {id:.12}, of the same title, {error}.\n");
                }
            }
        }
        Ok(found)
    }
}

/// Looks for aborted votes with marks for paper or withdrawals, which a `draft` that follows no round would leave behind.
/// Fails if one has the draft's title, and returns a warning for each other.
pub(super) fn unfinished(folder: &Folder, draft: &Draft) -> Result<String> {
    let (board, mut words) = (Board::of(&draft.register)?, String::new());
    // A board never hears that a proposal is declined, so one that still waits does not count.
    let goes_on = |item: &Item| {
        item.standing.is_pending() || matches!(item.standing, Standing::Sealed | Standing::Retired)
    };
    let left = |status: &RegisterStatus| {
        let is_left = |item: &&Item| {
            item.standing == Standing::Aborted
                && !status.rounds.iter().any(|other| other.vote == item.vote && goes_on(other))
        };
        let left = status.rounds.iter().filter(is_left);
        Vec::from_iter(left.map(|item| (item.id, item.shortlists.is_some())))
    };
    let left = block_on(async { Ok(board.ask(left).await.agreed()) })?.unwrap_or_default();
    // Nodes that have removed a round no longer know its title, so that is asked apart.
    let namesakes = namesakes(&board, draft)?.unwrap_or_default();
    for (id, has_withdrawal) in left {
        if !(has_withdrawal || may_have_papers(folder, &board, id)?) {
            continue;
        }
        let advice = format!(
            "round {id:.12} was aborted, and may have marks for paper or withdrawals. To hold it again, give \
             `--replaces {id}`, or those members could vote twice"
        );
        ensure!(
            !namesakes.contains(&(id, Standing::Aborted)),
            "nothing was sent: {advice}. If this is another vote, give it another title"
        );
        words += &format!("\nWARNING: {advice}.\n");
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

/// Marks do not follow a vote to another register. Whoever holds a paper ballot of the round that it leaves could vote twice.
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
