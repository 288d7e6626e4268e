//! `parmix result`.

use std::{
    fmt,
    io::{self, BufWriter, Write},
    num::NonZeroUsize,
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use parmix_client::printable;
use parmix_protocol::{
    Changes, Round, Stage, Track,
    anonymity::Scenario,
    ballot::Question,
    result::{Extended, Outcome, RoundResult, TrackResult, electorate},
    tally::QuestionTally,
};
use parmix_record::{Record, export};
use parmix_stv::Count;

use crate::{
    exit::Exit,
    output::{Output, node_name, node_names, utc},
    source::NamedSource,
};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("format").args(["json", "csv", "comments", "blt", "count_sheet"]))]
pub struct Args {
    /// A record from `parmix fetch`. Its proofs are checked by `parmix verify`, not here.
    /// Without one, this prints the result on which more servers agree than can be dishonest
    #[arg(conflicts_with_all = ["manifest", "url", "round"])]
    record: Option<PathBuf>,
    #[command(flatten)]
    source: NamedSource,
    /// With comments apart, ask for the result of the answers, which is ready first
    #[arg(long, conflicts_with = "record")]
    answers: bool,
    /// Print the counts as CSV
    #[arg(long)]
    csv: bool,
    /// Print the comments, or the messages, as CSV. They are read from a record
    #[arg(long, visible_alias = "messages")]
    comments: bool,
    /// Print the ballots of this ranked question as BLT, for a counting program. The first is 1
    #[arg(long, value_name = "QUESTION")]
    blt: Option<NonZeroUsize>,
    /// The seats to fill, for the BLT file [default: the question's own, or 1]
    #[arg(long, requires = "blt")]
    seats: Option<usize>,
    /// Print every stage of the count of each ranked question that has seats
    #[arg(long)]
    count_sheet: bool,
    #[command(flatten)]
    output: Output,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let Some(dir) = &args.record else {
        ensure!(
            !args.comments,
            "comments are read from the record; run `parmix fetch record` with the same options, \
             then `parmix result record --comments`"
        );
        let client = args.source.connect_for(args.answers).await?;
        let result = serde_json::from_slice(&client.result().await?)?;
        return show(&args, client.round(), &result);
    };
    let record = Record::open(dir)?;
    if !args.comments || record.progress().stage() == Stage::Aborted {
        return show(&args, record.round(), &record.result()?);
    }
    let has_comments = record.progress().mix().is_some_and(|it| {
        it.tracks().any(|track| matches!(track.name(), Track::Ballots | Track::Comments))
    });
    ensure!(has_comments, "this record holds only the answers; fetch it without --answers");
    let mut out = BufWriter::new(io::stdout());
    out.write_all(export::COMMENTS_HEADING.as_bytes())?;
    for outputs in record.outputs() {
        let ballots = outputs?.into_iter().filter_map(|output| output.ballot);
        for ballot in ballots.filter(|ballot| !ballot.comment.is_empty()) {
            out.write_all(export::comment_csv(&ballot.comment).as_bytes())?;
        }
    }
    out.flush()?;
    Ok(ExitCode::SUCCESS)
}

fn show(args: &Args, round: &Round, result: &RoundResult) -> Result<ExitCode> {
    let form = &round.manifest().form;
    let Outcome::Published { tally, .. } = &result.outcome else {
        args.output.print(result, Words(round, result, &[]))?;
        return Ok(Exit::Aborted.into());
    };
    let file = match args.blt {
        Some(question) => export::blt(form, tally, question.get() - 1, args.seats)
            .with_context(|| format!("question {question} is not a ranked question"))?,
        None if args.csv => export::counts_csv(form, tally),
        None => {
            let winners = &winners(round, result);
            if !args.count_sheet {
                return args.output.done(result, Words(round, result, winners));
            }
            ensure!(!winners.is_empty(), "no question of this round has seats");
            winners.iter().map(|count| count.sheet.as_str()).collect()
        }
    };
    io::stdout().write_all(file.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}

/// The counts of the questions that have seats. If one fails, the rest of the result still stands.
pub fn winners(round: &Round, result: &RoundResult) -> Vec<Count> {
    let Outcome::Published { tally, .. } = &result.outcome else { return Vec::new() };
    let counts = parmix_stv::count(round.id(), &round.manifest().form, tally);
    counts.inspect_err(|error| eprintln!("Warning: {error}.")).unwrap_or_default()
}

pub struct Words<'a>(pub &'a Round, pub &'a RoundResult, pub &'a [Count]);

impl fmt::Display for Words<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(round, result, winners) = *self;
        writeln!(f, "{}\nRound {}", printable(&round.manifest().title), result.round)?;
        match &result.outcome {
            Outcome::Aborted { reason, requests } => {
                writeln!(f, "Aborted undecrypted: {reason}.")?;
                for request in requests {
                    let who = node_name(round, request.server);
                    writeln!(f, "  {who}: {}", printable(&request.reason))?;
                }
            }
            Outcome::Published { tracks, tally, anonymity, comments: apart, .. } => {
                let (ballots, spoiled, comments) = (tally.ballots, tally.spoiled, tally.comments);
                let has_questions = !round.manifest().form.questions.is_empty();
                let what = if has_questions { "Ballots" } else { "Messages" };
                write!(f, "{what} {ballots}, spoiled {spoiled}")?;
                match apart {
                    _ if !has_questions => {
                        writeln!(f, ", empty {}", ballots.saturating_sub(comments))?
                    }
                    Some(_) => {
                        writeln!(f, "\nThis covers both tracks: the answers and the comments.")?
                    }
                    None if tracks.contains(&Track::Answers) => {
                        writeln!(f, "\nThis covers the answers only, and not the comments.")?
                    }
                    None => writeln!(f, ", comments {comments}")?,
                }
                let entitled = electorate(round.manifest().members, result.changes.as_ref());
                let inputs = result.inputs;
                let turnout = percent(inputs.into(), entitled.into());
                writeln!(f, "Turnout {inputs} of {entitled} entitled members ({turnout})")?;
                let questions = round.manifest().form.questions.iter().zip(&tally.questions);
                for (number, (question, tally)) in questions.enumerate() {
                    write_counts(f, question, tally, ballots)?;
                    if let Some(count) = winners.iter().find(|count| count.question == number) {
                        write_winners(f, question, count)?;
                    }
                }
                write_anonymity(f, anonymity)?;
                if let Some(TrackResult { tally, anonymity }) = apart {
                    let (written, spoiled) = (tally.comments, tally.spoiled);
                    let empty = tally.ballots.saturating_sub(written);
                    writeln!(f, "\nComments {written}, empty {empty}, spoiled {spoiled}")?;
                    write_anonymity(f, anonymity)?;
                }
            }
        }
        if let Some(changes) = &result.changes {
            write_changes(f, round, changes)?;
        }
        for Extended { cutoff_ms, servers } in &result.extensions {
            let signers = node_names(round, servers.iter().copied());
            writeln!(f, "The cutoff was extended to {} by {signers}.", utc(*cutoff_ms))?;
        }
        result.blamed.iter().try_for_each(|blame| {
            writeln!(f, "Blamed: {} {}", node_name(round, blame.server), blame.evidence)
        })
    }
}

/// A blank is no vote against, so the shares leave blanks out, as most rules for a majority do.
fn write_counts(
    f: &mut fmt::Formatter<'_>,
    question: &Question,
    tally: &QuestionTally,
    ballots: u64,
) -> fmt::Result {
    let note = if tally.rankings.is_some() { " (first preferences)" } else { "" };
    writeln!(f, "\n{}{note}", printable(&question.title))?;
    let chose = ballots.saturating_sub(tally.blank);
    for (option, &count) in question.options.iter().zip(&tally.counts) {
        writeln!(f, "{count:>10}  {:>6}  {}", percent(count, chose), printable(&option.title))?;
    }
    let (blank, of_all) = (tally.blank, percent(tally.blank, ballots));
    writeln!(f, "Shares are of the {chose} who chose. Blank: {blank}, or {of_all} of all ballots.")
}

fn percent(part: u64, whole: u64) -> String {
    format!("{:.1}%", 100.0 * part as f64 / whole.max(1) as f64)
}

fn write_changes(f: &mut fmt::Formatter<'_>, round: &Round, changes: &Changes) -> fmt::Result {
    let Changes { reissued, added, revoked, inputs, on_paper } = changes;
    writeln!(
        f,
        "\nChanges to the roll\n{added:>10}  members added\n{revoked:>10}  members revoked"
    )?;
    if *on_paper > 0 {
        writeln!(f, "{on_paper:>10}  members marked as voting on paper")?;
    }
    for (issuer, count) in round.manifest().issuing.issuers.iter().zip(reissued) {
        writeln!(f, "{count:>10}  credentials reissued by {}", printable(&issuer.name))?;
    }
    writeln!(f, "{inputs:>10}  inputs came with a reissued or added credential")
}

fn write_winners(f: &mut fmt::Formatter<'_>, question: &Question, count: &Count) -> fmt::Result {
    let options = count.winners.iter().filter_map(|&it| question.options.get(usize::from(it)));
    let names = Vec::from_iter(options.map(|option| printable(&option.title)));
    if names.is_empty() {
        return writeln!(f, "Nobody is elected, since no ballot ranked anyone.");
    }
    writeln!(f, "Elected by single transferable vote (Meek's method): {}", names.join("; "))?;
    if count.tied {
        writeln!(f, "A tie for last place was broken by lot. --count-sheet shows where.")?;
    }
    Ok(())
}

fn write_anonymity(f: &mut fmt::Formatter<'_>, report: &[Scenario]) -> fmt::Result {
    writeln!(
        f,
        "\nAnonymity: among how many is a sender hidden, if an attacker knows some inputs?"
    )?;
    writeln!(
        f,
        "{:>10}  {:>12}  {:>10}  in each output batch",
        "known", "worst sender", "at best"
    )?;
    for Scenario { known_percent, figures } in report {
        let known = match known_percent {
            Some(percent) => format!("{percent}%"),
            None if figures.known_inputs > 0 => figures.known_inputs.to_string(),
            None => continue,
        };
        let (worst, best) =
            (figures.worst_sender_entropy_bits.exp2(), figures.ideal_entropy_bits.exp2());
        let batches: Vec<_> =
            figures.batches.iter().map(|it| format!("{:.0}", it.effective_set)).collect();
        writeln!(f, "{known:>10}  {worst:>12.0}  {best:>10.0}  {}", batches.join(" "))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blanks_do_not_make_a_two_thirds_majority_look_lost() {
        let motion = r#"{"title": "Merge?", "options": ["For", "Against"], "kind": "one"}"#;
        let question = serde_json::from_str(motion).unwrap();
        let tally = QuestionTally { blank: 11, counts: vec![97, 45], rankings: None };
        let words = fmt::from_fn(|f| write_counts(f, &question, &tally, 153)).to_string();
        assert!(words.contains("97   68.3%  For"), "{words}");
        assert!(words.contains("of the 142 who chose. Blank: 11, or 7.2% of all"), "{words}");
    }
}
