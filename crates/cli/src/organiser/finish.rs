//! `parmix finish`: follows the round to its end, verifies it, and writes the result's files.
//!
//! Nothing is written to `result/` unless the whole record has verified.

use std::{path::Path, process::ExitCode, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use parmix_client::{Client, Options};
use parmix_crypto::RoundId;
use parmix_protocol::{Progress, Round, Stage, result::Outcome};
use parmix_record::{Verified, export};
use parmix_server::{durable::create_dir_durably, unix_ms};

use super::federation::Office;
use crate::{
    exit::Exit,
    files::{self, MANIFEST, RECORD, RESULT, TOTALS},
    issuer::{
        earlier,
        map::{self, Map},
        old_boards, restore,
    },
    observer::{
        added::{self, Added},
        declare::{self, Item},
        report, result, verify,
        words::Words,
    },
    output::{Output, utc},
    plan::Plan,
    source::block_on,
};

const REPORT: &str = "report.html";
const NODES_PATIENCE: Duration = Duration::from_secs(5);
const PATIENCE_IN_A_CORRECTION: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    // Goes on when the replaced round's boards are gone. Off, since a lost revocation then goes
    // unnoticed. Use it only after checking the changes by hand. There is no gain to measure. See
    // journal/bug-64-correction-undoes-changes.md.
    /// In a correction: go on though the nodes no longer show the replaced round's changes to the roll
    #[arg(long)]
    without_changes: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(&Args { without_changes, output }: &Args) -> Result<ExitCode> {
    let round = files::own_round()?;
    let cutoff_ms = round.manifest().times.cutoff_ms;
    if unix_ms() < cutoff_ms {
        eprintln!(
            "The cutoff is at {}. This waits for the result. If you stop it, it goes on from there next time.",
            utc(cutoff_ms)
        );
    }
    // A slip in this file should not cost a whole verification.
    read_totals(round.id())?;
    let verified = match verify::check(&verify::Args::following(MANIFEST, RECORD, TOTALS, output))?
    {
        verify::Verdict::Right(verified) => verified,
        verify::Verdict::Wrong => {
            eprintln!("Announce nothing. Keep the folder {RECORD}, and call the scrutineer.");
            return Ok(Exit::Wrong.into());
        }
        verify::Verdict::GivenUp(code) => return Ok(code),
    };
    // The meeting may have voted while this waited for the end of an embargo.
    let mut totals = read_totals(round.id())?;
    let (record, result) = (verified.record(), verified.result());
    let is_aborted = record.progress().stage() == Stage::Aborted;
    if is_aborted && !totals.is_empty() {
        eprintln!("The round was aborted, so the votes in {TOTALS} are left out.");
        totals.clear();
    }
    let items = declare::items_with(record.progress(), result, &totals).with_context(|| {
        format!("the record is right, but announce nothing yet. Mend {TOTALS}, and run this again")
    })?;
    verify::print_result(&verified, &items, output)?;
    let names = write_files(&verified, &totals)?.join(", ");

    // By now the outcomes have scrolled off the screen.
    eprint!("{}", Words(record.round(), result, &items).outcomes());
    eprintln!("\nWrote {names} to the folder {RESULT}.");
    if !totals.is_empty() {
        eprintln!(
            "Of those, only {REPORT} adds the votes in {TOTALS}. The web pages do not add them either."
        );
    }
    let awaits_paper = items.iter().any(Item::awaits_paper);
    if awaits_paper {
        eprintln!(
            "THE PAPER BALLOTS ARE NOT COUNTED YET. Write their totals for every question in {TOTALS}, as \
             `parmix report --help` shows, and run this again before you announce anything."
        );
    }
    let rivals = if is_aborted { Vec::new() } else { opened_rivals(record.round())? };
    for &(rival, stage) in &rivals {
        eprintln!("ANNOUNCE NOTHING YET: {}", about_rival(rival, stage));
    }
    // The result is written, and must not depend on the issuer's secret. But one that cannot be read is not absent.
    let lost_changes = lost_changes(record.progress(), record.round(), without_changes);
    let lost_changes = lost_changes.with_context(|| {
        format!(
            "ANNOUNCE NOTHING YET: the record was not compared with your changes to the roll. Mend the cause, and \
             run this again. If you cannot, check those changes yourself, and move {} away. The cause",
            map::FILE
        )
    })?;
    if let Some((exit, lost)) = lost_changes {
        eprintln!("ANNOUNCE NOTHING YET: {lost}");
        return Ok(if rivals.is_empty() { exit } else { Exit::Wrong }.into());
    }
    if !rivals.is_empty() {
        return Ok(Exit::Wrong.into());
    }
    if !is_aborted && record.round().issuer_count() == 2 {
        eprintln!(
            "Each issuer knows only its own changes to the roll. Announce nothing until `parmix finish` has passed \
             in the other's folder too."
        );
    }
    if !awaits_paper {
        eprintln!(
            "Next: announce the result, publish the folder {RECORD}, and ask every body to run `parmix retire`.\n\
             When disputes are settled, run `parmix forget`."
        );
    }
    Ok(if is_aborted { Exit::Aborted.into() } else { ExitCode::SUCCESS })
}

/// The other rounds of this vote that have opened and are not aborted, as far as the nodes show them.
pub(super) fn opened_rivals(round: &Arc<Round>) -> Result<Vec<(RoundId, Stage)>> {
    let options = Options { patience: NODES_PATIENCE, ..Options::default() };
    block_on(async { Ok(Client::new(round.clone(), vec![], options)?.opened_rivals().await) })
}

fn about_rival(rival: RoundId, stage: Stage) -> String {
    let advice = if stage < Stage::Embargoed {
        format!(
            "If this round is the one to keep, have the bodies abort the other while they can, and run this again. If \
             its board has stopped, each must remove it with `parmix retire --round {rival:.12} --unfinished --remove`."
        )
    } else {
        "It is too late to abort it, so it is for the scrutineer to decide which result stands. A round that was \
         replaced on purpose stops counting here once the bodies remove it from their nodes."
            .to_owned()
    };
    format!(
        "round {rival:.12} has opened too, and was not aborted. One of the two corrects the other, and members may \
         have voted in both. This round's files are written. {advice}"
    )
}

/// What the round lacks of the changes to the roll that were confirmed to this issuer, in it or in one that it replaces.
fn lost_changes(
    progress: &Progress,
    round: &Arc<Round>,
    without_changes: bool,
) -> Result<Option<(Exit, String)>> {
    if !files::exists(Path::new(map::FILE))? || progress.stage() == Stage::Aborted {
        return Ok(None);
    }
    let plan = Plan::read()?;
    // A change to a replaced round may have been on its way while the letters were made.
    let is_correction = match Office::open(&plan.federation).and_then(|it| it.proposed(round.id()))
    {
        Ok(proposed) => proposed.replaces.is_some(),
        Err(_) => map::history_in(Path::new("."))?.1.knows_other_than(round.id()),
    };
    let must_match = is_correction && !without_changes;
    let patience = if must_match { PATIENCE_IN_A_CORRECTION } else { NODES_PATIENCE };
    let mut unmatched = None;
    match block_on(old_boards::unnoted(round, &plan, patience)) {
        Ok(unnoted) => unnoted.take_over()?.iter().for_each(|it| eprintln!("Warning: {it}")),
        Err(error) if must_match => {
            unmatched = Some(format!(
                "a late change to the round that this one replaces may be missing: {error:#}\nRun this again when \
                 more nodes answer. If they are gone for good, check each desk yourself, and give --without-changes."
            ));
        }
        Err(_) => {}
    }
    let earlier_changes = earlier::read_again(true)?;
    let mut map = Map::open(round)?;
    map.take_over(earlier_changes);
    let for_good = restore::lacking_in(progress, round, &map).map(|lost| {
        format!(
            "{lost} The board has closed, so this command will always say so. The result's files are written, \
             and it is for the scrutineer to decide whether they stand."
        )
    });
    let lost =
        Vec::from_iter(for_good.into_iter().chain(earlier::owed_after_letters(&map, round, &plan)));
    let lost = (!lost.is_empty()).then(|| lost.join("\nAlso, "));
    Ok(lost.map(|lost| (Exit::Wrong, lost)).or(unmatched.map(|why| (Exit::Unavailable, why))))
}

fn read_totals(round: RoundId) -> Result<Vec<Added>> {
    added::read(Some(Path::new(TOTALS)).filter(|path| path.exists()), round)
}

/// Returns their names.
fn write_files(verified: &Verified, totals: &[Added]) -> Result<Vec<String>> {
    let dir = Path::new(RESULT);
    create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
    let mut names = Vec::new();
    let mut write = |name: &str, bytes: &[u8]| {
        names.push(name.to_owned());
        files::replace(&dir.join(name), bytes)
    };
    let (record, result) = (verified.record(), verified.result());
    let form = &record.round().manifest().form;
    write(REPORT, report::html(verified, totals)?.as_bytes())?;
    write("result.json", &result.to_bytes())?;
    if let Outcome::Published { tally, by_track, .. } = &result.outcome {
        if form.has_questions() {
            write("counts.csv", export::counts_csv(form, tally, by_track).as_bytes())?;
        }
        if form.comment_bytes > 0 {
            let mut comments = Vec::new();
            result::write_comments(record, &mut comments)?;
            let name = if form.has_questions() { "comments.csv" } else { "messages.csv" };
            write(name, &comments)?;
        }
    }
    Ok(names)
}
