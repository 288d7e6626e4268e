//! The table `[series]`, which makes a plan one of many votes that a chair calls, and the chair's own file.

use anyhow::{Context, Result, ensure};
use parmix_crypto::sign::VerifyingKey;
use parmix_protocol::{
    ballot::{Form, Kind},
    manifest::Manifest,
    outcome::{Decides, Fraction, Method, Motion, Rule},
    register::{LEAST_ANNOUNCE_MS, SeriesFile, Sort, Wording},
    text::Text,
    weighting::WeightingError,
};
use serde::Deserialize;
use serde_json::json;

use super::{
    colleges::{self, Colleges},
    questions::{Asked, refuse_one_title_twice, sorted},
    roles,
    turnout::Limits,
};
use crate::time::{absolute, duration};

/// Room for a few questions, or for a ranking of some thirty candidates, beside any comment.
const SPARE_POINTS: u16 = 1;
const USUAL_MAJORITY: &str = "more than half of the votes";

/// What the chair may do. `meeting.toml` says what each setting means.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    least_window: Option<String>,
    notice: Option<String>,
    announce: Option<String>,
    most_votes: Option<u32>,
    #[serde(default)]
    breaks: Vec<[String; 2]>,
    pub(super) majorities: Option<Vec<String>>,
    elections: Option<Vec<Election>>,
    quorum: Option<String>,
}

/// How members answer in an election, and for a ranking how it is counted.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Election {
    One,
    Several,
    Meek,
    Scottish,
}

impl Rules {
    /// Raises the least crowd above two fifths of the roll, if the lowest turnout reaches that. A chair and those who
    /// side with the chair then cannot fill a vote by themselves, so it needs no announcement.
    pub(super) fn limits(&self, usual: Limits, expected: u32, members: u32) -> Limits {
        let assumed_known = usual.assumed_known.max((2 * u64::from(members) / 5) as u32);
        let min_inputs = assumed_known + (usual.min_inputs - usual.assumed_known);
        if self.announce.is_none() && min_inputs <= expected {
            Limits { min_inputs, assumed_known }
        } else {
            usual
        }
    }

    /// The series whose hours are from the opening of `template` to its close.
    pub fn file(&self, template: Manifest, chair: VerifyingKey) -> Result<SeriesFile> {
        ensure!(
            !template.form.has_questions(),
            "the chair asks a series' questions; give none here"
        );
        let length =
            |given: &Option<String>, usual_ms| given.as_deref().map_or(Ok(usual_ms), duration);
        let (mut hours, mut from_ms) = (Vec::new(), template.times.open_ms);
        for [begins, ends] in &self.breaks {
            let (begins_ms, ends_ms) = (absolute(begins)?, absolute(ends)?);
            ensure!(
                from_ms < begins_ms && begins_ms < ends_ms && ends_ms < template.times.close_ms,
                "the breaks must be in order, and between open and close"
            );
            hours.push([from_ms, begins_ms]);
            from_ms = ends_ms;
        }
        hours.push([from_ms, template.times.close_ms]);
        let mut file = SeriesFile {
            version: template.version,
            chair,
            hours,
            least_window_ms: length(&self.least_window, 20_000)?,
            notice_ms: length(&self.notice, 5000)?,
            announce_ms: 0,
            width: 0,
            most_rounds: self.most_votes.unwrap_or(100),
            sorts: self.sorts(&template.form)?,
            template,
        };
        let least_ms = if file.needs_a_crowd() { 0 } else { LEAST_ANNOUNCE_MS };
        file.announce_ms = length(&self.announce, least_ms)?;
        ensure!(
            file.announce_ms >= least_ms,
            "announce must be a minute or more. To do without, leave it out, with a lowest_turnout of 55% or more"
        );
        let smallest = parmix_protocol::Round::new(file.smallest_round())?;
        file.width = u16::try_from(smallest.width())? + SPARE_POINTS;
        Ok(file)
    }

    fn sorts(&self, form: &Form) -> Result<Vec<Sort>> {
        let quorum = self.quorum.as_deref().map(str::parse).transpose()?;
        let mut sorts = vec![Sort { kind: Kind::One, rule: None }];
        for majority in self.majorities.as_deref().unwrap_or(&[USUAL_MAJORITY.into()]) {
            let rule = colleges::motion(majority, &Colleges::of(form), quorum)?;
            ensure!(
                form.weighting.is_some() || rule.majorities().all(|motion| !motion.by_head),
                "this meeting has no weights, so every vote is by head; leave those words out of majorities"
            );
            sorts.push(Sort { kind: Kind::One, rule: Some(rule) });
        }
        for election in self.elections.as_deref().unwrap_or(&[Election::One, Election::Several]) {
            let (kind, method) = match election {
                Election::One => (Kind::One, None),
                Election::Several => (Kind::UpTo { max: 0 }, None),
                Election::Meek => (Kind::Ranked { max: 0 }, None),
                Election::Scottish => (Kind::Ranked { max: 0 }, Some(Method::Scottish)),
            };
            if form.weighting.as_ref().is_some_and(|it| !it.allows_election(kind)) {
                ensure!(self.elections.is_none(), WeightingError::Election);
                continue;
            }
            // A question that only counts decides nothing, so it needs no approval of its own.
            for rule in [None, Some(Rule { method, ..Rule::new(Decides::Seats(0), quorum) })] {
                let sort = Sort { kind, rule };
                if !sorts.contains(&sort) {
                    sorts.push(sort);
                }
            }
        }
        Ok(sorts)
    }
}

/// One vote, as a chair writes it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vote {
    title: Text,
    description: Option<Text>,
    question: Vec<Asked>,
}

impl Vote {
    /// One question, which is also the title.
    pub fn motion(question: &str, options: &[String], carried_by: Option<&str>) -> Result<Self> {
        if carried_by.is_some() {
            roles::in_order(serde_json::from_value(json!(options))?, None)
                .context("call this motion from a file, with `parmix chair call --file`")?;
        }
        let asked = json!({"title": question, "options": options, "carried_by": carried_by});
        Ok(serde_json::from_value(json!({"title": question, "question": [asked]}))?)
    }

    pub fn wording(&self, series: &SeriesFile) -> Result<Wording> {
        let (languages, mut questions) = (&series.template.languages, Vec::new());
        let quorum = series.sorts.iter().find_map(|sort| sort.rule.as_ref()?.least_turnout);
        for (number, asked) in (1..).zip(&self.question) {
            let mut question = asked
                .for_all(languages, &Colleges::of(&series.template.form))
                .with_context(|| format!("in question {number}"))?;
            if let Some(rule) = &mut question.rule {
                rule.least_turnout = rule.least_turnout.or(quorum);
                let mut approved = series.sorts.iter().flat_map(|sort| &sort.rule);
                if let Some(approved) = approved.find(|it| is_same_majority(it, rule)) {
                    (rule.decides, rule.also) = (approved.decides, approved.also.clone());
                }
            }
            questions.push(question);
        }
        refuse_one_title_twice(&questions)?;
        let description = self.description.as_ref().map(|text| sorted(text, languages));
        Ok(Wording { title: sorted(&self.title, languages), description, questions })
    }
}

/// Whether two rules ask for the same majorities, however those are written.
fn is_same_majority(one: &Rule, other: &Rule) -> bool {
    let scaled = |a: Fraction, b: Fraction| u64::from(a.numerator) * u64::from(b.denominator);
    let is_among = |one: Motion, rule: &Rule| {
        rule.majorities().any(|other| {
            Motion { share: other.share, ..one } == other
                && scaled(one.share, other.share) == scaled(other.share, one.share)
        })
    };
    matches!(one.decides, Decides::Motion(_))
        && one.majorities().all(|motion| is_among(motion, other))
        && other.majorities().all(|motion| is_among(motion, one))
}
