//! Acts that take two people: one asks, and another confirms.
//!
//! Each request is a file in `requests/` until it is settled. Its ticket names its change on the board, so confirming
//! it again after a crash carries it out once. An empty file beside it says that the change has been sent.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use parmix_crypto::Digest;
use parmix_desk::{Done, Turnout};
use parmix_server::{
    durable::{create_dir_durably, write_secret},
    unix_ms,
};
use serde::{Deserialize, Serialize};

use super::{Outcome, directory::Directory, key, visit};
use crate::{
    Folder, Refusal,
    blocking::block_on,
    files::{self, REQUESTS},
    issuer::{
        add::Destination,
        amendments::{Amendments, Cells},
        change::{self, Order},
        desk::{Counter, Setback},
        list::List,
        map::Map,
        members, post,
    },
    log::{self, Act, Authors, Entry, Step, Subject},
    names,
    plan::Plan,
    table::is_blank,
};

const MAX_CELL_BYTES: usize = 1000;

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
        /// A member whose id is the same number has been checked to be someone else.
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

    fn cells(&self) -> Option<&Cells> {
        if let Self::Add { cells, .. } | Self::Address { cells, .. } = self {
            Some(cells)
        } else {
            None
        }
    }
}

/// Notes a request, and changes nothing else.
pub fn request(folder: &Folder, directory: &Directory, by: &str, change: Change) -> Result<Ticket> {
    let on_file = directory.member(folder, change.id())?;
    ensure!(on_file.is_some() || !matches!(change, Change::Address { .. }), Refusal::NotOnFile);
    check(folder, directory, &change)?;
    let before = directory
        .headings()
        .iter()
        .cloned()
        .zip(on_file.into_iter().flat_map(|it| it.cells))
        .collect();
    let ticket = Ticket {
        ticket: files::random_digest()?,
        by: by.to_owned(),
        at_ms: unix_ms(),
        change,
        before,
        is_sent: false,
    };
    log::append(folder, &[ticket.entry(folder, None, Step::Requested)?])?;
    let dir = folder.path(REQUESTS);
    let bytes = serde_json::to_vec_pretty(&ticket)?;
    let written = create_dir_durably(&dir)
        .and_then(|()| write_secret(&dir.join(ticket.ticket.to_string()), &bytes));
    written.with_context(|| files::cannot_write(&dir)).map(|()| ticket)
}

fn check(folder: &Folder, directory: &Directory, change: &Change) -> Result<()> {
    let plan = Plan::read(folder)?;
    ensure!(change.id().len() <= MAX_CELL_BYTES, "that id is too long");
    List::of_ids([change.id()], &plan.id_column)?;
    let Some(cells) = change.cells() else { return Ok(()) };
    let mut home = None;
    for (heading, cell) in cells {
        ensure!(
            directory.headings().contains(heading),
            "the members' list has no column {heading:?}"
        );
        ensure!(
            cell.len() <= MAX_CELL_BYTES
                && !cell.contains(|it: char| it.is_control() && it != '\n'),
            "the {heading} is too long, or has a control character; type it again"
        );
        ensure!(
            !names::same(heading, &plan.id_column)
                || names::normalised(cell) == names::normalised(change.id()),
            "a member's {heading} cannot be changed; revoke the old one, and add the new"
        );
        if plan.constituency_column.as_ref().is_some_and(|column| names::same(heading, column)) {
            home = Some(cell);
        }
    }
    if let Change::Address { .. } = change {
        ensure!(!cells.is_empty(), "give the new address");
        ensure!(
            home.is_none(),
            "a change of address leaves a member in their constituency; to move them, run `parmix issuer move`"
        );
    } else if let Some(column) = &plan.constituency_column {
        let map = Map::open(folder, &folder.register()?)?;
        ensure!(
            home.is_some_and(|name| map.constituency(name).is_some()),
            "give their {column}, spelled as in the members' list"
        );
    }
    Ok(())
}

/// The requests that wait, oldest first.
pub fn pending(folder: &Folder) -> Result<Vec<Ticket>> {
    let mut tickets = Vec::new();
    if folder.has(REQUESTS)? {
        for entry in fs::read_dir(folder.path(REQUESTS))? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().parse::<Digest>().is_ok() {
                tickets.extend(read(&entry.path())?);
            }
        }
    }
    tickets.sort_by_key(|ticket| ticket.at_ms);
    Ok(tickets)
}

/// Carries out someone else's request. After an uncertain outcome or an error it still waits, to be confirmed again.
/// A new code is not returned: [`resend`](super::resend) sends it.
pub fn confirm(folder: &Folder, by: &str, ticket: Digest) -> Result<Outcome> {
    let path = folder.path(REQUESTS).join(ticket.to_string());
    let (_turn, ticket) = take(&path)?;
    ensure!(!names::same(by, &ticket.by), Refusal::SamePerson);
    let change = match &ticket.change {
        Change::Revoke { .. } => change::Change::Revoke { to: None },
        Change::Reissue { .. } => change::Change::Reissue,
        Change::Add { cells, other_person, .. } => {
            let column = Plan::read(folder)?.constituency_column;
            let home = column
                .and_then(|column| cells.iter().find(|(heading, _)| names::same(heading, &column)));
            change::Change::Add(Destination {
                constituency: home.map(|(_, name)| name.clone()),
                number: None,
                other_person: *other_person,
                unusual_id: false,
                overwrite: false,
            })
        }
        Change::Address { cells, .. } => {
            let begun = ticket.entry(folder, Some(by), Step::Begun)?;
            log::append(folder, std::slice::from_ref(&begun))?;
            amend(folder, &path, &ticket.change, cells)?;
            log::append_outcomes(folder, &[begun.then(Step::Done)]);
            return settle(&path).map(|()| Outcome::Done);
        }
    };
    let order = Order {
        change,
        name: ticket.ticket.to_string(),
        out: None,
        authors: ticket.authors(Some(by)),
        sign_of_sending: Some(sign_of_sending(&path)),
    };
    let outcome = block_on(async {
        let mut counter =
            Counter::open_to_change(folder, &visit(ticket.change.id()), order.purpose()).await?;
        let mut carried = change::carry_out(&mut counter, &order).await?;
        carried.letters?;
        Ok(in_effect(&counter, carried.outcomes.pop().context("a request had no outcome")?).await)
    })?;
    if let (Outcome::Done | Outcome::HalfAdded, Some(cells)) = (&outcome, ticket.change.cells()) {
        // The form begins empty, so a member who is added again keeps the cells that were left so.
        let mut given = cells.clone();
        given.retain(|_, cell| !is_blank(cell));
        amend(folder, &path, &ticket.change, &given)?;
    }
    if !matches!(outcome, Outcome::Uncertain) {
        settle(&path)?;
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

fn amend(folder: &Folder, request: &Path, change: &Change, cells: &Cells) -> Result<()> {
    let id = change.id();
    let (plan, issuer) = (Plan::read(folder)?, Map::open(folder, &folder.register()?)?.id());
    let listed = members::listed_cells(&plan, issuer, &List::of_ids([id], &plan.id_column)?)?;
    let listed = listed.first().context("a member has no row")?;
    // Whatever can be found wrong is found first, while the request can still be declined.
    Amendments::read(folder)?;
    files::replace(&sign_of_sending(request), b"")?;
    Amendments::update(folder, |amendments| {
        let amendment = amendments.of(id);
        if let Change::Add { .. } = change {
            amendment.pass_to(cells, &plan.id_column, listed);
        }
        cells.iter().for_each(|(heading, cell)| amendment.set(heading, cell, listed));
    })?;
    block_on(post::follow(folder, [id]))
}

/// Drops a request that has not been sent. Whoever asked may do that too.
pub fn decline(folder: &Folder, by: &str, ticket: Digest) -> Result<()> {
    let path = folder.path(REQUESTS).join(ticket.to_string());
    let (_turn, ticket) = take(&path)?;
    // A server may hold the signed change, and nothing can call it back.
    ensure!(!ticket.is_sent, Refusal::Sent);
    log::append(folder, &[ticket.entry(folder, Some(by), Step::Declined)?])?;
    files::destroy(&path)
}

fn sign_of_sending(request: &Path) -> PathBuf {
    request.with_extension("sent")
}

/// The sign goes last, so that no request that was sent is ever without it.
fn settle(request: &Path) -> Result<()> {
    files::destroy(request)?;
    fs::remove_file(sign_of_sending(request)).ok();
    Ok(())
}

/// Waits until nobody else is settling the request, and keeps the next one waiting.
fn take(path: &Path) -> Result<(File, Ticket)> {
    // NFS locks only a file that is open for writing.
    let file = match File::options().write(true).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Err(Refusal::Settled.into()),
        file => file?,
    };
    file.lock()?;
    Ok((file, read(path)?.ok_or(Refusal::Settled)?))
}

/// `None` once it is settled. Its file is overwritten with zeros before it goes.
fn read(path: &Path) -> Result<Option<Ticket>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let ticket = (!bytes.contains(&0)).then(|| serde_json::from_slice(&bytes));
    let damaged = || format!("{} is damaged; remove it, and ask again", path.display());
    let is_sent = files::exists(&sign_of_sending(path))?;
    Ok(ticket.transpose().with_context(damaged)?.map(|ticket| Ticket { is_sent, ..ticket }))
}

impl Ticket {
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
        let cells = self
            .change
            .cells()
            .into_iter()
            .flatten()
            .map(|(heading, cell)| format!("{heading}: {cell}"));
        let subject =
            Subject { id: self.change.id().to_owned(), details: Vec::from_iter(cells).join("; ") };
        Entry::new(&key(folder)?, &self.authors(second), act, step, &subject)
    }
}

#[test]
fn the_files_that_a_desk_locks_are_open_for_writing_as_nfs_demands() {
    let dir = tempfile::tempdir().unwrap();
    let (folder, change) = (Folder::silent(dir.path()), Change::Revoke { id: "3".into() });
    let ticket = Ticket {
        ticket: Digest::of(b""),
        by: "Ann".into(),
        at_ms: 0,
        change,
        before: Cells::new(),
        is_sent: false,
    };
    fs::write(folder.path("request"), serde_json::to_vec(&ticket).unwrap()).unwrap();
    fs::write(folder.path(crate::issuer::map::FILE), "").unwrap();
    let of_letters = crate::issuer::letters::lock(&folder).unwrap().unwrap();
    for locked in [take(&folder.path("request")).unwrap().0, of_letters] {
        assert!(locked.set_len(0).is_ok());
    }
}
