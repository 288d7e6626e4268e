//! Why a round would abort if it were sealed as it stands: which groups have too few inputs to hide their members.

use serde::{Deserialize, Serialize};

use crate::{
    Progress, Round,
    constituency::{ConstituencyId, Turnout},
    partition,
};

/// A status lists no more constituencies whose own questions are short.
pub const MAX_LOCAL_SHORTFALLS: usize = 32;

/// Some constituencies that need a crowd between them.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Group {
    /// All of them, which need the manifest's `min_inputs`.
    Everybody,
    /// The bloc at this position in the weighting.
    Bloc(u16),
    /// All of them, as the pool that must hide those that are short.
    Pool,
    /// One constituency with questions of its own. Only those are lost, and the round goes on.
    Local(ConstituencyId),
}

/// A group whose lack of inputs aborts the round, or its own questions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Shortfall {
    /// Whose inputs are too few.
    pub group: Group,
    /// All its inputs.
    pub inputs: u32,
    /// Those that count towards its crowd.
    pub counted: u32,
    /// How many must.
    pub needed: u32,
}

impl Shortfall {
    /// Those of a round with this `turnout` in each constituency. There are some exactly if it has no
    /// [tracks](partition::tracks).
    pub fn all(round: &Round, turnout: &[Turnout]) -> Vec<Self> {
        let manifest = round.manifest();
        let everybody = Self::of(Group::Everybody, turnout.iter(), manifest.min_inputs);
        let mut all = vec![everybody];
        if let Some(weighting) = &manifest.form.weighting {
            for (position, bloc) in (0..).zip(&weighting.blocs).filter(|(_, bloc)| !bloc.open) {
                let own = bloc.constituencies.iter().filter_map(|id| turnout.get(id.index()));
                let own = Self::of(Group::Bloc(position), own, bloc.min_inputs);
                // A bloc in which nobody has voted has nobody to hide.
                all.extend((own.inputs > 0).then_some(own));
            }
        } else if everybody.counted >= everybody.needed
            && partition::pool(round.constituencies(), turnout).is_none()
        {
            let mut pool = Self { group: Group::Pool, counted: 0, needed: 0, ..everybody };
            for ((_, own), turnout) in round.constituencies().iter().zip(turnout) {
                pool.counted += turnout.counted().saturating_sub(own.assumed_known);
                pool.needed = pool.needed.max(own.min_inputs - own.assumed_known);
            }
            all.push(pool);
        }
        all.retain(|group| group.counted < group.needed);
        all
    }

    /// The constituencies in which answers to their own questions would never be decrypted.
    pub fn local(round: &Round, turnout: &[Turnout]) -> impl Iterator<Item = Self> {
        let all = round.constituencies().iter().zip(turnout);
        all.filter_map(|((id, own), turnout)| {
            let is_lost = !own.questions.is_empty() && partition::is_short(own, *turnout);
            let short = Self::of(Group::Local(id), [turnout].into_iter(), own.min_inputs);
            (is_lost && turnout.inputs > 0).then_some(short)
        })
    }

    fn of<'a>(group: Group, turnout: impl Iterator<Item = &'a Turnout>, needed: u32) -> Self {
        let mut sum = Self { group, inputs: 0, counted: 0, needed };
        for part in turnout {
            sum.inputs += part.inputs;
            sum.counted += part.counted();
        }
        sum
    }
}

impl Progress {
    /// What would abort the round if it were sealed now, or has.
    pub fn shortfalls(&self) -> Vec<Shortfall> {
        Shortfall::all(self.round(), self.turnout())
    }
}
