//! What is under way, and the store's copy of the register's changes.
//!
//! A request is written before its change is signed. Once the change is in the copy, the request is on the board, and
//! the same transaction files its row. It is deleted when its answer has been handed over.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use parmix_crypto::MemberId;
use parmix_desk::{Ask, Placing, Request};
use parmix_protocol::{
    IssuerId, RequestId, SignedChange, constituency::ConstituencyId, register::RegisterId,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::Tables;
use crate::{
    Refusal,
    issuer::record::{Columns, Given},
    log::Authors,
    names::normalised,
};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    Reissue,
    Revoke,
    Add,
    Move,
}

/// A request that is not finished, with all that it takes to finish it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pending {
    /// As it was given.
    pub id: String,
    pub kind: Kind,
    name: String,
    home: u16,
    number: Option<u32>,
    other_person: bool,
    /// What to file once it is on the board.
    pub given: Given,
    /// The columns of the name, among which the request may have brought new ones.
    names: Vec<usize>,
    pub authors: Authors,
    #[serde(skip)]
    pub is_on_board: bool,
}

impl Pending {
    /// None for a request that changes no register.
    pub fn new(
        id: &str,
        request: &Request,
        (given, columns): (Given, &Columns),
        authors: &Authors,
    ) -> Option<Self> {
        let (kind, placing) = match request.ask {
            Ask::Reissue => (Kind::Reissue, None),
            Ask::Revoke => (Kind::Revoke, None),
            Ask::Add(placing) => (Kind::Add, Some(placing)),
            Ask::Move(placing) => (Kind::Move, Some(placing)),
            Ask::LookUp { .. } | Ask::Paper { .. } => return None,
        };
        Some(Self {
            id: id.to_owned(),
            kind,
            name: request.name.clone(),
            home: placing.map_or(0, |placing| placing.home.0),
            number: placing.and_then(|placing| Some(placing.number?.0)),
            other_person: placing.is_some_and(|placing| placing.other_person),
            given,
            names: columns.names.clone(),
            authors: authors.clone(),
            is_on_board: false,
        })
    }

    pub fn request(&self) -> Request {
        let placing = Placing {
            home: ConstituencyId(self.home),
            number: self.number.map(MemberId),
            other_person: self.other_person,
        };
        let ask = match self.kind {
            Kind::Reissue => Ask::Reissue,
            Kind::Revoke => Ask::Revoke,
            Kind::Add => Ask::Add(placing),
            Kind::Move => Ask::Move(placing),
        };
        Request { id: normalised(&self.id).into(), name: self.name.clone(), ask }
    }
}

fn read_pending(row: &rusqlite::Row<'_>) -> Result<Pending> {
    Ok(Pending { is_on_board: row.get(0)?, ..serde_json::from_str(row.get_ref(1)?.as_str()?)? })
}

fn read_change(row: &rusqlite::Row<'_>) -> Result<SignedChange> {
    Ok(borsh::from_slice(row.get_ref(0)?.as_blob()?)?)
}

fn request_of(change: &SignedChange, issuer: IssuerId) -> Option<RequestId> {
    change.body.stamp.filter(|_| change.body.issuer == issuer).map(|stamp| stamp.request)
}

impl Tables<'_> {
    /// Oldest first.
    pub fn pending(&self) -> Result<Vec<Pending>> {
        self.all("SELECT is_on_board, pending FROM requests ORDER BY rowid", (), read_pending)
    }

    pub fn begin_request(&self, request: RequestId, pending: &Pending) -> Result<()> {
        let id = normalised(&pending.id);
        // Finishing an earlier reissue would void the code that this request gives.
        if pending.kind != Kind::Revoke {
            self.run(
                "DELETE FROM requests WHERE id = ? AND NOT is_on_board AND pending ->> 'kind' = 'reissue'",
                [&id],
            )?;
        }
        let values = (request, id, serde_json::to_string(pending)?);
        self.run("REPLACE INTO requests VALUES (?, ?, FALSE, ?)", values).map(drop)
    }

    pub fn end_request(&self, request: RequestId) -> Result<()> {
        self.run("DELETE FROM requests WHERE request = ?", [request]).map(drop)
    }

    /// The register's changes in order, as far as this store has seen them.
    pub fn changes(&self) -> Result<Vec<SignedChange>> {
        self.all("SELECT entry FROM changes ORDER BY position", (), read_change)
    }

    /// How many of this register's changes the store has.
    pub fn changes_known(&self, register: RegisterId) -> Result<usize> {
        if self.fact("register")? != Some(register) {
            return Ok(0);
        }
        let query = "SELECT coalesce(max(position) + 1, 0) FROM changes";
        Ok(self.all(query, (), |row| Ok(row.get::<_, i64>(0)? as usize))?.pop().unwrap_or_default())
    }

    /// Takes a register's changes from position `first` on. If it is a new register, the `issuer` owes it each of its
    /// changes that it lacks. Returns the ids that have passed to someone of another name.
    pub fn take_changes(
        &self,
        (register, issuer): (RegisterId, IssuerId),
        first: usize,
        changes: &[SignedChange],
    ) -> Result<Vec<String>> {
        if self.fact("register")? != Some(register) {
            for change in self.changes()?.iter().filter(|change| change.body.issuer == issuer) {
                self.run("INSERT OR IGNORE INTO owed VALUES (?)", [&change.to_entry()[..]])?;
            }
            self.run("DELETE FROM changes", ())?;
            self.set_fact("register", &register)?;
        }
        self.raise_version()?;
        let (mut made, mut passed) = (HashSet::new(), Vec::new());
        for (change, position) in changes.iter().zip(first as i64..) {
            self.run(
                "INSERT OR IGNORE INTO changes VALUES (?, ?)",
                (position, &change.to_entry()[..]),
            )?;
            if let Some(request) = request_of(change, issuer) {
                made.insert(request);
                passed.extend(self.note_on_board(request)?);
            }
        }
        for change in self.owed()? {
            if request_of(&change, issuer).is_some_and(|request| made.contains(&request)) {
                self.drop_owed(&change)?;
            }
        }
        Ok(passed)
    }

    /// Files the row of a request that the board has carried out. Returns its id if that has passed to someone else.
    fn note_on_board(&self, request: RequestId) -> Result<Option<String>> {
        let query =
            "SELECT is_on_board, pending FROM requests WHERE request = ? AND NOT is_on_board";
        let Some(pending) = self.all(query, [request], read_pending)?.pop() else {
            return Ok(None);
        };
        let id = normalised(&pending.id);
        // Any code that an earlier request has not handed over is void now.
        self.run("DELETE FROM requests WHERE id = ? AND is_on_board", [&id])?;
        self.run("UPDATE requests SET is_on_board = TRUE WHERE request = ?", [request])?;
        if !matches!(pending.kind, Kind::Add | Kind::Move) {
            return Ok(None);
        }
        // The board can take no rival addition any more.
        self.run(
            "DELETE FROM requests WHERE id = ? AND NOT is_on_board AND pending ->> 'kind' = 'add'",
            [&id],
        )?;
        let mut filed = match (self.filed(id.as_bytes())?, pending.kind) {
            (Some(filed), _) => filed,
            (None, Kind::Add) => self.store.bare(&pending.id),
            (None, _) => return Ok(None),
        };
        let columns = Columns { names: pending.names, ..self.store.columns.clone() };
        let has_passed = filed.record.admit(&columns, &pending.given);
        self.put(&filed)?;
        Ok(has_passed.then_some(pending.id))
    }

    pub fn is_awaiting_board(&self, request: RequestId) -> Result<bool> {
        let query = "SELECT 1 FROM requests WHERE request = ? AND NOT is_on_board";
        Ok(!self.all(query, [request], |_| Ok(()))?.is_empty())
    }

    /// This issuer's changes that an earlier register took and the present one lacks, in order.
    pub fn owed(&self) -> Result<Vec<SignedChange>> {
        self.all("SELECT entry FROM owed ORDER BY rowid", (), read_change)
    }

    pub fn drop_owed(&self, change: &SignedChange) -> Result<()> {
        self.run("DELETE FROM owed WHERE entry = ?", [&change.to_entry()[..]]).map(drop)
    }

    /// Oldest first, each with whether it has been sent.
    pub fn tickets<T: DeserializeOwned>(&self) -> Result<Vec<(T, bool)>> {
        self.all("SELECT ticket, is_sent FROM tickets ORDER BY rowid", (), |row| {
            Ok((serde_json::from_str(row.get_ref(0)?.as_str()?)?, row.get(1)?))
        })
    }

    pub fn add_ticket(&self, name: &str, ticket: &impl Serialize) -> Result<()> {
        self.run("INSERT INTO tickets VALUES (?, FALSE, ?)", (name, serde_json::to_string(ticket)?))
            .map(drop)
    }

    /// From here on the ticket cannot be declined.
    pub fn send_ticket(&self, name: &str) -> Result<()> {
        ensure!(
            self.run("UPDATE tickets SET is_sent = TRUE WHERE name = ?", [name])? > 0,
            Refusal::Settled
        );
        Ok(())
    }

    pub fn end_ticket(&self, name: &str) -> Result<()> {
        self.run("DELETE FROM tickets WHERE name = ?", [name]).map(drop)
    }
}
