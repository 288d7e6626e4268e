//! `parmix-lab rehearse`: plays a workload against real nodes.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use parmix_lab::{Hosts, Options, Rehearsal, workload::Workload};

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
    #[command(flatten, next_help_heading = "On other machines")]
    hosts: Hosts,
}

pub fn run(Args { workload, out, options, prepare, attach, hosts }: Args) -> Result<ExitCode> {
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
    let begin = if attach { Rehearsal::attach } else { Rehearsal::start };
    let mut rehearsal = begin(&workload, &out, &options)?;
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
