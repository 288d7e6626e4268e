//! Every member's first credential. The manifest names the roll, and a credential names the manifest, so these
//! come a step after the roll.

use std::{collections::HashSet, path::Path};

use anyhow::{Context, Result, ensure};
use parmix_client::{Issuer, printable};
use parmix_crypto::MemberId;
use parmix_pages::Hosts;
use parmix_protocol::{Action, Roll, Round};
use rayon::prelude::*;

use super::{
    letters,
    list::{List, Member},
    map::Map,
    roll::{self, ROLL_FILE},
};
use crate::{files, plan::Plan};

/// A list that holds the roll's members, and a secret that gives the roll's keys.
pub struct Credentials {
    list: List,
    slots: Vec<MemberId>,
    issuer: Issuer,
}

impl Credentials {
    pub fn checked(plan: &Plan, round: &Round, map: &Map) -> Result<Self> {
        let list = List::of_issuer(plan, map.id)?;
        let slots = slots(map, &list, plan, round)?;
        Ok(Self { list, slots, issuer: checked_issuer(round, map)? })
    }

    /// Writes the folder of letters, in place of any earlier one. Returns the ids that get none, since the code is void.
    pub fn write_letters(
        &self,
        plan: &Plan,
        round: &Round,
        map: &mut Map,
        cutoff_ms: u64,
        hosts: &Hosts,
    ) -> Result<Vec<String>> {
        letters::check_addresses(plan, &self.list)?;
        roll::note_letters_for(round.id())?;
        map.note_letters()?;
        let (mut void_rows, mut void_ids) = (HashSet::new(), Vec::new());
        for (row, (member, &slot)) in self.list.members().iter().zip(&self.slots).enumerate() {
            if is_void(round, map, member, slot) {
                void_rows.insert(row);
                void_ids.push(printable(self.list.given_id(row)));
            }
        }
        let credential = |row: usize| {
            let slot = *self.slots.get(row).filter(|_| !void_rows.contains(&row))?;
            Some(self.issuer.credential(round.id(), slot))
        };
        let dir = Path::new(letters::FOLDER);
        letters::write(dir, plan, round, cutoff_ms, hosts, &self.list, credential)?;
        Ok(void_ids)
    }
}

/// Whether this issuer's confirmed changes have ended a member's first code.
fn is_void(round: &Round, map: &Map, member: &Member, slot: MemberId) -> bool {
    map.confirmed_in(slot).iter().any(|change| match change.body.action {
        Action::Issue(_) | Action::Add { .. } | Action::MarkWithoutStub | Action::Mark(_) => true,
        // The other issuer may not agree. It has if the member could be added again.
        Action::Revoke | Action::Move { .. } => {
            round.issuer_count() == 1 || !map.late(&map.order.pseudonym(&member.id)).is_empty()
        }
    })
}

/// Makes this issuer's part of the roll again, and compares every key. That catches letters from the wrong
/// secret, and another issuer who has put keys of its own in this one's place.
fn checked_issuer(round: &Round, map: &Map) -> Result<Issuer> {
    let whole = bytes::Bytes::from(files::read(Path::new(ROLL_FILE))?);
    Roll::new(round, whole.clone()).with_context(|| {
        format!(
            "the round was proposed with another roll than {ROLL_FILE}. If that is the newest, someone has \
             changed your keys: send no letters, and tell the bodies"
        )
    })?;
    let issuer = roll::letters_issuer(map.id, map.people.digest()?)?;
    let own_part = issuer.roll(round.manifest().members);
    ensure!(
        whole.chunks(own_part.len().max(1)).nth(map.id.index()).unwrap_or_default() == own_part,
        "your part of this round's roll was not made from this folder's list and secrets. Unless the list has \
         changed since, someone has changed your keys: send no letters, and tell the bodies"
    );
    Ok(issuer)
}

/// Each row's slot. The list must hold exactly the roll's members.
fn slots(map: &Map, list: &List, plan: &Plan, round: &Round) -> Result<Vec<MemberId>> {
    let members = round.manifest().members;
    let mut homes = vec![None; list.members().len()];
    for (name, rows) in list.by_constituency(plan.constituency_column.as_deref())? {
        let id = map.people.constituency(&name);
        for row in rows {
            if let Some(home) = homes.get_mut(row) {
                *home = id;
            }
        }
    }
    let find = |(member, home): (&Member, Option<_>)| {
        map.people.slot_in(round, home?, &map.order.pseudonym(&member.id))
    };
    let found: Vec<_> = list.members().par_iter().zip(homes).map(find).collect();
    let place = if plan.constituency_column.is_some() { " in this constituency" } else { "" };
    let strangers = found.iter().enumerate().filter(|(_, slot)| slot.is_none());
    let mut problems =
        Vec::from_iter(strangers.map(|(row, _)| {
            format!("{}: this id is not on the roll{place}", list.table().place(row))
        }));
    let slots = Vec::from_iter(found.into_iter().flatten());
    let missing = members as usize - slots.len();
    if missing > 0 {
        problems.insert(0, format!("it lacks {missing} of the roll's {members} members"));
    }
    list.table().refuse(&problems).map(|()| slots).context(
        "the members have changed since the round was proposed. Until there are letters, `parmix propose` takes \
         the new list. Afterwards use `parmix issuer add` and `revoke`",
    )
}
