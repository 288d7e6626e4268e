//! Who may stand in a correction, once a candidate has withdrawn (spec 5.4).
//!
//! A correction may change every number and every spelling, so nothing can recognise a withdrawn candidate in it. The
//! rule therefore lists the names that are allowed.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::{
    ballot::{Form, Question},
    constituency::ConstituencyId,
    outcome::Candidate,
};

/// The elections of a round from which somebody has withdrawn.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Shortlists(Vec<Shortlist>);

/// One election, and who may still stand in it.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
struct Shortlist {
    /// A common question has none.
    constituency: Option<ConstituencyId>,
    title: String,
    /// The candidates who are left. Anybody may stand if nobody has withdrawn from this election.
    remaining: Option<BTreeSet<String>>,
    /// All its candidates, with those who have withdrawn.
    #[serde(default)]
    candidates: BTreeSet<String>,
    /// The plain hash of its description.
    description: Option<Digest>,
    /// The name of its constituency.
    constituency_name: Option<String>,
}

/// A correction has a candidate who may be one that has withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a candidate has withdrawn from {earlier:?}, and {candidate:?} is not among those who remain. So take that name out \
     of {election:?}, or spell it as before. If that is another election, keep the title of the first. A new or mended name takes a new vote, which can keep the letters"
)]
pub struct NotShortlisted {
    candidate: String,
    election: String,
    earlier: String,
}

/// Each election, with its constituency and its position there.
fn elections(form: &Form) -> Vec<(Option<ConstituencyId>, u32, &Question)> {
    let mut elections = Vec::new();
    let local = (0..form.constituencies.len()).map(|at| Some(ConstituencyId(at as u16)));
    for constituency in [None].into_iter().chain(local) {
        for (position, question) in (0..).zip(form.questions_of(constituency)) {
            if question.seats().is_some() {
                elections.push((constituency, position, question));
            }
        }
    }
    elections
}

fn names_in(election: &Question) -> impl Iterator<Item = &str> {
    election.options.iter().map(|option| &*option.title)
}

fn description_of(election: &Question) -> Option<Digest> {
    election.description.as_ref().map(|text| Digest::of(text.as_bytes()))
}

fn name_of(form: &Form, constituency: Option<ConstituencyId>) -> Option<&str> {
    Some(&form.constituencies.get(constituency?.index())?.name)
}

/// What an election is known by: its constituency's number in the earlier round, and its title.
type Name<'a> = (Option<ConstituencyId>, &'a str);

/// Stands for every constituency that the earlier round did not have.
const NEW_CONSTITUENCY: ConstituencyId = ConstituencyId(u16::MAX);

impl Shortlist {
    fn name(&self) -> Name<'_> {
        (self.constituency, &self.title)
    }

    /// Succeeds if `election` may be a later form of this one.
    fn admit(&self, election: &Question) -> Result<(), NotShortlisted> {
        let Some(remaining) = &self.remaining else { return Ok(()) };
        match names_in(election).find(|&name| !remaining.contains(name)) {
            None => Ok(()),
            Some(stranger) => Err(NotShortlisted {
                candidate: stranger.into(),
                election: String::from(&*election.title),
                earlier: self.title.clone(),
            }),
        }
    }

    /// Whether `election`, which has the title of `other`, has taken over this one's description or its candidates.
    fn has_moved_to(&self, election: &Question, other: &Self) -> bool {
        let has_description = self.description.is_some()
            && self.description != other.description
            && self.description == description_of(election);
        let names = BTreeSet::from_iter(names_in(election));
        let has_candidates = self.candidates.iter().all(|name| names.contains(&**name))
            && !self.candidates.is_subset(&other.candidates);
        has_candidates || (has_description && self.title != other.title)
    }
}

impl Shortlists {
    /// Those of a round with this form.
    pub fn new(form: &Form, withdrawn: &BTreeSet<Candidate>) -> Self {
        let mut shortlists = Vec::new();
        for (constituency, question, election) in elections(form) {
            let (gone, left): (Vec<_>, Vec<_>) =
                (0..).zip(&election.options).partition(|&(option, _)| {
                    withdrawn.contains(&Candidate { constituency, question, option })
                });
            let names = left.into_iter().map(|(_, option)| String::from(&*option.title));
            let remaining = (!gone.is_empty()).then(|| names.collect());
            shortlists.push(Shortlist {
                constituency,
                title: String::from(&*election.title),
                remaining,
                candidates: names_in(election).map(String::from).collect(),
                description: description_of(election),
                constituency_name: name_of(form, constituency).map(String::from),
            });
        }
        Self(shortlists)
    }

    /// Succeeds if a later round of the same vote may have this form.
    pub fn allow(&self, form: &Form) -> Result<(), NotShortlisted> {
        let mut now = Vec::new();
        for (constituency, _, election) in elections(form) {
            now.push(((self.earlier_number(form, constituency), &*election.title), election));
        }
        self.check_titles(&now)?;
        for (name, election) in now {
            let Some(other) = self.0.iter().find(|old| old.name() == name) else { continue };
            for shortlist in self.0.iter().filter(|old| old.remaining.is_some()) {
                if shortlist.has_moved_to(election, other) {
                    shortlist.admit(election)?;
                }
            }
        }
        Ok(())
    }

    /// The part of that rule which makes a proposal void. Stored boards rest on it, so it must not change.
    pub(super) fn allow_by_titles(&self, form: &Form) -> Result<(), NotShortlisted> {
        let now = elections(form).into_iter();
        self.check_titles(&Vec::from_iter(now.map(|(part, _, new)| ((part, &*new.title), new))))
    }

    fn check_titles(&self, now: &[(Name<'_>, &Question)]) -> Result<(), NotShortlisted> {
        let before = BTreeSet::from_iter(self.0.iter().map(Shortlist::name));
        for shortlist in self.0.iter().filter(|old| old.remaining.is_some()) {
            let own = shortlist.name();
            let is_kept = now.iter().any(|(name, _)| *name == own);
            for (name, election) in now {
                // If its title has gone, any election with a new title may be the same one.
                let may_be_it = if is_kept { *name == own } else { !before.contains(name) };
                if may_be_it {
                    shortlist.admit(election)?;
                }
            }
        }
        Ok(())
    }

    /// A corrected list of members may add or drop a constituency, which shifts the others' numbers.
    fn earlier_number(&self, form: &Form, now: Option<ConstituencyId>) -> Option<ConstituencyId> {
        let name = name_of(form, now)?;
        if let Some(old) = self.0.iter().find(|old| old.constituency_name.as_deref() == Some(name))
        {
            return old.constituency;
        }
        // A new name is a mended one, unless the name that had this number is still in use.
        let old = self.0.iter().find(|old| old.constituency == now);
        let old_name = old.and_then(|old| old.constituency_name.as_deref());
        let is_new = form.constituencies.iter().any(|part| Some(&*part.name) == old_name);
        if is_new { Some(NEW_CONSTITUENCY) } else { now }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Each constituency elects one delegate.
    fn form(parts: &[(&str, &[&str])]) -> Form {
        let parts = parts.iter().map(|(name, options)| {
            let rule = json!({"decides": {"seats": 1}});
            let election =
                json!({"title": "Delegate", "options": options, "kind": "one", "rule": rule});
            json!({
                "name": name, "members": 9, "late_members": 0, "assumed_known": 0, "min_inputs": 1,
                "questions": [election],
            })
        });
        let form = json!({"questions": [], "comment_bytes": 0, "comments": "together", "constituencies": Vec::from_iter(parts)});
        serde_json::from_value(form).unwrap()
    }

    #[test]
    fn a_shortlist_stays_with_its_constituency_when_the_numbers_shift() {
        let (isles, north) = (("Isles", &["Di", "Ed"][..]), ("North", &["Ann", "Bo", "Cy"][..]));
        let ann = Candidate { constituency: Some(ConstituencyId(1)), question: 0, option: 0 };
        let shortlists = Shortlists::new(&form(&[isles, north]), &[ann].into());
        let (east, struck) = (("East", &["Flo", "Gus"][..]), ("North", &["Bo", "Cy"][..]));
        assert_eq!(shortlists.allow(&form(&[east, isles, struck])), Ok(()));
        assert_eq!(shortlists.allow(&form(&[struck])), Ok(()));
        assert_eq!(shortlists.allow(&form(&[("Islands", isles.1), ("Nord", struck.1)])), Ok(()));
        assert!(shortlists.allow(&form(&[north])).is_err());
        assert!(shortlists.allow(&form(&[east, isles, ("Nord", &["Anne", "Bo"])])).is_err());
    }
}
