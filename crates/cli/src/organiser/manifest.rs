//! `parmix manifest`: builds manifest.json from the organiser's TOML file.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail, ensure};
use jiff::{Span, SpanRelativeTo};
use parmix_protocol::{
    Round,
    ballot::{Choice, Comments, Form, Kind, Question},
    federation::{Federation, RoundKeys, Terms},
    manifest::{
        DEFAULT_MIN_CELL, DEFAULT_TOLERANCE_MS, IssuerInfo, Issuing, Manifest, Times, VERSION,
        default_batches,
    },
    store::RollStore,
    text::Text,
};
use parmix_server::unix_ms;
use serde::Deserialize;

use super::{explain, federation::Office};
use crate::{
    files,
    output::{Output, node_names},
    time::{absolute, duration},
};

/// The issuers' names and keys, which `parmix roll` writes beside the roll.
pub const ISSUERS_FILE: &str = "issuers.json";
const HOUR_MS: u64 = 3_600_000;
/// How far the cutoff may be extended, unless the organiser says otherwise.
const LONGEST_EXTENSION_MS: u64 = 24 * HOUR_MS;
/// How long key generation waits for an absent server, unless the organiser says otherwise.
const LONGEST_DEALING_MS: u64 = 72 * HOUR_MS;

/// The least default for `late_members` and for `reissues`, so that a small roll has some of each.
const LEAST_CHANGES: u32 = 10;

#[derive(clap::Args)]
pub struct Args {
    /// The organiser's TOML file; docs/organiser.md has an example
    plan: PathBuf,
    /// Where to write the manifest
    #[arg(long, value_name = "FILE", default_value = "manifest.json")]
    out: PathBuf,
    #[command(flatten)]
    office: Office,
    #[command(flatten)]
    output: Output,
}

/// The organiser's file. Paths start at its folder.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Plan {
    #[serde(default)]
    languages: Vec<String>,
    title: Text,
    description: Option<Text>,
    help: Option<Text>,
    roll: PathBuf,
    late_members: Option<u32>,
    reissues: Option<u32>,
    open: toml::Value,
    cutoff: toml::Value,
    latest_cutoff: Option<toml::Value>,
    auto_extend: Option<String>,
    deal_by: Option<toml::Value>,
    tolerance_ms: Option<u64>,
    assumed_known: u32,
    min_inputs: u32,
    batches: Option<u16>,
    min_cell: Option<u32>,
    #[serde(default)]
    strict_secrecy: bool,
    #[serde(default)]
    comment_bytes: u16,
    comments: Option<Comments>,
    #[serde(default)]
    question: Vec<Asked>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    title: Text,
    description: Option<Text>,
    options: Vec<Choice>,
    choose_up_to: Option<u16>,
    rank_up_to: Option<u16>,
    seats: Option<u16>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let cannot_use = || format!("cannot use {}", args.plan.display());
    let plan: Plan = toml::from_slice(&files::read(&args.plan)?).with_context(cannot_use)?;
    let dir = args.plan.parent().unwrap_or(Path::new("."));
    let (federation, times) =
        (args.office.federation()?, plan.times(unix_ms()).with_context(cannot_use)?);
    let keys = args.office.choose_keys(&federation, times.latest_cutoff_ms)?;
    let manifest = plan.assemble(dir, times, &federation, &keys).with_context(cannot_use)?;
    let round = Round::new(manifest).with_context(cannot_use)?;
    round.check_witnesses().with_context(cannot_use)?;
    Terms::of(&federation, keys.clone(), &round).check(&federation)?;
    args.office.keep_draft(round.id(), &keys)?;
    files::create(&args.out, &round.manifest().to_bytes())?;
    let keyless = round.nodes().zip(&keys.of_nodes).filter(|(_, key)| key.is_none());
    let mut next = match node_names(&round, keyless.map(|(node, _)| node)) {
        nobody if nobody.is_empty() => nobody,
        names => format!(
            "\nWARNING: no one-time key was to be had of {names}, who would count as down. If you can, \
             have their nodes started, and make the manifest again.\n"
        ),
    };
    next += &format!("\nWrote {}. If all this is right, run `parmix propose`.", args.out.display());
    explain::show(&round, args.output, &next)
}

impl Plan {
    /// The size of the roll, and its issuers. By default they may add 1% and each reissue 10% of that.
    fn issuing(&self, dir: &Path, roll_len: u64) -> Result<(u32, Issuing)> {
        let path = dir.join(&self.roll).with_file_name(ISSUERS_FILE);
        let issuers: Vec<IssuerInfo> = serde_json::from_slice(&files::read(&path)?)
            .with_context(|| format!("{} is not from `parmix roll`", path.display()))?;
        let slot_len = 32 * issuers.len().max(1) as u64;
        ensure!(
            roll_len.is_multiple_of(slot_len),
            "{} is not from `parmix roll`",
            self.roll.display()
        );
        let members: u32 = (roll_len / slot_len).try_into()?;
        let late_members = self.late_members.unwrap_or((members / 100).max(LEAST_CHANGES));
        let reissues = self.reissues.unwrap_or((members / 10).max(LEAST_CHANGES));
        Ok((members, Issuing { issuers, late_members, reissues, paper: 0 }))
    }

    fn assemble(
        self,
        dir: &Path,
        times: Times,
        federation: &Federation,
        keys: &RoundKeys,
    ) -> Result<Manifest> {
        let (roll, roll_len) = files::open_roll(&dir.join(&self.roll))?.name();
        let (members, issuing) = self.issuing(dir, roll_len)?;
        let (servers, witnesses) = keys.nodes(federation);
        let has_both = !self.question.is_empty() && self.comment_bytes > 0;
        let comments =
            self.comments.unwrap_or(if has_both { Comments::Apart } else { Comments::Together });
        let questions = self.question.into_iter().map(|it| it.question(&self.languages));
        let questions = questions.collect::<Result<_>>()?;
        let form =
            Form { questions, comment_bytes: self.comment_bytes, comments, ..Form::default() };
        let slots = members.saturating_add(issuing.late_members);
        let batches = default_batches(&form, slots, servers.len().try_into()?);
        Ok(Manifest {
            version: VERSION,
            title: sorted(self.title, &self.languages),
            description: self.description.map(|it| sorted(it, &self.languages)),
            help: self.help.map(|it| sorted(it, &self.languages)),
            languages: self.languages,
            nonce: keys.nonce(federation),
            tolerate: federation.tolerate,
            batches: self.batches.unwrap_or(batches),
            servers,
            witnesses,
            form,
            members,
            roll,
            issuing,
            times,
            assumed_known: self.assumed_known,
            min_inputs: self.min_inputs,
            min_cell: self.min_cell.unwrap_or(DEFAULT_MIN_CELL),
            strict_secrecy: self.strict_secrecy,
        })
    }

    fn times(&self, now_ms: u64) -> Result<Times> {
        let (open_ms, cutoff_ms) = (time(&self.open, now_ms)?, time(&self.cutoff, now_ms)?);
        ensure!(cutoff_ms > now_ms, "the cutoff has passed already");
        let given = |it: &Option<toml::Value>| it.as_ref().map(|it| time(it, now_ms)).transpose();
        let deal_by_ms = given(&self.deal_by)?.unwrap_or(deal_by(now_ms, open_ms));
        let latest_cutoff_ms =
            given(&self.latest_cutoff)?.unwrap_or(cutoff_ms + LONGEST_EXTENSION_MS);
        let tolerance_ms = self.tolerance_ms.unwrap_or(DEFAULT_TOLERANCE_MS);
        let auto_extend_ms = self.auto_extend.as_deref().map_or(Ok(0), duration)?;
        Ok(Times {
            deal_by_ms,
            open_ms,
            cutoff_ms,
            tolerance_ms,
            latest_cutoff_ms,
            auto_extend_ms,
            reveal_ms: 0,
        })
    }
}

/// Letters wait for the key, so it must not wait long for a server that is absent. That server loses
/// nothing: it gets its shares whenever it starts.
fn deal_by(now_ms: u64, open_ms: u64) -> u64 {
    (now_ms + (open_ms.saturating_sub(now_ms) / 4).min(LONGEST_DEALING_MS)).min(open_ms)
}

impl Asked {
    fn question(self, languages: &[String]) -> Result<Question> {
        let name = &*self.title;
        let kind = match (self.choose_up_to, self.rank_up_to) {
            (None | Some(1), None) => Kind::One,
            (Some(max), None) => Kind::UpTo { max },
            (None, Some(max)) => Kind::Ranked { max },
            (Some(_), Some(_)) => bail!("{name:?} has both choose_up_to and rank_up_to"),
        };
        let sort = |text| sorted(text, languages);
        let option =
            |it: Choice| Choice { title: sort(it.title), description: it.description.map(sort) };
        let options = self.options.into_iter().map(option).collect();
        Ok(Question {
            title: sort(self.title),
            description: self.description.map(sort),
            options,
            kind,
            rule: self.seats.map(parmix_protocol::outcome::Rule::seats),
        })
    }
}

fn sorted(mut text: Text, languages: &[String]) -> Text {
    text.sort(languages);
    text
}

/// An absolute time, or one counted from now.
fn time(value: &toml::Value, now_ms: u64) -> Result<u64> {
    let text = value.as_datetime().map(ToString::to_string);
    let text = text.as_deref().or(value.as_str()).unwrap_or_default();
    let Some(wait) = text.strip_prefix("in ") else { return absolute(text) };
    let wait =
        wait.parse::<Span>().and_then(|it| it.to_duration(SpanRelativeTo::days_are_24_hours()));
    let ms = wait.ok().and_then(|it| (i128::from(now_ms) + it.as_millis()).try_into().ok());
    ms.with_context(|| format!("{value} is not a time; write \"in 2h 30m\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_absent_server_does_not_hold_up_letters_that_go_out_three_weeks_ahead() {
        let day_ms = 24 * HOUR_MS;
        assert_eq!(deal_by(day_ms, 29 * day_ms), 4 * day_ms);
        assert_eq!(deal_by(day_ms, day_ms + HOUR_MS), day_ms + HOUR_MS / 4);
        assert_eq!(deal_by(day_ms, 5), 5);
    }

    #[test]
    fn a_time_is_absolute_with_a_zone_or_counted_from_now() {
        let ms = |line: &str| time(&line.parse().unwrap(), 1000).ok();
        let noon = Some(1_893_495_600_000);
        assert_eq!(ms("'2030-01-01 12:00[Europe/Oslo]'"), noon);
        assert_eq!(ms("'2030-01-01 12:00+01:00'"), noon);
        assert_eq!(ms("2030-01-01T11:00:00Z"), noon);
        assert_eq!(ms("'in 2 days'"), Some(48 * HOUR_MS + 1000));
        assert_eq!(ms("'in 1m 30s'"), Some(91_000));
        assert_eq!(ms("'2030-01-01 12:00'"), None);
    }
}
