//! The votes whose folders stand side by side.

use std::fs;

use anyhow::{Context, Result};
use serde::Serialize;

use super::finish::REPORT;
use crate::{
    Folder,
    files::{MANIFEST, RESULT, SERIES},
    issuer::roll,
    plan::{self, Plan},
};

#[derive(Debug, Serialize, utoipa::ToSchema)]
pub struct Listed {
    /// Its folder's name.
    pub name: String,
    /// `None` while its plan cannot be read.
    pub title: Option<String>,
    pub is_meeting: bool,
    /// True for a meeting, and for a vote that stays open into one.
    pub has_chair: bool,
    pub step: Step,
}

/// How far a vote has come, by its files alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Step {
    Drafting,
    Proposed,
    Invited,
    Finished,
}

/// The folders in `root` that hold a plan, by name.
pub fn list(root: &Folder) -> Result<Vec<Listed>> {
    let mut votes = Vec::new();
    for entry in
        fs::read_dir(root.dir()).with_context(|| format!("cannot read {}", root.dir().display()))?
    {
        let Ok(name) = entry?.file_name().into_string() else { continue };
        let folder = root.within(&name);
        if folder.path(plan::FILE).is_file() {
            let plan = Plan::read(&folder).ok();
            let is_meeting = plan.as_ref().is_some_and(|plan| plan.series.is_some());
            let has_chair = plan.as_ref().is_some_and(Plan::has_chair);
            let title = plan.map(|plan| plan.title.to_string());
            votes.push(Listed { name, title, is_meeting, has_chair, step: step(&folder)? });
        }
    }
    votes.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(votes)
}

pub fn step(folder: &Folder) -> Result<Step> {
    Ok(if folder.within(RESULT).has(REPORT)? {
        Step::Finished
    } else if !folder.has(MANIFEST)? && !folder.has(SERIES)? {
        Step::Drafting
    } else if roll::has_given_letters(folder)? {
        Step::Invited
    } else {
        Step::Proposed
    })
}
