//! `parmix issuer revoke`.

use std::{iter::repeat, process::ExitCode};

use anyhow::Result;
use parmix_desk::{Ask, Placing, Refusal};
use parmix_protocol::Reason;

use super::{
    desk::{ChangeArgs, Counter, Setback, each},
    report::{Reporter, news},
};
use crate::output::count;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    change: ChangeArgs,
    /// Move them to this constituency, as `parmix issuer move` does. Adding them there then gives their new codes
    #[arg(long, value_name = "NAME")]
    to: Option<String>,
}

pub async fn run(Args { change, to }: &Args) -> Result<ExitCode> {
    let counter = Counter::open_to_change(&change.members).await?;
    let ask = match to {
        Some(name) => Ask::Move(Placing {
            home: counter.constituency_called(name)?,
            number: None,
            other_person: false,
        }),
        None => Ask::Revoke,
    };
    if let Some(exit) = refuse_past_allowance(&counter, change, repeat(ask)).await? {
        return Ok(exit);
    }
    let outcomes = counter.carry_out_all(counter.requests(&change.request, repeat(ask))).await;
    let news =
        format!("{}; `parmix issuer add` there gives the new code", news(&counter, "is moved"));
    Reporter { news: &news, ..Reporter::of(&counter) }.show(change.members.output, outcomes)
}

/// Refuses a whole list unless all its revocations fit. Two issuers would spend what is left on different members, and
/// so revoke none.
pub async fn refuse_past_allowance(
    counter: &Counter,
    args: &ChangeArgs,
    asks: impl IntoIterator<Item = Ask>,
) -> Result<Option<ExitCode>> {
    let (desk, requests) = (counter.desk(), counter.requests(&args.request, asks));
    if requests.len() == 1 {
        return Ok(None);
    }
    let found =
        each(&requests, async |request| counter.register.inquire(&desk.inquiry(request), 0).await)
            .await;
    let (mut wanted, mut left) = (0, u32::MAX);
    for (request, findings) in requests.iter().zip(found) {
        let findings = findings?;
        wanted += u32::from(desk.needs_change(request, &findings.facts));
        left = left.min(findings.revocations_left);
    }
    if wanted <= left {
        return Ok(None);
    }
    eprintln!(
        "You have {} left, which is too few, so nobody was revoked or moved. Name fewer members, the same as any other \
         issuer does.",
        count(left as usize, "revocation")
    );
    let refused =
        requests.iter().map(|_| Err(Setback::Refused(Refusal::Board(Reason::TooManyRevocations))));
    Reporter::of(counter).show(args.members.output, refused.collect()).map(Some)
}
