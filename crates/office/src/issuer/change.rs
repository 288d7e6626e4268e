//! Changing the roll for some members, and writing the letters with their new codes.

use std::{
    iter::{once, repeat_n, zip},
    path::PathBuf,
};

use anyhow::Result;
use parmix_client::Purpose;
use parmix_desk::{Ask, Desk, Done, Placing, Refusal, Request};
use parmix_pages::Hosts;
use parmix_protocol::Reason;

use super::{
    add::Destination,
    desk::{Counter, Setback, each},
    filing::{file_moves, file_rows, refuse_other_headings, take_rows_on_file},
    later_namesakes,
    newcomers::Newcomers,
    out::{self, Out},
    paper::Pad,
    post,
    unfinished::{self, Note},
};
use crate::{
    log::{self, Act, Authors, Entry, Step, Subject},
    names::normalised,
    output::count,
    table::Table,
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
}

impl Change {
    /// Whether it gives a code or a paper to whoever has a slot, with no clerk's word that they are no other member.
    fn uses_a_slot_unasked(&self) -> bool {
        match self {
            Self::Reissue | Self::Paper(_) | Self::Revoke { to: Some(_) } => true,
            Self::Move(destination) => !destination.other_person,
            Self::Add(_) | Self::Revoke { to: None } => false,
        }
    }
}

/// One change, for each member at a [`Counter`].
pub struct Order {
    pub change: Change,
    /// An order with the same name is carried out once, however often and wherever it is given. A reissue with no name
    /// is a new one, unless the last for these members was left [`unfinished`].
    pub name: String,
    /// A new folder for letters with the new codes.
    pub out: Option<PathBuf>,
    pub authors: Authors,
    /// A file to make before any change is sent, for a front that must know after a crash whether one may be under way.
    pub sign_of_sending: Option<PathBuf>,
}

pub struct Carried {
    /// One for each member.
    pub outcomes: Vec<Result<Done, Setback>>,
    /// Where the codes' links lead, if they are in no letter and the front is to show them.
    pub hosts: Option<Hosts>,
    /// If this is an error, the changes stand, and the same order writes the letters.
    pub letters: Result<()>,
    /// To be finished once the front has handed the codes over.
    pub note: Option<Note>,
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
    if let Some(outcomes) = counter.all_in_doubt() {
        return Ok(Carried { outcomes, hosts: None, letters: Ok(()), note: None });
    }
    let requests = counter.requests(&order.name, asks(counter, &order.change)?);
    if matches!(order.change, Change::Revoke { .. } | Change::Move(_))
        && !fits_allowance(counter, &requests).await?
    {
        let refused = |_| Err(Setback::Refused(Refusal::Board(Reason::TooManyRevocations)));
        return Ok(Carried {
            outcomes: requests.iter().map(refused).collect(),
            hosts: None,
            letters: Ok(()),
            note: None,
        });
    }
    let addition = match &order.change {
        Change::Add(to) => {
            Some((counter.list.table().amended(|_| None), to.overwrite, requests.clone()))
        }
        _ => None,
    };
    let (mut hosts, mut out) = (None, None);
    if matches!(order.change, Change::Reissue | Change::Add(_) | Change::Move(_)) {
        let links = counter.plan.hosts_in_use(&out::undated(counter)?.manifest)?;
        if let Some(name) = &order.out {
            take_rows_on_file(counter, addition.is_some()).await?;
            out = Some((Out::try_out(name, counter, &links).await?, links));
        } else {
            hosts = Some(links);
        }
    }

    let (note, mut requests) =
        if matches!(order.change, Change::Reissue) && order.name.trim().is_empty() {
            let (note, named) = unfinished::name(counter, requests).await?;
            (Some(note), named)
        } else if let Some((given, ..)) = addition.as_ref().filter(|_| requests.len() > 1) {
            (None, without_returns_by_old_list(counter, given, requests).await)
        } else {
            (None, requests.into_iter().map(Ok).collect())
        };
    if order.change.uses_a_slot_unasked() {
        later_namesakes::refuse(counter, &mut requests).await;
    }
    let mut newcomers = match &order.change {
        Change::Add(to) => Newcomers::of(&counter.plan, &counter.map, &counter.list, to)?,
        _ => Newcomers::default(),
    };
    let mut outcomes = match newcomers.compare_with_board(counter, &counter.list).await {
        Ok(_) => send(counter, order, &newcomers, requests.into_iter().enumerate()).await?,
        Err(error) => {
            requests.iter().map(|_| Err(Setback::Unknown(format!(" ({error})")))).collect()
        }
    };
    take_back_namesakes(counter, order, newcomers, &mut outcomes).await?;
    if let Some((given, overwrites, requests)) = addition {
        file_rows(counter, (&given, overwrites), &requests, &mut outcomes).await?;
    } else if matches!(order.change, Change::Move(_) | Change::Revoke { to: Some(_) }) {
        file_moves(counter, &order.name, &outcomes)?;
    }
    let credential = |row: usize| match outcomes.get(row)? {
        Ok(Done::Code { credential, .. }) => Some(credential.clone()),
        _ => None,
    };
    let mut letters = Ok(());
    if !matches!(order.change, Change::Paper(_)) {
        let changed = outcomes.iter().enumerate().filter(|(_, outcome)| outcome.is_ok());
        let ids = changed.map(|(row, _)| counter.list.given_id(row));
        letters =
            post::follow_before(out.as_ref().map(|(out, _)| out), &counter.plan.folder, ids).await;
    }
    // This folder comes last, since the command cannot be run again once it exists.
    if let Some((out, links)) =
        out.filter(|_| (0..outcomes.len()).any(|row| credential(row).is_some()))
    {
        if letters.is_ok() {
            letters = out.write(counter, &links, credential).await;
        }
        if letters.is_err() {
            outcomes = outcomes.into_iter().map(|it| it.and(Err(Setback::Unwritten))).collect();
        }
    }
    let note = note.filter(|_| letters.is_ok() && !unfinished::calls_for_a_repeat(&outcomes));
    Ok(Carried { outcomes, hosts, letters, note })
}

/// The board cannot tell that `2024-315` is `2024-0315`, so two desks can add them at once. The later addition is revoked, before
/// anybody has seen its code.
async fn take_back_namesakes(
    counter: &Counter,
    order: &Order,
    mut newcomers: Newcomers,
    outcomes: &mut [Result<Done, Setback>],
) -> Result<()> {
    let is_new = |outcome: &Result<Done, Setback>| {
        matches!(outcome, Ok(Done::Code { is_repeat: false, .. }))
    };
    if !outcomes.iter().any(is_new) {
        return Ok(());
    }
    let say = |words| counter.plan.folder.say(words);
    // The repeat compares them, before it shows a code.
    let namesakes =
        newcomers.compare_with_board(counter, &counter.list).await.unwrap_or_else(|error| {
            for outcome in outcomes.iter_mut().filter(|it| is_new(it)) {
                *outcome = Err(Setback::Unknown(format!(" ({error})")));
            }
            Vec::new()
        });
    for (row, other) in namesakes {
        let Some(outcome) = outcomes.get_mut(row).filter(|it| is_new(it)) else { continue };
        let id = counter.list.given_id(row);
        let request = Request {
            id: normalised(id).into(),
            name: format!("namesake {}", order.name),
            ask: Ask::Revoke,
        };
        let revoked = send(counter, order, &Newcomers::default(), once((row, Ok(request)))).await?;
        if revoked.iter().any(Result::is_err) {
            say(format!(
                "Warning: {id:?} was added at the same moment as a namesake, and could not be revoked. Revoke them."
            ));
        }
        *outcome = Err(Setback::Refused(Refusal::OtherSpelling(other)));
    }
    Ok(())
}

/// No change is sent before the log has it.
async fn send(
    counter: &Counter,
    Order { authors, sign_of_sending, .. }: &Order,
    newcomers: &Newcomers,
    requests: impl Iterator<Item = (usize, Result<Request, Setback>)>,
) -> Result<Vec<Result<Done, Setback>>> {
    let (folder, desk, mut jobs) = (&counter.plan.folder, counter.desk(), Vec::new());
    for (row, request) in requests {
        jobs.push(match request {
            Ok(request) => {
                Ok((beginning(desk, authors, counter.list.given_id(row), &request)?, request))
            }
            Err(setback) => Err(setback),
        });
    }
    log::append(folder, &Vec::from_iter(jobs.iter().flatten().map(|(begun, _)| begun.clone())))?;
    let work = each(jobs.into_iter().enumerate(), async |(row, job)| {
        let (begun, request) = match job {
            Ok(job) => job,
            Err(setback) => return (Err(setback), None),
        };
        let mut has_receipt = false;
        let outcome = newcomers
            .carry(counter, row, request, sign_of_sending.as_deref(), &mut has_receipt)
            .await;
        let step = match outcome {
            _ if has_receipt => Step::Done,
            Ok(_) => Step::Repeated,
            Err(Setback::Refused(_)) => Step::Refused,
            Err(_) => Step::Uncertain,
        };
        let mut end = begun.then(step);
        if let Ok(Done::HandOut { slot, .. }) = outcome {
            end.marked = Some(slot.0);
        }
        (outcome, Some(end))
    });
    let (outcomes, ends): (Vec<_>, Vec<_>) = work.await.into_iter().unzip();
    log::append_outcomes(folder, &Vec::from_iter(ends.into_iter().flatten()));
    Ok(outcomes)
}

fn beginning(desk: &Desk, authors: &Authors, id: &str, request: &Request) -> Result<Entry> {
    let name = log::name_of_request(desk.inquiry(request)?.request.0);
    let (act, name) = match request.ask {
        Ask::LookUp { .. } => (Act::LookUp, name),
        Ask::Reissue | Ask::Replace { .. } => (Act::Reissue, name),
        Ask::Revoke => (Act::Revoke, name),
        Ask::Add(_) => (Act::Add, name),
        Ask::Move(_) => (Act::Move, name),
        Ask::Paper { round, stub } => (Act::Paper, log::name_of_mark(round, stub)),
    };
    let mut entry = Entry::new(desk.key(), authors, act, Step::Begun, &Subject::member(id))?;
    entry.change = Some(name);
    Ok(entry)
}

fn asks(counter: &Counter, change: &Change) -> Result<Vec<Ask>> {
    let for_all = |ask| repeat_n(ask, counter.list.members().len()).collect();
    Ok(match change {
        Change::Reissue => for_all(Ask::Reissue),
        Change::Revoke { to: None } => for_all(Ask::Revoke),
        Change::Revoke { to: Some(name) } => {
            let home = counter.constituency_called(name)?;
            for_all(Ask::Move(Placing { home, number: None, other_person: false, name: None }))
        }
        Change::Add(destination) => {
            refuse_other_headings(counter)?;
            destination.placings(counter)?.into_iter().map(Ask::Add).collect()
        }
        Change::Move(destination) => {
            destination.placings(counter)?.into_iter().map(Ask::Move).collect()
        }
        Change::Paper(pad) => pad.asks(counter)?,
    })
}

/// A whole list is refused unless all its revocations fit. Two issuers would spend what is left on different members,
/// and so revoke none.
async fn fits_allowance(counter: &Counter, requests: &[Request]) -> Result<bool> {
    if requests.len() == 1 {
        return Ok(true);
    }
    let desk = counter.desk();
    let found = each(requests, async |request| {
        anyhow::Ok(counter.register.inquire(&desk.inquiry(request)?, 0).await?)
    })
    .await;
    let (mut wanted, mut left) = (0, u32::MAX);
    for (request, findings) in requests.iter().zip(found) {
        let findings = findings?;
        wanted += u32::from(desk.needs_change(request, &findings.facts));
        left = left.min(findings.revocations_left);
    }
    if wanted <= left {
        return Ok(true);
    }
    counter.plan.folder.say(format!(
        "You have {} left, which is too few, so nobody was revoked or moved. Name fewer members, the same as any other \
         issuer does.",
        count(left as usize, "revocation")
    ));
    Ok(false)
}

/// A list that names a member who has a vote by another request is being run again, as to mend a row. So may one that has
/// only late members' rows, even if all of them are revoked. Neither undoes a revocation.
async fn without_returns_by_old_list(
    counter: &Counter,
    given: &Table,
    requests: Vec<Request>,
) -> Vec<Result<Request, Setback>> {
    let (desk, found) = (counter.desk(), each(&requests, async |it| counter.facts(it).await).await);
    let is_uncertain = found.iter().any(|facts| matches!(facts, Err(Setback::Unknown(_))));
    let has_only_late_rows =
        given.headings().len() > 1 && !requests.iter().any(|request| counter.map.has(&request.id));
    let is_old = has_only_late_rows
        || zip(&requests, &found).any(|(request, facts)| {
            facts.as_ref().is_ok_and(|facts| desk.has_slot_already(request, facts))
        });
    let judged = zip(requests, found).map(|(request, facts)| {
        let facts = facts?;
        let is_return = desk.needs_change(&request, &facts) && !desk.is_newcomer(&request, &facts);
        if is_return && is_old {
            Err(Setback::Refused(Refusal::InOldList))
        } else if is_return && is_uncertain {
            Err(Setback::Unknown(" (about others in the list)".into()))
        } else {
            Ok(request)
        }
    });
    judged.collect()
}
