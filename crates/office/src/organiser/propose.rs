//! Proposing: makes the roll, the register and the round or series, shows them, and sends them to every node.
//!
//! A second run builds the manifest again, from the same keys and the same moment. If that gives the same bytes,
//! nothing has changed, and the same proposal is sent again. If not, the new round is a correction, which follows the old.

use std::{fs::File, pin::pin, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use parmix_api::RoundState;
use parmix_client::{FederationClient, NodeError};
use parmix_crypto::Digest;
use parmix_pages::Basis;
use parmix_protocol::{
    IssuerId, Round, SignedChange,
    chain::NodeId,
    federation::{Document, Kind, SignedTerms},
    register::{Act, Register, Standing, parse_changes},
};
use parmix_system::unix_ms;
use serde::Serialize;

use super::{
    chair_folder,
    draft::{self, Draft, Unsent},
    explain::{self, Explanation},
    line::{self, Line},
    office::{OfVote, Office, Proposed},
    other_votes::{self, Precedents},
    pages, rerun, withdraw,
};
use crate::{
    Folder, Refusal,
    blocking::block_on,
    board::{Board, Said, not_withdrawn, refuse_if_held},
    files::{RECORD, RESULT, TOTALS},
    issuer::{
        entitlement, letters, map,
        members::Members,
        old_secret,
        roll::{self},
    },
    output::{node_name, node_names},
    plan::{self, Lists, Plan},
};

#[derive(Clone, Copy, Default)]
pub struct Request {
    /// A round from another folder that this one corrects.
    pub replaces: Option<Digest>,
    /// Whether to leave a register that has failed, though its nodes do not say that its board is lost.
    pub new_register: bool,
    /// The answer to [`Refusal::KeysTaken`]: whether to tell the nodes of that proposal, so that they offer new keys.
    pub tell_of_lost: Option<bool>,
}

pub enum Prepared {
    /// The second issuer must get [`HANDOVER_FILE`](roll::HANDOVER_FILE), and give back the roll.
    AwaitsSecondIssuer,
    /// The list has changed since the letters were made, so nothing can be sent.
    ListChanged,
    /// It was proposed before, and can be sent again.
    Unchanged(Box<Ready>),
    New(Box<Proposal>),
}

/// A proposal that waits for the organiser's yes. Dropping it is a no.
pub struct Proposal {
    pub review: Review,
    ready: Ready,
    notes: Vec<Proposed>,
    to_withdraw: Vec<(Board, Digest)>,
}

/// What the organiser must read before saying yes.
#[derive(Serialize)]
pub struct Review {
    pub explanation: Explanation,
    /// The explanation, followed by notes on the letters, the register and what this replaces.
    pub words: String,
    /// Whether a round on another register may have had paper ballots, which must not be counted.
    pub has_papers: bool,
}

/// The folder's own proposal.
pub struct Ready {
    plan: Plan,
    office: Office,
    draft: Draft,
    /// Only a later vote has one.
    line: Option<Line>,
    _turn: Turn,
}

#[derive(Serialize, utoipa::ToSchema)]
pub struct NodeAnswer {
    pub node: NodeId,
    pub name: String,
    pub state: Option<RoundState>,
    /// The state or the failure, as words that follow the name.
    pub said: String,
}

#[derive(Serialize)]
pub struct Sent {
    pub holders: usize,
    /// Whether so many nodes hold it that an honest one passes it on to the rest.
    pub is_spread: bool,
    pub is_approved_by_all: bool,
}

/// The folder's lock. A changed list makes another map. If that is not proposed after all, this puts the register's
/// back, so that the desks go on with it.
struct Turn {
    folder: Folder,
    map_in_use: map::InUse,
    _lock: File,
}

impl Turn {
    fn take(folder: &Folder) -> Result<Self> {
        let _lock = folder.lock()?;
        let map_in_use = map::InUse::keep(folder)?;
        Ok(Self { folder: folder.clone(), map_in_use, _lock })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Err(error) = self.map_in_use.restore(&self.folder) {
            self.folder.say(format!("Warning: {error:#}. Put back a backup of it."));
        }
    }
}

/// Makes the roll and the proposal, and sends neither. The folder is locked until the result is dropped.
pub fn prepare(folder: &Folder, request: &Request) -> Result<Prepared> {
    let &Request { replaces, new_register, tell_of_lost } = request;
    let _turn = Turn::take(folder)?;
    let plan = Plan::read(folder)?;
    let mut office = Office::open(&plan)?;
    office.tell_of_lost = tell_of_lost;
    ensure!(
        plan.register.is_none() || draft::home_register(&plan)?.is_some(),
        "register in {} must name the folder of an earlier vote, from which this version has proposed",
        plan::FILE
    );
    let has_letters = plan.register.is_some() || roll::has_given_letters(folder)?;
    ensure!(
        has_letters || !old_secret::has_confirmed_a_change(folder)?,
        Refusal::ChangedByVersion3
    );
    let fixed_roll = has_letters.then(|| draft::summary(&plan).ok()).flatten();
    plan.refuse_idle_settings(fixed_roll.map(|roll| roll.members()))?;
    // A long list takes minutes to read. What was proposed already is judged by the time of that proposal.
    if Draft::own(folder)?.is_none() {
        plan.times(unix_ms()).with_context(plan::cannot_use)?;
    }
    let list = (!has_letters).then(|| Members::for_new_roll(&plan, IssuerId(0))).transpose()?;
    if let Some(list) = &list
        && !roll::make_as_first(&plan, list)?
    {
        return Ok(Prepared::AwaitsSecondIssuer);
    }
    if has_letters
        && plan.register.is_none()
        && roll::list_has_changed(&plan)?
        && !crate::issuer::import::has_seen_list(&plan)?
    {
        return Ok(Prepared::ListChanged);
    }

    let home = Folder::silent(plan.home());
    let line =
        plan.register.as_ref().map(|_| Line::find(&home, &office, new_register)).transpose()?;
    let vote = office.vote(draft::vote_key(&plan)?, replaces)?;
    let lists = entitlement::lists(&plan, || changes_on_board(&home, line.as_ref()))?;
    let own = match Draft::own(folder)? {
        Some(draft)
            if line.as_ref().map_or(!new_register, |line| line.keeps(&draft.register))
                && stands(&draft, &plan, &lists, &office, &vote)? =>
        {
            let ready = Ready { plan, office, draft, line, _turn }.checked()?;
            return Ok(Prepared::Unchanged(Box::new(ready)));
        }
        own => own,
    };
    plan.check_new_questions(&draft::summary(&plan)?)?;
    let unsent =
        Unsent::new(&plan, &lists, &office, &vote, has_letters, line.as_ref(), new_register)?;
    let mut to_withdraw = check_earlier(&office, &vote, &unsent.draft)?;
    for name in [RECORD, RESULT, TOTALS] {
        ensure!(!folder.has(name)?, Refusal::LeftOver { name });
    }
    let draft = &unsent.draft;
    other_votes::check_closing_periods(&office, draft, &vote)?;
    let earlier_registers = line.as_ref().map(Line::earlier_registers).unwrap_or_default();
    let Precedents { warnings, mut has_papers } =
        Precedents::of(folder, draft, own.as_ref(), &earlier_registers)?;
    if line.as_ref().is_some_and(|line| !line.has_founded(&draft.register)) {
        withdraw::refuse_comeback(&home, draft, &earlier_registers)?;
    }
    if let Some(own) = &own {
        other_votes::refuse_second_result(own, draft, &earlier_registers, new_register)?;
    }
    for earlier in vote.iter().filter(|earlier| earlier.on.register != draft.register.id()) {
        let register = office.register(earlier.on.register)?;
        has_papers |= register.line() != draft.register.line()
            && other_votes::may_have_papers(folder, &Board::of(&register)?, earlier.id)?;
    }
    let mut review = review(&plan, &lists, list.as_ref(), &unsent, vote.last(), has_papers)?;
    if let Some(Line { register, founding: Some(founding), .. }) = &line {
        review.words += &line::differences(register, &draft.register, &founding.changes)?;
    }
    if vote.is_empty() && line.as_ref().is_some_and(|line| line.founding.is_none()) {
        review.words += &other_votes::twins(draft)?;
        review.words += &other_votes::unfinished(folder, draft)?;
    }
    review.words += &warnings;
    if let Some(last) = vote.last()
        && line.is_none()
        && last.on.register != unsent.draft.register.id()
    {
        review.words += &other_votes::stranded(&office, last, &mut to_withdraw)?;
    }
    let ready = Ready { plan, office, draft: unsent.draft, line, _turn }.checked()?;
    Ok(Prepared::New(Box::new(Proposal { review, ready, notes: unsent.notes, to_withdraw })))
}

impl Proposal {
    /// The organiser says yes. It withdraws what this replaces, and makes this the folder's own.
    pub fn accept(mut self) -> Result<Ready> {
        let Ready { plan, office, draft, line, .. } = &mut self.ready;
        for (board, id) in self.to_withdraw {
            let act = Act::Withdraw { id }.sign(board.0.register().id(), &office.key()?);
            if !board.withdraw_for(draft.register.id(), id, &act)? {
                plan.folder.say(not_withdrawn(id));
            }
        }
        // The office comes first, so that whatever is in the vote's folder can be sent.
        self.notes.iter().try_for_each(|note| office.note(note))?;
        if let Some(line) = line {
            line.adopt(&draft.register)?;
        }
        draft.write(&plan.folder)?;
        Ok(self.ready)
    }
}

/// The changes to the roll that the vote's register has, or will begin with. Only a later vote has a `line`.
fn changes_on_board(home: &Folder, line: Option<&Line>) -> Result<Vec<SignedChange>> {
    if let Some(founding) = line.and_then(|line| line.founding.as_ref()) {
        return Ok(parse_changes(&founding.changes)?);
    }
    match line {
        Some(line) => changes_on(&line.register, &line.changes()?),
        None => changes_on(&home.register()?.into(), &[]),
    }
}

/// The changes to the roll on a register's board. One that has not started has only the list that it `inherited`.
pub(super) fn changes_on(register: &Arc<Register>, inherited: &[u8]) -> Result<Vec<SignedChange>> {
    let board = Board::of(register)?;
    if block_on(async { Ok(board.ask(|_| ()).await) })? == Said::NotStarted {
        return Ok(parse_changes(inherited)?);
    }
    block_on(async { Ok(board.0.changes().await?) }).context(
        "nothing was done. An electorate and proxies need the roll as it stands, so run this again when more nodes are up",
    )
}

/// Whether the folder's own proposal is still the one to send.
fn stands(
    own: &Draft,
    plan: &Plan,
    lists: &Lists,
    office: &Office,
    vote: &[OfVote],
) -> Result<bool> {
    use Standing::{Aborted, Ended, Void, Withdrawn};
    let id = own.document.id();
    if vote.last().is_none_or(|last| last.id != id) || !own.is_unchanged(plan, lists, office)? {
        return Ok(false);
    }
    let board = Board::of(&own.register)?;
    let is_over =
        matches!(board.standing(id)?, Said::Agreed(Some(Aborted | Ended | Void | Withdrawn)));
    Ok(!is_over && !board.is_lost()?)
}

/// Fails if the vote cannot be proposed again. Returns the proposals that must be withdrawn first: a board withdraws a
/// round that its correction follows, but knows nothing of a correction on another register, or of a series'.
fn check_earlier(office: &Office, vote: &[OfVote], new: &Draft) -> Result<Vec<(Board, Digest)>> {
    let mut to_withdraw = Vec::new();
    for &OfVote { id, ref on } in vote {
        let board = Board::of(&office.register(on.register)?)?;
        board.check_candidates(id, &new.manifest().form)?;
        let is_round = office.proposed(id)?.terms.kind == Kind::Round;
        if matches!(new.document, Document::Round(_)) {
            rerun::check_window(&board, id, new.manifest())?;
        }
        let is_same_register = on.register == new.register.id();
        if !is_same_register && board.0.register().line() == new.register.line() {
            // Its nodes stop that register before the new one starts, and leave a round open only if they have given it up.
            let standing = board.standing(id)?.agreed().flatten();
            refuse_if_held(id, standing.filter(|&standing| standing != Standing::Open))?;
            continue;
        }
        if is_same_register && is_round && new.manifest().follows.is_some() {
            refuse_if_held(id, board.standing(id)?.agreed().flatten())?;
            continue;
        }
        // If the board is silent now, the withdrawal travels with the new proposal, and `parmix approve` posts it.
        let standing = board.standing(id)?.agreed().flatten();
        refuse_if_held(id, standing)?;
        ensure!(is_round || standing != Some(Standing::Approved), Refusal::SeriesInForce { id });
        // This folder may be a copy from before the letters.
        ensure!(
            is_same_register || board.has_changes()? != Said::Agreed(true),
            Refusal::RollHasChanged { register: on.register }
        );
        if matches!(standing, Some(Standing::Proposed | Standing::Approved)) {
            to_withdraw.push((board, id));
        }
    }
    Ok(to_withdraw)
}

fn review(
    plan: &Plan,
    lists: &Lists,
    list: Option<&Members>,
    Unsent { draft, notes: terms }: &Unsent,
    last: Option<&OfVote>,
    has_papers: bool,
) -> Result<Review> {
    let translations = pages::read_translations(plan, &basis(draft))?;
    let mut notes = pages::warnings(&translations, draft.manifest());
    if let Some(list) = list {
        notes += &letters::preview(plan, list)?;
    }
    for warning in &lists.warnings {
        notes += &format!("\nWarning: {warning}\n");
    }
    notes += &explain::about_register(&draft.register);

    let round = explain::typical_round(&draft.document)?;
    let keys = terms.last().into_iter().flat_map(|own| &own.terms.keys.of_nodes);
    let keyless = round.nodes().zip(keys).filter(|(_, key)| key.is_none());
    let keyless = node_names(&round, keyless.map(|(node, _)| node));
    if !keyless.is_empty() {
        notes += &format!(
            "\nWARNING: no one-time key was to be had of {keyless}, who would count as down. If you can, \
             say no, have their nodes started, and run this again.\n"
        );
    }
    if let Some(OfVote { id, on }) = last {
        let what = draft.document.kind().noun();
        notes += &format!("\nThis replaces {what} {id:.12}. Every body must approve again.\n");
        notes += if on.register == draft.register.id() || plan.register.is_some() {
            "Any letters stay valid, and so does every change to the roll. Those that are out have the old title and times, \
             so once this is approved, tell the members, and make again any that are still to be printed.\n"
        } else {
            "It takes a new register. If any copy of this folder has made letters, they stop working: say no.\n"
        };
        if draft.manifest().follows.is_some() && draft.manifest().issuing.paper > 0 {
            notes += "Members who are marked for paper stay marked. If their papers no longer fit the questions, send them new ones.\n";
            if draft.manifest().electors.is_some() {
                notes += "The paper of a member whom this electorate leaves out is void, and must not be counted.\n";
            }
        }
    }
    let explanation = Explanation::of(&draft.document)?.in_zone(plan.zone());
    Ok(Review { words: format!("{explanation}{notes}"), explanation, has_papers })
}

/// What the pages are built from.
pub fn basis(Draft { register, document }: &Draft) -> Basis {
    match document {
        Document::Round(round) => Basis::of_round(Some(register), round),
        Document::Series(series) => Basis::of_series(Some(register), series),
        Document::Register(_) => unreachable!("a draft is a round or a series"),
    }
}

impl Ready {
    fn checked(self) -> Result<Self> {
        if !self.needs_pages() {
            self.plan.refuse_own_pages()?;
        }
        Ok(self)
    }

    pub fn document(&self) -> &Document {
        &self.draft.document
    }

    pub fn register(&self) -> &Register {
        &self.draft.register
    }

    /// A later vote on the same register uses the first one's.
    pub fn needs_letters(&self) -> bool {
        self.plan.register.is_none()
    }

    /// Pages know the nodes of one register, so a successor needs its own.
    pub fn needs_pages(&self) -> bool {
        self.needs_letters() || self.register().file().previous.is_some()
    }

    /// Sends it to every node. `heard` is told each one's answer as it comes.
    pub fn send(&self, heard: impl FnMut(&NodeAnswer)) -> Result<Sent> {
        if chair_folder::is_needed_by(self.document()) {
            chair_folder::equip(&self.plan.folder, self.register(), self.document())?;
        }
        let changes = self.line.as_ref().map_or(Ok(Vec::new()), Line::changes)?;
        let sent = block_on(send(self, &changes, heard))?;
        if sent.is_spread {
            other_votes::make_room(&self.plan.folder, &self.office, &self.draft)?;
            if let Some(line) = &self.line {
                line.announce()?.into_iter().for_each(|awaited| self.plan.folder.say(awaited));
            }
        }
        Ok(sent)
    }
}

async fn send(
    Ready { plan, office, draft, .. }: &Ready,
    changes: &[u8],
    mut heard: impl FnMut(&NodeAnswer),
) -> Result<Sent> {
    let Draft { register, document } = draft;
    let (id, key, round) = (document.id(), office.key()?, explain::typical_round(document)?);
    let (client, roll) =
        (FederationClient::new(&office.federation)?, draft::open_roll(plan, register)?);
    let sign = |id| anyhow::Ok(SignedTerms::new(office.proposed(id)?.terms, &key));
    let founding = (sign(register.id().0)?, register.file().to_bytes());
    let proposal = (sign(id)?, document.to_bytes());

    let mut answers = pin!(client.propose(&founding, (&roll, changes), &proposal, &key));
    let (mut holders, mut approvals) = (0, 0);
    while let Some((node, answer)) = answers.next().await {
        holders += usize::from(matches!(answer, Ok(RoundState::Proposed | RoundState::Approved)));
        approvals += usize::from(matches!(answer, Ok(RoundState::Approved)));
        heard(&NodeAnswer::new(&round, node, answer));
    }
    Ok(Sent {
        holders,
        is_spread: holders >= register.threshold(),
        is_approved_by_all: approvals == round.manifest().node_count(),
    })
}

impl NodeAnswer {
    pub(super) fn new(round: &Round, node: NodeId, answer: Result<RoundState, NodeError>) -> Self {
        let said = match &answer {
            Ok(RoundState::Fetching) => "has yet to get the roll".into(),
            Ok(RoundState::Proposed) => "has it, and waits for its operator".into(),
            Ok(RoundState::Approved) => "has approved it".into(),
            Ok(RoundState::Retired | RoundState::Removed) => "has retired or removed it".into(),
            Err(error) => error.to_string(),
        };
        Self { node, name: node_name(round, node), state: answer.ok(), said }
    }
}
