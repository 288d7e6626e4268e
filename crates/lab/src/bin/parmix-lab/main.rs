//! `parmix-lab`: demonstrations, rehearsals and benchmarks. No real round needs it.

mod bench;
mod demo;
mod exit;
mod meeting;
mod page_hosts;
mod playground;
mod rehearse;
mod workload;

use std::process::ExitCode;

use clap::Parser;

/// Tries parmix out: demonstrations, rehearsals with faults and dishonest servers, and benchmarks.
#[derive(Parser)]
#[command(name = "parmix-lab", version, after_help = exit::HELP)]
enum Command {
    /// Hold a small vote on nine servers and two witnesses, all on this machine
    Demo(demo::Args),
    /// Write a seeded workload that looks like a real vote
    Workload(workload::Args),
    /// Play a workload against real nodes, and check that every promise holds
    Rehearse(rehearse::Args),
    Bench(bench::Args),
    /// A process that a rehearsal starts, to play some of its browsers
    #[command(hide = true)]
    Browsers,
    /// A process that a rehearsal starts, to play one thread of a flood
    #[command(hide = true)]
    Flood,
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Demo(args) => demo::run(args),
        Command::Workload(args) => workload::run(args),
        Command::Rehearse(args) => rehearse::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Browsers => parmix_lab::run_browsers().map(|()| ExitCode::SUCCESS),
        Command::Flood => parmix_lab::run_flood().map(|()| ExitCode::SUCCESS),
    };
    outcome.unwrap_or_else(|error| exit::report(&error))
}

#[test]
fn the_commands_and_their_options_do_not_clash() {
    <Command as clap::CommandFactory>::command().debug_assert();
}
