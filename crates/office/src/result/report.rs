//! A scrutineer's report, as one page of HTML that is fit to print.

use anyhow::Result;
use jiff::{Timestamp, tz::TimeZone};
use minijinja::{Environment, UndefinedBehavior, value::merge_maps};
use parmix_client::printable;
use parmix_crypto::ServerId;
use parmix_protocol::{
    Entry, Round, Track,
    anonymity::Scenario,
    ballot::Kind,
    constituency::ConstituencyId,
    result::{Outcome, RoundResult, TrackOutcome, TrackReport},
    shortfall::Shortfall,
};
use parmix_record::Verified;
use serde_json::{Value, json};

use super::{
    accounts::Accounts,
    added::{Added, Counted, Counts},
    declare::{self, Item, least_crowd, names, percent, track_name},
    shortfall::why_aborted,
};
use crate::log::Log;

const TEMPLATE: &str = include_str!("report.html");
/// How many characters of figures and headings, with the gaps between them, fit beside a name on A4 or Letter.
const COLUMNS_WIDTH: usize = 60;
const GAP_WIDTH: usize = 2;

/// The report on a record. Only one that has been verified can have it.
pub fn html(verified: &Verified, added: &[Added], log: &Log) -> Result<String> {
    let (progress, result) = (verified.record().progress(), verified.result());
    let (round, manifest) = (progress.round(), progress.round().manifest());
    let items = declare::items_with(progress, result, added)?;
    let entitled = result.entitled(manifest);
    let context = json!({
        "title": &*manifest.title,
        "round": result.round,
        "version": env!("CARGO_PKG_VERSION"),
        "made": time(parmix_system::unix_ms()),
        "follows": manifest.follows,
        "has_weights": manifest.form.weighting.as_ref().is_some_and(|it| it.has_weights()),
        "moves": super::words::MOVES,
        "on_roll": manifest.members,
        "entitled": entitled,
        "electorate": manifest.electors.as_ref().map(|electors| &*electors.who),
        "proxies": manifest.proxies.as_ref().map(|it| {
            json!({"lodged": it.held.len(), "holders": it.counts().len(), "most": it.most_each, "cast": result.by_proxy})
        }),
        "shares": Vec::from_iter(manifest.form.colleges().iter().filter_map(|it| Some((&*it.name, it.share?.to_string())))),
        "inputs": result.inputs,
        "turnout": percent(result.inputs.into(), entitled.into()),
        "proofs": progress.recorded().len(),
        "issuers": Vec::from_iter(manifest.issuing.issuers.iter().map(|it| &it.name)),
        "servers": Vec::from_iter(manifest.servers.iter().map(|it| &it.name)),
        "witnesses": Vec::from_iter(manifest.witnesses.iter().map(|it| &it.name)),
        "tolerate": manifest.tolerate,
        "changes": result.changes,
        "changed_by_bloc": changed_by_bloc(verified)?,
        "accounts": log.is_given.then(|| Accounts::of(verified, log)).transpose()?,
        "ending": ending(round, result, &progress.shortfalls()),
        "caveat": declare::caveat(round, &items),
        "left_out_on_paper": result.changes.as_ref().map_or(0, |it| it.on_paper) - progress.on_paper_among(None),
        "has_added": !added.is_empty(),
        "awaits_paper": items.iter().any(Item::awaits_paper),
        "exposes_paper": items.iter().any(Item::exposes_paper),
        "questions": Vec::from_iter(items.iter().map(|item| question(round, result, item))),
        "constituencies": constituencies(round, result),
        "conduct": conduct(round, result),
        "crowds": crowds(round, result),
    });
    // The name's ending makes the engine escape every value.
    let mut templates = Environment::new();
    templates.set_undefined_behavior(UndefinedBehavior::SemiStrict);
    templates.add_filter("n", grouped);
    templates.add_filter("time", time);
    templates.add_template("report.html", TEMPLATE)?;
    let parts = [context, dates(verified)?].map(minijinja::Value::from_serialize);
    Ok(templates.get_template("report.html")?.render(merge_maps(parts))?)
}

fn dates(verified: &Verified) -> Result<Value> {
    let progress = verified.record().progress();
    let (manifest, times) = (progress.round().manifest(), progress.times());
    Ok(json!({
        "opened": progress.opening().map(|opened| time(opened.time_ms)),
        "planned_opening": time(times.open_ms),
        "closed_early": progress.close_place().is_some(),
        "extended_close": (times.closing_ms() > 0 && progress.base_cutoff_ms() != times.cutoff_ms).then(|| {
            time(progress.base_cutoff_ms().saturating_sub(times.closing_ms()))
        }),
        "close": (times.closing_ms() > 0).then(|| time(times.close_ms)),
        "cutoff": time(times.cutoff_ms),
        "reveal": (times.reveal_ms > 0).then(|| time(times.reveal_ms)),
        "sealed": progress.seal().is_some(),
        "aborted_at": aborted_at(verified)?.map(time),
        "earliest_close": manifest.chair.map(|chair| time(chair.from_ms)),
    }))
}

/// The time of an aborted record's last block.
fn aborted_at(verified: &Verified) -> Result<Option<u64>> {
    let mut time_ms = None;
    if matches!(verified.result().outcome, Outcome::Aborted { .. }) {
        for block in verified.record().blocks()? {
            time_ms = Some(block?.header().time_ms);
        }
    }
    Ok(time_ms)
}

fn ending(round: &Round, result: &RoundResult, shortfalls: &[Shortfall]) -> Value {
    match &result.outcome {
        Outcome::Published { tracks, tally, comments, .. } => json!({
            "published": true,
            "ballots": tally.ballots,
            "spoiled": tally.spoiled,
            "comments": comments.as_ref().map_or(tally, |apart| &apart.tally).comments,
            "answers_only": tracks.contains(&Track::Answers) && comments.is_none(),
        }),
        Outcome::Aborted { requests, .. } => {
            let said =
                requests.iter().map(|it| (servers(round, &[it.server]), printable(&it.reason)));
            json!({"published": false, "reason": why_aborted(round, result, shortfalls), "requests": Vec::from_iter(said)})
        }
    }
}

fn question(round: &Round, result: &RoundResult, item: &Item<'_>) -> Value {
    let question = item.question;
    let how = match question.kind {
        Kind::One => "One choice each.".to_owned(),
        Kind::UpTo { max } => {
            format!("Up to {max} choices each, so the shares can add up to more than 100%.")
        }
        Kind::Ranked { max } => {
            format!("Up to {max} ranked in order. The table gives first preferences.")
        }
    };
    let mut columns = Vec::from_iter(item.by_weight.iter().map(|it| column("Votes by weight", it)));
    let online = if item.is_weighted() { "Ballots, verified" } else { "Online, verified" };
    columns.extend(item.online.iter().map(|it| column(online, &it.counts)));
    for (from, counts) in &item.added {
        let name =
            if *from == Counted::Paper { "Paper, not proved" } else { "Meeting, not proved" };
        columns.push(column(name, counts));
    }
    columns.extend(item.total.iter().map(|it| column("Total", &it.counts)));
    let last = item.last();
    let shares = item.by_weight.as_ref().or(last.map(|it| &it.counts)).map(|counts| {
        Vec::from_iter(counts.tally.counts.iter().map(|&votes| percent(votes, counts.chose())))
    });
    json!({
        "constituency": item.constituency,
        "place": item.constituency.map(|id| names(round, &[id])),
        "number": item.number + 1,
        "title": &*question.title,
        "options": item.option_titles(),
        "is_by_weight": item.by_weight.is_some(),
        "has_columns": fits_in_columns(question.options.iter().map(|option| &*option.title), result.inputs),
        "how": if item.is_weighted() { how + " Ballots are counted before weights or shares." } else { how },
        "rule": question.rule.as_ref().map(|rule| rule.in_words(question, item.form)),
        "method": question.method(),
        "outcome": item.outcome(),
        "online_outcome": item.online_outcome(),
        "columns": columns,
        "shares": shares,
        "stages": last.and_then(|it| it.transfers.as_ref()).map(|count| count.in_words(question)),
        "regions": if item.constituency.is_none() { by_region(round, result, item.number) } else { Vec::new() },
    })
}

/// Whether a printed table has room for a column for each of these options, and for the blank and the spoiled.
fn fits_in_columns<'a>(titles: impl Iterator<Item = &'a str>, ballots: u32) -> bool {
    // Outside the alphabets, a character is about as wide as two letters.
    let width = |word: &str| word.chars().map(|part| 1 + usize::from(part >= '\u{1100}')).sum();
    let figures = grouped(ballots.into()).len();
    let column = |title: &str| title.split(' ').map(width).fold(figures, usize::max) + GAP_WIDTH;
    titles.chain(["Blank", "Spoiled"]).map(column).sum::<usize>() <= COLUMNS_WIDTH
}

fn column(name: &str, counts: &Counts) -> Value {
    json!({
        "name": name, "votes": counts.tally.counts, "blank": counts.tally.blank,
        "spoiled": counts.spoiled, "all": counts.turnout(),
    })
}

fn tracks(result: &RoundResult) -> &[TrackReport] {
    match &result.outcome {
        Outcome::Published { by_track, .. } => by_track,
        Outcome::Aborted { .. } => &[],
    }
}

/// A common question's counts in each constituency or pool.
fn by_region(round: &Round, result: &RoundResult, number: usize) -> Vec<Value> {
    let mut regions = Vec::new();
    for track in tracks(result) {
        let counts = track.tally().and_then(|tally| declare::counts_of(tally, number));
        if let Some(counts) = counts
            && track.track.is_common()
            && round.manifest().form.is_divided()
        {
            regions.push(column(&declare::weighted_names(round, &track.constituencies), &counts));
        }
    }
    regions
}

fn constituencies(round: &Round, result: &RoundResult) -> Vec<Value> {
    let mut rows = Vec::new();
    for (id, report) in (0..).map(ConstituencyId).zip(&result.constituencies) {
        let is_pool =
            |it: &TrackReport| it.constituencies.len() > 1 && it.constituencies.contains(&id);
        rows.push(json!({
            "id": id,
            "name": names(round, &[id]),
            "entitled": report.electorate,
            "inputs": report.inputs,
            "turnout": percent(report.inputs.into(), report.electorate.into()),
            "short": report.short && !round.manifest().form.is_open(id),
            "weight": round.manifest().form.weighting.as_ref().and_then(|it| Some(it.bloc_of(id)?.weight)),
            "college": college_of(round, id),
            "pooled": round.manifest().form.by_constituency && tracks(result).iter().any(is_pool),
        }));
    }
    rows
}

fn college_of(round: &Round, id: ConstituencyId) -> Option<&str> {
    let weighting = round.manifest().form.weighting.as_ref()?;
    Some(&weighting.colleges.get(usize::from(weighting.bloc_of(id)?.college?))?.name)
}

fn conduct(round: &Round, result: &RoundResult) -> Value {
    let extensions = super::words::extensions_of_note(round, result)
        .map(|it| (time(it.cutoff_ms), servers(round, &it.servers)));
    let remixes = result.remixes.iter().map(|remix| {
        json!({
            "what": track_name(round, remix.track, &remix.constituencies),
            "servers": servers(round, &remix.servers),
            "decrypted": remix.decrypted,
        })
    });
    let blamed =
        result.blamed.iter().map(|it| (servers(round, &[it.server]), it.evidence.to_string()));
    json!({
        "extensions": Vec::from_iter(extensions),
        "remixes": Vec::from_iter(remixes),
        "blamed": Vec::from_iter(blamed),
    })
}

/// The inputs that rest on a change to the roll, in each bloc that has any. A margin is in votes, and not in ballots.
fn changed_by_bloc(verified: &Verified) -> Result<Vec<Value>> {
    let (record, round) = (verified.record(), verified.record().round());
    let has_any = verified.result().changes.as_ref().is_some_and(|changes| changes.inputs > 0);
    let Some(weighting) = round.manifest().form.weighting.as_ref().filter(|_| has_any) else {
        return Ok(Vec::new());
    };
    let mut homes = Vec::new();
    for block in record.blocks()? {
        for bytes in block?.entries() {
            if let Ok(Entry::Submission(input)) =
                Entry::parse_in(round, record.extent(), bytes.clone())
                && input.rests_on_a_change(round.manifest().members)
            {
                homes.extend(round.constituencies().of(input.member()));
            }
        }
    }
    let mut rows = Vec::new();
    for bloc in &weighting.blocs {
        let inputs =
            homes.iter().filter(|home| bloc.constituencies.binary_search(home).is_ok()).count()
                as u64;
        if inputs > 0 {
            let (name, votes) =
                (names(round, &bloc.constituencies), inputs * u64::from(bloc.weight));
            rows.push(json!({"name": name, "inputs": inputs, "votes": votes}));
        }
    }
    Ok(rows)
}

/// For each track, the crowd that hides its least hidden voter.
fn crowds(round: &Round, result: &RoundResult) -> Vec<Value> {
    let Outcome::Published { tracks: kinds, anonymity, comments, by_track, .. } = &result.outcome
    else {
        return Vec::new();
    };
    let row = |name: String, inputs: u32, report: &[Scenario]| {
        let scenario = |percent| report.iter().find(|it| it.known_percent == percent);
        let crowd = |percent| {
            scenario(percent).map_or(0, |it| {
                least_crowd(&it.figures)
                    .min(u64::from(inputs).saturating_sub(it.figures.known_inputs))
            })
        };
        let known = scenario(None).map_or(0, |it| it.figures.known_inputs);
        json!({"name": name, "inputs": inputs, "known": known, "crowds": ([None, Some(0), Some(40), Some(90)].map(crowd))})
    };
    let mut rows = Vec::new();
    for track in by_track {
        if let TrackOutcome::Published { anonymity, .. } = &track.outcome {
            rows.push(row(
                track_name(round, track.track, &track.constituencies),
                track.inputs,
                anonymity,
            ));
        }
    }
    if let Some(&first) = kinds.first().filter(|_| by_track.is_empty()) {
        rows.push(row(track_name(round, first, &[]), result.inputs, anonymity));
    }
    rows.extend(
        comments
            .iter()
            .map(|it| row(track_name(round, Track::Comments, &[]), result.inputs, &it.anonymity)),
    );
    rows
}

fn servers(round: &Round, ids: &[ServerId]) -> String {
    let listed = ids.iter().filter_map(|id| round.manifest().servers.get(id.index()));
    Vec::from_iter(listed.map(|server| printable(&server.name))).join(", ")
}

fn time(ms: u64) -> String {
    let time = i64::try_from(ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    let local = time.map(|time| time.to_zoned(TimeZone::system()));
    local.map_or("the far future".into(), |it| it.strftime("%A %-d %B %Y, %H:%M %Z").to_string())
}

/// 2400000 as "2,400,000".
fn grouped(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}

#[test]
fn options_have_columns_only_if_their_words_and_figures_fit_the_paper() {
    let fit = |titles: &[&str], ballots| fits_in_columns(titles.iter().copied(), ballots);
    assert!(fit(&["For", "Against", "Abstain"], 2_400_000));
    assert!(fit(&["Ann", "Bo", "Cy", "Di", "Ed", "Flo"], 900));
    assert!(!fit(&["Ann", "Bo", "Cy", "Di", "Ed", "Flo"], 2_400_000));
    assert!(!fit(&["Arbeitszeitflexibilisierungsvereinbarung", "Betriebsrentenanpassung"], 900));
}
