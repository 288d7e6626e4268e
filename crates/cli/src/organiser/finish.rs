//! `parmix finish`.

use std::process::ExitCode;

use anyhow::Result;
use parmix_office::{
    Folder,
    files::{RECORD, RESULT},
    organiser::{
        finish::{self, Declaration, REPORT},
        in_force::InForce,
    },
    result::{declare::Item, words::Words},
};

use crate::{
    exit::Exit,
    observer::{
        progress::ProgressDisplay,
        verify::{self, Verdict},
    },
    output::Output,
    source::Mirrors,
    terminal::here,
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    mirrors: Mirrors,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    run_in(&here(), &args.mirrors.urls, args.output)
}

pub fn run_in(folder: &Folder, mirrors: &[String], output: Output) -> Result<ExitCode> {
    let vote = InForce::settled(folder)?;
    let round = vote.round().clone();
    let [record, result] = [RECORD, RESULT].map(|name| folder.path(name).display().to_string());
    verify::limit_memory();
    let progress = ProgressDisplay::new(round.clone())?;
    let followed = finish::verify(folder, &vote, mirrors, |news| progress.show(news))?;
    drop(progress);
    let declaration = match verify::conclude_following(&round, followed, true, output)? {
        Verdict::Right(verified) => Declaration::new(folder, verified)?,
        Verdict::Wrong => {
            eprintln!("Announce nothing. Keep the folder {record}, and call the scrutineer.");
            return Ok(Exit::Wrong.into());
        }
        Verdict::GivenUp(code) => return Ok(code),
    };
    let (Declaration { verified, totals, .. }, items) = (&declaration, declaration.items()?);
    let totals_file = declaration.totals_file.display();
    let is_aborted = declaration.is_aborted();
    let is_chaired =
        round.manifest().early_close().is_some() && !folder.has(parmix_office::plan::FILE)?;
    verify::print_result(verified, &items, output)?;
    let names = declaration.write(folder)?.join(", ");
    // By now the outcomes have scrolled off the screen.
    eprint!("{}", Words(&round, verified.result(), &items, &[]).outcomes());
    eprintln!("\nWrote {names} to the folder {result}.");
    if !totals.is_empty() {
        eprintln!(
            "Of those, {REPORT} adds the votes in {totals_file}, and so does counts.csv. The web pages do not."
        );
    }
    let awaits_paper = items.iter().any(Item::awaits_paper);
    if awaits_paper {
        eprintln!(
            "THE PAPER BALLOTS ARE NOT COUNTED YET. Write their totals for every question in {totals_file}, as \
             `parmix report --help` shows, and run this again before you announce anything."
        );
    }
    if is_aborted && !is_chaired {
        eprintln!(
            "To hold the vote again with the same letters, move {record} and {result} away, change the times in \
             round.toml, and run `parmix propose`."
        );
    }
    if !awaits_paper && !is_chaired {
        eprintln!(
            "Next: announce the result, publish the folder {record}, and ask every body to destroy the paper with \
             the key of this round's backup, once `parmix rounds` shows the round as retired.\n\
             When disputes are settled, run `parmix forget`."
        );
    }
    Ok(if is_aborted { Exit::Aborted.into() } else { ExitCode::SUCCESS })
}
