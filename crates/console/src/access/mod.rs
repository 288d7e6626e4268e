//! The way from a request to the console's files.
//!
//! The routes' state is the [`Gate`], whose fields only this module can see. So a route can reach nothing unless it takes an
//! [`Officer`], a [`Clerk`] or a [`Chair`], and each of those offers only what that role may use.

mod passwords;
mod people;
mod routes;
mod sessions;
mod token;

use std::{path::Path, sync::Arc};

use anyhow::{Result, anyhow};
use axum::{
    extract::{FromRequestParts, Query},
    http::{Method, StatusCode, header, request::Parts},
};
use cookie::{Cookie, SameSite};
use parmix_crypto::Digest;
use parmix_office::{help_desk::Outcome, names};
use parmix_system::unix_ms;
use serde::Deserialize;

pub use self::routes::routes;
use self::{
    passwords::Passwords,
    people::{Invited, People, Person, Role},
    sessions::{Secrets, Sessions},
};
use crate::{
    address::Address,
    desk::Desk,
    meeting::Meeting,
    problem::Problem,
    workspace::{Listed, Workspace},
};

const PEOPLE_FILE: &str = "people.json";
const KEY_HEADER: &str = "parmix-key";

pub struct Gate {
    address: Address,
    people: People,
    passwords: Passwords,
    sessions: Sessions,
    workspace: Arc<Workspace>,
}

impl Gate {
    pub fn open(own_dir: &Path, address: Address, workspace: Workspace) -> Result<Self> {
        Ok(Self {
            address,
            people: People::open(own_dir.join(PEOPLE_FILE))?,
            passwords: Passwords::new()?,
            sessions: Sessions::default(),
            workspace: workspace.into(),
        })
    }

    pub fn has_officer(&self) -> bool {
        self.people.has_officer()
    }

    /// A link that makes an officer. It takes `&mut`, which no route can have.
    pub fn officer_link(&mut self) -> Result<String> {
        let invited = Invited { name: None, role: Role::Officer };
        let token = self.people.invite(invited, None, unix_ms());
        Ok(self.link(&token.map_err(|problem| anyhow!(problem.message))?))
    }

    /// The token follows the #, so that no proxy logs it.
    fn link(&self, token: &str) -> String {
        format!("{}/#/join/{token}", self.address.origin())
    }

    fn cookie(&self, value: String) -> Cookie<'static> {
        let cookie = Cookie::build((self.address.cookie_name(), value)).path("/");
        cookie.http_only(true).same_site(SameSite::Strict).secure(self.address.is_https()).build()
    }

    /// Refuses anybody who has none of these roles.
    fn admit(&self, request: &Parts, roles: &[Role]) -> Result<Person, Problem> {
        let account = self.secrets(request).and_then(|it| self.sessions.account(&it, unix_ms()));
        let Some(account) = account else { return Err(not_signed_in()) };
        // Whoever is removed is out at once, even if their name is given to somebody else.
        let current = self.people.account(&account.person.name);
        if current.is_none_or(|current| current.password_hash != account.password_hash) {
            return Err(not_signed_in());
        }
        if !roles.contains(&account.person.role) {
            return Err(Problem::new(StatusCode::FORBIDDEN, "Your role does not allow this."));
        }
        Ok(account.person)
    }

    fn secrets(&self, request: &Parts) -> Option<Secrets> {
        #[derive(Deserialize)]
        struct InLink {
            key: String,
        }
        let header = String::from_utf8_lossy(request.headers.get(header::COOKIE)?.as_bytes());
        let name = self.address.cookie_name();
        let cookie = Cookie::split_parse(header).flatten().find(|cookie| cookie.name() == name)?;
        let key = match request.headers.get(KEY_HEADER) {
            Some(key) => key.to_str().ok()?.to_owned(),
            // A link to a download can carry no header.
            None if request.method == Method::GET => {
                Query::<InLink>::try_from_uri(&request.uri).ok()?.0.key
            }
            None => return None,
        };
        Some(Secrets { cookie: cookie.value().to_owned(), key })
    }
}

fn not_signed_in() -> Problem {
    Problem::new(StatusCode::UNAUTHORIZED, "Sign in first.")
}

/// Declares a type that a request yields only if its sender has one of the roles.
macro_rules! admits {
    ($(#[$doc:meta])* $name:ident: $($role:ident)|+) => {
        $(#[$doc])*
        pub struct $name {
            #[allow(dead_code, reason = "not every role's work is done in a name")]
            person: Person,
            gate: Arc<Gate>,
        }

        impl FromRequestParts<Arc<Gate>> for $name {
            type Rejection = Problem;

            async fn from_request_parts(request: &mut Parts, gate: &Arc<Gate>) -> Result<Self, Problem> {
                Ok(Self { person: gate.admit(request, &[$(Role::$role),+])?, gate: gate.clone() })
            }
        }
    };
}

admits! {
    /// Proof that the sender has signed in.
    SignedIn: Officer | Clerk | Chair
}
admits! {
    /// Proof that the sender is an officer.
    Officer: Officer
}
admits! {
    /// Proof that the sender may work at the help desk.
    Clerk: Officer | Clerk
}
admits! {
    /// Proof that the sender may run a meeting.
    Chair: Officer | Chair
}

impl SignedIn {
    pub fn votes(&self) -> Result<Vec<Listed>> {
        self.gate.workspace.list()
    }
}

impl Officer {
    pub fn workspace(&self) -> &Arc<Workspace> {
        &self.gate.workspace
    }
}

impl Clerk {
    pub fn desk(&self, vote: &str) -> Result<Desk, Problem> {
        Desk::open(&*self.gate.workspace.vote(vote)?, &self.person.name)
    }

    /// Carries out a request, unless one person may hold both the account that asked and this one.
    pub fn confirm(&self, vote: &str, ticket: Digest) -> Result<Outcome, Problem> {
        let (desk, name) = (self.desk(vote)?, &self.person.name);
        // The desk itself refuses whoever asked.
        if let Some(asker) = desk.asker(ticket)?.filter(|asker| !names::same(asker, name))
            && let Some(holder) = self.gate.people.holder_of_both(&asker, name)
        {
            return Err(Problem::new(
                StatusCode::FORBIDDEN,
                format!(
                    "{holder} could hold both your account and that of {asker}, who asked for this. It needs the first \
                     officer, or somebody else whom {holder} did not add."
                ),
            ));
        }
        Ok(desk.confirm(ticket)?)
    }
}

impl Chair {
    pub fn meeting(&self, vote: &str) -> Result<Meeting, Problem> {
        Ok(Meeting::open(self.gate.workspace.vote(vote)?)?)
    }
}
