//! How a person says which question or option they mean.

use std::{collections::HashSet, convert::Infallible, str::FromStr};

use anyhow::{Context, Result, ensure};
use parmix_protocol::{
    ballot::{Choice, Form},
    constituency::ConstituencyId,
    text::Text,
};
use serde::Deserialize;

use crate::names;

/// A question's name is its title, which the signed manifest has. So it means the same in every file and on every
/// screen, and to an auditor who has only the record.
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "expected the question's title, in quotes")]
pub enum Naming {
    /// From 1, among the common questions or among one constituency's own.
    Number(usize),
    Title(String),
}

impl Naming {
    /// Whether it fits the question at this position, from 0.
    pub fn fits(&self, position: usize, title: &Text) -> bool {
        match self {
            Self::Number(number) => *number == position + 1,
            Self::Title(wanted) => is_called(title, wanted),
        }
    }

    /// The position, from 0, of the one question that it can mean among the common ones, or a constituency's own.
    pub fn find(&self, form: &Form, constituency: Option<ConstituencyId>) -> Result<usize> {
        let questions = form.questions_of(constituency);
        let titles = Vec::from_iter(questions.iter().map(|question| &*question.title));
        let choices = match constituency {
            Some(_) => format!("That constituency's own questions are {titles:?}"),
            None if form.all_questions().count() == titles.len() => format!("They are {titles:?}"),
            None => format!(
                "Those for all members are {titles:?}, and a local one needs its constituency too"
            ),
        };
        let mut found = questions.iter().enumerate().filter(|(at, it)| self.fits(*at, &it.title));
        let (position, question) =
            found.next().with_context(|| format!("there is no such question. {choices}"))?;
        ensure!(
            found.next().is_none(),
            "several questions have that title, so give its number. {choices}"
        );
        // An earlier release let two questions share a title, and only numbers tell those apart.
        let has_own_title =
            questions.iter().filter(|it| is_called(&it.title, &question.title)).count() == 1;
        let has_local_ones = form.all_questions().count() > form.questions.len();
        ensure!(
            !(matches!(self, Self::Number(_)) && has_local_ones && has_own_title),
            "with local questions a number can be counted in several ways, so give the question's title, in quotes. {choices}"
        );
        Ok(position)
    }
}

impl FromStr for Naming {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(text.parse().map_or_else(|_| Self::Title(text.into()), Self::Number))
    }
}

pub(super) fn is_called(text: &Text, name: &str) -> bool {
    text.wordings().iter().any(|(_, wording)| names::same(wording, name))
}

/// The number of the one option that has this title, in any language.
pub fn option_called(choices: &[Choice], title: &str) -> Result<u16> {
    let mut called = (0..).zip(choices).filter(|(_, choice)| is_called(&choice.title, title));
    let (option, _) = called
        .next()
        .with_context(|| format!("no option is called {title:?}; give its whole title"))?;
    ensure!(called.next().is_none(), "several options are called {title:?}");
    Ok(option)
}

/// A wording that two of these titles share in one language. Their translations must be sorted.
pub fn namesake<'a>(
    titles: impl Iterator<Item = &'a Text>,
    languages: &[String],
) -> Option<&'a str> {
    let mut seen = HashSet::new();
    for title in titles {
        // A title that is not translated has its one wording in every language.
        let wordings = title.wordings().into_iter().cycle().take(languages.len().max(1));
        for (language, (_, wording)) in wordings.enumerate() {
            if !seen.insert((language, names::key(wording))) {
                return Some(wording);
            }
        }
    }
    None
}
