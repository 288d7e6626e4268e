//! A question as an organiser writes it.

use anyhow::{Context, Result, bail, ensure};
use parmix_protocol::{
    ballot::{Choice, Kind, Question},
    outcome::{Decides, Rule},
    text::Text,
};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Asked {
    title: Text,
    description: Option<Text>,
    options: Vec<Choice>,
    choose_up_to: Option<u16>,
    rank_up_to: Option<u16>,
    #[serde(default)]
    random_order: bool,
    seats: Option<u16>,
    carried_by: Option<String>,
    quorum: Option<String>,
}

impl Asked {
    pub fn question(&self, languages: &[String]) -> Result<Question> {
        let name = &*self.title;
        let kind = match (self.choose_up_to, self.rank_up_to) {
            (None | Some(1), None) => Kind::One,
            (Some(max), None) => Kind::UpTo { max },
            (None, Some(max)) => Kind::Ranked { max },
            (Some(_), Some(_)) => bail!("{name:?} has both choose_up_to and rank_up_to"),
        };
        let sort = |text: &Text| sorted(text, languages);
        let mut options = Vec::new();
        for Choice { title, description } in &self.options {
            options
                .push(Choice { title: sort(title), description: description.as_ref().map(sort) });
        }
        let description = self.description.as_ref().map(sort);
        let rule = self.rule().with_context(|| format!("in the question {name:?}"))?;
        let (title, random_order) = (sort(&self.title), self.random_order);
        Ok(Question { title, description, options, kind, rule, random_order })
    }

    /// There is no default majority: only the organisation's own rules can say what carries a motion.
    fn rule(&self) -> Result<Option<Rule>> {
        let decides = match (&self.carried_by, self.seats) {
            (Some(majority), None) => Decides::Motion(majority.parse()?),
            (None, Some(seats)) => Decides::Seats(seats),
            (Some(_), Some(_)) => {
                bail!("give carried_by for a motion or seats for an election, not both")
            }
            (None, None) => {
                ensure!(self.quorum.is_none(), "a quorum goes with carried_by or with seats");
                return Ok(None);
            }
        };
        let least_turnout = self.quorum.as_deref().map(str::parse).transpose()?;
        Ok(Some(Rule { decides, least_turnout }))
    }
}

/// A text with its translations in the order of `languages`, as a manifest must have them.
pub fn sorted(text: &Text, languages: &[String]) -> Text {
    let mut text = text.clone();
    text.sort(languages);
    text
}
