//! The questions as an organiser writes them: common ones, and those that only some constituencies are asked.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use parmix_protocol::{
    ballot::{Choice, Kind, Question},
    outcome::{Decides, Method, Reserved, Rule},
    text::Text,
};
use serde::Deserialize;

use super::{
    Plan, RollSummary,
    candidates::Columns,
    colleges::{self, Colleges},
    naming::{is_called, namesake, option_called},
    roles::{self, Roles},
};
use crate::table::{Key, Problems, Stated, Table};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Asked {
    title: Text,
    description: Option<Text>,
    #[serde(default)]
    options: Vec<Choice>,
    /// A table with each constituency's own options.
    options_from: Option<PathBuf>,
    /// How many options it has, in all constituencies together.
    candidate_count: Option<usize>,
    only_in: Option<Vec<String>>,
    choose_up_to: Option<u16>,
    rank_up_to: Option<u16>,
    // No option gains from standing first. Off, since a motion's options and many lists have an
    // order that means something. Turn it on for candidates. The gain was not measured. See
    // journal/five-commands.md.
    #[serde(default)]
    random_order: bool,
    seats: Option<u16>,
    pub(super) carried_by: Option<String>,
    roles: Option<Roles>,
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

/// Seats that are kept for some options, which it names by their titles, or which `options_from` puts in it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Category {
    category: Text,
    seats: u16,
    #[serde(default)]
    options: Vec<String>,
}

/// A question's options in one place.
#[derive(Clone, Default)]
struct Slate {
    choices: Vec<Choice>,
    /// Each one's category, if they come from a table.
    categories: Vec<String>,
}

impl Category {
    /// A constituency reserves no more seats than it has candidates of the category.
    fn among(&self, slate: &Slate, languages: &[String]) -> Result<Option<Reserved>> {
        let category = sorted(&self.category, languages);
        if slate.categories.is_empty() {
            let options = self.options.iter().map(|title| option_called(&slate.choices, title));
            let mut options = options.collect::<Result<Vec<_>>>()?;
            options.sort_unstable();
            return Ok(Some(Reserved { category, seats: self.seats, options }));
        }
        let own = (0..).zip(&slate.categories).filter(|(_, name)| is_called(&category, name));
        let options = Vec::from_iter(own.map(|(option, _)| option));
        let seats = self.seats.min(options.len().try_into()?);
        Ok((!options.is_empty()).then_some(Reserved { category, seats, options }))
    }
}

impl Plan {
    /// The common questions, and the local ones of each part of the roll.
    pub(super) fn questions(
        &self,
        all: &[Asked],
        roll: &RollSummary,
    ) -> Result<(Vec<Question>, Vec<Vec<Question>>)> {
        let (mut common, mut local) = (Vec::new(), vec![Vec::new(); roll.parts.len()]);
        let colleges = &self.colleges(roll)?;
        for asked in all {
            let context = || format!("in the question {:?}", &*asked.title);
            let Some(options) = self.local_options(asked, roll).with_context(context)? else {
                common.push(
                    asked
                        .question(&asked.slate(), &self.languages, colleges)
                        .with_context(context)?,
                );
                continue;
            };
            for (questions, options) in local.iter_mut().zip(options) {
                if !options.choices.is_empty() {
                    questions.push(
                        asked
                            .question(&options, &self.languages, colleges)
                            .with_context(context)?,
                    );
                }
            }
        }
        Ok((common, local))
    }

    /// What a new proposal needs, and one from an earlier release may lack.
    pub fn check_new_questions(&self, roll: &RollSummary) -> Result<()> {
        for asked in self.question.iter().filter(|asked| asked.options_from.is_some()) {
            ensure!(
                asked.candidate_count.is_some(),
                "say how many candidates stand in the question {:?}, in all constituencies together, as candidate_count \
                 below its options_from. Take the number from the nominations, and not from the file: only then can it \
                 show a row that was lost, or a total that passes for a candidate",
                &*asked.title
            );
        }
        for asked in &self.question {
            let context = || format!("in the question {:?}", &*asked.title);
            asked.refuse_unsure_roles().with_context(context).with_context(super::cannot_use)?;
        }
        let (common, local) =
            self.questions(&self.question, roll).with_context(super::cannot_use)?;
        local.iter().chain([&common]).try_for_each(|together| refuse_one_title_twice(together))
    }

    /// A local question's options in each part of the roll. They are empty where it is not asked.
    fn local_options(&self, asked: &Asked, roll: &RollSummary) -> Result<Option<Vec<Slate>>> {
        if let Some(path) = &asked.options_from {
            ensure!(
                asked.options.is_empty() && asked.only_in.is_none(),
                "options_from says where it is asked and with what options; leave out options and only_in"
            );
            ensure!(
                asked.reserved.iter().all(|category| category.options.is_empty()),
                "with options_from, its column \"category\" says who is in each; leave the options out of reserved"
            );
            return self.read_options(path, asked, roll).map(Some);
        }
        ensure!(!asked.options.is_empty(), "give its options");
        let Some(names) = &asked.only_in else { return Ok(None) };
        ensure!(!names.is_empty(), "only_in names no constituency");
        let mut options = vec![Slate::default(); roll.parts.len()];
        for name in names {
            if let Some(own) = options.get_mut(self.find_constituency(roll, name)?) {
                *own = asked.slate();
            }
        }
        Ok(Some(options))
    }

    fn read_options(&self, path: &Path, asked: &Asked, roll: &RollSummary) -> Result<Vec<Slate>> {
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
        let category =
            (!asked.reserved.is_empty()).then(|| table.column("category")).transpose()?;

        let (mut options, mut problems) = (vec![Slate::default(); roll.parts.len()], Vec::new());
        let mut hints = Problems::default();
        let columns = Columns { home, name: title, description };
        for (at, row) in table.rows().enumerate() {
            let cell = |column| Some(row.cell(column).trim()).filter(|cell| !cell.is_empty());
            let (Some(home), Some(title)) = (cell(home), cell(title)) else {
                problems.push(format!("{}: it needs a {column} and a name", table.place(at)));
                continue;
            };
            if let Some(what) = columns.objection(row) {
                problems.push(format!("{}: {what}", table.place(at)));
            } else if columns.is_doubtful(row) {
                hints.add(|| table.problem(at, format!("{title:?} looks like a total or a rule")));
            }
            let description = description.and_then(cell).map(Text::from);
            let category = category.and_then(cell).unwrap_or_default();
            if !category.is_empty()
                && !asked.reserved.iter().any(|it| is_called(&it.category, category))
            {
                problems.push(format!(
                    "{}: no seats are reserved for {category:?}; mend it, or leave it empty",
                    table.place(at)
                ));
            }
            match self.find_constituency(roll, home).map(|part| options.get_mut(part)) {
                Ok(Some(own)) => {
                    own.choices.push(Choice { title: title.into(), description });
                    own.categories.push(category.into());
                }
                _ => problems
                    .push(format!("{}: no member has {home:?} as their {column}", table.place(at))),
            }
        }
        for (part, Slate { choices: own, .. }) in roll.parts.iter().zip(&options) {
            if !own.is_empty() && asked.seats.is_some_and(|seats| own.len() <= seats.into()) {
                problems.push(format!(
                    "{:?} has no more candidates than seats, so there is nothing to vote on; take its rows out",
                    part.name
                ));
            }
        }
        table.refuse(&problems)?;
        if let Some(count) = asked.candidate_count {
            let stated = Stated { count, by: "candidate_count", of: "candidates" };
            stated.confirm(table.rows().len(), &table.name(), hints)?;
        }
        ensure!(
            options.iter().any(|own| !own.choices.is_empty()),
            "{} lists nobody",
            path.display()
        );
        Ok(options)
    }
}

impl Asked {
    pub(super) fn is_local(&self) -> bool {
        self.options_from.is_some() || self.only_in.is_some()
    }

    /// The question, which must be one that every member is asked.
    pub(super) fn for_all(&self, languages: &[String], colleges: &Colleges) -> Result<Question> {
        ensure!(
            !self.is_local(),
            "a chair asks every member the same; leave out options_from and only_in"
        );
        self.refuse_unsure_roles()?;
        self.question(&self.slate(), languages, colleges)
    }

    fn refuse_unsure_roles(&self) -> Result<()> {
        self.roles.as_ref().map_or(Ok(()), |roles| roles.refuse_if_unsure(&self.slate().choices))
    }

    fn slate(&self) -> Slate {
        Slate { choices: self.options.clone(), categories: Vec::new() }
    }

    fn question(
        &self,
        slate @ Slate { choices, .. }: &Slate,
        languages: &[String],
        colleges: &Colleges,
    ) -> Result<Question> {
        ensure!(
            self.options_from.is_some()
                || self.candidate_count.is_none_or(|count| count == choices.len()),
            "candidate_count is not the number of its options; look for one that is missing or too many"
        );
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
            options = roles::in_order(options, self.roles.as_ref())?;
        } else {
            ensure!(self.roles.is_none(), "roles goes with carried_by");
        }
        let description = self.description.as_ref().map(sort);
        let rule = self.rule(slate, languages, colleges)?;
        let (title, random_order) = (sort(&self.title), self.random_order);
        Ok(Question { title, description, options, kind, rule, random_order })
    }

    /// There is no default majority: only the organisation's own rules can say what carries a motion.
    fn rule(
        &self,
        slate: &Slate,
        languages: &[String],
        colleges: &Colleges,
    ) -> Result<Option<Rule>> {
        ensure!(self.reserved.is_empty() || self.seats.is_some(), "reserved goes with seats");
        ensure!(
            self.method.is_none() || self.seats.and(self.rank_up_to).is_some(),
            "method goes with seats and rank_up_to"
        );
        let least_turnout = self.quorum.as_deref().map(str::parse).transpose()?;
        let decides = match (&self.carried_by, self.seats) {
            (Some(text), None) => return colleges::motion(text, colleges, least_turnout).map(Some),
            (None, Some(seats)) => Decides::Seats(seats),
            (Some(_), Some(_)) => {
                bail!("give carried_by for a motion or seats for an election, not both")
            }
            (None, None) => {
                ensure!(self.quorum.is_none(), "a quorum goes with carried_by or with seats");
                return Ok(None);
            }
        };
        let method = (self.method == Some(Counting::Scottish)).then_some(Method::Scottish);
        let reserved = self
            .reserved
            .iter()
            .filter_map(|category| category.among(slate, languages).transpose());
        let reserved = reserved.collect::<Result<_>>()?;
        Ok(Some(Rule { method, reserved, ..Rule::new(decides, least_turnout) }))
    }
}

/// A question's title is its name, in totals and in withdrawals.
pub(super) fn refuse_one_title_twice(questions: &[Question]) -> Result<()> {
    if let Some(title) = namesake(questions.iter().map(|question| &question.title), &[]) {
        bail!(
            "two questions are called {title:?}, so no total could say which it is for; give each its own title"
        );
    }
    Ok(())
}

/// A text with its translations in the order of `languages`, as a manifest must have them.
pub fn sorted(text: &Text, languages: &[String]) -> Text {
    let mut text = text.clone();
    text.sort(languages);
    text
}
