//! All that a clerk can reach of a vote's folder. None of it gives a code, and each act is in the clerk's own name.

use std::sync::Arc;

use anyhow::Result;
use parmix_crypto::Digest;
use parmix_office::{
    Folder,
    help_desk::{self, Change, Directory, Found, Logged, Outcome, Ticket},
    plan::Plan,
};
use serde::Serialize;
use utoipa::ToSchema;

use crate::{problem::Problem, workspace::Vote};

const MAX_FOUND: usize = 20;
const MAX_LOGGED: usize = 200;

pub struct Desk {
    folder: Folder,
    directory: Arc<Directory>,
    mail_password: Option<String>,
    clerk: String,
}

/// What a desk shows before any search.
#[derive(Serialize, ToSchema)]
pub struct DeskTop {
    headings: Vec<String>,
    id_column: String,
    region_column: Option<String>,
    /// A search gives one more than this, if it has left any out.
    most_found: usize,
    pending: Vec<Ticket>,
    /// The latest acts, newest first.
    log: Vec<Logged>,
}

impl Desk {
    pub fn open(vote: &Vote, clerk: &str) -> Result<Self, Problem> {
        let mail_password = vote.mail_password.lock().clone();
        Ok(Self {
            folder: vote.folder(),
            directory: vote.directory()?,
            mail_password,
            clerk: clerk.to_owned(),
        })
    }

    pub fn top(&self) -> Result<DeskTop> {
        let plan = Plan::read(&self.folder)?;
        Ok(DeskTop {
            headings: self.directory.headings().to_vec(),
            id_column: plan.id_column,
            region_column: plan.constituency_column,
            most_found: MAX_FOUND,
            pending: help_desk::pending(&self.folder)?,
            log: help_desk::history(&self.folder)?.into_iter().rev().take(MAX_LOGGED).collect(),
        })
    }

    pub fn search(&self, words: &str) -> Result<Vec<Found>> {
        let mut found = self.directory.search(&self.folder, words, MAX_FOUND + 1)?;
        // A row that has the words by chance, as in its street, must not hide the member whose name was misspelt.
        let is_by_id =
            found.first().is_some_and(|first| parmix_office::names::same(&first.id, words));
        if found.len() < MAX_FOUND && !is_by_id {
            let mut similar = self.directory.search_similar(&self.folder, words, MAX_FOUND + 1)?;
            similar.retain(|row| found.iter().all(|exact| exact.id != row.id));
            found.extend(similar.into_iter().take(MAX_FOUND + 1 - found.len()));
        }
        Ok(found)
    }

    pub fn look_up(&self, id: &str) -> Result<Outcome> {
        help_desk::look_up(&self.folder, &self.clerk, id)
    }

    pub fn resend(&self, id: &str) -> Result<Outcome> {
        help_desk::resend(&self.folder, &self.clerk, id, self.mail_password.as_deref())
    }

    pub fn request(&self, change: Change) -> Result<Ticket> {
        help_desk::request(&self.folder, &self.directory, &self.clerk, change)
    }

    /// Who asked for this, if it still waits.
    pub fn asker(&self, ticket: Digest) -> Result<Option<String>> {
        let pending = help_desk::pending(&self.folder)?;
        Ok(pending.into_iter().find(|it| it.ticket == ticket).map(|it| it.by))
    }

    pub fn confirm(&self, ticket: Digest) -> Result<Outcome> {
        help_desk::confirm(&self.folder, &self.clerk, ticket)
    }

    pub fn decline(&self, ticket: Digest) -> Result<()> {
        help_desk::decline(&self.folder, &self.clerk, ticket)
    }
}
