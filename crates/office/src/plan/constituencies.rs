//! A round's constituencies, from the roll and the organiser's settings, and the turnout that each must reach.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use parmix_protocol::{
    ballot::Question,
    constituency::{self, Constituencies, Constituency},
    partition,
    text::Text,
    weighting::Weighting,
};
use serde::Deserialize;

use super::{
    LEAST_CHANGES, Lists, Part, Plan, RollSummary,
    blocs::Standing,
    naming::namesake,
    turnout::{Limits, Turnout},
};
use crate::{names, output::some_of};

/// A name that is one letter from another is taken for a slip if it has this many times fewer members.
const SLIP_RATIO: u32 = 20;

/// A table `[constituency.NAME]`. What it leaves out is as for the round.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Overrides {
    title: Option<Text>,
    lowest_turnout: Option<Turnout>,
    fewest_ballots: Option<u32>,
    late_members: Option<u32>,
    weight: Option<u32>,
    pub(super) share: Option<String>,
    #[serde(default)]
    open: bool,
}

/// How the members are divided, and what follows for the round as a whole.
pub struct Division {
    /// Empty if the round has none.
    pub constituencies: Vec<Constituency>,
    pub weighting: Option<Weighting>,
    pub limits: Limits,
    pub late_members: u32,
}

impl Plan {
    /// `local` has the questions of each part of the roll.
    pub(super) fn divide(
        &self,
        roll: &RollSummary,
        lists: &Lists,
        local: Vec<Vec<Question>>,
    ) -> Result<Division> {
        ensure!(
            self.lowest_turnout.is_some() || self.fewest_ballots.is_some(),
            "say how few members might take part, as in lowest_turnout = \"20%\"; take the lowest that you \
             have seen in a vote like this one"
        );
        let overrides = self.overrides(roll)?;
        refuse_slips(&roll.parts, |at| overrides.contains_key(&at))?;
        let is_divided = self.constituency_column.is_some();
        ensure!(is_divided || !self.results_by_constituency, "set constituency_column too");
        ensure!(
            !is_divided || !matches!(self.lowest_turnout, Some(Turnout::Members(_))),
            "with constituencies, give lowest_turnout as a share, such as \"20%\""
        );

        let (mut constituencies, mut tiny, mut at_lowest) = (Vec::new(), Vec::new(), Vec::new());
        let (mut expected_in_all, mut late_in_all, none) = (0, 0u32, Overrides::default());
        let mut standings = Vec::new();
        for (at, (part @ Part { name, members }, questions)) in
            roll.parts.iter().zip(local).enumerate()
        {
            let own = overrides.get(&at).copied().unwrap_or(&none);
            ensure!(
                own.weight != Some(0),
                "the weight of {name:?} must be 1 or more; to leave its members out, give the vote an electorate"
            );
            ensure!(
                !own.open || own.fewest_ballots.is_none(),
                "{name:?} votes openly, and so is counted however few vote; take its fewest_ballots out"
            );
            let (entitled, in_person) = lists.voters_in(at, *members);
            let turnout = own.lowest_turnout.as_ref().or(self.lowest_turnout.as_ref());
            let expected = turnout.map_or(Ok(0), |turnout| turnout.of(in_person))?;
            // A constituency that gets no count of its own hides among all members, however small it is.
            let is_counted_apart = self.results_by_constituency || !questions.is_empty();
            let fewest = own.fewest_ballots.or(self.fewest_ballots.filter(|_| is_counted_apart));
            let limits = if own.open { Limits::NONE } else { Limits::new(expected, fewest) };
            if is_counted_apart
                && !own.open
                && entitled > 0
                && limits.are_tiny()
                && fewest.is_none()
            {
                tiny.push(format!("{name:?} ({expected} of {entitled})"));
            }
            standings.push(Standing {
                name,
                weight: own.weight.unwrap_or(1),
                is_open: own.open,
                fewest_ballots: own.fewest_ballots,
                entitled,
                in_person,
                expected,
            });
            let usual_late = (members / 100).max(LEAST_CHANGES);
            let late_members = own.late_members.or(self.late_members).unwrap_or(usual_late);
            expected_in_all += expected;
            at_lowest.push(constituency::Turnout { inputs: expected, ..Default::default() });
            late_in_all = late_in_all.checked_add(late_members).context("too many late_members")?;
            constituencies.push(Constituency {
                name: self.title_of(part, Some(own)),
                members: *members,
                late_members,
                assumed_known: limits.assumed_known,
                min_inputs: limits.min_inputs,
                questions,
            });
        }

        self.check_titles(roll, &constituencies)?;

        let weighting = self.weighting(&standings, self.colleges(roll)?)?;
        let entitled: u32 = standings.iter().map(|part| part.entitled).sum();
        let limits = Limits::new(expected_in_all, self.fewest_ballots);
        // Each bloc has been judged by itself.
        ensure!(
            !limits.are_tiny() || self.fewest_ballots.is_some() || weighting.is_some(),
            "at the lowest turnout only {expected_in_all} of {entitled} members take part, which is too few to hide \
             anyone well; to go ahead, say how few ballots may be opened, as in fewest_ballots = 5"
        );
        ensure!(
            tiny.is_empty(),
            "at the lowest turnout too few take part to hide anyone well in {}. Look for slips in the list, \
             or merge them with others. To go ahead, say how few ballots may be opened in a constituency, as in \
             fewest_ballots = 10, at the top for all or under [constituency.NAME] for one",
            some_of(&tiny)
        );
        roll.members().checked_add(late_in_all).context("too many late_members")?;
        if !is_divided {
            constituencies.clear();
        } else if weighting.is_none() && expected_in_all >= limits.min_inputs {
            // Half of `fewest_ballots` is assumed known in each constituency, which can leave no crowd at all.
            let all = Constituencies::new(constituencies.clone());
            ensure!(
                partition::pool(&all, &at_lowest).is_some(),
                "at the lowest turnout, with {expected_in_all} ballots, the whole round would abort, since the \
                 constituencies fall so far short of their fewest_ballots; lower that, or merge small ones"
            );
        }
        Ok(Division {
            constituencies,
            weighting,
            limits: self.guarded(limits, expected_in_all, entitled),
            late_members: late_in_all,
        })
    }

    /// Each table of settings, by the position of its constituency.
    pub(super) fn overrides(&self, roll: &RollSummary) -> Result<BTreeMap<usize, &Overrides>> {
        let mut overrides = BTreeMap::new();
        for (name, own) in &self.constituency {
            let earlier = overrides.insert(self.find_constituency(roll, name)?, own);
            ensure!(
                earlier.is_none(),
                "{:?} has two tables of settings; make them one",
                name.trim()
            );
        }
        Ok(overrides)
    }

    pub(super) fn title_of(&self, part: &Part, own: Option<&Overrides>) -> Text {
        let title = own.and_then(|own| own.title.as_ref());
        title.map_or_else(|| part.name.clone().into(), |it| self.text(it))
    }

    /// The `usual` limits of a crowd, or in a series any higher ones with which its votes need no announcement.
    pub(super) fn guarded(&self, usual: Limits, expected: u32, entitled: u32) -> Limits {
        match &self.series {
            Some(rules) if !self.results_by_constituency => rules.limits(usual, expected, entitled),
            _ => usual,
        }
    }

    /// Totals and commands name a constituency by its title, which must therefore mean no other.
    fn check_titles(&self, roll: &RollSummary, constituencies: &[Constituency]) -> Result<()> {
        if let Some(title) = namesake(constituencies.iter().map(|it| &it.name), &self.languages) {
            bail!("two constituencies have the title {title:?}; give each its own");
        }
        let keys = Vec::from_iter(roll.parts.iter().map(|part| names::key(&part.name)));
        for (at, Constituency { name: title, .. }) in constituencies.iter().enumerate() {
            let spelling = names::key(title);
            ensure!(
                keys.iter().position(|key| *key == spelling).is_none_or(|owner| owner == at),
                "the title {:?} is another constituency's name in the list; choose another",
                &**title
            );
        }
        Ok(())
    }

    /// The position of the constituency that the members' list calls `name`.
    pub(super) fn find_constituency(&self, roll: &RollSummary, name: &str) -> Result<usize> {
        let column = self.constituency_column.as_ref().context(
            "name the column of the members' list that has their constituencies, as constituency_column",
        )?;
        names::find(roll.parts.iter().map(|part| &*part.name), name).with_context(|| {
            let names = Vec::from_iter(roll.parts.iter().map(|part| format!("{:?}", part.name)));
            format!("no member has {name:?} as their {column}; the list has {}", some_of(&names))
        })
    }
}

/// So few members may share a name that has several slips.
const MOST_WITH_SLIPS: u32 = 3;
const LETTERS_PER_SLIP: usize = 4;

/// A second spelling makes a constituency of its own, whose members lose their local questions. Two that are alike
/// must therefore both be `declared`, by a table of settings.
fn refuse_slips(parts: &[Part], declared: impl Fn(usize) -> bool) -> Result<()> {
    let skeletons = Vec::from_iter(parts.iter().map(|part| (part, names::skeleton(&part.name))));
    let mut pairs = Vec::new();
    for (at, (one, own)) in skeletons.iter().enumerate() {
        for (earlier, (other, theirs)) in skeletons.iter().enumerate().take(at) {
            let (fewer, more) = (one.members.min(other.members), one.members.max(other.members));
            // "North East" and "South East" are two slips apart too, so only a rare name is taken for several.
            let is_rare = fewer <= MOST_WITH_SLIPS;
            let letters = own.chars().count().max(theirs.chars().count());
            let most = if is_rare { (letters / LETTERS_PER_SLIP).clamp(1, 3) } else { 1 };
            let is_alike = own == theirs
                || (fewer <= more / SLIP_RATIO && names::are_slips_apart(own, theirs, most));
            if is_alike && !(declared(at) && declared(earlier)) {
                pairs.push(format!(
                    "\"{}\" ({}) beside \"{}\" ({})",
                    one.name, one.members, other.name, other.members
                ));
            }
        }
    }
    ensure!(
        pairs.is_empty(),
        "the members' list seems to spell one constituency in two ways: {}. Correct the list. If they are two, give \
         each a table [constituency.\"NAME\"] at the end of this file, even an empty one",
        some_of(&pairs)
    );
    Ok(())
}
