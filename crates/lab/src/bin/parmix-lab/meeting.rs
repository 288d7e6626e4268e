//! `parmix-lab demo --meeting`: a chair calls several votes, and each member uses one link for all.

use std::{
    io,
    path::Path,
    process::{Command, ExitCode},
};

use anyhow::Result;
use parmix_lab::{Options, Rehearsal, generate::Shape, programs, workload::Wording};

use crate::page_hosts::{GUESTS, PageHosts};

const VOTES: u32 = 3;

/// With guests, the person at the terminal is the chair.
pub fn run(
    submissions: u32,
    window_s: f64,
    has_guests: bool,
    wording: Wording,
    out: &Path,
) -> Result<ExitCode> {
    let title = "Harrowmere Cooperative Federation: the general meeting".into();
    let shape = Shape {
        submissions,
        window_s,
        closing_s: 5.0,
        repeat: VOTES,
        ranked: true,
        apart: true,
        seed: 1,
        wording: Some(Wording { title, constituencies: Vec::new(), ..wording }),
        ..Shape::default()
    };
    let workload = shape.write_with(&out.join("workload"), Vec::new())?;
    let guests = if has_guests { GUESTS } else { 0 };
    let options = Options { guests, crowded: true, ..Options::default() };

    println!(
        "The bodies approve a meeting once. Its chair then calls {VOTES} votes of {submissions} members."
    );
    let mut rehearsal = Rehearsal::start(&workload, out, &options)?;
    let _hosts = has_guests.then(|| PageHosts::invite_guests(&rehearsal)).transpose()?;
    let mut summaries = Vec::new();
    loop {
        println!("\nVote {} is open for {window_s} s.", summaries.len() + 1);
        let summary = rehearsal.report(rehearsal.play()?)?;
        Command::new(programs::parmix()?).arg("result").arg(out.join("record")).status()?;
        println!("\n{summary}");
        let is_over = rehearsal.is_last() || !summary.broken.is_empty();
        if has_guests {
            let next = if is_over {
                "end the meeting"
            } else {
                "call the next vote, which an open page shows by itself"
            };
            println!("\nPress Enter to {next}.");
            io::stdin().read_line(&mut String::new())?;
        }
        if is_over {
            return Ok(crate::exit::code(summaries.iter().chain([&summary])));
        }
        rehearsal = rehearsal.call_next(&summary)?;
        summaries.push(summary);
    }
}
