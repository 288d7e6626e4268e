//! Who may sign in. Everybody joins by a link that works once, so nobody else ever knows their password.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::Result;
use axum::http::StatusCode;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::token::{Fingerprint, new_token};
use crate::{problem::Problem, stored};

const INVITATION_LIFE_MS: u64 = 3 * 24 * 3_600_000;
const MAX_NAME_CHARS: usize = 60;

/// What a person may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Everything.
    Officer,
    /// The help desk.
    Clerk,
    /// A meeting's votes.
    Chair,
}

/// Somebody who works in the console.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Person {
    pub name: String,
    pub role: Role,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    #[serde(flatten)]
    pub person: Person,
    /// In the PHC format. Its salt also tells this account from an earlier one with the same name.
    pub password_hash: String,
}

/// What a link offers.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Invited {
    /// Absent in a link that the command printed, whose holder chooses a name.
    pub name: Option<String>,
    pub role: Role,
}

#[derive(Clone, Serialize, Deserialize)]
struct Invitation {
    invited: Invited,
    /// The officer who made it.
    by: Option<String>,
    token: Fingerprint,
    expires_ms: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Staff {
    accounts: Vec<Account>,
    invitations: Vec<Invitation>,
    /// For each [`folded`] name that an officer has added, the officers who may hold it too. Whoever makes a link can use it.
    ///
    /// A name is absent if its link came from the command. Such an officer is listed for nobody, since the command's user
    /// has the issuer's key. An entry outlasts its account, whose requests may still wait.
    #[serde(default)]
    makers: BTreeMap<String, BTreeSet<String>>,
}

/// A row of the list of people.
#[derive(Serialize, ToSchema)]
pub struct Colleague {
    name: String,
    role: Role,
    /// False until they have used their link.
    has_joined: bool,
}

pub struct People {
    path: PathBuf,
    staff: Mutex<Staff>,
}

impl People {
    pub fn open(path: PathBuf) -> Result<Self> {
        Ok(Self { staff: Mutex::new(stored::read(&path)?.unwrap_or_default()), path })
    }

    pub fn has_officer(&self) -> bool {
        self.staff.lock().has_officer()
    }

    pub fn account(&self, name: &str) -> Option<Account> {
        self.staff.lock().account(name).cloned()
    }

    /// Somebody who may hold both of two names' accounts.
    pub fn holder_of_both(&self, one: &str, other: &str) -> Option<String> {
        let staff = self.staff.lock();
        let holder = staff.holders(one).intersection(&staff.holders(other)).next()?.clone();
        Some(staff.account(&holder).map_or(holder, |account| account.person.name.clone()))
    }

    pub fn list(&self, now_ms: u64) -> Vec<Colleague> {
        let Staff { accounts, invitations, .. } = self.staff.lock().clone();
        let mut list = Vec::new();
        for Account { person: Person { name, role }, .. } in accounts {
            list.push(Colleague { name, role, has_joined: true });
        }
        for Invitation { invited: Invited { name, role }, expires_ms, .. } in invitations {
            let name = name.filter(|_| now_ms < expires_ms);
            list.extend(name.map(|name| Colleague { name, role, has_joined: false }));
        }
        list
    }

    /// Returns the link's token. It takes the place of any earlier one for that name.
    pub fn invite(
        &self,
        invited: Invited,
        by: Option<&str>,
        now_ms: u64,
    ) -> Result<String, Problem> {
        let token = new_token()?;
        self.change(|staff| {
            let name = invited.name.as_deref().map(|name| staff.free_name(name)).transpose()?;
            let key = name.as_deref().map(folded);
            staff.invitations.retain(|old| old.invited.name.as_deref().map(folded) != key);
            staff.invitations.push(Invitation {
                invited: Invited { name, role: invited.role },
                by: by.map(String::from),
                token: Fingerprint::of(&token),
                expires_ms: now_ms + INVITATION_LIFE_MS,
            });
            Ok(token)
        })
    }

    pub fn invited(&self, token: &str, now_ms: u64) -> Result<Invited, Problem> {
        Ok(self.staff.lock().invitation(token, now_ms)?.invited.clone())
    }

    /// Uses a link up. `wished_name` counts only if the link has no name.
    pub fn join(
        &self,
        token: &str,
        wished_name: &str,
        password_hash: String,
        now_ms: u64,
    ) -> Result<Account, Problem> {
        self.change(|staff| {
            let Invitation { invited: Invited { name, role }, by, .. } =
                staff.invitation(token, now_ms)?.clone();
            let name = staff.free_name(name.as_deref().unwrap_or(wished_name))?;
            staff.invitations.retain(|invitation| invitation.token != Fingerprint::of(token));
            staff.note_maker(&name, by.as_deref());
            let account = Account { person: Person { name, role }, password_hash };
            staff.accounts.push(account.clone());
            Ok(account)
        })
    }

    /// Also voids the links that this person has made, with which they could come back.
    pub fn remove(&self, name: &str) -> Result<(), Problem> {
        self.change(|staff| {
            let is_them = |other: Option<&str>| other.map(folded) == Some(folded(name));
            staff.accounts.retain(|account| !is_them(Some(&account.person.name)));
            staff.invitations.retain(|invitation| {
                !is_them(invitation.invited.name.as_deref()) && !is_them(invitation.by.as_deref())
            });
            if !staff.has_officer() {
                return Err(Problem::conflict("That is the last officer. Add another first."));
            }
            Ok(())
        })
    }

    /// Nothing changes in memory unless it is on the disk.
    fn change<T>(&self, edit: impl FnOnce(&mut Staff) -> Result<T, Problem>) -> Result<T, Problem> {
        let mut staff = self.staff.lock();
        let mut edited = staff.clone();
        let outcome = edit(&mut edited)?;
        stored::write(&self.path, &edited)?;
        *staff = edited;
        Ok(outcome)
    }
}

impl Staff {
    fn has_officer(&self) -> bool {
        self.accounts.iter().any(|account| account.person.role == Role::Officer)
    }

    fn account(&self, name: &str) -> Option<&Account> {
        self.accounts.iter().find(|account| folded(&account.person.name) == folded(name))
    }

    fn holders(&self, name: &str) -> BTreeSet<String> {
        let makers = self.makers.get(&folded(name)).into_iter().flatten().cloned();
        makers.chain([folded(name)]).collect()
    }

    fn note_maker(&mut self, name: &str, maker: Option<&str>) {
        match maker {
            None => _ = self.makers.remove(&folded(name)),
            Some(maker) if self.makers.contains_key(&folded(maker)) => {
                let holders = self.holders(maker);
                self.makers.entry(folded(name)).or_default().extend(holders);
            }
            Some(_) => _ = self.makers.insert(folded(name), BTreeSet::new()),
        }
    }

    fn invitation(&self, token: &str, now_ms: u64) -> Result<&Invitation, Problem> {
        let token = Fingerprint::of(token);
        match self.invitations.iter().find(|invitation| invitation.token == token) {
            Some(invitation) if now_ms < invitation.expires_ms => Ok(invitation),
            _ => Err(Problem::new(
                StatusCode::GONE,
                "This link has been used, or is too old. Ask an officer for a new one.",
            )),
        }
    }

    fn free_name(&self, name: &str) -> Result<String, Problem> {
        let name = Vec::from_iter(name.split_whitespace()).join(" ");
        let is_plain = name.chars().all(|it| it.is_alphanumeric() || " .'-_@".contains(it));
        if !is_plain
            || !name.starts_with(char::is_alphanumeric)
            || name.chars().count() > MAX_NAME_CHARS
        {
            return Err(Problem::invalid(format!(
                "Give a name of up to {MAX_NAME_CHARS} letters, digits and spaces."
            )));
        }
        if self.account(&name).is_some() {
            return Err(Problem::conflict("Somebody has that name already. Choose another."));
        }
        Ok(name)
    }
}

/// A name as it is compared.
pub fn folded(name: &str) -> String {
    name.trim().to_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_officer() -> (tempfile::TempDir, People) {
        let dir = tempfile::tempdir().unwrap();
        let people = People::open(dir.path().join("people.json")).unwrap();
        let token = people.invite(Invited { name: None, role: Role::Officer }, None, 0).unwrap();
        people.join(&token, "Ada", "hash".into(), 0).unwrap();
        (dir, people)
    }

    fn invite(people: &People, name: &str, by: &str) -> String {
        people
            .invite(Invited { name: Some(name.into()), role: Role::Officer }, Some(by), 0)
            .unwrap()
    }

    #[test]
    fn a_link_works_once_for_its_own_name_and_for_three_days() {
        let (dir, people) = with_officer();
        let token = invite(&people, "Bo", "Ada");
        assert!(people.join(&token, "", "hash".into(), INVITATION_LIFE_MS).is_err());
        assert_eq!(people.join(&token, "Cy", "hash".into(), 1).unwrap().person.name, "Bo");
        let restarted = People::open(dir.path().join("people.json")).unwrap();
        assert!(restarted.account(" BO").is_some());
        assert!(restarted.invited(&token, 1).is_err());
    }

    #[test]
    fn a_removed_officer_cannot_come_back_by_a_link_that_they_made() {
        let (_dir, people) = with_officer();
        people.join(&invite(&people, "Bo", "Ada"), "", "hash".into(), 0).unwrap();
        let spare = invite(&people, "Cy", "Bo");
        people.remove("Bo").unwrap();
        assert!(people.invited(&spare, 0).is_err());
    }

    #[test]
    fn an_added_officer_and_all_whom_they_add_are_one_person() {
        let (dir, people) = with_officer();
        let add = |name, by| people.join(&invite(&people, name, by), "", "hash".into(), 0).unwrap();
        for (name, by) in [("Bo", "Ada"), ("Cy", "Ada"), ("Di", "Bo"), ("Ed", "Bo"), ("Fay", "Di")]
        {
            add(name, by);
        }
        // Neither a removal nor another's link for the same name hides who made a waiting request.
        people.remove("Di").unwrap();
        people.remove("Ed").unwrap();
        add("ED", "Cy");
        let restarted = People::open(dir.path().join("people.json")).unwrap();
        for (one, other) in [("Bo", "Di"), ("Di", "Bo"), ("Ed", "Fay"), ("Fay", "Bo")] {
            assert_eq!(restarted.holder_of_both(one, other).as_deref(), Some("Bo"));
        }
        for (one, other) in [("Ada", "Bo"), ("Bo", "Cy"), ("Fay", "Cy"), ("Fay", "Ada")] {
            assert_eq!(restarted.holder_of_both(one, other), None);
        }

        people.remove("Fay").unwrap();
        add("Fay", "Ada");
        assert_eq!(people.holder_of_both("Fay", "Bo"), None);
        people.remove("Ada").unwrap();
        add("Ada", "Bo");
        add("Gus", "Ada");
        assert_eq!(people.holder_of_both("Gus", "Bo").as_deref(), Some("Bo"));
    }

    #[test]
    fn the_last_officer_stays() {
        let (_dir, people) = with_officer();
        assert!(people.remove("Ada").is_err());
        assert!(people.has_officer());
    }
}
