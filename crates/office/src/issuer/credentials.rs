//! Every member's first credential. The register names the roll, and a credential names the register, so these
//! come a step after the roll.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parmix_client::{Issuer, Options, RegisterClient, printable};
use parmix_crypto::{Digest, MemberId};
use parmix_pages::Hosts;
use parmix_protocol::{Action, register::Register};
use rayon::prelude::*;

use super::{
    letters::{self, Occasion},
    list::{List, Member},
    map::Map,
    roll::{self, ROLL_FILE},
};
use crate::{Folder, plan::Plan, source::block_on};

/// Letters can be written again while the nodes are out of reach, so they are not waited for long.
const PATIENCE: Duration = Duration::from_secs(5);

/// A list that holds the roll's members, and a secret that gives the roll's keys.
pub struct Credentials {
    register: Arc<Register>,
    list: List,
    slots: Vec<MemberId>,
    issuer: Issuer,
}

impl Credentials {
    pub fn checked(plan: &Plan, register: &Arc<Register>, map: &Map) -> Result<Self> {
        let folder = &plan.folder;
        let list = List::of_issuer(plan, map.id())?;
        let slots = slots(map, &list, plan)?;
        Ok(Self {
            register: register.clone(),
            list,
            slots,
            issuer: checked_issuer(folder, register, map)?,
        })
    }

    /// Writes the folder of letters, in place of any earlier one. Returns the ids that get none, since the code is void.
    pub fn write_letters(
        &self,
        plan: &Plan,
        occasion: &Occasion,
        hosts: &Hosts,
    ) -> Result<Vec<String>> {
        let folder = &plan.folder;
        letters::check_addresses(plan, &self.list)?;
        let void = if roll::has_given_letters(folder)? {
            self.void_slots(folder)?
        } else {
            HashSet::new()
        };
        let line = self.register.line().as_round();
        roll::note_letters_for(folder, line)?;
        let credential = |row: usize| {
            let slot = *self.slots.get(row).filter(|slot| !void.contains(slot))?;
            Some(self.issuer.credential(line, slot))
        };
        letters::write(
            &folder.path(letters::FOLDER),
            plan,
            occasion,
            hosts,
            &self.list,
            credential,
        )?;
        let left_out = self.slots.iter().enumerate().filter(|(_, slot)| void.contains(slot));
        Ok(left_out.map(|(row, _)| printable(self.list.given_id(row))).collect())
    }

    /// The slots in which this issuer has replaced the first code, or which every issuer has revoked.
    fn void_slots(&self, folder: &Folder) -> Result<HashSet<MemberId>> {
        let options = Options { patience: PATIENCE, ..Options::default() };
        let fetch = async {
            Ok(RegisterClient::new(self.register.clone(), vec![], options)?.changes().await)
        };
        let changes = block_on(fetch)?.unwrap_or_else(|_| {
            folder.say("Warning: the servers did not answer, so these letters include any that you have reissued or revoked.");
            Vec::new()
        });
        let (mut void, mut revocations) = (HashSet::new(), HashMap::<MemberId, usize>::new());
        for part in changes.iter().flat_map(|change| change.body.parts()) {
            let is_void = if part.action == Action::Revoke {
                let count = revocations.entry(part.member).or_default();
                *count += 1;
                *count == self.register.file().issuing.issuers.len()
            } else {
                part.issuer == self.issuer.id()
            };
            void.extend(is_void.then_some(part.member));
        }
        Ok(void)
    }
}

/// Makes this issuer's part of the roll again, and compares every key. That catches letters from the wrong
/// secret, and another issuer who has put keys of its own in this one's place.
fn checked_issuer(folder: &Folder, register: &Register, map: &Map) -> Result<Issuer> {
    let whole = folder.read(ROLL_FILE)?;
    ensure!(
        Digest::of(&whole) == register.file().roll,
        "the round was proposed with another roll than {ROLL_FILE}. If that is the newest, someone has changed your \
         keys: send no letters, and tell the bodies"
    );
    let issuer = roll::letters_issuer(folder, map.id(), map.0.people().digest())?;
    let own_part = issuer.roll(register.file().members);
    ensure!(
        whole.chunks(own_part.len().max(1)).nth(map.id().index()).unwrap_or_default() == own_part,
        "your part of this round's roll was not made from this folder's list and secrets. Unless the list has \
         changed since, someone has changed your keys: send no letters, and tell the bodies"
    );
    Ok(issuer)
}

/// Each row's slot. The list must hold exactly the roll's members.
fn slots(map: &Map, list: &List, plan: &Plan) -> Result<Vec<MemberId>> {
    let (people, key) = (map.0.people(), map.0.key());
    let members = people.count();
    let mut homes = vec![None; list.members().len()];
    for (name, rows) in list.by_constituency(plan.constituency_column.as_deref())? {
        let id = map.constituency(&name);
        for row in rows {
            if let Some(home) = homes.get_mut(row) {
                *home = id;
            }
        }
    }
    let find = |(member, home): (&Member, Option<_>)| people.slot_in(key, home?, &member.id);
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
