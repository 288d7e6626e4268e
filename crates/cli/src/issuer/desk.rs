//! What the commands for single members share: finding a person's slot, and sending a change.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use parmix_api::{HalfState, Voting};
use parmix_client::{Client, Options, Outcome, Slot, printable};
use parmix_crypto::MemberId;
use parmix_protocol::{Reason, SignedChange};

use super::{
    list::List,
    map::{Map, Pseudonym},
};
use crate::{files, output::Output, plan::Plan, terms::Terms};

#[derive(clap::Args)]
#[group(id = "desk")]
pub struct Args {
    /// The members' ids, as in the list of members
    #[arg(required_unless_present = "list", conflicts_with = "list", value_name = "ID")]
    ids: Vec<String>,
    /// A CSV file of members, for many at once
    #[arg(long, value_name = "FILE")]
    list: Option<PathBuf>,
    /// How long to keep trying for each member
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    patience: u16,
    #[command(flatten)]
    pub output: Output,
}

/// Why nothing was done for a member, or why it is not known whether it was.
pub enum Setback {
    Stranger,
    OnRoll,
    Voted,
    OnPaper,
    Closed,
    Full,
    Number,
    Early,
    Overtaken,
    Refused(Reason),
    Unknown(String),
}

impl Setback {
    pub fn in_words(&self, Terms { ballot, cast, number, .. }: Terms) -> String {
        match self {
            Self::Stranger => {
                "there is no such member; check the id, or use `parmix issuer add`".into()
            }
            Self::OnRoll => {
                "this member is on the roll already; use `parmix issuer reissue`".into()
            }
            Self::Voted => format!(
                "a {ballot} was {cast} with this member's credential, so it can no longer be changed"
            ),
            Self::OnPaper => "this member is marked as voting on paper already, and can get no new code. \
                              Hand out a paper ballot only if you are sure that no desk has given them one"
                .into(),
            Self::Closed => "the round has closed".into(),
            Self::Full => "there is no place left for a late member here".into(),
            Self::Number => format!(
                "ask the first issuer to add this member, to the same constituency if there are any, and give the {number} that it tells you"
            ),
            Self::Early => format!(
                "the servers show nobody under that {number} yet; ask the first issuer to add this member, and run this again"
            ),
            Self::Overtaken => {
                "another change to this member got there first; run this again".into()
            }
            Self::Refused(reason) => reason.to_string(),
            Self::Unknown(failures) => format!(
                "the servers gave no certain answer, and a change may yet be made; run this again{failures}"
            ),
        }
    }
}

/// An issuer at work on some members.
pub struct Desk {
    pub client: Client,
    pub map: Map,
    pub list: List,
    pub plan: Plan,
}

impl Desk {
    pub fn open(args: &Args) -> Result<Self> {
        let (plan, round) = (Plan::read()?, Arc::new(files::own_round()?));
        let list = match &args.list {
            Some(path) => List::read(path, &plan.id_column)?,
            None => List::of_ids(&args.ids, &plan.id_column)?,
        };
        let options =
            Options { patience: Duration::from_secs(args.patience.into()), ..<_>::default() };
        let map = Map::open(&round)?;
        Ok(Self { client: Client::new(round, vec![], options)?, map, list, plan })
    }

    pub fn terms(&self) -> Terms {
        Terms::of(self.client.round().manifest())
    }

    /// "voter number 7", and the constituency if the round has them.
    pub fn place(&self, slot: MemberId) -> String {
        let (round, number) = (self.client.round(), self.terms().number);
        let listed = &round.manifest().form.constituencies;
        match round.constituencies().of(slot).and_then(|id| listed.get(id.index())) {
            Some(constituency) => format!("{number} {slot}, in {}", printable(&constituency.name)),
            None => format!("{number} {slot}"),
        }
    }

    /// The pseudonym of each member of the list.
    pub fn people(&self) -> Vec<Pseudonym> {
        self.list.members().iter().map(|member| self.map.order.pseudonym(&member.id)).collect()
    }

    pub async fn look_up(&self, slot: MemberId) -> Result<Slot, Setback> {
        self.client.look_up(slot).await.map_err(|error| Setback::Unknown(format!(" ({error})")))
    }

    /// A person's slot, and what the board says of it.
    pub async fn find(&self, who: &Pseudonym) -> Result<(MemberId, Slot), Setback> {
        // A member who was revoked and then added again has both, and the late slot is the one that counts.
        let Some(slot) = self.map.late(who) else {
            let slot = self.map.people.slot(self.client.round(), who).ok_or(Setback::Stranger)?;
            return Ok((slot, self.look_up(slot).await?));
        };
        let found = self.look_up(slot).await?;
        if matches!(&found, Slot::Unused { halves, .. } if self.own(halves).version == 0) {
            return Err(Setback::Stranger);
        }
        // A copy of the secret may have given this slot to someone else. Only the change that added this very
        // person has a receipt.
        match self.send(&self.map.issuer.issue(self.client.round().id(), slot, 0, who).1).await {
            Ok(()) => Ok((slot, found)),
            Err(unknown @ Setback::Unknown(_)) => Err(unknown),
            Err(_) => Err(Setback::Stranger),
        }
    }

    /// A person's slot and its halves, if it can still be changed.
    pub async fn changeable(&self, who: &Pseudonym) -> Result<(MemberId, Vec<HalfState>), Setback> {
        match self.find(who).await? {
            (_, Slot::Used(_)) => Err(Setback::Voted),
            (_, Slot::Unused { halves, .. }) if halves.iter().any(|it| it.paper) => {
                Err(Setback::OnPaper)
            }
            (_, Slot::Unused { voting: Voting::Closed, .. }) => Err(Setback::Closed),
            (slot, Slot::Unused { halves, .. }) => Ok((slot, halves)),
        }
    }

    /// This issuer's half.
    pub fn own(&self, halves: &[HalfState]) -> HalfState {
        halves.get(self.map.id.index()).copied().unwrap_or_default()
    }

    /// Succeeds once the change is on the board.
    pub async fn send(&self, change: &SignedChange) -> Result<(), Setback> {
        match self.client.change(change).await {
            Outcome::Receipt(_) => Ok(()),
            Outcome::Refused(Reason::AlreadySubmitted) => Err(Setback::Voted),
            Outcome::Refused(Reason::OnPaper) => Err(Setback::OnPaper),
            Outcome::Refused(Reason::Closed) => Err(Setback::Closed),
            Outcome::Refused(Reason::Replaced) => Err(Setback::Overtaken),
            Outcome::Refused(reason) => Err(Setback::Refused(reason)),
            Outcome::Unknown(failures) => Err(Setback::Unknown(failures.to_string())),
        }
    }
}
