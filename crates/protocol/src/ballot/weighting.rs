//! Weights and colleges (spec 6.1).
//!
//! A weight that travelled with a ballot would name its voter. So the constituencies are divided into *blocs*, in each of
//! which all ballots count alike. No track mixes two blocs, and the weights are applied to the tracks' tallies.

use num_bigint::BigUint;
use serde::{Deserialize, Serialize};

use super::{
    Form, Kind, Question,
    constituency::ConstituencyId,
    rule::{Decides, Fraction, Motion, Rule},
};
use crate::text::Text;

/// The most colleges that a round may have.
pub const MAX_COLLEGES: usize = 64;
/// The fewest strangers among whom a bloc that is not open may promise to hide a member.
pub const LEAST_SECRET_CROWD: u32 = 2;

/// How the ballots of a round's constituencies count in the common questions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Weighting {
    /// Each constituency is in one. They are in the order of their first constituencies.
    pub blocs: Vec<Bloc>,
    /// The parts of the membership that a motion's rule can name, or that have a fixed share of the vote.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub colleges: Vec<College>,
}

/// Constituencies whose ballots count alike, and may therefore hide each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Bloc {
    /// In ascending order.
    pub constituencies: Vec<ConstituencyId>,
    /// The votes that each of its ballots carries.
    pub weight: u32,
    /// The position of its college, if it is in one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub college: Option<u16>,
    /// Whether it is one constituency that is counted however few vote, so that their ballots are not secret.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub open: bool,
    /// How many of its inputs an attacker is assumed to know.
    pub assumed_known: u32,
    /// Unless it is open or has no input at all, the round aborts undecrypted with fewer.
    pub min_inputs: u32,
}

/// A part of the membership that is made of blocs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct College {
    /// What it is called.
    pub name: Text,
    /// Its part of the whole vote, however many of its members take part. All colleges have one, or none has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub share: Option<Fraction>,
}

/// Why weights or colleges cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum WeightingError {
    #[error("each constituency must be in exactly one bloc, and both must be in ascending order")]
    Blocs,
    #[error("each weight must be at least 1, and the votes of all members must be fewer than 2³²")]
    Weights,
    #[error("an open bloc is one constituency, and any other must hide a member among two or more")]
    Crowd,
    #[error("there may be up to {MAX_COLLEGES} colleges, and each needs a constituency")]
    Colleges,
    #[error(
        "with shares, every constituency must have its part in one, and they must add up to 100%"
    )]
    Shares,
    #[error(
        "only a motion for all members can name a college or be counted by head, and only in a vote that has such colleges \
         or weights"
    )]
    Majority,
    #[error(
        "no election can be counted by shares, and no ranked one by weights; hold it in a vote of its own, without those"
    )]
    Election,
}

impl Weighting {
    /// The bloc that holds a constituency.
    pub fn bloc_of(&self, id: ConstituencyId) -> Option<&Bloc> {
        self.blocs.iter().find(|bloc| bloc.constituencies.binary_search(&id).is_ok())
    }

    /// Whether any ballot carries more than one vote.
    pub fn has_weights(&self) -> bool {
        self.blocs.iter().any(|bloc| bloc.weight != 1)
    }

    /// Whether the colleges have fixed shares.
    pub fn has_shares(&self) -> bool {
        self.colleges.iter().any(|college| college.share.is_some())
    }

    /// Whether an election that is answered in this way can be counted.
    pub fn allows_election(&self, kind: Kind) -> bool {
        !self.has_shares()
            && match kind {
                Kind::One | Kind::UpTo { .. } => true,
                Kind::Ranked { .. } => !self.has_weights(),
            }
    }

    fn check(&self, form: &Form) -> Result<(), WeightingError> {
        let mut listed = Vec::from_iter(self.blocs.iter().flat_map(|bloc| &bloc.constituencies));
        listed.sort_unstable();
        let is_in_order =
            |bloc: &Bloc| !bloc.constituencies.is_empty() && bloc.constituencies.is_sorted();
        let are_divided = !listed.is_empty()
            && listed.iter().map(|id| id.index()).eq(0..form.constituencies.len())
            && self.blocs.iter().all(is_in_order)
            && self.blocs.is_sorted_by_key(|bloc| bloc.constituencies.first());
        if !are_divided {
            return Err(WeightingError::Blocs);
        }
        let mut votes = 0u128;
        for bloc in &self.blocs {
            let own =
                bloc.constituencies.iter().filter_map(|id| form.constituencies.get(id.index()));
            let slots = own.map(|it| u128::from(it.members) + u128::from(it.late_members));
            votes += u128::from(bloc.weight) * slots.sum::<u128>();
            if bloc.weight == 0 || votes > u32::MAX.into() {
                return Err(WeightingError::Weights);
            }
            let hides_as_it_says = if bloc.open {
                (bloc.constituencies.len(), bloc.assumed_known, bloc.min_inputs) == (1, 0, 1)
            } else {
                bloc.min_inputs.saturating_sub(bloc.assumed_known) >= LEAST_SECRET_CROWD
            };
            if !hides_as_it_says {
                return Err(WeightingError::Crowd);
            }
        }
        let mut named = Vec::from_iter(self.blocs.iter().filter_map(|bloc| bloc.college));
        named.sort_unstable();
        named.dedup();
        if named.len() > MAX_COLLEGES
            || !named.into_iter().map(usize::from).eq(0..self.colleges.len())
        {
            return Err(WeightingError::Colleges);
        }
        if self.has_shares() && !self.shares_make_a_whole() {
            return Err(WeightingError::Shares);
        }
        Ok(())
    }

    fn shares_make_a_whole(&self) -> bool {
        let mut sum = Ratio::zero();
        for college in &self.colleges {
            let Some(share) = college.share.filter(|share| share.check().is_ok()) else {
                return false;
            };
            sum.add(share, 1, 1);
        }
        sum.above == sum.below && self.blocs.iter().all(|bloc| bloc.college.is_some())
    }
}

impl Rule {
    /// Those majorities, in the form in which an organiser writes them.
    pub fn carried_by(&self, colleges: &[College]) -> String {
        let written = self.majorities().map(|motion| {
            let college = motion.college_in(colleges).map(|it| format!(" in {}", &*it.name));
            let by_head = if motion.by_head { " by head" } else { "" };
            format!("{motion}{}{by_head}", college.unwrap_or_default())
        });
        Vec::from_iter(written).join(" and ")
    }
}

impl Motion {
    /// Its college, if it names one of these.
    pub fn college_in(self, colleges: &[College]) -> Option<&College> {
        colleges.get(usize::from(self.college?))
    }

    /// Whether each college counts for its share in it.
    pub fn is_by_shares(self, weighting: &Weighting) -> bool {
        weighting.has_shares() && self.college.is_none() && !self.by_head
    }

    /// Whose votes it counts and how, as words that follow it.
    pub fn counted_how(self, weighting: &Weighting) -> String {
        let college = self.college_in(&weighting.colleges).map(|it| format!(" in {}", &*it.name));
        let mut own = weighting
            .blocs
            .iter()
            .filter(|it| self.college.is_none_or(|_| it.college == self.college));
        let how = if self.by_head {
            ", by head"
        } else if self.is_by_shares(weighting) {
            ", by the colleges' shares"
        } else if own.any(|bloc| bloc.weight != 1) {
            ", by weight"
        } else {
            ""
        };
        college.unwrap_or_default() + how
    }
}

impl Form {
    /// Whether the common questions may have several tracks.
    pub fn is_divided(&self) -> bool {
        self.by_constituency || self.weighting.is_some()
    }

    /// Its colleges, if it has any.
    pub fn colleges(&self) -> &[College] {
        self.weighting.as_ref().map_or(&[], |weighting| &weighting.colleges)
    }

    /// Whether a constituency's ballots are not secret.
    pub fn is_open(&self, id: ConstituencyId) -> bool {
        self.weighting.as_ref().and_then(|it| it.bloc_of(id)).is_some_and(|bloc| bloc.open)
    }

    /// Checks any weighting, and that each question's rule can be applied with it.
    pub(super) fn check_weighting(&self) -> Result<(), WeightingError> {
        let weighting = self.weighting.as_ref();
        weighting.map_or(Ok(()), |weighting| weighting.check(self))?;
        self.questions.iter().try_for_each(|question| check_rule(question, weighting))?;
        // All who answer a local question count alike.
        let mut local = self.constituencies.iter().flat_map(|it| &it.questions);
        local.try_for_each(|question| check_rule(question, None))
    }
}

fn check_rule(question: &Question, weighting: Option<&Weighting>) -> Result<(), WeightingError> {
    let Some(rule) = &question.rule else { return Ok(()) };
    for motion in rule.majorities() {
        let colleges = weighting.map_or(0, |it| it.colleges.len());
        if motion.college.is_some_and(|college| usize::from(college) >= colleges)
            || (motion.by_head && weighting.is_none())
        {
            return Err(WeightingError::Majority);
        }
    }
    let is_election = matches!(rule.decides, Decides::Seats(_));
    if is_election && weighting.is_some_and(|it| !it.allows_election(question.kind)) {
        return Err(WeightingError::Election);
    }
    Ok(())
}

/// A sum of fractions, without rounding.
pub(crate) struct Ratio {
    pub above: BigUint,
    pub below: BigUint,
}

impl Ratio {
    pub fn zero() -> Self {
        Self { above: 0u8.into(), below: 1u8.into() }
    }

    /// Adds `share` times `part` over `whole`.
    pub fn add(&mut self, share: Fraction, part: u64, whole: u64) {
        let below = BigUint::from(share.denominator) * whole;
        self.above = &self.above * &below + &self.below * share.numerator * part;
        self.below *= below;
    }
}
