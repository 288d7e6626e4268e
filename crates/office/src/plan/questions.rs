//! The questions as an organiser writes them: common ones, and those that only some constituencies are asked.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use parmix_protocol::{
    ballot::{Choice, Kind, Question},
    outcome::{Decides, Method, Reserved, Rule},
    text::Text,
};
use serde::Deserialize;

use super::{
    Plan, RollSummary,
    roles::{self, Role},
};
use crate::{
    names,
    table::{Key, Table},
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Asked {
    title: Text,
    description: Option<Text>,
    #[serde(default)]
    options: Vec<Choice>,
    /// A table with each constituency's own options.
    options_from: Option<PathBuf>,
    only_in: Option<Vec<String>>,
    choose_up_to: Option<u16>,
    rank_up_to: Option<u16>,
    // No option gains from standing first. Off, since a motion's options and many lists have an
    // order that means something. Turn it on for candidates. The gain was not measured. See
    // journal/five-commands.md.
    #[serde(default)]
    random_order: bool,
    seats: Option<u16>,
    carried_by: Option<String>,
    roles: Option<Vec<Role>>,
    quorum: Option<String>,
    method: Option<Counting>,
    #[serde(default)]
    reserved: Vec<Category>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Counting {
    Meek,
    Scottish,
}

/// Seats that are kept for some options, which it names by their titles.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Category {
    category: Text,
    seats: u16,
    options: Vec<String>,
}

impl Category {
    fn among(&self, choices: &[Choice], languages: &[String]) -> Result<Reserved> {
        let options = self.options.iter().map(|title| option_called(choices, title));
        let mut options = options.collect::<Result<Vec<_>>>()?;
        options.sort_unstable();
        Ok(Reserved { category: sorted(&self.category, languages), seats: self.seats, options })
    }
}

/// The number of the one option that has this title, in any language.
pub fn option_called(choices: &[Choice], title: &str) -> Result<u16> {
    let is_called =
        |choice: &Choice| choice.title.wordings().iter().any(|(_, it)| names::same(it, title));
    let mut called = (0..).zip(choices).filter(|(_, choice)| is_called(choice));
    let (option, _) = called
        .next()
        .with_context(|| format!("no option is called {title:?}; give its whole title"))?;
    ensure!(called.next().is_none(), "several options are called {title:?}");
    Ok(option)
}

impl Plan {
    /// The common questions, and the local ones of each part of the roll.
    pub(super) fn questions(
        &self,
        all: &[Asked],
        roll: &RollSummary,
    ) -> Result<(Vec<Question>, Vec<Vec<Question>>)> {
        let (mut common, mut local) = (Vec::new(), vec![Vec::new(); roll.parts.len()]);
        for asked in all {
            let context = || format!("in the question {:?}", &*asked.title);
            let Some(options) = self.local_options(asked, roll).with_context(context)? else {
                common.push(asked.question(&asked.options, &self.languages).with_context(context)?);
                continue;
            };
            for (questions, options) in local.iter_mut().zip(options) {
                if !options.is_empty() {
                    questions
                        .push(asked.question(&options, &self.languages).with_context(context)?);
                }
            }
        }
        Ok((common, local))
    }

    /// A local question's options in each part of the roll. They are empty where it is not asked.
    fn local_options(&self, asked: &Asked, roll: &RollSummary) -> Result<Option<Vec<Vec<Choice>>>> {
        if let Some(path) = &asked.options_from {
            ensure!(
                asked.options.is_empty() && asked.only_in.is_none(),
                "options_from says where it is asked and with what options; leave out options and only_in"
            );
            ensure!(
                asked.reserved.is_empty(),
                "reserved names its options, so it cannot go with options_from; ask that constituency with only_in"
            );
            return self.read_options(path, asked, roll).map(Some);
        }
        ensure!(!asked.options.is_empty(), "give its options");
        let Some(names) = &asked.only_in else { return Ok(None) };
        ensure!(!names.is_empty(), "only_in names no constituency");
        let mut options = vec![Vec::new(); roll.parts.len()];
        for name in names {
            if let Some(own) = options.get_mut(self.find_constituency(roll, name)?) {
                own.clone_from(&asked.options);
            }
        }
        Ok(Some(options))
    }

    fn read_options(
        &self,
        path: &Path,
        asked: &Asked,
        roll: &RollSummary,
    ) -> Result<Vec<Vec<Choice>>> {
        let folder = &self.folder;
        let column = self.constituency_column.as_deref().context("set constituency_column too")?;
        let table = Table::read(
            folder,
            path,
            Key {
                heading: "name",
                advice: "put that above the candidates' names",
                is_prose: false,
            },
        )?;
        let (home, title, description) =
            (table.column(column)?, table.column("name")?, table.position("description")?);

        let (mut options, mut problems) = (vec![Vec::new(); roll.parts.len()], Vec::new());
        for (at, row) in table.rows().enumerate() {
            let cell = |column| Some(row.cell(column).trim()).filter(|cell| !cell.is_empty());
            let (Some(home), Some(title)) = (cell(home), cell(title)) else {
                problems.push(format!("{}: it needs a {column} and a name", table.place(at)));
                continue;
            };
            let description = description.and_then(cell).map(Text::from);
            match self.find_constituency(roll, home).map(|part| options.get_mut(part)) {
                Ok(Some(own)) => own.push(Choice { title: title.into(), description }),
                _ => problems
                    .push(format!("{}: no member has {home:?} as their {column}", table.place(at))),
            }
        }
        for (part, own) in roll.parts.iter().zip(&options) {
            if !own.is_empty() && asked.seats.is_some_and(|seats| own.len() <= seats.into()) {
                problems.push(format!(
                    "{:?} has no more candidates than seats, so there is nothing to vote on; take its rows out",
                    part.name
                ));
            }
        }
        table.refuse(&problems)?;
        ensure!(options.iter().any(|own| !own.is_empty()), "{} lists nobody", path.display());
        Ok(options)
    }
}

impl Asked {
    pub(super) fn is_local(&self) -> bool {
        self.options_from.is_some() || self.only_in.is_some()
    }

    /// The question, which must be one that every member is asked.
    pub(super) fn for_all(&self, languages: &[String]) -> Result<Question> {
        ensure!(
            !self.is_local(),
            "a chair asks every member the same; leave out options_from and only_in"
        );
        self.question(&self.options, languages)
    }

    fn question(&self, choices: &[Choice], languages: &[String]) -> Result<Question> {
        // One setting serves for constituencies with few candidates and with many.
        let most =
            if self.options_from.is_some() { u16::try_from(choices.len())? } else { u16::MAX };
        let kind = match (self.choose_up_to, self.rank_up_to) {
            (None | Some(1), None) => Kind::One,
            (Some(max), None) => Kind::UpTo { max: max.min(most) },
            (None, Some(max)) => Kind::Ranked { max: max.min(most) },
            (Some(_), Some(_)) => bail!("give choose_up_to or rank_up_to, not both"),
        };
        let sort = |text: &Text| sorted(text, languages);
        let mut options = Vec::new();
        for Choice { title, description } in choices {
            options
                .push(Choice { title: sort(title), description: description.as_ref().map(sort) });
        }
        if let Some(title) = namesake(options.iter().map(|option| &option.title), languages) {
            bail!(
                "two options are called {title:?}, so neither a member nor the result could tell them apart; add \
                 something to each title, such as a place"
            );
        }
        if self.carried_by.is_some() {
            options = roles::in_order(options, self.roles.as_deref())?;
        } else {
            ensure!(self.roles.is_none(), "roles goes with carried_by");
        }
        let description = self.description.as_ref().map(sort);
        let rule = self.rule(&options, languages)?;
        let (title, random_order) = (sort(&self.title), self.random_order);
        Ok(Question { title, description, options, kind, rule, random_order })
    }

    /// There is no default majority: only the organisation's own rules can say what carries a motion.
    fn rule(&self, options: &[Choice], languages: &[String]) -> Result<Option<Rule>> {
        ensure!(self.reserved.is_empty() || self.seats.is_some(), "reserved goes with seats");
        ensure!(
            self.method.is_none() || self.seats.and(self.rank_up_to).is_some(),
            "method goes with seats and rank_up_to"
        );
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
        let method = (self.method == Some(Counting::Scottish)).then_some(Method::Scottish);
        let reserved = self.reserved.iter().map(|category| category.among(options, languages));
        Ok(Some(Rule {
            decides,
            least_turnout,
            method,
            reserved: reserved.collect::<Result<_>>()?,
        }))
    }
}

/// A wording that two of these titles share in one language. Their translations must be [`sorted`].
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

/// A text with its translations in the order of `languages`, as a manifest must have them.
pub fn sorted(text: &Text, languages: &[String]) -> Text {
    let mut text = text.clone();
    text.sort(languages);
    text
}
