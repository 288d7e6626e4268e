//! A result in words, for a terminal: the outcomes first, and then all that they rest on.

use std::fmt;

use parmix_client::printable;
use parmix_protocol::{
    Changes, Round, Track,
    anonymity::Scenario,
    ballot::{Kind, Question},
    constituency::ConstituencyId,
    result::{Extended, Outcome, RoundResult, TrackOutcome, TrackReport, TrackResult},
    shortfall::Shortfall,
    tally::Tally,
};

use super::{
    added::{Counted, Counts},
    declare::{
        ABORTED, Item, PAPER_EXPOSED, Sentence, caveat, how_they_count, least_crowd, names,
        percent, track_name, weighted_names, whole_people,
    },
    shortfall::why_aborted,
};
use crate::output::{count, node_name, node_names, utc};

/// The record shows a move as these two.
pub(super) const MOVES: &str =
    "A member who moved to another constituency counts as revoked, and as added.";

/// The shortfalls say why a round with too few ballots was aborted. They may be left out if they are not known.
pub struct Words<'a>(pub &'a Round, pub &'a RoundResult, pub &'a [Item<'a>], pub &'a [Shortfall]);

impl fmt::Display for Words<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(round, result, items, shortfalls) = *self;
        writeln!(f, "{}\nRound {}", printable(&round.manifest().title), result.round)?;
        if let Some(earlier) = round.manifest().follows {
            writeln!(f, "It takes the place of round {earlier}, which was corrected or aborted.")?;
        }
        match &result.outcome {
            Outcome::Aborted { requests, .. } => {
                let reason = why_aborted(round, result, shortfalls).unwrap_or_default();
                writeln!(f, "Aborted undecrypted: {reason}.")?;
                for request in requests {
                    let who = node_name(round, request.server);
                    writeln!(f, "  {who}: {}", printable(&request.reason))?;
                }
            }
            Outcome::Published { tracks, tally, anonymity, comments: apart, by_track, .. } => {
                self.write_turnout(f, tracks, tally)?;
                self.write_outcomes(f)?;
                for item in items.iter().filter(|item| item.constituency.is_none()) {
                    write_question(f, item)?;
                }
                self.write_constituencies(f, by_track)?;
                write_anonymity(f, anonymity)?;
                if by_track.iter().filter(|it| it.track.is_common()).count() > 1 {
                    writeln!(
                        f,
                        "That is for the smallest constituency. `parmix report` gives every one."
                    )?;
                }
                // The table is of the common questions, and a local one may hide its voters far less.
                if let Some((crowd, track)) = least_local_crowd(by_track) {
                    let name = printable(&names(round, &track.constituencies));
                    writeln!(f, "In local questions the least crowd is {crowd}, in {name}.")?;
                }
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
        for Extended { cutoff_ms, servers } in extensions_of_note(round, result) {
            let signers = node_names(round, servers.iter().copied());
            writeln!(f, "The cutoff was extended to {} by {signers}.", utc(*cutoff_ms))?;
        }
        for remix in &result.remixes {
            let what = printable(&track_name(round, remix.track, &remix.constituencies));
            let signers = node_names(round, remix.servers.iter().copied());
            writeln!(
                f,
                "{what} were mixed again, since a file of the record was lost. {signers} consented."
            )?;
        }
        result.blamed.iter().try_for_each(|blame| {
            writeln!(f, "Blamed: {} {}", node_name(round, blame.server), blame.evidence)
        })
    }
}

impl Words<'_> {
    /// A line for each question that has a rule.
    pub fn outcomes(&self) -> impl fmt::Display {
        fmt::from_fn(|f| self.write_outcomes(f))
    }

    fn write_turnout(
        &self,
        f: &mut fmt::Formatter<'_>,
        tracks: &[Track],
        tally: &Tally,
    ) -> fmt::Result {
        let Self(round, result, items, _) = *self;
        let (ballots, spoiled, comments) = (tally.ballots, tally.spoiled, tally.comments);
        let what = if items.is_empty() { "Messages" } else { "Ballots" };
        write!(f, "{what} {ballots}, spoiled {spoiled}")?;
        if items.is_empty() {
            writeln!(f, ", empty {}", ballots.saturating_sub(comments))?;
        } else if tracks.contains(&Track::Comments) {
            writeln!(f, "\nThis covers both tracks: the answers and the comments.")?;
        } else if tracks.contains(&Track::Answers) {
            writeln!(f, "\nThis covers the answers only, and not the comments.")?;
        } else {
            writeln!(f, ", comments {comments}")?;
        }
        let entitled = result.entitled(round.manifest());
        let turnout = percent(result.inputs.into(), entitled.into());
        writeln!(f, "Turnout {} of {entitled} entitled members ({turnout})", result.inputs)?;
        if let Some(electors) = &round.manifest().electors {
            writeln!(f, "It was only for: {}", printable(&electors.who))?;
        }
        round.manifest().proxies.iter().try_for_each(|proxies| {
            writeln!(
                f,
                "Cast by proxy: {}, of {} that were lodged",
                result.by_proxy,
                proxies.held.len()
            )
        })
    }

    fn write_outcomes(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(round, result, items, _) = *self;
        let mut heading = Some("\nOutcomes");
        for item in items {
            let Some(Sentence { headline, .. }) = item.outcome() else { continue };
            heading.take().map(|heading| writeln!(f, "{heading}")).transpose()?;
            let place = item.constituency.map(|id| names(round, &[id]) + ": ").unwrap_or_default();
            let transfers = item.last().and_then(|last| last.transfers.as_ref());
            let lot =
                transfers.and_then(|count| count.ties_in_words(item.question)).unwrap_or_default();
            let line = format!("{place}{}  {headline}. {lot}", &*item.question.title);
            writeln!(f, "  {}", printable(line.trim_end()))?;
        }
        if items.iter().any(Item::awaits_paper) {
            let marked = count(result.changes.as_ref().map_or(0, |it| it.on_paper), "member");
            writeln!(
                f,
                "Marked as voting on paper: {marked}. Their ballots may change an outcome; see `parmix report --help`."
            )?;
        }
        if items.iter().any(Item::exposes_paper) {
            writeln!(f, "{PAPER_EXPOSED}")?;
        }
        caveat(round, items).iter().try_for_each(|caveat| writeln!(f, "{caveat}"))
    }

    fn write_constituencies(
        &self,
        f: &mut fmt::Formatter<'_>,
        by_track: &[TrackReport],
    ) -> fmt::Result {
        let Self(round, result, items, _) = *self;
        let form = &round.manifest().form;
        if form.is_divided() {
            for (number, question) in form.questions.iter().enumerate() {
                writeln!(f, "\nOnline ballots by constituency: {}", printable(&question.title))?;
                for track in by_track.iter().filter(|it| it.track.is_common()) {
                    let Some(counted) = track.tally().and_then(|it| it.questions.get(number))
                    else {
                        continue;
                    };
                    write!(f, "  {}.  ", printable(&weighted_names(round, &track.constituencies)))?;
                    for (option, votes) in question.options.iter().zip(&counted.counts) {
                        write!(f, "{}: {votes}; ", printable(&option.title))?;
                    }
                    writeln!(f, "blank: {}", counted.blank)?;
                }
            }
        }
        for (id, report) in (0..).map(ConstituencyId).zip(&result.constituencies) {
            let (name, inputs, entitled) =
                (printable(&names(round, &[id])), report.inputs, report.electorate);
            let turnout = percent(inputs.into(), entitled.into());
            let how = printable(&how_they_count(round, &[id]));
            let how = if how.is_empty() { how } else { format!(", {how}") };
            writeln!(f, "\n{name}: turnout {inputs} of {entitled} ({turnout}){how}")?;
            for item in items.iter().filter(|item| item.constituency == Some(id)) {
                write_question(f, item)?;
            }
        }
        Ok(())
    }
}

fn write_question(f: &mut fmt::Formatter<'_>, item: &Item<'_>) -> fmt::Result {
    let question = item.question;
    let (title, is_ranked) =
        (printable(&question.title), matches!(question.kind, Kind::Ranked { .. }));
    let ranked = if is_ranked { " (first preferences)" } else { "" };
    if let Some(by_weight) = &item.by_weight {
        writeln!(f, "\n{title}{ranked} (votes by weight)")?;
        write_votes(f, question, by_weight)?;
    }
    let unweighted = if item.is_weighted() { " (ballots, before weights or shares)" } else { "" };
    writeln!(f, "\n{title}{ranked}{unweighted}")?;
    let Some(online) = &item.online else { return writeln!(f, "{ABORTED}") };
    match &item.total {
        None => write_counts(f, question, &online.counts)?,
        Some(total) => write_sum(f, item, &online.counts, &total.counts)?,
    }
    let Some(rule) = &question.rule else { return Ok(()) };
    writeln!(f, "Rule: {}", printable(&rule.in_words(question, item.form)))?;
    let mut say = |label, sentence: Option<Sentence>| {
        let Some(Sentence { headline, reason }) = sentence else { return Ok(()) };
        writeln!(f, "{}", printable(&format!("{label}{headline}. {reason}")).trim_end())
    };
    say("", item.outcome())?;
    say("By the online ballots alone: ", item.online_outcome())?;
    let transfers = item.last().and_then(|last| last.transfers.as_ref());
    for stage in transfers.into_iter().flat_map(|count| count.in_words(question)) {
        writeln!(f, "  {}", printable(&stage))?;
    }
    Ok(())
}

/// A blank is no vote against, so the shares leave blanks out, as most rules for a majority do.
fn write_votes(f: &mut fmt::Formatter<'_>, question: &Question, counts: &Counts) -> fmt::Result {
    let chose = counts.chose();
    for (option, &count) in question.options.iter().zip(&counts.tally.counts) {
        writeln!(f, "{count:>10}  {:>6}  {}", percent(count, chose), printable(&option.title))?;
    }
    Ok(())
}

fn write_counts(f: &mut fmt::Formatter<'_>, question: &Question, counts: &Counts) -> fmt::Result {
    write_votes(f, question, counts)?;
    let chose = counts.chose();
    let (blank, of_all) = (counts.tally.blank, percent(counts.tally.blank, counts.ballots));
    writeln!(f, "Shares are of the {chose} who chose. Blank: {blank}, or {of_all} of all ballots.")
}

/// The online count always stands beside totals that were added.
fn write_sum(
    f: &mut fmt::Formatter<'_>,
    item: &Item<'_>,
    online: &Counts,
    total: &Counts,
) -> fmt::Result {
    let mut columns = vec![("online", online)];
    for (from, counts) in &item.added {
        columns.push((if *from == Counted::Paper { "paper" } else { "meeting" }, counts));
    }
    columns.push(("total", total));
    let mut row = |label: &str, cell: &dyn Fn(&str, &Counts) -> String| {
        let cells =
            String::from_iter(columns.iter().map(|(name, it)| format!("{:>10}", cell(name, it))));
        writeln!(f, "{}", format!("{cells}  {}", printable(label)).trim_end())
    };
    row("", &|name, _| name.to_owned())?;
    for (at, option) in item.question.options.iter().enumerate() {
        row(&option.title, &|_, it| it.tally.counts.get(at).unwrap_or(&0).to_string())?;
    }
    row("(blank)", &|_, it| it.tally.blank.to_string())?;
    row("(spoiled)", &|_, it| it.spoiled.to_string())
}

/// Each extension that moved the close, and the last step of each wait. A long outage takes hundreds of steps.
pub(super) fn extensions_of_note<'a>(
    round: &Round,
    result: &'a RoundResult,
) -> impl Iterator<Item = &'a Extended> + use<'a> {
    let times = round.manifest().times;
    let is_one_wait = move |one: &Extended, next: &Extended| {
        times.is_waiting(one.cutoff_ms) && times.is_waiting(next.cutoff_ms)
    };
    result.extensions.chunk_by(is_one_wait).filter_map(<[_]>::last)
}

fn write_changes(f: &mut fmt::Formatter<'_>, round: &Round, changes: &Changes) -> fmt::Result {
    let Changes { reissued, added, revoked, inputs, on_paper } = changes;
    writeln!(
        f,
        "\nChanges to the roll\n{added:>10}  members added\n{revoked:>10}  members revoked"
    )?;
    if *added > 0 && *revoked > 0 && !round.manifest().form.constituencies.is_empty() {
        writeln!(f, "{:>10}  {MOVES}", "")?;
    }
    if *on_paper > 0 {
        writeln!(f, "{on_paper:>10}  members marked as voting on paper")?;
    }
    for (issuer, count) in round.manifest().issuing.issuers.iter().zip(reissued) {
        writeln!(f, "{count:>10}  credentials reissued by {}", printable(&issuer.name))?;
    }
    writeln!(f, "{inputs:>10}  inputs came with a reissued or added credential")?;
    if *inputs > 0 && round.manifest().form.weighting.is_some() {
        writeln!(
            f,
            "Those are ballots. `parmix report` gives the votes that they carry, to compare with the margins."
        )?;
    }
    Ok(())
}

/// The local track that hides a voter least from the attacker that the manifest assumes, and among how many.
fn least_local_crowd(by_track: &[TrackReport]) -> Option<(u64, &TrackReport)> {
    let mut crowds = Vec::new();
    for track in by_track.iter().filter(|it| it.track == Track::Local) {
        if let TrackOutcome::Published { anonymity, .. } = &track.outcome {
            let assumed = anonymity.iter().find(|it| it.known_percent.is_none())?;
            crowds.push((least_crowd(&assumed.figures), track));
        }
    }
    crowds.into_iter().min_by_key(|&(crowd, _)| crowd)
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
    for Scenario { known_percent, figures, .. } in report {
        let known = match known_percent {
            Some(percent) => format!("{percent}%"),
            None if figures.known_inputs > 0 => figures.known_inputs.to_string(),
            None => continue,
        };
        let (worst, best) = (least_crowd(figures), whole_people(figures.ideal_entropy_bits.exp2()));
        let batches: Vec<_> =
            figures.batches.iter().map(|it| whole_people(it.effective_set).to_string()).collect();
        writeln!(f, "{known:>10}  {worst:>12}  {best:>10}  {}", batches.join(" "))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use parmix_protocol::tally::QuestionTally;

    use super::*;

    #[test]
    fn blanks_do_not_make_a_two_thirds_majority_look_lost() {
        let motion = r#"{"title": "Merge?", "options": ["For", "Against"], "kind": "one"}"#;
        let question = serde_json::from_str(motion).unwrap();
        let tally = QuestionTally { blank: 11, counts: vec![97, 45], rankings: None };
        let counts = Counts { ballots: 153, spoiled: 0, tally };
        let words = fmt::from_fn(|f| write_counts(f, &question, &counts)).to_string();
        assert!(words.contains("97   68.3%  For"), "{words}");
        assert!(words.contains("of the 142 who chose. Blank: 11, or 7.2% of all"), "{words}");
    }

    #[test]
    fn a_crowd_is_rounded_down() {
        let scenario = serde_json::json!({
            "known_percent": 0, "known_inputs": 0, "ideal_entropy_bits": 174_f64.log2(),
            "worst_sender_entropy_bits": 173.9_f64.log2(),
            "batches": [{
                "batch": 0, "outputs": 174, "unknown_outputs": 174, "entropy_bits": 7.4,
                "min_entropy_bits": 7.4, "effective_set": 172.6,
            }],
        });
        let report = [serde_json::from_value(scenario).unwrap()];
        let words = fmt::from_fn(|f| write_anonymity(f, &report)).to_string();
        assert!(words.ends_with("173         174  172\n"), "{words}");
    }

    #[test]
    fn a_long_title_is_not_cut_short() {
        let title = "That this meeting, ".repeat(40) + "agrees.";
        let question = Question::new("Motion", [title.as_str(), "Against"], Kind::One);
        let tally = QuestionTally { blank: 0, counts: vec![1, 0], rankings: None };
        let counts = Counts { ballots: 1, spoiled: 0, tally };
        let words = fmt::from_fn(|f| write_counts(f, &question, &counts)).to_string();
        assert!(words.contains(&title), "{words}");
    }
}
