//! Each part of a plan judged by itself, so that one mistake hides no other.

use anyhow::{Error, Result};
use parmix_protocol::{
    Round,
    manifest::Manifest,
    outcome::{Decides, Motion},
};
use serde::Serialize;

use super::{Ingredients, Lists, Part, Plan, RollSummary, questions::Asked};

/// The part of a vote's folder that a problem is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum About {
    Federation,
    List,
    Times,
    Pages,
    Questions,
    /// The lowest turnout, and the constituencies.
    Turnout,
    Letters,
    /// Any other setting, or several together.
    Plan,
}

/// A valid plan, into whose manifest the parts of another are put one at a time.
const PLAINEST: &str = "title = 'A vote'\nballot_page = ''\nchecker_page = ''\nopen = 'in 1h'\nclose = 'in 2h'\nlowest_turnout = '50%'";

impl Plan {
    /// A roll with no parts stands for a list that cannot be read. What depends on that is then not judged.
    pub fn faults(&self, ingredients: &Ingredients<'_>) -> Result<Vec<(About, Error)>> {
        let (roll, has_list) = (ingredients.roll, !ingredients.roll.parts.is_empty());
        let parts = vec![Part {
            name: String::new(),
            members: if has_list { roll.members().max(1000) } else { 1 << 24 },
        }];
        let plain_roll = &RollSummary { issuers: roll.issuers.clone(), parts, people: roll.people };
        let plain = Self { languages: self.languages.clone(), ..toml::from_str(PLAINEST)? };
        let plain = plain.manifest(&Ingredients {
            roll: plain_roll,
            lists: &Lists::default(),
            ..*ingredients
        })?;

        let (now_ms, key) = (ingredients.now_ms, ingredients.federation.organiser);
        let mut outcomes = vec![
            (
                About::Times,
                self.times(now_ms).and_then(|times| self.chair(times, key, now_ms)).map(drop),
            ),
            (About::Pages, self.hosts(&plain).map(drop)),
        ];
        let has_tables = !(self.college.is_empty() && self.constituency.is_empty());
        let needs_list = has_tables || !self.places_named().is_empty();
        let has_colleges = has_list && self.colleges(roll).is_ok();
        let can_judge =
            |asked: &&Asked| if needs_list { has_colleges } else { has_list || !asked.is_local() };
        for asked in self.question.iter().filter(can_judge) {
            outcomes.push((About::Questions, self.try_question(asked, roll, plain.clone())));
        }
        if has_list || (self.lowest_turnout.is_none() && self.fewest_ballots.is_none()) {
            let local = self
                .questions(&self.question, roll)
                .map_or(vec![Vec::new(); roll.parts.len()], |(_, local)| local);
            outcomes.push((About::Turnout, self.divide(roll, ingredients.lists, local).map(drop)));
        }
        Ok(outcomes
            .into_iter()
            .filter_map(|(about, outcome)| Some((about, outcome.err()?)))
            .collect())
    }

    fn try_question(
        &self,
        asked: &Asked,
        roll: &RollSummary,
        mut manifest: Manifest,
    ) -> Result<()> {
        let (common, _) = self.questions(std::slice::from_ref(asked), roll)?;
        let Some(title) = common.first().map(|question| question.title.to_string()) else {
            return Ok(());
        };
        manifest.form.questions = common;
        // The plain manifest has no colleges or weights for a majority to name.
        for rule in manifest.form.questions.iter_mut().flat_map(|question| &mut question.rule) {
            if let Decides::Motion(Motion { needs, share, of, .. }) = rule.decides {
                (rule.decides, rule.also) =
                    (Decides::Motion(Motion::new(needs, share, of)), Vec::new());
            }
        }
        Round::new(manifest).map(drop).map_err(|error| {
            Error::new(error).context(format!("in the question {title:?}, taken alone"))
        })
    }
}
