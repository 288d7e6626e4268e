//! What is under way, and the store's copy of the register's changes.
//!
//! A request is written before its change is signed. Once the change is in the copy, the request is on the board, and
//! the same transaction files its row. It is deleted when its answer has been handed over.
//!
//! A member has at most one request that is not on the board. It ends when any other change to that member gets there.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use parmix_client::printable;
use parmix_crypto::{Digest, MemberId};
use parmix_desk::{Ask, Desk, Placing, Request};
use parmix_protocol::{
    Action, IssuerId, Pseudonym, RequestId, SignedChange, constituency::ConstituencyId,
    register::RegisterId,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::Tables;
use crate::{
    Refusal,
    issuer::record::{Columns, Doubt, Edit, Given},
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

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Reissue => "reissue",
            Self::Revoke => "revocation",
            Self::Add => "addition",
            Self::Move => "move",
        }
    }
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
    pub other_person: bool,
    /// What to file once it is on the board.
    pub given: Given,
    /// The columns of the name and of the address, among which the request may have brought new ones.
    names: Vec<usize>,
    #[serde(default)]
    postal: Vec<usize>,
    pub authors: Authors,
    /// Whether its change has never been signed, so that no server can have it.
    #[serde(default)]
    pub is_unsigned: bool,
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
            postal: columns.postal.clone(),
            authors: authors.clone(),
            is_unsigned: true,
            is_on_board: false,
        })
    }

    /// What to say when it is dropped, for the reason `why`.
    pub fn dropped(&self, why: &str) -> String {
        let id = printable(&self.id);
        format!("Warning: the unfinished {} of {id} is dropped, since {why}.", self.kind.name())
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

/// Whom a change adds again. That looks like a move within one constituency if only the other issuer had revoked them.
fn returning(desk: &Desk, change: &SignedChange) -> Option<Pseudonym> {
    let (origin, (slot, pseudonym)) = change.body.origin().zip(change.body.arrival())?;
    let is_move = matches!(change.body.action, Action::Move { .. })
        && desk.constituency_of(origin) != desk.constituency_of(slot);
    (!is_move).then_some(pseudonym)
}

impl Tables<'_> {
    /// Oldest first.
    pub fn pending(&self) -> Result<Vec<Pending>> {
        self.all("SELECT is_on_board, pending FROM requests ORDER BY rowid", (), read_pending)
    }

    /// The request for the member with this normalised id that is not on the board.
    pub fn unfinished(&self, id: &[u8]) -> Result<Option<Pending>> {
        let query = "SELECT is_on_board, pending FROM requests WHERE id = ? AND NOT is_on_board";
        Ok(self.all(query, [str::from_utf8(id)?], read_pending)?.pop())
    }

    /// It takes the place of the member's unfinished request.
    pub fn begin_request(&self, request: RequestId, pending: &Pending) -> Result<()> {
        let id = normalised(&pending.id);
        self.drop_unfinished(id.as_bytes())?;
        let values = (request, id, serde_json::to_string(pending)?);
        self.run("REPLACE INTO requests VALUES (?, ?, FALSE, ?)", values).map(drop)
    }

    /// From here on a server may have the request's change.
    pub fn note_signing(&self, request: RequestId) -> Result<()> {
        let statement = "UPDATE requests SET pending = json_set(pending, '$.is_unsigned', json('false')) WHERE request = ?";
        self.run(statement, [request]).map(drop)
    }

    pub fn drop_unfinished(&self, id: &[u8]) -> Result<()> {
        let statement = "DELETE FROM requests WHERE id = ? AND NOT is_on_board";
        self.run(statement, [str::from_utf8(id)?]).map(drop)
    }

    /// For a copy that has missed writes, any of which may have overtaken a request. Returns what to say.
    pub fn drop_all_unfinished(&self) -> Result<Vec<String>> {
        let why = "another copy has worked meanwhile. Look that member up, and ask again if it is still needed";
        let unfinished = self.pending()?.into_iter().filter(|pending| !pending.is_on_board);
        let warnings = Vec::from_iter(unfinished.map(|pending| pending.dropped(why)));
        self.run("DELETE FROM requests WHERE NOT is_on_board", ()).map(|_| warnings)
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

    /// Takes a register's changes from position `first` on. If it is a new register, the `desk` owes it each of its
    /// changes that it lacks. Returns what the person at the desk must hear.
    pub fn take_changes(
        &self,
        (register, desk): (RegisterId, &Desk),
        first: usize,
        changes: &[SignedChange],
    ) -> Result<Vec<String>> {
        let issuer = desk.issuer().id();
        // A desk of 0.5.0 has rows for its changes, and no note of which they were.
        let is_first_copy = self.fact::<RegisterId>("register")?.is_none()
            && self.fact::<Digest>("amendments")?.is_some();
        if self.fact("register")? != Some(register) {
            for change in self.changes()?.iter().filter(|change| change.body.issuer == issuer) {
                self.run("INSERT OR IGNORE INTO owed VALUES (?)", [&change.to_entry()[..]])?;
            }
            self.run("DELETE FROM changes", ())?;
            self.set_fact("register", &register)?;
        }
        self.raise_version()?;
        let (mut made, mut warnings, mut returns) = (HashSet::new(), Vec::new(), HashMap::new());
        let owed =
            HashSet::<_>::from_iter(self.owed()?.iter().filter_map(|it| request_of(it, issuer)));
        for (change, position) in changes.iter().zip(first as i64..) {
            let values = (position, &change.to_entry()[..]);
            let is_new = self.run("INSERT OR IGNORE INTO changes VALUES (?, ?)", values)? > 0;
            let Some(request) = request_of(change, issuer) else { continue };
            made.insert(request);
            let edit = Edit::of_request(request);
            let is_held = self.holds(edit)?;
            if self.note_on_board(request, &mut warnings)? || is_first_copy {
                self.hold(edit)?;
            } else if is_new && !owed.contains(&request) {
                self.drop_overtaken(desk, request, &mut warnings)?;
                if let Some(pseudonym) = returning(desk, change).filter(|_| !is_held) {
                    returns.insert(pseudonym, request);
                }
            }
        }
        for change in self.owed()? {
            if request_of(&change, issuer).is_some_and(|request| made.contains(&request)) {
                self.drop_owed(&change)?;
            }
        }
        if !returns.is_empty() {
            self.doubt_rows(desk, &returns, &mut warnings)?;
        }
        Ok(warnings)
    }

    /// Another copy has added these ids again, each by this request. The rows on file may be their last holders'.
    fn doubt_rows(
        &self,
        desk: &Desk,
        returns: &HashMap<Pseudonym, RequestId>,
        warnings: &mut Vec<String>,
    ) -> Result<()> {
        let request_for = |id: &[u8]| {
            let mut requests = desk.pseudonyms(id).into_iter().filter_map(|it| returns.get(&it));
            requests.find(|request| desk.is_about(**request, id)).copied()
        };
        for (request, mut filed) in self.search(request_for)? {
            let doubt = Doubt::AddedElsewhere(Edit::of_request(request));
            let id = printable(filed.record.cell(self.store.columns.id));
            warnings.push(format!("Warning: {id} is sent no code, since {doubt}."));
            filed.record.doubt = Some(doubt);
            self.put(&filed)?;
        }
        Ok(())
    }

    /// Ends the unfinished request of the member whom this other one was about.
    fn drop_overtaken(
        &self,
        desk: &Desk,
        other: RequestId,
        warnings: &mut Vec<String>,
    ) -> Result<()> {
        let query = "SELECT id FROM requests WHERE NOT is_on_board";
        for id in self.all(query, (), |row| Ok(row.get::<_, String>(0)?))? {
            if desk.is_about(other, id.as_bytes()) {
                let why = "another change to that member has been made";
                warnings
                    .extend(self.unfinished(id.as_bytes())?.map(|pending| pending.dropped(why)));
                self.drop_unfinished(id.as_bytes())?;
            }
        }
        Ok(())
    }

    /// Files the row of a request that the board has carried out. Returns false if the store was not waiting for it.
    fn note_on_board(&self, request: RequestId, warnings: &mut Vec<String>) -> Result<bool> {
        let query =
            "SELECT is_on_board, pending FROM requests WHERE request = ? AND NOT is_on_board";
        let Some(pending) = self.all(query, [request], read_pending)?.pop() else {
            return Ok(false);
        };
        let (id, edit) = (normalised(&pending.id), Edit::of_request(request));
        // Any code that an earlier request has not handed over is void now.
        self.run("DELETE FROM requests WHERE id = ? AND is_on_board", [&id])?;
        self.run("UPDATE requests SET is_on_board = TRUE WHERE request = ?", [request])?;
        let columns =
            Columns { names: pending.names, postal: pending.postal, ..self.store.columns.clone() };
        match (self.filed(id.as_bytes())?, pending.kind) {
            (filed, Kind::Add) => {
                let mut filed = filed.unwrap_or_else(|| self.store.bare(&pending.id));
                let id = printable(&pending.id);
                if filed.admit(&columns, &pending.given, edit) {
                    warnings.push(format!(
                        "Warning: {id} was on file under another name, so nothing of that row is kept."
                    ));
                }
                self.put(&filed)?;
                warnings.extend(
                    self.objection(&filed.record)?
                        .map(|why| format!("Warning: send {id} no code yet, since {why}.")),
                );
            }
            (Some(mut filed), Kind::Move) => {
                filed.record.place(&columns, &pending.given, edit);
                self.put(&filed)?;
            }
            _ => {}
        }
        Ok(true)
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
