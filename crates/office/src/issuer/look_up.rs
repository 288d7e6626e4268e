//! Whether members have voted.

use std::{
    iter::repeat,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::Result;
use parmix_client::{Client, Purpose};
use parmix_desk::{Ask, Done, InRound, Refusal, Turnout};
use parmix_protocol::Round;
use rayon::prelude::*;

use super::{
    attendance::Attendance,
    desk::{Counter, Named, Setback, Visit, each, in_round, is_of_version_3},
    list::List,
    map::Map,
    old_secret::OldMap,
    which::Which,
};
use crate::{Folder, plan::Plan, terms::Terms};

pub struct LookedUp {
    pub map: Map,
    pub list: List,
    pub terms: Terms,
    /// The round that was asked, unless the board has approved none.
    pub round: Option<Arc<Round>>,
    /// Whether the board has shown it to be aborted, so that no ballot in it counts.
    pub is_aborted: bool,
    /// One for each member of the list.
    pub outcomes: Vec<Result<Done, Setback>>,
}

pub async fn look_up(folder: &Folder, visit: &Visit) -> Result<LookedUp> {
    if is_of_version_3(folder)? {
        return in_version_3(folder, visit).await;
    }
    let counter = match visit.members {
        Named::InFile { .. } => Counter::open(folder, visit, Purpose::LookUp).await?,
        _ => Counter::open_despite_doubt(folder, visit, Purpose::LookUp).await?,
    };
    let outcomes = match (counter.all_in_doubt(), &visit.members) {
        (Some(uncertain), ..) => uncertain,
        (_, Named::InFile { .. }) => all_at_once(folder, &counter).await?,
        _ => one_by_one(folder, &counter).await,
    };
    let is_named = !matches!(visit.round, Which::Meant) && outcomes.iter().any(Result::is_ok);
    let is_aborted = counter.is_aborted || (is_named && counter.round_is_aborted().await);
    if is_named && is_aborted {
        folder.say("This round was called off, so no ballot in it counts.");
    }
    let (terms, round) = (counter.terms(), counter.round.map(|client| client.round().clone()));
    Ok(LookedUp { terms, round, is_aborted, map: counter.map, list: counter.list, outcomes })
}

/// The servers learn nothing of who is on the list.
async fn all_at_once(folder: &Folder, counter: &Counter) -> Result<Vec<Result<Done, Setback>>> {
    let attendance = match &counter.round {
        Some(round) => Attendance::fetch(folder, &counter.register, round).await?,
        None => Attendance::of_roll(&counter.register).await?,
    };
    let (desk, members) = (counter.desk(), counter.list.members());
    let mut outcomes = Vec::with_capacity(members.len());
    for some in members.chunks(1 << 16) {
        outcomes.par_extend(some.par_iter().map(|member| {
            let (slot, turnout) = attendance.of(desk, &member.id).map_err(Setback::Refused)?;
            Ok(Done::Found { slot, turnout })
        }));
        folder.advance("members", outcomes.len() as u64, members.len() as u64);
    }
    Ok(outcomes)
}

async fn one_by_one(folder: &Folder, counter: &Counter) -> Vec<Result<Done, Setback>> {
    let requests = counter.requests("", repeat(Ask::LookUp { in_round: counter.round.is_some() }));
    let (done, total) = (AtomicU64::new(0), requests.len() as u64);
    let outcomes = each(requests, async |request| {
        folder.advance("members", done.fetch_add(1, Relaxed) + 1, total);
        match (counter.carry_out(request).await?, &counter.round) {
            (Done::Found { slot, turnout }, Some(client)) => Ok(Done::Found {
                slot,
                turnout: turnout.among_electors(!client.round().leaves_out(slot)),
            }),
            (done, _) => Ok(done),
        }
    });
    outcomes.await
}

/// That version's board has no pseudonyms, so its notes say which slot is a member's.
async fn in_version_3(folder: &Folder, visit: &Visit) -> Result<LookedUp> {
    let (list, round) =
        (visit.list(&Plan::read(folder)?)?, Arc::new(folder.proposed()?.into_round()));
    let (old, terms) = (OldMap::open(folder, &round)?, Terms::of(round.manifest()));
    let client = Client::new(round.clone(), vec![], visit.options())?;
    let outcomes = each(list.members(), async |member| {
        let slot = old.slots(&member.id).pop().ok_or(Setback::Refused(Refusal::Stranger))?;
        let found =
            client.look_up(slot).await.map_err(|error| Setback::Unknown(format!(" ({error})")))?;
        let turnout = match in_round(found) {
            InRound::Used => Turnout::Voted,
            InRound::Unused { halves, .. } if halves.iter().any(|half| half.paper) => {
                Turnout::OnPaper(None)
            }
            InRound::Unused { halves, .. } if halves.iter().all(|half| half.revoked) => {
                Turnout::Revoked
            }
            InRound::Unused { is_closed: true, .. } => Turnout::Abstained,
            InRound::Unused { .. } => Turnout::NotYet,
        };
        Ok(Done::Found { slot, turnout })
    });
    let outcomes = outcomes.await;
    Ok(LookedUp { map: old.map, list, terms, round: Some(round), is_aborted: false, outcomes })
}
