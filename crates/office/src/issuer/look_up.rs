//! `parmix issuer look-up`.

use std::{iter::repeat, process::ExitCode, sync::Arc};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish};
use parmix_client::Client;
use parmix_desk::{Ask, Done, InRound, Refusal, Turnout};

use super::{
    desk::{self, Counter, Setback, each, in_round, is_of_version_3},
    old_secret::OldMap,
    report::Reporter,
};
use crate::{plan::Plan, terms::Terms};

pub async fn run(args: &desk::Args) -> Result<ExitCode> {
    let folder = &crate::terminal::here();
    if is_of_version_3(folder)? {
        return in_version_3(args).await;
    }
    let counter = Counter::open(args).await?;
    let requests = counter.requests("", repeat(Ask::LookUp { in_round: counter.round.is_some() }));
    // A whole roll takes most of an hour.
    let bar = ProgressBar::new(requests.len() as u64).with_finish(ProgressFinish::AndClear);
    let outcomes = each(requests, async |request| {
        bar.inc(1);
        counter.carry_out(request).await
    });
    let outcomes = outcomes.await;
    drop(bar);
    Reporter::of(&counter).show(args.output, outcomes)
}

/// That version's board has no pseudonyms, so its notes say which slot is a member's.
async fn in_version_3(args: &desk::Args) -> Result<ExitCode> {
    let folder = &crate::terminal::here();
    let (list, round) = (args.list(&Plan::read(folder)?)?, Arc::new(folder.round()?));
    let (old, terms) = (OldMap::open(folder, &round)?, Terms::of(round.manifest()));
    let client = Client::new(round, vec![], args.options())?;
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
    Reporter { desk: &old.map.0, list: &list, terms, round: None, news: "", hosts: None }
        .show(args.output, outcomes)
}
