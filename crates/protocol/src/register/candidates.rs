//! Who may stand in a correction, once a candidate has withdrawn (spec 5.4).
//!
//! A correction may change every number and every spelling, so nothing can recognise a withdrawn candidate in it. The
//! rule therefore lists the names that are allowed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    ballot::{Form, Question},
    constituency::ConstituencyId,
    outcome::Candidate,
};

/// The elections of a round from which somebody has withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Shortlists(Vec<Shortlist>);

/// One election, and who may still stand in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
struct Shortlist {
    /// A common question has none.
    constituency: Option<ConstituencyId>,
    title: String,
    /// The candidates who are left. Anybody may stand if nobody has withdrawn from this election.
    remaining: Option<BTreeSet<String>>,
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
            });
        }
        Self(shortlists)
    }

    /// Succeeds if a later round of the same vote may have this form.
    pub fn allow(&self, form: &Form) -> Result<(), NotShortlisted> {
        let before = BTreeSet::from_iter(self.0.iter().map(|old| (old.constituency, &*old.title)));
        let now = elections(form).into_iter();
        let now =
            Vec::from_iter(now.map(|(constituency, _, new)| ((constituency, &*new.title), new)));
        for Shortlist { constituency, title, remaining } in &self.0 {
            let Some(remaining) = remaining else { continue };
            let own = (*constituency, title.as_str());
            let is_kept = now.iter().any(|(name, _)| *name == own);
            for (name, election) in &now {
                // If its title has gone, any election with a new title may be the same one.
                let may_be_it = if is_kept { *name == own } else { !before.contains(name) };
                if may_be_it
                    && let Some(stranger) =
                        election.options.iter().find(|option| !remaining.contains(&*option.title))
                {
                    return Err(NotShortlisted {
                        candidate: String::from(&*stranger.title),
                        election: String::from(&*election.title),
                        earlier: title.clone(),
                    });
                }
            }
        }
        Ok(())
    }
}
