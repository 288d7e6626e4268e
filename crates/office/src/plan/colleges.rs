//! Colleges, and the majorities that name them, as an organiser writes them.

use anyhow::{Context, Result, bail, ensure};
use parmix_protocol::{
    ballot::Form,
    constituency::ConstituencyId,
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
    /// The names of the constituencies that are in no college.
    in_none: Vec<String>,
}

/// One majority of a `carried_by`, such as "at least 3/4 of the votes in Savers by head".
struct Clause<'a> {
    majority: &'a str,
    place: Option<&'a str>,
    by_head: bool,
}

/// A name may have an "and" of its own, so only one that a majority follows ends a clause.
fn clauses(text: &str) -> Vec<Clause<'_>> {
    let begins_majority = |rest: &str| {
        let begins =
            |it: &str| rest.get(..it.len()).is_some_and(|own| own.eq_ignore_ascii_case(it));
        begins("more than ") || begins("at least ")
    };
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
        let without_head = without_stop(text).strip_suffix(" by head");
        let (text, by_head) = without_head.map_or((text, false), |it| (bare(it), true));
        let (majority, place) =
            text.split_once(" in ").map_or((text, None), |(it, place)| (it, Some(place.trim())));
        clauses.push(Clause { majority, place, by_head });
    }
    clauses
}

fn bare(text: &str) -> &str {
    text.trim().trim_end_matches([',', ';'])
}

fn without_stop(text: &str) -> &str {
    text.trim_end_matches('.')
}

/// Whether a clause's `place` is this title. A full stop may end the title, or else the sentence.
fn means(place: &str, title: &Text) -> bool {
    is_called(title, place) || is_called(title, without_stop(place))
}

/// Whether a clause's `place` is `each`, which is [`EACH_COLLEGE`] or [`EACH_CONSTITUENCY`].
fn means_each(place: &str, each: &str) -> bool {
    without_stop(place).eq_ignore_ascii_case(each)
}

fn means_all(place: &str) -> bool {
    means_each(place, EACH_COLLEGE) || means_each(place, EACH_CONSTITUENCY)
}

/// The rule of a motion that is `carried_by` these majorities.
pub fn motion(carried_by: &str, all: &Colleges, quorum: Option<Turnout>) -> Result<Rule> {
    let (mut motions, colleges) = (Vec::new(), &all.list);
    for Clause { majority, place, by_head } in clauses(carried_by) {
        let motion = Motion { by_head, ..without_stop(majority).to_lowercase().parse()? };
        let named =
            place.and_then(|name| (0..).zip(colleges).find(|(_, it)| means(name, &it.name)));
        match (place, named) {
            (None, _) => motions.push(motion),
            (_, Some((college, _))) => motions.push(Motion { college: Some(college), ..motion }),
            (Some(each), _) if means_all(each) && !colleges.is_empty() => {
                all.refuse_gaps(each)?;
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
        let is_each_named = named.iter().any(|place| means_each(place, EACH_CONSTITUENCY));
        ensure!(
            !is_each_named || self.college.is_empty(),
            "with colleges, no majority can be needed \"in each constituency\"; write \"in each college\""
        );
        let overrides = self.overrides(roll)?;
        for (at, part) in roll.parts.iter().enumerate().filter(|(_, part)| !part.name.is_empty()) {
            let own = overrides.get(&at);
            let title = self.title_of(part, own.copied());
            let share = own.and_then(|own| own.share.as_deref());
            let is_free = colleges.of_parts.get(at) == Some(&None);
            let is_named = named.iter().any(|name| {
                means(name, &title) && !colleges.list.iter().any(|it| means(name, &it.name))
            });
            if share.is_some() || (is_free && (is_each_named || is_named)) {
                colleges
                    .add(roll, title, share, &[at])
                    .with_context(|| format!("in {:?}", part.name))?;
            } else if is_free {
                colleges.in_none.push(format!("{:?}", part.name));
            }
        }
        if let Some(title) = namesake(colleges.list.iter().map(|it| &it.name), &self.languages) {
            bail!("two colleges have the title {title:?}; give each its own");
        }
        for (at, college) in (0..).zip(&colleges.list) {
            let means_it = |name: &&str| means_all(name) || means(name, &college.name);
            colleges.are_needed.extend(named.iter().any(means_it).then_some(at));
        }
        Ok(colleges)
    }
}

impl Colleges {
    /// Those of a form that is fixed already, as a series' is.
    pub fn of(form: &Form) -> Self {
        let mut colleges = Self { list: form.colleges().to_vec(), ..Self::default() };
        for (id, constituency) in (0..).map(ConstituencyId).zip(&form.constituencies) {
            let college = form.weighting.as_ref().and_then(|it| it.bloc_of(id)?.college);
            colleges.of_parts.push(college);
            if college.is_none() {
                colleges.in_none.push(format!("{:?}", &*constituency.name));
            }
        }
        colleges
    }

    /// Fails unless a majority in every college is what the words `each` ask for.
    fn refuse_gaps(&self, each: &str) -> Result<()> {
        let each = without_stop(each).to_lowercase();
        // Whether such a constituency has a veto or no say at all is for the rule book to tell.
        ensure!(
            self.in_none.is_empty(),
            "a majority \"in {each}\" would leave out the votes of {}, in no college. Give every constituency a \
             college, or name those that count, as in \"more than half of the votes in A and more than half of the votes in B\"",
            some_of(&self.in_none)
        );
        ensure!(
            each == EACH_COLLEGE || self.of_parts.iter().flatten().count() == self.list.len(),
            "some constituencies are counted together in a college, so no majority can be needed \"in each \
             constituency\"; write \"in each college\""
        );
        Ok(())
    }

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
        let all = Colleges { list: colleges.to_vec(), ..Colleges::default() };
        let read = |text| motion(text, &all, None).map(|rule| rule.carried_by(&colleges));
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

    fn two(of_parts: &[Option<u16>]) -> Colleges {
        let list = ["Savers", "Mills Ltd."].map(|name| College { name: name.into(), share: None });
        let in_none = of_parts.iter().filter(|it| it.is_none()).map(|_| "\"Staff\"".to_owned());
        Colleges {
            list: list.into(),
            of_parts: of_parts.into(),
            in_none: in_none.collect(),
            ..Colleges::default()
        }
    }

    #[test]
    fn a_majority_in_each_leaves_no_constituency_out_and_merges_none() {
        let read = |of_parts: &[_], each| {
            motion(&format!("more than half of the votes in each {each}"), &two(of_parts), None)
        };
        for each in ["college", "constituency"] {
            assert_eq!(read(&[Some(0), Some(1)], each).unwrap().majorities().count(), 2);
            assert!(
                read(&[Some(0), Some(1), None], each).unwrap_err().to_string().contains("Staff")
            );
        }
        assert!(read(&[Some(0), Some(1), Some(1)], "college").is_ok());
        assert!(read(&[Some(0), Some(1), Some(1)], "constituency").is_err());
    }

    #[test]
    fn capitals_and_a_full_stop_change_no_rule() {
        let read = |text| motion(text, &two(&[Some(0), Some(1)]), None).unwrap();
        let plain = read("more than half of the votes in each college");
        assert_eq!(read("More than half of the votes in Each College."), plain);
        assert_eq!(read("More than half of the votes in Mills Ltd. and More than half of the votes in Savers.").majorities().count(), 2);
        assert_eq!(
            read("At least 2/3 of the votes by head."),
            read("at least 2/3 of the votes by head")
        );
    }
}
