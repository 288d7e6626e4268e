//! The changes to the roll by member's id, and which of them a corrected round still lacks.
//!
//! A change is on one round's board, and a correction begins with an empty board. So each change is also noted
//! here, before it is sent. One that got no certain answer may be on the old board, and counts as made there.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ffi::OsString,
    fmt,
    os::unix::ffi::OsStringExt,
    path::PathBuf,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_client::printable;
use parmix_crypto::{Digest, RoundId};

#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// A command is about to make a change. `run` is drawn once for the command.
    Asked { round: RoundId, run: Digest, id: Vec<u8>, change: Change },
    /// That change is on the board, or was refused for good.
    Answered { run: Digest, id: Vec<u8>, is_made: bool },
    /// The events of a replaced round were copied from this folder, whose issuer has this key.
    Copied { round: RoundId, folder: Vec<u8>, key: [u8; 32] },
}

/// Constituencies are named as in the members' list. The name is empty in a round that has none.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Change {
    Revoke {
        from: String,
    },
    Add {
        to: String,
    },
    Paper,
    /// The member's earlier changes are not to be made again.
    Drop,
}

/// Events, oldest first.
#[derive(Default)]
pub struct History {
    events: Vec<Event>,
    known: HashSet<Event>,
}

/// What the changes so far have made of one member, and in which round.
#[derive(Default)]
struct Standing<'a> {
    place: Option<(RoundId, Place<'a>)>,
    paper: Option<RoundId>,
}

#[derive(Clone, Copy)]
enum Place<'a> {
    Revoked,
    Added(&'a str),
}

/// A change of an earlier round that this one lacks.
pub struct Owed {
    pub id: Vec<u8>,
    pub change: Change,
}

impl History {
    /// Returns whether the event is new.
    pub fn insert(&mut self, event: Event) -> bool {
        let is_new = self.known.insert(event.clone());
        if is_new {
            self.events.push(event);
        }
        is_new
    }

    pub fn into_events(self) -> Vec<Event> {
        self.events
    }

    /// Each round that events were copied for, with the folder and the key that they came from.
    pub fn sources(&self) -> Vec<(RoundId, PathBuf, [u8; 32])> {
        let mut sources = Vec::new();
        for event in &self.events {
            if let Event::Copied { round, folder, key } = event {
                sources.push((*round, OsString::from_vec(folder.clone()).into(), *key));
            }
        }
        sources
    }

    /// The changes that `round` lacks. `listed` gives a member's constituency in that round's list, if they are in it.
    pub fn owed<'a>(&self, round: RoundId, listed: impl Fn(&[u8]) -> Option<&'a str>) -> Vec<Owed> {
        let mut owed = Vec::new();
        for (id, standing) in self.standings(round) {
            let mut owe = |change| owed.push(Owed { id: id.to_vec(), change });
            let place = standing.place.filter(|&(made_in, _)| made_in != round);
            match (place.map(|(_, place)| place), listed(id)) {
                (None, _) | (Some(Place::Revoked), None) => {}
                (Some(Place::Revoked), Some(home)) => owe(Change::Revoke { from: home.into() }),
                (Some(Place::Added(to)), Some(home)) if is_same(to, home) => {}
                (Some(Place::Added(to)), _) => owe(Change::Add { to: to.into() }),
            }
            if standing.paper.is_some_and(|made_in| made_in != round) {
                owe(Change::Paper);
            }
        }
        owed
    }

    fn standings(&self, current: RoundId) -> BTreeMap<&[u8], Standing<'_>> {
        let mut answers = HashMap::new();
        for event in &self.events {
            if let Event::Answered { run, id, is_made } = event {
                answers.insert((run, id), *is_made);
            }
        }
        let mut standings = BTreeMap::<_, Standing<'_>>::new();
        for event in &self.events {
            let Event::Asked { round, run, id, change } = event else { continue };
            // An uncertain change may need making again, and never shows that another has been.
            if !answers.get(&(run, id)).copied().unwrap_or(*round != current) {
                continue;
            }
            let standing = standings.entry(id.as_slice()).or_default();
            match (change, standing.place) {
                // Half of a move has been made again. The other half is still owed.
                (Change::Revoke { from }, Some((made_in, Place::Added(to))))
                    if made_in != *round && !is_same(from, to) => {}
                (Change::Revoke { .. }, _) => standing.place = Some((*round, Place::Revoked)),
                (Change::Add { to }, _) => standing.place = Some((*round, Place::Added(to))),
                (Change::Paper, _) => standing.paper = Some(*round),
                (Change::Drop, _) => *standing = Standing::default(),
            }
        }
        standings
    }
}

/// A correction may bring constituencies in or take them out, and then any will do.
fn is_same(constituency: &str, other: &str) -> bool {
    constituency == other || constituency.is_empty() || other.is_empty()
}

impl fmt::Display for Owed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} was ", printable(&String::from_utf8_lossy(&self.id)))?;
        match &self.change {
            Change::Revoke { .. } => write!(f, "revoked"),
            Change::Add { to } if to.is_empty() => write!(f, "added"),
            Change::Add { to } => write!(f, "added or moved to {}", printable(to)),
            Change::Paper => write!(f, "marked for paper"),
            Change::Drop => write!(f, "dropped"),
        }
    }
}
