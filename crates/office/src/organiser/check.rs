//! What a folder's plan and list would propose, and all that is wrong with them. It asks no node, and changes nothing.

use anyhow::{Context, Error, Result};
use parmix_crypto::{Digest, sign::SigningKey};
use parmix_protocol::{
    federation::{Federation, RoundKeys},
    manifest::{IssuerInfo, Manifest},
};
use parmix_system::unix_ms;
use serde::Serialize;

use super::{draft::Draft, explain::Explanation, office, pages, propose};
pub use crate::plan::About;
use crate::{
    Folder,
    issuer::{entitlement, letters, members::Members},
    plan::{self, Ingredients, Lists, Part, Plan, RollSummary},
    table,
};

#[derive(Default, Serialize, utoipa::ToSchema)]
pub struct Checked {
    /// Each of these stops a proposal.
    pub problems: Vec<Problem>,
    /// How many further rows of the list are at fault.
    pub more_problems: usize,
    /// Known once the list has no problem.
    pub members: Option<u32>,
    pub constituencies: Vec<Part>,
    /// Weaknesses that the bodies will be shown. They are known once there is no problem.
    pub warnings: Vec<String>,
}

#[derive(Debug, Serialize, utoipa::ToSchema)]
#[schema(as = PlanProblem)]
pub struct Problem {
    pub about: About,
    /// The table that it is in, if any.
    pub file: Option<String>,
    pub line: Option<u32>,
    /// The fault and its fix.
    pub what: String,
}

pub fn check(folder: &Folder) -> Checked {
    let mut checked = Checked::default();
    checked.judge(folder);
    checked
}

/// The manifest that would be proposed, but for its keys and its roll's digest.
pub fn preview(folder: &Folder) -> Result<Manifest> {
    let plan = Plan::read(folder)?;
    let (federation, parts) = (office::read_federation(&plan)?, read_list(&plan)?.1);
    let trial = Trial::new(&plan, federation, parts, entitlement::preview(&plan)?);
    Ok(Draft::trial(&plan, &trial.ingredients())?.manifest().clone())
}

impl Checked {
    fn judge(&mut self, folder: &Folder) -> Option<()> {
        let plan = self.unless_fault(About::Plan, Plan::read(folder))?;
        self.unless_fault(About::Plan, plan.refuse_idle_settings(None));
        let (list, parts) = self.unless_fault(About::List, read_list(&plan)).unwrap_or_default();
        self.members =
            Some(parts.iter().map(|part| part.members).sum()).filter(|&members| members > 0);
        self.constituencies = parts.iter().filter(|part| !part.name.is_empty()).cloned().collect();
        if let Some(list) = &list {
            self.unless_fault(About::Letters, letters::preview(&plan, list));
        }
        let federation = self.unless_fault(About::Federation, office::read_federation(&plan))?;
        let lists = self.unless_fault(About::List, entitlement::preview(&plan)).unwrap_or_default();
        self.members = lists.electors.as_ref().map(|it| it.count_in(0..u32::MAX)).or(self.members);
        let of_lists = lists.warnings.clone();
        let trial = Trial::new(&plan, federation, parts, lists);
        for (about, error) in self.unless_fault(About::Plan, plan.faults(&trial.ingredients()))? {
            self.add(about, &error);
        }
        if self.problems.is_empty() {
            self.unless_fault(About::Questions, plan.check_new_questions(&trial.roll))?;
            let draft =
                self.unless_fault(About::Plan, Draft::trial(&plan, &trial.ingredients()))?;
            self.unless_fault(About::Plan, super::draft::refuse_excess(&draft.document));
            self.unless_fault(
                About::Pages,
                pages::read_translations(&plan, &propose::basis(&draft)),
            );
            self.warnings =
                self.unless_fault(About::Plan, Explanation::of(&draft.document))?.warnings;
            self.warnings.extend(of_lists);
        }
        Some(())
    }

    fn unless_fault<T>(&mut self, about: About, outcome: Result<T>) -> Option<T> {
        outcome.inspect_err(|error| self.add(about, error)).ok()
    }

    fn add(&mut self, about: About, error: &Error) {
        let Some(rows) = error.downcast_ref::<table::Problems>() else {
            let causes =
                error.chain().map(ToString::to_string).filter(|cause| *cause != plan::cannot_use());
            return self.problems.push(Problem {
                about,
                file: None,
                line: None,
                what: Vec::from_iter(causes).join(": "),
            });
        };
        self.more_problems += rows.total - rows.shown.len();
        for table::Problem { file, line, what } in &rows.shown {
            let file = Some(file.as_ref().unwrap_or(&rows.file).clone());
            self.problems.push(Problem { about, file, line: *line, what: what.clone() });
        }
    }
}

/// A later vote on a register has no list, and takes its parts from that register's roll.
fn read_list(plan: &Plan) -> Result<(Option<Members>, Vec<Part>)> {
    if plan.register.is_some() {
        return Ok((
            None,
            super::draft::summary(plan).context("the earlier vote has no roll")?.parts,
        ));
    }
    let has_letters = crate::issuer::roll::has_given_letters(&plan.folder)?;
    let read = if has_letters { Members::of_issuer } else { Members::for_new_roll };
    let list = read(plan, parmix_protocol::IssuerId(0))?;
    let parts =
        list.parts().iter().cloned().map(|(name, members)| Part { name, members }).collect();
    Ok((Some(list), parts))
}

/// Stand-ins for the keys and the roll that only a real proposal has.
struct Trial {
    federation: Federation,
    keys: RoundKeys,
    roll: RollSummary,
    lists: Lists,
}

impl Trial {
    fn new(plan: &Plan, federation: Federation, parts: Vec<Part>, lists: Lists) -> Self {
        let names = [&plan.issuer].into_iter().chain(&plan.second_issuer).cloned();
        let issuers = names.zip(1..).map(|(name, seed)| IssuerInfo {
            name,
            key: SigningKey::from_seed(&[seed; 32]).public(),
        });
        let of_nodes = vec![None; if plan.series.is_some() { 0 } else { federation.nodes.len() }];
        let nothing = Digest::of(&[]);
        Self {
            federation,
            keys: RoundKeys { salt: nothing, of_nodes },
            roll: RollSummary { issuers: issuers.collect(), parts, people: nothing },
            lists,
        }
    }

    fn ingredients(&self) -> Ingredients<'_> {
        let Self { federation, keys, roll, lists } = self;
        Ingredients { federation, keys, roll, roll_digest: roll.people, lists, now_ms: unix_ms() }
    }
}
