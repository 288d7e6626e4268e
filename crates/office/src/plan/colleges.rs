//! Colleges, and the majorities that name them, as an organiser writes them.

use anyhow::{Context, Result, bail, ensure};
use parmix_protocol::{
    outcome::{Decides, Motion, Rule, Turnout},
    text::Text,
    weighting::College,
};
use serde::Deserialize;

use super::{
    Plan, RollSummary,
    naming::{is_called, namesake},
};
use crate::{names, output::some_of};

/// In the place of a name, these ask for the same majority in all colleges.
const EACH_COLLEGE: &str = "each college";
const EACH_CONSTITUENCY: &str = "each constituency";

/// A table `[college.NAME]`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Table {
    title: Option<Text>,
    constituencies: Vec<String>,
    share: Option<String>,
}

/// A vote's colleges: those of its tables, and then each constituency that has a share or that a majority names.
#[derive(Default)]
pub struct Colleges {
    pub list: Vec<College>,
    /// The college of each part of the roll.
    pub of_parts: Vec<Option<u16>>,
    /// Those in which some motion needs a majority.
    pub are_needed: Vec<u16>,
}

/// One majority of a `carried_by`, such as "at least 3/4 of the votes in Savers by head".
struct Clause<'a> {
    majority: &'a str,
    place: Option<&'a str>,
    by_head: bool,
}

/// A name may have an "and" of its own, so only one that a majority follows ends a clause.
fn clauses(text: &str) -> Vec<Clause<'_>> {
    let begins_majority =
        |rest: &str| rest.starts_with("more than ") || rest.starts_with("at least ");
    let (mut texts, mut start) = (Vec::new(), 0);
    for (at, joint) in text.match_indices(" and ") {
        if text.get(at + joint.len()..).is_some_and(begins_majority) {
            texts.extend(text.get(start..at));
            start = at + joint.len();
        }
    }
    texts.extend(text.get(start..));
    let mut clauses = Vec::new();
    for text in texts.into_iter().map(bare) {
        let (text, by_head) =
            text.strip_suffix(" by head").map_or((text, false), |it| (bare(it), true));
        let (majority, place) =
            text.split_once(" in ").map_or((text, None), |(it, place)| (it, Some(place.trim())));
        clauses.push(Clause { majority, place, by_head });
    }
    clauses
}

fn bare(text: &str) -> &str {
    text.trim().trim_end_matches([',', ';'])
}

/// The rule of a motion that is `carried_by` these majorities.
pub fn motion(carried_by: &str, colleges: &[College], quorum: Option<Turnout>) -> Result<Rule> {
    let mut motions = Vec::new();
    for Clause { majority, place, by_head } in clauses(carried_by) {
        let motion = Motion { by_head, ..majority.parse()? };
        let named =
            place.and_then(|name| (0..).zip(colleges).find(|(_, it)| is_called(&it.name, name)));
        match (place, named) {
            (None, _) => motions.push(motion),
            (_, Some((college, _))) => motions.push(Motion { college: Some(college), ..motion }),
            (Some(EACH_COLLEGE | EACH_CONSTITUENCY), _) if !colleges.is_empty() => {
                motions.extend(
                    (0..).zip(colleges).map(|(at, _)| Motion { college: Some(at), ..motion }),
                );
            }
            (Some(name), None) => {
                let known = Vec::from_iter(colleges.iter().map(|it| format!("{:?}", &*it.name)));
                bail!(
                    "{name:?} is the title of no college, and of no constituency outside the colleges{}",
                    if known.is_empty() {
                        String::new()
                    } else {
                        format!(". There are {}", some_of(&known))
                    }
                );
            }
        }
    }
    let (first, also) = motions.split_first().context("carried_by names no majority")?;
    Ok(Rule { also: also.to_vec(), ..Rule::new(Decides::Motion(*first), quorum) })
}

impl Plan {
    /// The colleges and constituencies that its majorities name.
    pub(super) fn places_named(&self) -> Vec<&str> {
        let of_questions = self.question.iter().filter_map(|asked| asked.carried_by.as_ref());
        let of_series = self.series.iter().flat_map(|rules| rules.majorities.iter().flatten());
        let all = of_questions.chain(of_series).flat_map(|text| clauses(text));
        all.filter_map(|clause| clause.place).collect()
    }

    pub(super) fn colleges(&self, roll: &RollSummary) -> Result<Colleges> {
        let mut colleges =
            Colleges { of_parts: vec![None; roll.parts.len()], ..Colleges::default() };
        for (name, Table { title, constituencies, share }) in &self.college {
            let title = title.as_ref().map_or_else(|| names::tidy(name).into(), |it| self.text(it));
            let parts = constituencies.iter().map(|name| self.find_constituency(roll, name));
            let added = parts.collect::<Result<Vec<_>>>();
            added
                .and_then(|parts| colleges.add(roll, title, share.as_deref(), &parts))
                .with_context(|| format!("in the college {name:?}"))?;
        }
        let named = self.places_named();
        let is_each_named = named.contains(&EACH_CONSTITUENCY);
        ensure!(
            !is_each_named || self.college.is_empty(),
            "with colleges, no majority can be needed \"in each constituency\"; write \"in each college\""
        );
        let overrides = self.overrides(roll)?;
        let mut in_none = Vec::new();
        for (at, part) in roll.parts.iter().enumerate().filter(|(_, part)| !part.name.is_empty()) {
            let own = overrides.get(&at);
            let title = self.title_of(part, own.copied());
            let share = own.and_then(|own| own.share.as_deref());
            let is_free = colleges.of_parts.get(at) == Some(&None);
            let is_named = named.iter().any(|name| {
                is_called(&title, name) && !colleges.list.iter().any(|it| is_called(&it.name, name))
            });
            if share.is_some() || (is_free && (is_each_named || is_named)) {
                colleges
                    .add(roll, title, share, &[at])
                    .with_context(|| format!("in {:?}", part.name))?;
            } else if is_free {
                in_none.push(format!("{:?}", part.name));
            }
        }
        // Whether such a constituency has a veto or no say at all is for the rule book to tell.
        ensure!(
            !named.contains(&EACH_COLLEGE) || in_none.is_empty(),
            "a majority \"in each college\" would leave out the votes of {}, in no college. Give every constituency a \
             college, or name those that count, as in \"more than half of the votes in A and more than half of the votes in B\"",
            some_of(&in_none)
        );
        if let Some(title) = namesake(colleges.list.iter().map(|it| &it.name), &self.languages) {
            bail!("two colleges have the title {title:?}; give each its own");
        }
        for (at, college) in (0..).zip(&colleges.list) {
            let means_it = |name: &&str| {
                [EACH_COLLEGE, EACH_CONSTITUENCY].contains(name) || is_called(&college.name, name)
            };
            colleges.are_needed.extend(named.iter().any(means_it).then_some(at));
        }
        Ok(colleges)
    }
}

impl Colleges {
    fn add(
        &mut self,
        roll: &RollSummary,
        name: Text,
        share: Option<&str>,
        parts: &[usize],
    ) -> Result<()> {
        ensure!(!parts.is_empty(), "it needs a constituency");
        let share =
            share.map(str::parse).transpose().context("write its share like \"22%\" or \"1/3\"")?;
        let position = u16::try_from(self.list.len())?;
        for ((at, college), part) in self.of_parts.iter_mut().enumerate().zip(&roll.parts) {
            ensure!(
                !parts.contains(&at) || college.replace(position).is_none(),
                "{:?} is in a college already. It can be in only one, and then has no share of its own",
                part.name
            );
        }
        self.list.push(College { name, share });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn majorities_are_read_as_they_are_written_back_and_a_name_may_have_an_and() {
        let colleges =
            ["Savers", "Town and Country"].map(|name| College { name: name.into(), share: None });
        let read = |text| motion(text, &colleges, None).map(|rule| rule.carried_by(&colleges));
        let double = "at least three quarters of the votes in Savers by head and more than half of the roll in Town and Country";
        assert_eq!(read(double).unwrap(), double);
        assert_eq!(read("at least 3/4 of the votes in savers, by head, and more than half of the roll in Town and Country").unwrap(), double);
        assert_eq!(
            read("more than half of the votes in each college").unwrap(),
            "more than half of the votes in Savers and more than half of the votes in Town and Country"
        );
        for (text, why) in [
            ("more than half of the votes in Town", "There are \"Savers\""),
            ("more than half of the votes and two thirds of the roll", "write the majority like"),
            ("more than half of the votes in Savers and Borrowers", "the title of no college"),
        ] {
            assert!(read(text).unwrap_err().to_string().contains(why), "{text}");
        }
    }
}
