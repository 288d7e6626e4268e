//! Who has voted, for all members at once.
//!
//! The servers are asked for every slot and every change, so they learn nothing of whom the issuer has in mind. Each
//! member's answer then comes from the same [`Job`] as a single look-up's.

use std::{collections::BTreeSet, ops::Range};

use anyhow::Result;
use parmix_api::{
    HalfState, Status,
    turnout::{STRETCH_SLOTS, Stretch},
};
use parmix_client::{Client, RegisterClient};
use parmix_crypto::MemberId;
use parmix_desk::{Ask, Desk, Done, Heard, InRound, Job, Refusal, Request, Step, Turnout};
use parmix_protocol::{Action, Change, Credentials, Half, Place, SignedChange, register::Register};
use serde::Serialize;

use crate::Folder;

/// What a round and its register hold about every slot. T + 1 servers vouch for each fact.
pub struct Attendance {
    stretches: Vec<Stretch>,
    changes: Credentials,
}

/// The turnout of one constituency.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct Attended {
    /// As in the members' list. It is empty if there are no constituencies.
    pub name: String,
    /// Those who may vote: the roll's and the late ones, less those who are revoked.
    pub members: u32,
    pub voted: u32,
    pub on_paper: u32,
}

impl Attendance {
    pub async fn fetch(folder: &Folder, register: &RegisterClient, round: &Client) -> Result<Self> {
        let stretches = stretches(folder, register, round).await?;
        // The changes come second, so that they hold the addition of every late member who has voted.
        Ok(Self { stretches, changes: changes(register, Some(round), usize::MAX).await? })
    }

    /// The same for a round that has closed with this `status`, without the changes that came after it.
    pub async fn at_close(
        folder: &Folder,
        register: &RegisterClient,
        round: &Client,
        status: &Status,
    ) -> Result<Self> {
        let stretches = stretches(folder, register, round).await?;
        let marks: usize = stretches.iter().map(|stretch| stretch.marks.len()).sum();
        let with_marks: usize = status.roll_changes.iter().map(|&count| count as usize).sum();
        Ok(Self {
            stretches,
            changes: changes(register, Some(round), with_marks.saturating_sub(marks)).await?,
        })
    }

    /// With no round, it shows only who may vote.
    pub(super) async fn of_roll(register: &RegisterClient) -> Result<Self> {
        Ok(Self { stretches: Vec::new(), changes: changes(register, None, usize::MAX).await? })
    }

    /// The same from a desk's own copy of the changes.
    pub(super) fn after(register: &Register, changes: &[SignedChange]) -> Self {
        Self { stretches: Vec::new(), changes: applied(register, None, changes, usize::MAX) }
    }

    /// The slots that still vote, though one issuer has moved their members by one of `all` the changes.
    pub(super) fn half_moved(&self, all: &[SignedChange]) -> BTreeSet<MemberId> {
        let is_revoked = |slot| self.changes.halves(slot).all(Half::is_revoked);
        let is_open = |slot| !self.changes.halves(slot).any(Half::is_revoked);
        let mut slots = BTreeSet::new();
        for Change { member, action, .. } in all.iter().map(|change| change.body) {
            if matches!(action, Action::Move { to, .. } if is_open(to) && !is_revoked(member)) {
                slots.insert(member);
            }
        }
        slots
    }

    /// The slot of the member with this normalised id, and what has become of it.
    pub fn of(&self, desk: &Desk, id: &[u8]) -> Result<(MemberId, Turnout), Refusal> {
        let request = Request {
            id: id.to_vec(),
            name: String::new(),
            ask: Ask::LookUp { in_round: !self.stretches.is_empty() },
        };
        let (mut job, mut step) = Job::begin(desk, request);
        loop {
            let heard = match step {
                Step::Inquire { inquiry, .. } => {
                    Heard::Findings(inquiry.answer(&self.changes, 0, 0))
                }
                Step::LookUp(slot) => Heard::Slot(self.in_round(slot)),
                Step::End(Ok(Done::Found { slot, turnout })) => {
                    return Ok((slot, turnout.among_electors(self.changes.is_elector(slot))));
                }
                Step::End(Err(refusal)) => return Err(refusal),
                Step::LookUpMark(_) | Step::Send(_) | Step::End(Ok(_)) => {
                    unreachable!("a look-up changes nothing")
                }
            };
            step = job.hear(desk, heard);
        }
    }

    pub fn by_constituency(&self, desk: &Desk) -> Vec<Attended> {
        let count = |((name, _), slots): (&(String, u32), [Range<u32>; 2])| {
            let members = self.changes.electorate_in(&slots).entitled;
            let (mut voted, mut on_paper) = (0, 0);
            let electors = slots.into_iter().flatten();
            let electors = electors.filter(|&slot| self.changes.is_elector(MemberId(slot)));
            for (stretch, slot) in electors.filter_map(|slot| self.find(slot)) {
                voted += u32::from(stretch.has_ballot(slot));
                on_paper += u32::from(stretch.marks.contains_key(&slot));
            }
            Attended { name: name.clone(), members, voted, on_paper }
        };
        desk.people().parts().iter().zip(desk.slots_by_constituency()).map(count).collect()
    }

    fn find(&self, slot: u32) -> Option<(&Stretch, u32)> {
        Some((self.stretches.get((slot / STRETCH_SLOTS) as usize)?, slot % STRETCH_SLOTS))
    }

    fn in_round(&self, slot: MemberId) -> InRound {
        let (stretch, slot) = self.find(slot.0).expect("a round has all its register's slots");
        if stretch.has_ballot(slot) {
            return InRound::Used;
        }
        let marked = stretch.marks.get(&slot).map(|&stub| HalfState {
            paper: true,
            stub,
            ..HalfState::default()
        });
        InRound::Unused { is_closed: stretch.is_closed, halves: Vec::from_iter(marked) }
    }
}

async fn stretches(
    folder: &Folder,
    register: &RegisterClient,
    round: &Client,
) -> Result<Vec<Stretch>> {
    let file = register.register().file();
    let slots = u64::from(file.members + file.issuing.late_members);
    Ok(round.turnout(|done| folder.advance("Asking who has voted", done.into(), slots)).await?)
}

/// The register's changes, as far as they have at `most` so many additions and revocations.
async fn changes(
    register: &RegisterClient,
    round: Option<&Client>,
    most: usize,
) -> Result<Credentials> {
    Ok(applied(register.register(), round, &register.changes().await?, most))
}

fn applied(
    register: &Register,
    round: Option<&Client>,
    all: &[SignedChange],
    most: usize,
) -> Credentials {
    let (file, electors) = (register.file(), round.and_then(|it| it.round().electors().cloned()));
    let (mut changes, mut count) =
        (Credentials::of_register(file.members, &file.issuing).among(electors), 0);
    for (index, change) in (0..).zip(all) {
        count += change
            .body
            .parts()
            .filter(|it| matches!(it.action, Action::Add { .. } | Action::Revoke))
            .count();
        if count > most {
            break;
        }
        changes.apply(change, Place { height: 0, index });
    }
    changes
}
