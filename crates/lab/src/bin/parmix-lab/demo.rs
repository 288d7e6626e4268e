//! `parmix-lab demo`: a whole vote on this machine, to watch or to take part in.

use std::{
    io,
    path::PathBuf,
    process::{Command, ExitCode},
};

use anyhow::Result;
use parmix_crypto::ServerId;
use parmix_lab::{
    NodeOptions, Options, Rehearsal,
    generate::Shape,
    programs,
    workload::{self, FaultLine, Wording},
};
use parmix_protocol::{Evidence, OfferId, Offered, Task};
use parmix_record::Record;
use serde_json::json;

use crate::{
    page_hosts::{GUESTS, PageHosts},
    playground::Playground,
};

/// Above this size, eleven copies of the record would cost more time and disk than the vote.
const MOST_MIRRORED: u32 = 20_000;
const CRASHER: usize = 4;
const CHEAT: usize = 7;

#[derive(clap::Args)]
pub struct Args {
    /// How many simulated members vote
    #[arg(long, short = 'n', default_value_t = 1000)]
    submissions: u32,
    /// Keep the round open for this many minutes, and print links with which to vote in it
    #[arg(long, value_name = "MINUTES", num_args = 0..=1, default_missing_value = "3")]
    open: Option<f64>,
    /// Also open the officer's console, with servers of its own, on which to hold a vote yourself
    #[arg(long, requires = "open")]
    console: bool,
    /// Ask no questions: members send anonymous messages
    #[arg(long)]
    messages: bool,
    /// Hold a meeting: three votes in a row, with one link for each member
    #[arg(long, conflicts_with = "messages")]
    meeting: bool,
    /// Where to leave the record
    #[arg(long, value_name = "DIR", default_value = "out/demo")]
    out: PathBuf,
}

pub fn run(Args { submissions, open, console, messages, meeting, out }: Args) -> Result<ExitCode> {
    let _playground = console.then(|| Playground::open(&out)).transpose()?;
    // The closing surge then stays within what this machine can take in.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let least_window_s = (f64::from(submissions) / (70 * cores.min(32)) as f64).max(6.0).ceil();
    let window_s = least_window_s.max(60.0 * open.unwrap_or(0.0));
    let wording = wording(messages)?;
    if meeting {
        return crate::meeting::run(submissions, window_s, open.is_some(), wording, &out);
    }
    let shape = Shape {
        submissions,
        window_s,
        // As in a meeting, since someone is watching.
        closing_s: 5.0,
        messages,
        ranked: !messages,
        apart: !messages,
        constituencies: wording.constituencies.len().try_into()?,
        by_constituency: !messages,
        // With a batch for each server, both of those that go wrong have work to do.
        batches: Some(9),
        known: 0.0,
        // With this one, the motion is contested and few abstain.
        seed: 1,
        wording: Some(wording),
        ..Shape::default()
    };
    let ballot = if messages { "message" } else { "ballot" };
    let workload = shape.write_with(&out.join("workload"), faults()?)?;
    let (crasher, cheat) = (workload.round.node_name(CRASHER), workload.round.node_name(CHEAT));
    let options = Options {
        nodes: NodeOptions { no_mirror: submissions > MOST_MIRRORED, ..NodeOptions::default() },
        no_receipts: submissions > MOST_MIRRORED,
        guests: if open.is_some() { GUESTS } else { 0 },
        // The demo runs beside whatever else the machine does.
        crowded: true,
        ..Options::default()
    };

    println!(
        "Nine servers and two witnesses will mix {submissions} {ballot}s. Any three may fail or lie, and two will:\n  \
         {crasher}'s server will crash in the middle of the mix, and stay down.\n  \
         {cheat}'s server will swap a member's {ballot} for one of its own."
    );
    let rehearsal = Rehearsal::start(&workload, &out, &options)?;
    let page = rehearsal
        .round()
        .manifest()
        .nodes()
        .next()
        .map(|node| node.url.clone())
        .unwrap_or_default();
    println!("\nThe round is open for {window_s} s. Follow it at {page}/");
    let _hosts = open.map(|_| PageHosts::invite_guests(&rehearsal)).transpose()?;
    println!();

    let summary = rehearsal.report(rehearsal.play()?)?;
    let record = out.join("record");
    if record.exists() {
        println!();
        Command::new(programs::parmix()?).arg("result").arg(&record).status()?;
        tell_what_went_wrong(&Record::open(&record)?, &workload.round);
    }
    println!("\n{summary}\nCheck it yourself: parmix verify {}", record.display());
    if open.is_some() {
        println!("\nThe result is at {page}/ until you press Enter.");
        io::stdin().read_line(&mut String::new())?;
    }
    Ok(crate::exit::code([&summary].into_iter()))
}

fn wording(messages: bool) -> Result<Wording> {
    let vote = serde_json::from_str(include_str!("demo.json"))?;
    let title = "Harrowmere Cooperative Federation: the suggestion box".into();
    Ok(if messages {
        Wording { title, questions: Vec::new(), constituencies: Vec::new(), ..vote }
    } else {
        vote
    })
}

fn faults() -> Result<Vec<FaultLine>> {
    Ok(serde_json::from_value(json!([
        {"do": "kill", "server": CRASHER, "after": "step:2"},
        {"do": "misbehave", "server": CHEAT, "as": "replace"},
    ]))?)
}

/// Says how the round dealt with the two servers, from the record alone.
fn tell_what_went_wrong(record: &Record, round: &workload::Round) {
    let Some(mix) = record.progress().mix() else { return };
    let name = |server: ServerId| round.node_name(server.index());
    println!("\nWhat went wrong, as the record shows it");

    let accepted = mix.accepted_offers().map(Offered::id);
    let shuffles = Vec::from_iter(accepted.filter(|id| matches!(id.task, Task::Shuffle { .. })));
    let made = shuffles.iter().filter(|id| id.author.index() == CRASHER).count();
    println!(
        "- {} fell silent after {made} of its {} shuffles. The others took over the rest, and nothing was restarted.",
        round.node_name(CRASHER),
        shuffles.len() / usize::from(round.servers),
    );

    for (&author, evidence) in record.progress().blamed() {
        println!("- {} {evidence}, and was barred from the rest of the round.", name(author));
        let &Evidence::Accused { task } = evidence else { continue };
        if let Some((false_one, true_one)) =
            mix.offer(OfferId { task, author }).zip(mix.accepted_offer(task))
        {
            let accusers = Vec::from_iter(false_one.accusers().iter().copied().map(name));
            println!("  Its proof failed when these checked it: {}.", accusers.join(", "));
            println!(
                "  {} did that step instead, so nothing was changed.",
                name(true_one.id().author)
            );
        }
    }
}
