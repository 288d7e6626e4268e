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
        let (mut begun, mut recorded) = (HashMap::<_, Vec<&Entry>>::new(), HashSet::new());
        for entry in at(Step::Begun) {
            begun.entry(entry.change.clone()).or_default().push(entry);
        }

        let (changes, inherited) = changes_and_inherited_marks(verified)?;
        let origins = changes.iter().filter_map(|it| Some((it.arrival()?.0, it.origin()?)));
        let origins = HashMap::<_, _>::from_iter(origins);
        for change in changes {
            let name = match (change.stamp, change.action) {
                (Some(stamp), _) => log::name_of_request(stamp.request),
                (None, Action::Mark(stub)) => log::name_of_mark(round, stub),
                (None, _) => String::new(),
            };
            // One act accounts for one change, though two members' marks may name one stub.
            let entry = begun.get_mut(&Some(name.clone())).and_then(Vec::pop);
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
            let logged = slots.take(origins.len() + 1).filter_map(|slot| marked_in.get(&slot));
            let entry = follows.iter().chain(logged.flatten()).find_map(|&made_in| {
                begun.get_mut(&Some(log::name_of_mark(made_in, mark.stub)))?.pop()
            });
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
