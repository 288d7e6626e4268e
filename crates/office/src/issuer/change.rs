//! Changing the roll for some members, and writing the letters with their new codes.

use std::{iter::repeat_n, path::PathBuf};

use anyhow::Result;
use parmix_desk::{Ask, Done, Placing, Refusal, Request};
use parmix_pages::Hosts;
use parmix_protocol::Reason;

use super::{
    add::Destination,
    desk::{Counter, Setback, each},
    members,
    out::{self, Out},
    paper::Pad,
};
use crate::output::count;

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

/// One change, for each member at a [`Counter`].
pub struct Order {
    pub change: Change,
    /// An order with the same name is carried out once, however often and wherever it is given.
    pub name: String,
    /// A new folder for letters with the new codes.
    pub out: Option<PathBuf>,
}

pub struct Carried {
    /// One for each member.
    pub outcomes: Vec<Result<Done, Setback>>,
    /// Where the codes' links lead, if they are in no letter and the front is to show them.
    pub hosts: Option<Hosts>,
    /// If this is an error, the changes stand, and the same order writes the letters.
    pub letters: Result<()>,
}

/// Fails before anything is changed, if the letters could not be written afterwards.
pub async fn carry_out(counter: &mut Counter, order: &Order) -> Result<Carried> {
    let requests = counter.requests(&order.name, asks(counter, &order.change)?);
    if matches!(order.change, Change::Revoke { .. } | Change::Move(_))
        && !fits_allowance(counter, &requests).await?
    {
        let refused = |_| Err(Setback::Refused(Refusal::Board(Reason::TooManyRevocations)));
        return Ok(Carried {
            outcomes: requests.iter().map(refused).collect(),
            hosts: None,
            letters: Ok(()),
        });
    }
    let (mut hosts, mut out) = (None, None);
    if matches!(order.change, Change::Reissue | Change::Add(_) | Change::Move(_)) {
        let occasion = out::undated(counter)?;
        let links = counter.plan.hosts(&occasion.manifest)?;
        if let Some(name) = &order.out {
            add_rows_on_file(counter)?;
            out = Some((Out::try_out(name, counter, occasion, &links).await?, links));
        } else {
            hosts = Some(links);
        }
    }

    let mut outcomes = counter.carry_out_all(requests).await;
    let credential = |row: usize| match outcomes.get(row)? {
        Ok(Done::Code { credential, .. }) => Some(credential.clone()),
        _ => None,
    };
    let letters = match out.filter(|_| outcomes.iter().any(Result::is_ok)) {
        Some((out, links)) => out.write(counter, &links, credential),
        None => Ok(()),
    };
    if letters.is_err() {
        outcomes = outcomes.into_iter().map(|it| it.and(Err(Setback::Unwritten))).collect();
    }
    Ok(Carried { outcomes, hosts, letters })
}

fn asks(counter: &Counter, change: &Change) -> Result<Vec<Ask>> {
    let for_all = |ask| repeat_n(ask, counter.list.members().len()).collect();
    Ok(match change {
        Change::Reissue => for_all(Ask::Reissue),
        Change::Revoke { to: None } => for_all(Ask::Revoke),
        Change::Revoke { to: Some(name) } => {
            let home = counter.constituency_called(name)?;
            for_all(Ask::Move(Placing { home, number: None, other_person: false }))
        }
        Change::Add(destination) => {
            counter.list.refuse_doubtful("add it from a list of its own")?;
            destination.placings(counter)?.into_iter().map(Ask::Add).collect()
        }
        Change::Move(destination) => {
            destination.placings(counter)?.into_iter().map(Ask::Move).collect()
        }
        Change::Paper(pad) => pad.asks(counter)?,
    })
}

/// A letter may use any column of the members' list, and should go to the address on file.
fn add_rows_on_file(counter: &mut Counter) -> Result<()> {
    if counter.list.table().headings().len() == 1 {
        match members::with_rows(&counter.plan, counter.map.id(), &counter.list) {
            Ok(list) => counter.list = list,
            Err(error) => counter
                .plan
                .folder
                .say(format!("Warning: the letters will have only ids: {error:#}")),
        }
    }
    Ok(())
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
