//! The issuer's commands that change the roll, or mark a member for paper.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use parmix_client::Purpose;
use parmix_office::issuer::{
    add::Destination,
    change::{Change, Order, Unfinished, carry_out},
    desk::{Counter, Effect},
    paper::Pad,
};
use parmix_office::log::Authors;

use super::{
    args::{Args, ChangeArgs},
    report::{Reporter, news},
    rows::StoreArgs,
};

use crate::{
    exit::Exit,
    output::Output,
    terminal::{here, user},
};

#[derive(clap::Args)]
pub struct IssueArgs {
    #[command(flatten)]
    pub change: ChangeArgs,
    /// Write letters to a new folder of this name, and do not print the links and codes
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    #[command(flatten)]
    change: ChangeArgs,
    /// Move them to this constituency, as `parmix issuer move` does. Adding them there then gives their new codes
    #[arg(long, value_name = "NAME")]
    to: Option<String>,
}

#[derive(clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    issue: IssueArgs,
    /// For the second issuer: refuse unless the first gave this voter number. A list has them in a column late_number
    #[arg(long, conflicts_with = "list")]
    number: Option<u32>,
    /// The constituency in which they are to vote, if the roll has them. A list has it in the same column as the members' list
    #[arg(long, visible_alias = "to", value_name = "NAME", conflicts_with = "list")]
    constituency: Option<String>,
    // Admits a member whose id or row is like another's. Off, since that is usually one person, who would get
    // two votes. Use it once you have checked that they are two. See journal/bugs/bug-180-an-id-without-its-zeros.md.
    /// Add them though a member has the same name and address, or an id with the same letters and digits, as 01041 and 1,041 have. You have checked that they are two people
    #[arg(long)]
    other_person: bool,
    // Admits the first id of a new kind. Off, since such an id is usually a slip, or a member's id with something added.
    // Use it once you have checked the id. See journal/bugs/bug-608-an-id-with-punctuation.md.
    /// Add them though no member has an id of that shape, such as M0315 among plain numbers. You have checked the id
    #[arg(long)]
    unusual_id: bool,
}

#[derive(clap::Args)]
pub struct ResumeArgs {
    /// Write letters to a new folder of this name, and do not print the links and codes
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
    #[command(flatten)]
    store: StoreArgs,
}

#[derive(clap::Args)]
pub struct PaperArgs {
    #[command(flatten)]
    members: Args,
    /// This desk's name, which no other desk has. It is public, so name a place and no person [default: one that is
    /// made up for this folder on this machine]
    #[arg(long = "desk", value_name = "NAME")]
    name: Option<String>,
    /// The number of the stub that you will sign off for this paper. Further members get the numbers after it
    /// [default: a random one]
    #[arg(long, value_name = "NUMBER")]
    stub: Option<u32>,
}

pub async fn reissue(args: IssueArgs) -> Result<ExitCode> {
    run(args.change, Change::Reissue, args.out).await
}

pub async fn revoke(RevokeArgs { change, to }: RevokeArgs) -> Result<ExitCode> {
    run(change, Change::Revoke { to }, None).await
}

/// `change` is an addition or a move.
pub async fn place(args: AddArgs, change: fn(Destination) -> Change) -> Result<ExitCode> {
    let AddArgs { issue, number, constituency, other_person, unusual_id } = args;
    run(
        issue.change,
        change(Destination { constituency, number, other_person, unusual_id }),
        issue.out,
    )
    .await
}

pub async fn paper(PaperArgs { members, name, stub }: PaperArgs) -> Result<ExitCode> {
    run(ChangeArgs { members, request: String::new() }, Change::Paper(Pad { name, stub }), None)
        .await
}

async fn run(
    ChangeArgs { members, request }: ChangeArgs,
    change: Change,
    out: Option<PathBuf>,
) -> Result<ExitCode> {
    let effect =
        if matches!(change, Change::Add(_)) { Effect::GivesVotes } else { Effect::TakesVotes };
    let order =
        Order { change, name: request, out, authors: Authors::alone(&user()), is_ticket: false };
    let counter = Counter::open_to_change(&here(), &members.visit(effect), order.purpose()).await?;
    carry_out_and_report(counter, order, members.output).await
}

pub async fn resume(ResumeArgs { out, store }: ResumeArgs) -> Result<ExitCode> {
    let mut counter = Counter::for_no_round(&here(), &store.visit())?;
    counter.catch_up().await?;
    parmix_office::issuer::post::follow_all(&here()).await?;
    if out.is_some() {
        counter =
            Counter::open_to_change(&here(), &store.visit(), Some(Purpose::Invitation)).await?;
    }
    let Some(unfinished) = Unfinished::take_up(&mut counter)? else {
        eprintln!(
            "Nothing is unfinished. If a command said NOT DONE, or was cut short before it began, run it again."
        );
        return Ok(ExitCode::SUCCESS);
    };
    let (waiting, change) = (unfinished.waiting, Change::Resume(unfinished));
    let order = Order {
        change,
        name: String::new(),
        out,
        authors: Authors::alone(&user()),
        is_ticket: false,
    };
    let exit = carry_out_and_report(counter, order, store.output).await?;
    if waiting == 0 {
        return Ok(exit);
    }
    eprintln!(
        "Some of these members have a later request that is unfinished too, so run this again."
    );
    Ok(Exit::Unavailable.into())
}

async fn carry_out_and_report(
    mut counter: Counter,
    order: Order,
    output: Output,
) -> Result<ExitCode> {
    let carried = carry_out(&mut counter, &order).await?;
    let news = match order.change {
        Change::Reissue => "has a new credential, and the old one no longer works",
        Change::Add(_) => news(&counter, "is added"),
        Change::Move(_) => news(&counter, "is moved, and the old code no longer works"),
        Change::Revoke { .. } => {
            &format!("{}; `parmix issuer add` there gives the new code", news(&counter, "is moved"))
        }
        Change::Resume(_) => "has a new credential, and any old one no longer works",
        Change::Paper(_) => "",
    };
    if matches!(order.change, Change::Paper(_)) && carried.outcomes.iter().any(Result::is_err) {
        eprintln!("Hand out paper only where a line below says HAND OUT.");
    }
    let can_add = matches!(order.change, Change::Add(_));
    let reporter =
        Reporter { can_add, news, hosts: carried.hosts.as_ref(), ..Reporter::of(&counter) };
    let exit = reporter.show(output, carried.outcomes)?;
    carried.letters.context(
        "the changes are made, but their letters are not written. Mend this, and run `parmix issuer resume`",
    )?;
    carried.answered.finish(&counter)?;
    Ok(exit)
}
