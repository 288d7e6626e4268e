//! Acts that take two people: one asks, and another confirms.
//!
//! Each request is a ticket in the store until it is settled. The ticket names its change on the board, so confirming
//! it again after a crash carries it out once.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use parmix_crypto::Digest;
use parmix_desk::{Ask, Done, Request, Turnout};
use parmix_system::unix_ms;
use serde::{Deserialize, Serialize};

use super::{Outcome, directory::Directory, key, visit};
use crate::{
    Folder, Refusal,
    blocking::block_on,
    files,
    issuer::{
        add::Destination,
        amend::Amendment,
        change::{self, Order},
        desk::{Counter, Setback},
        list::{Chunks, List},
        lookalikes,
        map::Map,
        record,
        store::{self, Store},
    },
    log::{self, Act, Authors, Entry, Step, Subject},
    names,
    plan::Plan,
};

/// Clerks who confirm at once take turns by this, so that only one of them settles a ticket.
const LOCK: &str = ".tickets.lock";
const MAX_SHOWN_ALIKE: usize = 5;

/// A row's cells, by their headings.
pub type Cells = BTreeMap<String, String>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
#[schema(as = DeskChange)]
pub enum Change {
    /// A vote for someone who is not on the roll.
    Add {
        id: String,
        /// Their row, by the list's headings. It must give the constituency, if the roll has them.
        #[schema(value_type = std::collections::BTreeMap<String, String>)]
        cells: Cells,
        /// Any member with a like id, or the same name and address, has been checked to be someone else.
        #[serde(default)]
        other_person: bool,
    },
    Revoke {
        id: String,
    },
    /// A new code, in place of one that is lost or may have been seen.
    Reissue {
        id: String,
    },
    /// New values for some cells of a member's row. Their code stays valid.
    Address {
        id: String,
        #[schema(value_type = std::collections::BTreeMap<String, String>)]
        cells: Cells,
    },
}

/// A request that waits for a second person.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Ticket {
    pub ticket: Digest,
    pub by: String,
    pub at_ms: u64,
    pub change: Change,
    /// The member's row when this was asked, for the second person to compare.
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub before: Cells,
    /// For an addition, the rows on file that may be the same person's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<std::collections::BTreeMap<String, String>>)]
    pub alike: Vec<Cells>,
    /// It was confirmed and sent, and how that ended is not known. It can only be confirmed again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_sent: bool,
}

impl Change {
    pub fn id(&self) -> &str {
        let (Self::Add { id, .. }
        | Self::Revoke { id }
        | Self::Reissue { id }
        | Self::Address { id, .. }) = self;
        id.trim()
    }

    fn cells(&self) -> impl Iterator<Item = (&str, &str)> {
        let cells = if let Self::Add { cells, .. } | Self::Address { cells, .. } = self {
            Some(cells)
        } else {
            None
        };
        cells.into_iter().flatten().map(|(heading, cell)| (heading.as_str(), cell.as_str()))
    }

    fn amendment(&self, authors: Authors, ticket: Option<(String, bool)>) -> Amendment<'_> {
        Amendment { id: self.id(), cells: self.cells().collect(), authors, ticket }
    }

    /// An addition as a list of one row, with the store's headings.
    fn as_list(&self, plan: &Plan, store: &Store) -> Result<List> {
        let (mut row, head) = (store.bare(self.id()).record, store.head());
        for (heading, cell) in self.cells() {
            let column = head.column(heading)?;
            record::check_typed(heading, cell)?;
            ensure!(
                column != store.columns().id
                    || names::normalised(cell) == names::normalised(self.id()),
                "give the same {heading} in the row"
            );
            row.put(column, cell);
        }
        let mut table = head.without_rows();
        table.push_cells((0, 1), row.cells.iter().map(String::as_str))?;
        List::chunk(table, &plan.id_column, 0)
    }
}

fn open(folder: &Folder) -> Result<(Plan, Map, Store)> {
    let (plan, map) = (Plan::read(folder)?, Map::open(folder, &folder.register()?)?);
    let store = Store::open(&plan, &map)?;
    Ok((plan, map, store))
}

/// Notes a request, and changes nothing else. If the very same one waits already, it returns that.
pub fn request(folder: &Folder, directory: &Directory, by: &str, change: Change) -> Result<Ticket> {
    let ((plan, map, store), on_file) = (open(folder)?, directory.member(folder, change.id())?);
    record::check_typed(&plan.id_column, change.id())?;
    List::of_ids([change.id()], &plan.id_column)?;
    let by_heading =
        |cells: Vec<String>| Cells::from_iter(store.head().headings().iter().cloned().zip(cells));
    let mut alike = Vec::new();
    match &change {
        Change::Address { .. } => {
            ensure!(on_file.is_some(), Refusal::NotOnFile);
            change.amendment(Authors::alone(by), None).given(&store)?;
        }
        Change::Add { .. } => {
            let list = change.as_list(&plan, &store)?;
            if let Some(column) = &plan.constituency_column {
                let home = list.column(column)?.and_then(|mut names| names.pop());
                let is_known = home.is_some_and(|name| map.constituency(&name).is_some());
                ensure!(is_known, "give their {column}, spelled as in the members' list");
            }
            let rows =
                Vec::from_iter(list.table().rows().map(|row| record::Record::of(row.cells())));
            let found = lookalikes::compare(&store, store.columns(), &rows)?;
            let others = found.into_iter().flat_map(|likeness| likeness.others);
            alike.extend(others.take(MAX_SHOWN_ALIKE).map(|other| by_heading(other.record.cells)));
        }
        Change::Revoke { .. } | Change::Reissue { .. } => {}
    }
    // Confirming a second reissue would void the code that the first has just sent.
    if let Some(waiting) = tickets(&store)?.into_iter().find(|waiting| waiting.change == change) {
        return Ok(waiting);
    }
    let ticket = Ticket {
        ticket: files::random_digest()?,
        by: by.to_owned(),
        at_ms: unix_ms(),
        change,
        before: on_file.map(|found| by_heading(found.cells)).unwrap_or_default(),
        alike,
        is_sent: false,
    };
    log::append(folder, &[ticket.entry(folder, None, Step::Requested)?])?;
    store.write(|tables| tables.add_ticket(&ticket.ticket.to_string(), &ticket)).map(|()| ticket)
}

/// The requests that wait, oldest first.
pub fn pending(folder: &Folder) -> Result<Vec<Ticket>> {
    tickets(&open(folder)?.2)
}

fn tickets(store: &Store) -> Result<Vec<Ticket>> {
    let tickets = store.read(|tables| tables.tickets())?;
    Ok(tickets.into_iter().map(|(ticket, is_sent)| Ticket { is_sent, ..ticket }).collect())
}

/// Waits until nobody else is settling a request, and keeps the next one waiting.
fn take(folder: &Folder, store: &Store, wanted: Digest) -> Result<(std::fs::File, Ticket)> {
    let turn = store::wait_for_lock(folder, LOCK)?;
    let ticket = tickets(store)?.into_iter().find(|ticket| ticket.ticket == wanted);
    Ok((turn, ticket.ok_or(Refusal::Settled)?))
}

/// Carries out someone else's request. After an uncertain outcome or an error it still waits, to be confirmed again.
/// A new code is not returned: [`resend`](super::resend) sends it.
pub fn confirm(folder: &Folder, by: &str, ticket: Digest) -> Result<Outcome> {
    let (plan, map, store) = open(folder)?;
    let ((_turn, ticket), name) = (take(folder, &store, ticket)?, ticket.to_string());
    ensure!(!names::same(by, &ticket.by), Refusal::SamePerson);
    if ticket.is_of_last_holder(&store)? && !ticket.may_hold(&map, &store)? {
        log::append(folder, &[ticket.entry(folder, Some(by), Step::Refused)?])?;
        store.write(|tables| tables.end_ticket(&name))?;
        let why = "this id has another name than when this was asked for, or another copy of the desk has \
                   added it again, so it may be someone else's now".into();
        return Ok(Outcome::Refused { why });
    }
    let (visit, authors) = (visit(ticket.change.id()), ticket.authors(Some(by)));
    let change = match ticket.change {
        Change::Revoke { .. } => Some(change::Change::Revoke { to: None }),
        Change::Reissue { .. } => Some(change::Change::Reissue),
        Change::Add { other_person, .. } => {
            Some(change::Change::Add(Destination { other_person, ..Destination::default() }))
        }
        Change::Address { .. } => None,
    };
    let outcome = block_on(async {
        let Some(change) = change else {
            let amendment = ticket.change.amendment(authors, Some((name.clone(), ticket.is_sent)));
            return match amendment.apply(&Counter::for_no_round(folder, &visit)?).await {
                Err(error)
                    if matches!(
                        error.downcast_ref(),
                        Some(parmix_client::Error::Unavailable { .. })
                    ) =>
                {
                    Ok(Outcome::Uncertain)
                }
                applied => applied.map(|()| Outcome::Done),
            };
        };
        let order = Order { change, name: name.clone(), out: None, authors, is_ticket: true };
        let mut counter = Counter::open_to_change(folder, &visit, order.purpose()).await?;
        if let Change::Add { .. } = ticket.change {
            counter.list = ticket.change.as_list(&plan, &store)?;
        }
        let mut carried = change::carry_out(&mut counter, &order).await?;
        carried.letters?;
        carried.answered.finish(&counter)?;
        Ok(in_effect(&counter, carried.outcomes.pop().context("a request had no outcome")?).await)
    })?;
    if let Outcome::Refused { why } = &outcome {
        ensure!(
            !ticket.is_unfinished(&store)?,
            "this was sent before, and may yet take effect. It cannot be finished now: {why}"
        );
    }
    if outcome != Outcome::Uncertain {
        store.write(|tables| tables.end_ticket(&name))?;
    }
    Ok(outcome)
}

/// A new code works only once every issuer has filled its slot.
async fn in_effect(counter: &Counter, outcome: Result<Done, Setback>) -> Outcome {
    let has_two_issuers = counter.register.register().file().issuing.issuers.len() > 1;
    if let (Ok(Done::Code { credential, .. }), [member]) = (&outcome, counter.list.members())
        && has_two_issuers
    {
        return match counter.standing(&member.id).await {
            Ok(Done::Found { slot, turnout: Turnout::Entitled }) if slot == credential.member() => {
                Outcome::Done
            }
            Ok(_) => Outcome::HalfAdded,
            Err(_) => Outcome::Uncertain,
        };
    }
    Outcome::of(outcome)
}

/// Drops a request that has not been sent. Whoever asked may do that too.
pub fn decline(folder: &Folder, by: &str, ticket: Digest) -> Result<()> {
    let (_, _, store) = open(folder)?;
    let (_turn, ticket) = take(folder, &store, ticket)?;
    // A server may hold the signed change, and nothing can call it back.
    ensure!(!ticket.is_sent, Refusal::Sent);
    log::append(folder, &[ticket.entry(folder, Some(by), Step::Declined)?])?;
    store.write(|tables| tables.end_ticket(&ticket.ticket.to_string()))
}

impl Ticket {
    /// Whether an earlier try has taken effect, or still can. It is then too late to refuse it.
    fn may_hold(&self, map: &Map, store: &Store) -> Result<bool> {
        let ask = match self.change {
            Change::Revoke { .. } => Ask::Revoke,
            Change::Reissue { .. } => Ask::Reissue,
            Change::Add { .. } | Change::Address { .. } => return Ok(self.is_sent),
        };
        // In this order, since a request stays unfinished until the store's copy of the changes has it.
        let is_unfinished = self.is_unfinished(store)?;
        let (id, name) = (names::normalised(self.change.id()).into(), self.ticket.to_string());
        let request = map.0.request_id(&Request { id, name, ask });
        let changes = store.read(|tables| tables.changes())?;
        let mut stamps = changes.iter().filter_map(|change| change.body.stamp);
        Ok(is_unfinished || stamps.any(|stamp| stamp.request == request))
    }

    /// Whether `parmix issuer resume` would carry it out.
    fn is_unfinished(&self, store: &Store) -> Result<bool> {
        let id = names::normalised(self.change.id());
        let unfinished = store.read(|tables| tables.unfinished(id.as_bytes()))?;
        Ok(unfinished.is_some_and(|it| it.request().name == self.ticket.to_string()))
    }

    /// Whether the member whom it is about has left, and their id may have passed on.
    fn is_of_last_holder(&self, store: &Store) -> Result<bool> {
        let id = names::normalised(self.change.id());
        let Some(filed) = store.read(|tables| tables.filed(id.as_bytes()))? else {
            return Ok(false);
        };
        let is_other = |&column: &usize| {
            let before = store.head().headings().get(column).and_then(|it| self.before.get(it));
            before.is_some_and(|name| name != filed.record.cell(column))
        };
        let is_addition = matches!(self.change, Change::Add { .. });
        let is_renamed = filed.record.has_passed && store.columns().names.iter().any(is_other);
        let is_added_again = matches!(filed.record.doubt, Some(record::Doubt::AddedElsewhere(_)));
        Ok(!is_addition && (is_renamed || is_added_again))
    }

    fn authors(&self, second: Option<&str>) -> Authors {
        Authors { by: self.by.clone(), second: second.map(str::to_owned) }
    }

    fn entry(&self, folder: &Folder, second: Option<&str>, step: Step) -> Result<Entry> {
        let act = match self.change {
            Change::Add { .. } => Act::Add,
            Change::Revoke { .. } => Act::Revoke,
            Change::Reissue { .. } => Act::Reissue,
            Change::Address { .. } => Act::Address,
        };
        let subject = Subject::with_cells(self.change.id(), self.change.cells());
        Entry::new(&key(folder)?, &self.authors(second), act, step, &subject)
    }
}

#[test]
fn the_files_that_a_desk_locks_are_open_for_writing_as_nfs_demands() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::silent(dir.path());
    std::fs::write(folder.path(crate::issuer::map::FILE), "").unwrap();
    let of_letters = crate::issuer::letters::lock(&folder).unwrap().unwrap();
    for locked in [store::wait_for_lock(&folder, LOCK).unwrap(), of_letters] {
        assert!(locked.set_len(0).is_ok());
    }
}
