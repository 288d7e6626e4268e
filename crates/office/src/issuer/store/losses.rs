//! What each write tells the board, and what a store knows of the writes that it has taken over without.
//!
//! A member whose address a lost write changed is sent no code while the row on file has another. Only a person's amendment
//! or the lost copy ends that, since nothing shows whether a list is older or newer. A lost write that names no member keeps every code back, until a list is imported.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use parmix_client::Issuer;
use serde::{Deserialize, Serialize};

use super::{Encoded, Tables};
use crate::{
    issuer::{
        note::{self, Channel, Note, Tag, Token},
        record::{Columns, Record},
    },
    names::normalised,
    table::Table,
};

/// Each note takes a block of the board, so a write names no more addresses than this.
const MOST_NOTES: usize = 16;

/// A write that the board has, and that this store has not made up for.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    pub token: Token,
    pub note: Note,
    /// The normalised id of the note's member, once they have a row here.
    pub id: Option<String>,
    /// Whether that row has the lost address now.
    #[serde(default)]
    pub is_made_up: bool,
}

impl Loss {
    /// Whether it may have changed anybody's address.
    pub fn is_of_all(&self) -> bool {
        !matches!(self.note, Note::Address { .. })
    }

    /// The address that it keeps a code from.
    pub fn channel(&self) -> Option<Channel> {
        self.address().filter(|_| !self.is_made_up).map(|(_, channel)| channel)
    }

    fn address(&self) -> Option<(Tag, Channel)> {
        let Note::Address { member, channel, .. } = self.note else { return None };
        Some((member, channel))
    }

    /// Takes note of its member's `record`.
    fn follow(&mut self, columns: &Columns, record: &Record) {
        self.id = Some(normalised(record.cell(columns.id)));
        self.is_made_up =
            self.channel_and_value().is_some_and(|(it, value)| it.value(columns, record) == value);
    }

    fn channel_and_value(&self) -> Option<(Channel, note::Hash)> {
        let Note::Address { channel, value, .. } = self.note else { return None };
        Some((channel, value))
    }

    /// The normalised id that it keeps a code from, and why.
    pub fn objection(&self) -> Option<(&str, String)> {
        let why = format!(
            "a lost copy of the desk changed their {}. Merge that copy, import a list that has the change, or ask the \
             member and give all of it again with `parmix issuer amend`",
            self.channel()?.name()
        );
        Some((self.id.as_deref()?, why))
    }
}

/// The note that a record has this address.
pub fn note_of(columns: &Columns, record: &Record, channel: Channel) -> Note {
    let member = note::hash(normalised(record.cell(columns.id)).as_bytes());
    Note::Address { member, channel, value: channel.value(columns, record) }
}

impl Tables<'_> {
    /// Begins a write that no other copy of the store has. The [ledger](crate::issuer::ledger) then puts a token for each of
    /// its `notes` on the board.
    pub fn begin_write(&self, issuer: &Issuer, notes: &[Note]) -> Result<()> {
        // The notes of an earlier write that never reached the board are passed over now.
        let passed_over = self.first_unposted()?.map(|_| Note::Unknown);
        let mut notes = Vec::from_iter(passed_over.into_iter().chain(notes.iter().copied()));
        let last = self.last_write()?.map_or(0, |(position, _)| position);
        self.set_fact("unposted", &(!notes.is_empty()).then_some(last + 1))?;
        notes.extend(notes.is_empty().then_some(Note::Nothing));
        self.raise_version()?;
        notes.iter().try_for_each(|note| self.adopt_token(&note.token(issuer)?))
    }

    /// The position of the last write's first token, until the board is known to have all its notes.
    pub fn first_unposted(&self) -> Result<Option<i64>> {
        Ok(self.fact("unposted")?.flatten())
    }

    /// The board has the token at this position, and all before it.
    pub fn note_posted(&self, position: i64) -> Result<()> {
        if self.last_write()?.is_some_and(|(last, _)| last == position) {
            self.set_fact("unposted", &None::<i64>)?;
        }
        Ok(())
    }

    /// The next token for a board that has the one at the position `known`. Other copies' tokens are never posted again,
    /// since that would put those copies in charge.
    pub fn next_to_post(&self, known: Option<i64>) -> Result<Option<Token>> {
        let Some((last, _)) = self.last_write()? else { return Ok(None) };
        let first = self.first_unposted()?.unwrap_or(last).max(known.map_or(0, |it| it + 1));
        let query = "SELECT token FROM writes WHERE rowid >= ? ORDER BY rowid LIMIT 1";
        Ok(self.all(query, [first], |row| Ok(row.get(0)?))?.pop())
    }

    /// A note for each address that the `records` would change, or else the one for `too_many`. The note of a lost
    /// address stays the board's last word on it.
    pub fn notes_of(
        &self,
        columns: &Columns,
        records: &[Encoded],
        too_many: Note,
    ) -> Result<Vec<Note>> {
        let (mut notes, mut page) = (Vec::new(), None);
        let lost = HashSet::<_>::from_iter(self.losses()?.iter().filter_map(Loss::address));
        for encoded in records {
            // A newcomer's addition is on the board, and no copy sends a code without their row.
            let Some(position) = encoded.position else { continue };
            let (before, after) = (self.record_at(position, &mut page)?, encoded.record()?);
            for channel in Channel::BOTH {
                if channel.differs(columns, &before, &after)
                    && !lost.contains(&(note::hash(encoded.id.as_bytes()), channel))
                {
                    notes.push(note_of(columns, &after, channel));
                }
            }
            if notes.len() > MOST_NOTES {
                return Ok(vec![too_many]);
            }
        }
        Ok(notes)
    }

    /// The `page` that was read last is kept for the next call.
    fn record_at(&self, position: usize, page: &mut Option<(usize, Table)>) -> Result<Record> {
        if let Some(record) = self.records(position, position + 1)?.remove(&position) {
            return Ok(record);
        }
        let on_page = |page: &Option<(usize, Table)>| {
            let (first, page) = page.as_ref()?;
            Some(Record::of(page.row(position.checked_sub(*first)?)?.cells()))
        };
        if on_page(page).is_none() {
            *page = Some(self.page_with(position)?);
        }
        Ok(on_page(page).ok_or(super::seal::Damaged)?)
    }

    /// Oldest first.
    pub fn losses(&self) -> Result<Vec<Loss>> {
        Ok(self.fact("losses")?.unwrap_or_default())
    }

    /// Of several losses of one address, only the last is kept.
    pub fn set_losses(&self, mut losses: Vec<Loss>) -> Result<()> {
        let mut seen = HashSet::new();
        losses.reverse();
        losses.retain(|loss| match loss.address() {
            Some(address) => seen.insert(address),
            None => loss.note != Note::Nothing,
        });
        losses.reverse();
        let (tags, mut rows) =
            (HashSet::<_>::from_iter(seen.iter().map(|it| it.0)), HashMap::new());
        if !tags.is_empty() {
            rows.extend(self.search(|id| tags.get(&note::hash(id)).copied())?);
        }
        let columns = &self.store.columns;
        for loss in &mut losses {
            if let Some(filed) = loss.address().and_then(|(tag, _)| rows.get(&tag)) {
                loss.follow(columns, &filed.record);
            }
        }
        self.set_fact("losses", &losses)
    }

    /// Why this member may be sent no code, if there is a reason.
    pub fn objection(&self, record: &Record) -> Result<Option<String>> {
        let (id, losses) = (normalised(record.cell(self.store.columns.id)), self.losses()?);
        let lost = losses.iter().filter_map(Loss::objection).find(|(own, _)| *own == id);
        Ok(record.objection().or(lost.map(|(_, why)| why)))
    }

    /// Ends each loss that `has_ended`.
    pub fn end_losses(&self, has_ended: impl Fn(&Loss) -> bool) -> Result<()> {
        let mut losses = self.losses()?;
        if losses.iter().any(&has_ended) {
            losses.retain(|loss| !has_ended(loss));
            self.set_fact("losses", &losses)?;
        }
        Ok(())
    }

    /// A person has given the addresses of these notes.
    pub fn settle_losses(&self, notes: &[Note]) -> Result<()> {
        self.end_losses(|loss| {
            notes.iter().any(|note| {
                matches!(*note, Note::Address { member, channel, .. } if loss.address() == Some((member, channel)))
            })
        })
    }

    /// Holds the losses against records that have just been written.
    pub(super) fn follow_losses(&self, records: &[Encoded]) -> Result<()> {
        let mut losses = self.losses()?;
        let tags = HashSet::<_>::from_iter(losses.iter().filter_map(|it| Some(it.address()?.0)));
        if tags.is_empty() {
            return Ok(());
        }
        let columns = &self.store.columns;
        for encoded in records {
            let Some(&tag) = tags.get(&note::hash(encoded.id.as_bytes())) else { continue };
            let record = encoded.record()?;
            let is_theirs = |loss: &&mut Loss| loss.address().is_some_and(|it| it.0 == tag);
            losses.iter_mut().filter(is_theirs).for_each(|loss| loss.follow(columns, &record));
        }
        self.set_fact("losses", &losses)
    }
}
