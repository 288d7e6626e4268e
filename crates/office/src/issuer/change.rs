//! Changing the roll for some members, and writing the letters with their new codes.

use std::{
    collections::HashSet,
    iter::{repeat_n, zip},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use parmix_client::Purpose;
use parmix_crypto::Digest;
use parmix_desk::{Ask, Desk, Done, Placing, Refusal, Request};
use parmix_pages::Hosts;
use parmix_protocol::{Reason, RequestId};

use super::{
    add::Destination,
    admission::{self, Item},
    desk::{Counter, Setback, each},
    list::{List, NUMBER_COLUMN},
    note::Note,
    out::{self, Out},
    paper::{self, Pad},
    post,
    record::Edit,
    store::{self, Fitted, Pending},
};
use crate::{
    files,
    log::{self, Act, Authors, Entry, Step, Subject},
    names::{normalised, same},
    output::count,
    table::{Problems, Table, is_blank},
};

pub enum Change {
    Reissue,
    /// With `to`, a move to that constituency, whose codes a later addition gives.
    Revoke {
        to: Option<String>,
    },
    Add(Destination),
    Move(Destination),
    Paper(Pad),
    Resume(Unfinished),
}

/// Requests that were cut short, or had no certain answer.
pub struct Unfinished {
    requests: Vec<Pending>,
    /// How many more wait behind an earlier one for the same member.
    pub waiting: usize,
}

/// One change, for each member at a [`Counter`].
pub struct Order {
    pub change: Change,
    /// An order with the same name is carried out once, however often it is given. A reissue with no name is always new.
    pub name: String,
    /// A new folder for letters with the new codes.
    pub out: Option<PathBuf>,
    pub authors: Authors,
    /// Whether the name is that of a clerk's ticket, which can be declined until the order is written.
    pub is_ticket: bool,
}

pub struct Carried {
    /// One for each member.
    pub outcomes: Vec<Result<Done, Setback>>,
    /// Where the codes' links lead, if they are in no letter and the front is to show them.
    pub hosts: Option<Hosts>,
    /// If this is an error, the changes stand, and resuming them writes the letters.
    pub letters: Result<()>,
    pub answered: Answered,
}

/// The requests that have a certain answer. They can be resumed until the front has handed that over.
#[must_use]
#[derive(Default)]
pub struct Answered(Vec<RequestId>);

impl Answered {
    pub fn finish(self, counter: &Counter) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        counter
            .store()?
            .write(|tables| self.0.iter().try_for_each(|&request| tables.end_request(request)))
    }
}

impl Unfinished {
    /// Makes them the counter's list. None if the store has none.
    pub fn take_up(counter: &mut Counter) -> Result<Option<Self>> {
        let mut requests = counter.store()?.read(|tables| tables.pending())?;
        let (all, mut ids) = (requests.len(), HashSet::new());
        requests.retain(|pending| ids.insert(normalised(&pending.id)));
        let heading = &counter.plan.id_column;
        let table = Table::of_column(
            "the unfinished requests",
            heading,
            requests.iter().map(|pending| &pending.id),
        )?;
        counter.list = List::chunk(table, heading, 0)?;
        Ok((all > 0).then(|| Self { waiting: all - requests.len(), requests }))
    }
}

impl Order {
    /// What it needs a round for. A change to the roll holds in every round.
    pub fn purpose(&self) -> Option<Purpose> {
        match self.change {
            Change::Paper(_) => Some(Purpose::Paper),
            _ => self.out.is_some().then_some(Purpose::Invitation),
        }
    }
}

/// Fails before anything is changed, if the letters could not be written afterwards.
pub async fn carry_out(counter: &mut Counter, order: &Order) -> Result<Carried> {
    let without_letters = |outcomes| Carried {
        outcomes,
        hosts: None,
        letters: Ok(()),
        answered: Answered::default(),
    };
    if let Some(outcomes) = counter.all_in_doubt() {
        return Ok(without_letters(
            outcomes.into_iter().map(|outcome| outcome.map_err(not_begun)).collect(),
        ));
    }
    let requests = requests(counter, order)?;
    // A mark writes nothing to the store and sends no code, so any copy can make one.
    if let Change::Paper(_) = order.change {
        return mark(counter, order, requests).await.map(without_letters);
    }
    let (mut hosts, mut out) = (None, None);
    let made = async {
        if !matches!(order.change, Change::Revoke { .. }) {
            let links = counter.plan.hosts_in_use(&out::undated(counter)?.manifest)?;
            match &order.out {
                Some(name) => out = Some((try_letters(counter, order, name, &links).await?, links)),
                None => hosts = Some(links),
            }
        }
        make(counter, order, requests).await
    };
    let items = match made.await {
        Ok(items) => items,
        Err(error) => {
            let why = unanswered(error)?;
            let unknown = |_| Err(Setback::NotBegun(why.clone()));
            return Ok(without_letters(counter.list.members().iter().map(unknown).collect()));
        }
    };

    let is_answered = |item: &&Item| {
        !item.is_held_back && matches!(item.outcome, Some(Ok(_) | Err(Setback::Refused(_))))
    };
    let answered =
        items.iter().filter(is_answered).map(|item| counter.desk().request_id(&item.request));
    let mut answered = Answered(answered.collect());
    let mut outcomes = outcomes_of(items);
    let has_letters =
        out.is_some() && outcomes.iter().any(|outcome| matches!(outcome, Ok(Done::Code { .. })));
    let letters = write_letters(counter, &outcomes, out, has_letters).await;
    if letters.is_err() {
        answered.0.clear();
        if has_letters {
            outcomes =
                outcomes.into_iter().map(|outcome| outcome.and(Err(Setback::Unwritten))).collect();
        }
    }
    Ok(Carried { outcomes, hosts, letters, answered })
}

/// What the servers said instead of an answer. Any other error is passed on.
fn unanswered(error: anyhow::Error) -> Result<String> {
    match error.downcast_ref() {
        Some(parmix_client::Error::Unavailable { .. }) => Ok(format!(" ({error})")),
        _ => Err(error),
    }
}

fn not_begun(setback: Setback) -> Setback {
    if let Setback::Unknown(why) = setback { Setback::NotBegun(why) } else { setback }
}

fn outcomes_of(items: Vec<Item>) -> Vec<Result<Done, Setback>> {
    let outcome_of = |item: Item| {
        let outcome = item.outcome.unwrap_or(Err(Setback::Unknown(String::new())));
        if item.is_held_back { outcome.map_err(not_begun) } else { outcome }
    };
    items.into_iter().map(outcome_of).collect()
}

fn requests(counter: &Counter, order: &Order) -> Result<Vec<Request>> {
    let for_all = |ask| Vec::from_iter(repeat_n(ask, counter.list.members().len()));
    let asks = match &order.change {
        Change::Resume(unfinished) => {
            return Ok(unfinished.requests.iter().map(Pending::request).collect());
        }
        Change::Reissue if order.name.trim().is_empty() => {
            let name = Digest::of(&*files::random_seed()?).to_string();
            return Ok(counter.requests(&name, for_all(Ask::Reissue)));
        }
        Change::Reissue => for_all(Ask::Reissue),
        Change::Revoke { to: None } => for_all(Ask::Revoke),
        Change::Revoke { to: Some(name) } => {
            let home = counter.constituency_called(name)?;
            for_all(Ask::Move(Placing { home, number: None, other_person: false }))
        }
        Change::Add(destination) => {
            destination.placings(counter)?.into_iter().map(Ask::Add).collect()
        }
        Change::Move(destination) => {
            destination.placings(counter)?.into_iter().map(Ask::Move).collect()
        }
        Change::Paper(pad) => pad.asks(counter)?,
    };
    Ok(counter.requests(&order.name, asks))
}

/// Asks the register about each request. Returns also how many more revocations the issuer may make.
async fn inquire(counter: &Counter, requests: Vec<Request>) -> (Vec<Item>, u32) {
    let desk = counter.desk();
    let found = each(requests, async |request| {
        let findings = counter.findings(&request).await;
        let left = findings.as_ref().map_or(u32::MAX, |findings| findings.revocations_left);
        let (outcome, facts) = match findings {
            Ok(findings) => {
                let outcome = desk.outcome(&request, &findings.facts);
                (outcome.map(|outcome| outcome.map_err(Setback::Refused)), Some(findings.facts))
            }
            Err(setback) => (Some(Err(setback)), None),
        };
        let is_held_back = facts.is_none();
        (
            Item {
                request,
                facts,
                outcome,
                is_held_back,
                given: Vec::new(),
                filed: None,
                replaces: None,
            },
            left,
        )
    });
    let (items, left): (_, Vec<_>) = found.await.into_iter().unzip();
    (items, left.into_iter().min().unwrap_or(u32::MAX))
}

async fn mark(
    counter: &Counter,
    order: &Order,
    requests: Vec<Request>,
) -> Result<Vec<Result<Done, Setback>>> {
    let (mut items, _) = inquire(counter, requests).await;
    admission::withhold(counter, &mut items)?;
    let begun = log_beginnings(counter, order, &items)?;
    let mut ends = send(counter, &mut items, begun).await;
    paper::refuse_others_marks(counter, &mut items, &mut ends)?;
    log::append_outcomes(&counter.plan.folder, &ends);
    Ok(outcomes_of(items))
}

/// Judges each request, writes it to the store, puts that write on the board, and only then signs its change.
async fn make(counter: &mut Counter, order: &Order, requests: Vec<Request>) -> Result<Vec<Item>> {
    let _turn = counter.take_turn(order.is_ticket)?;
    counter.reload_store()?;
    counter.catch_up().await?;
    let (mut items, revocations_left) = inquire(counter, requests).await;
    let edit = Edit::draw()?;
    let fitted = judge(counter, order, &mut items, (revocations_left, edit)).await?;
    let begun = log_beginnings(counter, order, &items)?;
    if !matches!(order.change, Change::Resume(_)) {
        write_requests(counter, order, (&fitted, edit), &mut items).await?;
    }
    let signed = items.iter().filter(|item| item.outcome.is_none());
    let signed = Vec::from_iter(signed.map(|item| counter.desk().request_id(&item.request)));
    if !signed.is_empty() {
        counter
            .store()?
            .write(|tables| signed.iter().try_for_each(|id| tables.note_signing(*id)))?;
    }
    let ends = send(counter, &mut items, begun).await;
    log::append_outcomes(&counter.plan.folder, &ends);
    counter.reload_store()?;
    // A change of bodies may have only the store's copy to go by, so nothing is done until that has it.
    if items.iter().any(|item| matches!(item.outcome, Some(Ok(_)))) {
        let copied = counter.copy_changes().await;
        let copied = copied.context("the changes may be made, but are not on file. Mend this, and run `parmix issuer resume`");
        let why = copied.err().map(unanswered).transpose()?;
        for item in items.iter_mut().filter(|item| matches!(item.outcome, Some(Ok(_)))) {
            let request = counter.desk().request_id(&item.request);
            let is_unfiled = matches!(item.outcome, Some(Ok(Done::Code { .. })))
                && counter.store()?.read(|tables| tables.is_awaiting_board(request))?;
            if is_unfiled || why.is_some() {
                item.outcome = Some(Err(Setback::Unknown(why.clone().unwrap_or_default())));
            }
        }
    }
    Ok(items)
}

/// Writes what the items bring to the store, and puts that write on the board.
async fn write_requests(
    counter: &Counter,
    order: &Order,
    (fitted, edit): (&Fitted, Edit),
    items: &mut [Item],
) -> Result<()> {
    let (store, desk, mut new) = (counter.store()?, counter.desk(), Vec::new());
    let is_written =
        |item: &Item| item.outcome.is_none() || item.filed.is_some() || item.replaces.is_some();
    if !items.iter().any(is_written) {
        return Ok(());
    }
    let mended = items.iter().flat_map(|item| &item.filed).map(|it| it.encoded(&fitted.columns));
    let mended = mended.collect::<Result<Vec<_>>>()?;
    store.write(|tables| {
        if order.is_ticket {
            tables.send_ticket(&order.name)?;
        }
        tables.begin_write(
            desk.issuer(),
            &tables.notes_of(&fitted.columns, &mended, Note::Unknown)?,
        )?;
        tables.hold(edit)?;
        tables.set_headings(&fitted.headings)?;
        tables.put_all(&mended)?;
        for (row, item) in items.iter_mut().enumerate() {
            item.replaces.iter().try_for_each(|_| tables.drop_unfinished(&item.request.id))?;
            let given = (std::mem::take(&mut item.given), &fitted.columns);
            let pending =
                Pending::new(counter.list.given_id(row), &item.request, given, &order.authors);
            if let Some(mut pending) = pending.filter(|_| item.outcome.is_none()) {
                let request = desk.request_id(&item.request);
                let earlier_try = tables.unfinished(&item.request.id)?;
                let is_unsigned = |earlier: &Pending| earlier.is_unsigned;
                // What an earlier request has signed stays a danger until this one is on the board.
                pending.is_unsigned = earlier_try.iter().chain(&item.replaces).all(is_unsigned);
                new.extend(earlier_try.is_none().then_some(request));
                tables.begin_request(request, &pending)?;
            }
        }
        Ok(())
    })?;
    // A reissue in place of another is what anybody would expect.
    let replacing = items.iter().filter(|item| item.request.ask != Ask::Reissue);
    for earlier in replacing.filter_map(|item| item.replaces.as_ref()) {
        counter.plan.folder.say(earlier.dropped("this request takes its place"));
    }
    let Err(error) = counter.require_in_charge().await else { return Ok(()) };
    if crate::Refusal::of(&error) == Some(&crate::Refusal::StaleCopy) {
        // They are refused, so nothing may resume them.
        store.write(|tables| new.iter().try_for_each(|request| tables.end_request(*request)))?;
    }
    let why = unanswered(error)?;
    for item in items.iter_mut().filter(|item| is_written(item)) {
        item.outcome = Some(Err(Setback::Unknown(why.clone())));
    }
    Ok(())
}

/// Gives each item that must not be sent its outcome. Returns the store's columns, with any that an addition brings.
async fn judge(
    counter: &Counter,
    order: &Order,
    items: &mut [Item],
    (revocations_left, edit): (u32, Edit),
) -> Result<Fitted> {
    let store = counter.store()?;
    let ids = List::chunk(
        Table::of_column("", &counter.plan.id_column, [""; 0])?,
        &counter.plan.id_column,
        0,
    )?;
    let fitted = store
        .fit(&counter.plan, if let Change::Add(_) = order.change { &counter.list } else { &ids })?;
    if !matches!(order.change, Change::Resume(_)) {
        admission::settle_unfinished(counter, items)?;
    }
    match &order.change {
        Change::Add(destination) => {
            super::address::require_as_shown(&counter.plan, counter.list.table())?;
            zip(items.iter_mut(), counter.list.table().rows())
                .for_each(|(item, row)| item.given = fitted.given(row));
            admission::withhold_conflicts(counter, items)?;
            admission::place(counter, &fitted, items)?;
            admission::admit(counter, (&fitted, destination, order.is_ticket), items, edit).await?;
        }
        Change::Reissue => {
            admission::withhold(counter, items)?;
            // A code that may have been seen must still be voidable.
            if store.has_lost_writes()? {
                let why = super::import::LOST_WRITES;
                counter.plan.folder.say(format!("Warning: send no new code yet, since {why}."));
            }
        }
        Change::Revoke { to: None } => require_allowance(counter, items, revocations_left),
        Change::Move(_) | Change::Revoke { .. } => {
            admission::withhold(counter, items)?;
            require_allowance(counter, items, revocations_left);
            admission::place(counter, &fitted, items)?;
            items
                .iter_mut()
                .filter(|item| item.outcome.is_some())
                .for_each(|item| item.filed = None);
        }
        Change::Resume(unfinished) => {
            let pending = store.read(|tables| tables.pending())?;
            let open = HashSet::<_>::from_iter(
                pending.iter().map(|pending| counter.desk().request_id(&pending.request())),
            );
            // Another command has taken its place meanwhile.
            for item in items
                .iter_mut()
                .filter(|item| !open.contains(&counter.desk().request_id(&item.request)))
            {
                item.hold_back(Setback::Refused(Refusal::Superseded));
            }
            admission::judge_again(counter, &fitted, &unfinished.requests, items).await?;
        }
        Change::Paper(_) => {}
    }
    Ok(fitted)
}

/// A whole list is refused unless all its revocations fit. Two issuers would spend what is left on different members,
/// and so revoke none.
fn require_allowance(counter: &Counter, items: &mut [Item], left: u32) {
    let unknown = items.iter().filter(|item| item.facts.is_none()).count();
    let wanted = items.iter().filter(|item| item.outcome.is_none()).count();
    if items.len() == 1 || wanted + unknown <= left as usize {
        return;
    }
    counter.plan.folder.say(format!(
        "You have {} left, which is too few, so nobody was revoked or moved. Name fewer members, the same as any other \
         issuer does.",
        count(left as usize, "revocation")
    ));
    for item in items {
        item.hold_back(Setback::Refused(Refusal::Board(Reason::TooManyRevocations)));
    }
}

/// No change is sent before the log has it.
fn log_beginnings(counter: &Counter, order: &Order, items: &[Item]) -> Result<Vec<Entry>> {
    let mut begun = Vec::new();
    for (row, item) in items.iter().enumerate() {
        let authors = match &order.change {
            Change::Resume(unfinished) => {
                unfinished.requests.get(row).map(|pending| &pending.authors)
            }
            _ => None,
        };
        let authors = authors.unwrap_or(&order.authors);
        begun.push(beginning(counter.desk(), authors, counter.list.given_id(row), &item.request)?);
    }
    log::append(&counter.plan.folder, &begun).map(|()| begun)
}

/// Gives each item that has no outcome yet the board's. Returns how each has ended, for the log.
async fn send(counter: &Counter, items: &mut [Item], begun: Vec<Entry>) -> Vec<Entry> {
    let work = each(zip(items, begun), async |(item, begun)| {
        let mut has_receipt = false;
        if item.outcome.is_none() {
            item.outcome = Some(counter.carry(item.request.clone(), &mut has_receipt).await);
        }
        let mut end = begun.then(match item.outcome {
            _ if has_receipt => Step::Done,
            Some(Ok(_)) => Step::Repeated,
            Some(Err(Setback::Refused(_))) => Step::Refused,
            _ => Step::Uncertain,
        });
        if let Some(Ok(Done::HandOut { slot, .. })) = item.outcome {
            end.marked = Some(slot.0);
        }
        end
    });
    work.await
}

fn beginning(desk: &Desk, authors: &Authors, id: &str, request: &Request) -> Result<Entry> {
    let name = log::name_of_request(desk.request_id(request));
    let (act, name) = match request.ask {
        Ask::LookUp { .. } => (Act::LookUp, name),
        Ask::Reissue => (Act::Reissue, name),
        Ask::Revoke => (Act::Revoke, name),
        Ask::Add(_) => (Act::Add, name),
        Ask::Move(_) => (Act::Move, name),
        Ask::Paper { round, stub } => (Act::Paper, log::name_of_mark(round, stub)),
    };
    let mut entry = Entry::new(desk.key(), authors, act, Step::Begun, &Subject::member(id))?;
    entry.change = Some(name);
    Ok(entry)
}

/// Makes sure that the letters can be written, to the addresses on file. Only an addition can bring one of its own.
async fn try_letters(
    counter: &mut Counter,
    order: &Order,
    name: &Path,
    links: &Hosts,
) -> Result<Out> {
    counter.require_current().await?;
    let is_addition = matches!(order.change, Change::Add(_) | Change::Resume(_));
    if is_addition && counter.list.table().headings().len() > 1 {
        return Out::try_out(name, counter, links).await;
    }
    let on_file = counter.store()?.rows_of(&counter.list)?;
    refuse_other_cells(counter, &on_file)?;
    for (at, id) in on_file.ids().into_iter().enumerate() {
        if !is_addition && store::lacks_row(&on_file, at) {
            // Whoever is no member is refused by themselves, and holds up no other row.
            ensure!(
                matches!(counter.standing(id).await, Err(Setback::Refused(_))),
                "nothing is on file for {:?}; nothing was changed, since a new code goes only to the address on file. \
                 File their row with `parmix issuer import`",
                on_file.given_id(at)
            );
        }
    }
    let given = std::mem::replace(&mut counter.list, on_file);
    let tried = Out::try_out(name, counter, links).await;
    counter.list = given;
    tried
}

/// Refuses a list that would have a letter go elsewhere than the same members' rows `on_file` do.
fn refuse_other_cells(counter: &Counter, on_file: &List) -> Result<()> {
    let (plan, table, mut problems) = (&counter.plan, counter.list.table(), Problems::default());
    let not_of_address = [
        &plan.id_column,
        "name",
        NUMBER_COLUMN,
        plan.constituency_column.as_deref().unwrap_or(""),
        "",
    ];
    for (column, heading) in table.headings().iter().enumerate() {
        if not_of_address.iter().any(|other| same(other, heading)) {
            continue;
        }
        let Some(kept) = on_file.table().headings().iter().position(|other| same(other, heading))
        else {
            plan.folder.say(format!(
                "The letters go to the address on file, and leave out the column {heading:?}."
            ));
            continue;
        };
        for (at, (row, filed)) in table.rows().zip(on_file.table().rows()).enumerate() {
            let (cell, kept) = (row.cell(column), filed.cell(kept));
            if !is_blank(cell) && !same(cell, kept) {
                let what = format!(
                    "its {heading} is {cell:?}, and {kept:?} is on file. A code goes only to the address on file, so \
                     change that first, or leave this column out"
                );
                problems.add(|| table.problem(at, what));
            }
        }
    }
    problems.refuse(table.name())
}

async fn write_letters(
    counter: &mut Counter,
    outcomes: &[Result<Done, Setback>],
    out: Option<(Out, Hosts)>,
    has_letters: bool,
) -> Result<()> {
    let changed = outcomes.iter().enumerate().filter(|(_, outcome)| outcome.is_ok());
    let ids = changed.map(|(row, _)| counter.list.given_id(row));
    post::follow_before(out.as_ref().map(|(out, _)| out), &counter.plan.folder, ids).await?;
    // This folder comes last, since the command cannot be run again once it exists.
    let Some((out, links)) = out.filter(|_| has_letters) else { return Ok(()) };
    counter.list = counter.store()?.rows_of(&counter.list)?;
    // The row that an addition has brought may be in conflict with the one on file.
    let (withheld, members) = (counter.store()?.withheld()?, counter.list.members());
    let credential = |row: usize| match outcomes.get(row)? {
        _ if withheld.contains_key(&members.get(row)?.id) => None,
        Ok(Done::Code { credential, .. }) => Some(credential.clone()),
        _ => None,
    };
    post::write_out(out, counter, &links, credential).await
}
