//! `parmix-lab rehearse`: plays a workload against real nodes.

use std::{net::SocketAddr, path::PathBuf, process::ExitCode};

use anyhow::Result;
use parmix_lab::{
    Hosts, Options, Rehearsal,
    workload::{Part, Workload},
};

#[derive(clap::Args)]
pub struct Args {
    /// The workload's folder
    workload: PathBuf,
    /// Where to leave the history, the record and the summary
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    options: Options,
    /// Only make the folders, in DIR/nodes, for nodes that you will run on other machines
    #[arg(long, conflicts_with = "beside", help_heading = "On other machines")]
    prepare: bool,
    /// Play the clients of the round prepared in DIR, whose nodes you have started
    #[arg(long, conflicts_with_all = ["prepare", "beside"], help_heading = "On other machines")]
    attach: bool,
    /// Send nothing, and judge what so many players report
    #[arg(long, value_name = "COUNT", requires_all = ["attach", "listen"], help_heading = "On other machines")]
    players: Option<u32>,
    /// Where those players call, such as 0.0.0.0:6999
    #[arg(long, value_name = "ADDRESS", requires = "players", help_heading = "On other machines")]
    listen: Option<SocketAddr>,
    /// Be a player: send only this part of the requests, such as 0/2 or 1/2
    #[arg(long, requires_all = ["attach", "judge"], conflicts_with = "players", help_heading = "On other machines")]
    part: Option<Part>,
    /// Where this player reports
    #[arg(long, value_name = "HOST:PORT", requires = "part", help_heading = "On other machines")]
    judge: Option<String>,
    #[command(flatten, next_help_heading = "On other machines")]
    hosts: Hosts,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { workload, out, options, prepare, attach, players, listen, part, judge, hosts } =
        args;
    let workload = Workload::open(&workload)?;
    if prepare {
        parmix_lab::prepare(&workload, &out, &hosts, &options.nodes)?;
        let out = out.display();
        eprintln!("Run `parmix serve {out}/nodes/N` on each node's machine, and then --attach.");
        return Ok(ExitCode::SUCCESS);
    }
    if attach && workload.timed_faults().next().is_some() {
        eprintln!("The nodes run elsewhere, so the workload's faults are yours to apply.");
    }
    if let Some((part, judge)) = part.zip(judge) {
        let count = Rehearsal::play_part(&workload, &out, &options, part, &judge)?;
        println!("{count} requests have ended. The judge at {judge} gives the verdict.");
        return Ok(ExitCode::SUCCESS);
    }
    let mut rehearsal = match players.zip(listen) {
        Some((count, at)) => Rehearsal::attach_as_judge(&workload, &out, &options, count, at)?,
        None if attach => Rehearsal::attach(&workload, &out, &options)?,
        None => Rehearsal::start(&workload, &out, &options)?,
    };
    let mut earlier = Vec::new();
    while !rehearsal.is_last() {
        let summary = rehearsal.report(rehearsal.play()?)?;
        println!("{summary}\n");
        // The next round's files would replace the evidence.
        if !summary.broken.is_empty() {
            return Ok(crate::exit::code([&summary].into_iter()));
        }
        rehearsal = rehearsal.call_next(&summary)?;
        earlier.push(summary);
    }
    let mut played = rehearsal.play()?;
    // Nodes that are still busy would share the cores with the verifier, and spoil its timing.
    rehearsal.stop();
    let beside = rehearsal.report_beside(&mut played)?;
    let summary = rehearsal.report(played)?;
    println!("{summary}");
    beside.iter().for_each(|beside| println!("\nThe round beside it\n{beside}"));
    Ok(crate::exit::code([&summary].into_iter().chain(&beside).chain(&earlier)))
}
