//! The help desks' logs, held against the changes that a record has.

use std::{
    collections::{HashMap, HashSet},
    iter::successors,
};

use anyhow::Result;
use parmix_crypto::{MemberId, RoundId};
use parmix_protocol::{Action, Change, Entry as BoardEntry, IssuerId, Mark, Stage};
use parmix_record::Verified;
use serde::Serialize;

use crate::log::{self, Act, Entry, Log, Step};

#[derive(Default, Serialize)]
pub struct Accounts {
    /// The record's changes that one person asked for and another confirmed.
    pub by_two: usize,
    pub by_one: usize,
    pub unlogged: Vec<Unlogged>,
    /// Changes that a log calls done before the cutoff, and that the record lacks.
    pub unrecorded: Vec<Unrecorded>,
    /// These two kinds of act leave nothing on the board.
    pub resends: usize,
    pub addresses: usize,
    pub unreadable: usize,
}

#[derive(Serialize)]
pub struct Unlogged {
    pub issuer: usize,
    pub act: Act,
    pub voter_number: MemberId,
}

#[derive(Serialize)]
pub struct Unrecorded {
    pub act: Act,
    pub at_ms: u64,
}

/// The logged acts that may have changed the board, by the change's name and by the slot, if the log has it.
struct Acts<'a>(HashMap<(String, Option<MemberId>), Vec<&'a Entry>>);

impl<'a> Acts<'a> {
    fn of(log: &'a Log) -> Self {
        let mut acts = HashMap::<_, Vec<_>>::new();
        let named = || log.entries.iter().filter_map(|entry| Some((entry.change.clone()?, entry)));
        for (name, entry) in named().filter(|(_, entry)| entry.step == Step::Begun) {
            acts.entry((name, None)).or_default().push(entry);
        }
        // A mark's name is only its stub, which can be tried for one member and used for another.
        for (name, end) in named().filter(|(_, entry)| entry.act == Act::Paper) {
            if end.step == Step::Refused || end.marked.is_some() {
                acts.get_mut(&(name.clone(), None)).and_then(Vec::pop);
            }
            if let Some(slot) = end.marked {
                acts.entry((name, Some(MemberId(slot)))).or_default().push(end);
            }
        }
        Self(acts)
    }

    /// One act accounts for one change, to the member who has had these `slots`.
    fn take(&mut self, name: &str, slots: &[MemberId]) -> Option<&'a Entry> {
        let mut slots = slots.iter().copied().map(Some).chain([None]);
        slots.find_map(|slot| self.0.get_mut(&(name.to_owned(), slot))?.pop())
    }
}

impl Accounts {
    pub fn of(verified: &Verified, log: &Log) -> Result<Self> {
        let (progress, round) = (verified.record().progress(), verified.record().round().id());
        let at = |step| log.entries.iter().filter(move |entry| entry.step == step);
        let mut accounts = Self {
            resends: at(Step::Done).filter(|entry| entry.act == Act::Resend).count(),
            addresses: at(Step::Done).filter(|entry| entry.act == Act::Address).count(),
            unreadable: log.unreadable,
            ..Self::default()
        };
        let (mut acts, mut recorded) = (Acts::of(log), HashSet::new());

        let (changes, inherited) = changes_and_inherited_marks(verified)?;
        let origins = changes.iter().filter_map(|it| Some((it.arrival()?.0, it.origin()?)));
        let origins = HashMap::<_, _>::from_iter(origins);
        for change in changes {
            let name = match (change.stamp, change.action) {
                (Some(stamp), _) => log::name_of_request(stamp.request),
                (None, Action::Mark(stub)) => log::name_of_mark(round, stub),
                (None, _) => String::new(),
            };
            let entry = acts.take(&name, &[change.member]);
            accounts.count(entry, change.issuer, act_of(change.action), change.member);
            recorded.insert(name);
        }

        // A mark is inherited from the round before this one, or from an earlier one that the record does not name.
        // Other votes may use the same stubs, so a line about any such round must be about the same member.
        let mut marked_in = HashMap::<_, Vec<RoundId>>::new();
        for entry in &log.entries {
            let made_in = entry.change.as_ref().and_then(|it| it.split_once('/')?.0.parse().ok());
            if let Some(slot) = entry.marked {
                marked_in.entry(MemberId(slot)).or_default().extend::<Option<RoundId>>(made_in);
            }
        }
        let follows = progress.round().manifest().follows;
        for mark in inherited {
            let slots = successors(Some(mark.member), |slot| origins.get(slot).copied());
            // A record's origins are not checked, so they may form a circle.
            let slots = Vec::from_iter(slots.take(origins.len() + 1));
            let logged = slots.iter().filter_map(|slot| marked_in.get(slot));
            let entry = follows
                .iter()
                .chain(logged.flatten())
                .find_map(|&made_in| acts.take(&log::name_of_mark(made_in, mark.stub), &slots));
            accounts.count(entry, mark.issuer, Act::Paper, mark.member);
        }

        // An aborted round may have ended before it had copied the register's changes.
        let until_ms = if progress.stage() == Stage::Aborted { 0 } else { progress.cutoff_ms() };
        for &Entry { act, at_ms, ref change, .. } in
            at(Step::Done).filter(|entry| entry.at_ms < until_ms)
        {
            let Some(name) = change else { continue };
            let is_of_another_round = act == Act::Paper && !name.starts_with(&round.to_string());
            if !recorded.contains(name) && !is_of_another_round {
                accounts.unrecorded.push(Unrecorded { act, at_ms });
            }
        }
        Ok(accounts)
    }

    fn count(
        &mut self,
        logged: Option<&Entry>,
        issuer: IssuerId,
        act: Act,
        voter_number: MemberId,
    ) {
        match logged {
            Some(entry) if entry.authors.second.is_some() => self.by_two += 1,
            Some(_) => self.by_one += 1,
            None => self.unlogged.push(Unlogged { issuer: issuer.index(), act, voter_number }),
        }
    }
}

fn changes_and_inherited_marks(verified: &Verified) -> Result<(Vec<Change>, Vec<Mark>)> {
    let (record, mut changes, mut marks) = (verified.record(), Vec::new(), Vec::new());
    // The board has every ballot too, so it is read only if need be.
    if verified.result().changes.is_some() {
        for block in record.blocks()? {
            for bytes in block?.entries() {
                match BoardEntry::parse_in(record.round(), record.extent(), bytes.clone()) {
                    Ok(BoardEntry::Change(change)) => changes.push(change.body),
                    Ok(BoardEntry::Inherited(mark)) => marks.push(mark),
                    _ => {}
                }
            }
        }
    }
    Ok((changes, marks))
}

fn act_of(action: Action) -> Act {
    match action {
        Action::Issue(_) => Act::Reissue,
        Action::Revoke => Act::Revoke,
        Action::Mark(_) | Action::MarkWithoutStub => Act::Paper,
        Action::Add { .. } | Action::Return { .. } => Act::Add,
        Action::Move { .. } => Act::Move,
    }
}
