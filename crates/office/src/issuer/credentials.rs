//! Every member's first credential. The register names the roll, and a credential names the register, so these
//! come a step after the roll.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io::Read,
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
    list::{Chunks, List, Member},
    map::Map,
    members::Members,
    order,
    roll::{self, ROLL_FILE},
    store::Store,
};
use crate::{Folder, blocking::block_on, files, plan::Plan, table::Problems};

/// Letters can be written again while the nodes are out of reach, so they are not waited for long.
const PATIENCE: Duration = Duration::from_secs(5);

/// Stands for the first slot of a late member, who has none.
const NO_SLOT: MemberId = MemberId(u32::MAX);

/// A list that holds the roll's members, and a secret that gives the roll's keys.
pub struct Credentials {
    register: Arc<Register>,
    list: Store,
    /// Of each row that has a first code.
    slots: Vec<MemberId>,
    issuer: Issuer,
}

impl Credentials {
    pub fn checked(plan: &Plan, register: &Arc<Register>, map: &Map) -> Result<Self> {
        let folder = &plan.folder;
        let issuer = checked_issuer(folder, register, map)?;
        let mut row_slots = Vec::new();
        let list = if roll::has_given_letters(folder)? {
            let store = Store::open(plan, map)?;
            store.for_each_chunk("Comparing the list with the roll", |chunk| {
                let slots = chunk
                    .members()
                    .par_iter()
                    .map(|member| map.0.people().slot(map.0.key(), &member.id));
                let slots = slots.collect::<Result<Vec<_>, _>>()?;
                row_slots.extend(slots.into_iter().map(|slot| slot.unwrap_or(NO_SLOT)));
                Ok(())
            })?;
            store
        } else {
            let list = Members::of_issuer(plan, map.id())?;
            row_slots = slots(map, &list, plan)?;
            Store::freeze(plan, map, &list)?
        };
        Ok(Self { register: register.clone(), list, slots: row_slots, issuer })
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
            let slot =
                *self.slots.get(row).filter(|&&slot| slot != NO_SLOT && !void.contains(&slot))?;
            Some(self.issuer.credential(line, slot))
        };
        letters::write(
            &folder.path(letters::FOLDER),
            plan,
            occasion,
            hosts,
            &self.list,
            credential,
            |_| false,
        )?;
        files::remove(&folder.path(letters::UNFINISHED_INVITE))?;
        let mut left_out = Vec::new();
        if !void.is_empty() {
            self.for_each_chunk("Naming those who get no letter", |chunk, slots| {
                let rows = slots.iter().enumerate().filter(|(_, slot)| void.contains(slot));
                left_out.extend(rows.map(|(row, _)| printable(chunk.given_id(row))));
                Ok(())
            })?;
        }
        Ok(left_out)
    }

    /// Gives `visit` the list a chunk at a time, with each row's slot.
    pub fn for_each_chunk(
        &self,
        task: &str,
        mut visit: impl FnMut(&List, &[MemberId]) -> Result<()>,
    ) -> Result<()> {
        self.list.for_each_chunk(task, |chunk| {
            let rows = chunk.first_row()..chunk.first_row() + chunk.row_count();
            visit(chunk, self.slots.get(rows).context("a row has no slot")?)
        })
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
pub(super) fn checked_issuer(folder: &Folder, register: &Register, map: &Map) -> Result<Issuer> {
    let (path, members) = (&folder.path(ROLL_FILE), register.file().members);
    let issuer = roll::letters_issuer(folder, map.id(), map.0.people().digest())?;
    let (mut hasher, mut is_own, mut found) = (blake3::Hasher::new(), true, Vec::new());
    let mut compare = || {
        let file = &File::open(path)?;
        hasher.update_reader(file.take(32 * u64::from(members) * u64::from(map.id().0)))?;
        roll::each_stretch(folder, &issuer, members, |keys| {
            found.clear();
            file.take(keys.len() as u64).read_to_end(&mut found)?;
            hasher.update(&found);
            is_own &= found == keys;
            Ok(())
        })?;
        anyhow::Ok(Digest(hasher.update_reader(file)?.finalize().into()))
    };
    ensure!(
        compare().with_context(|| files::cannot_read(path))? == register.file().roll,
        "the round was proposed with another roll than {ROLL_FILE}. If that is the newest, someone has changed your \
         keys: send no letters, and tell the bodies"
    );
    ensure!(
        is_own,
        "your part of this round's roll was not made from this folder's list and secrets. Unless the list has \
         changed since, someone has changed your keys: send no letters, and tell the bodies"
    );
    Ok(issuer)
}

/// Each row's slot. The list must hold exactly the roll's members.
fn slots(map: &Map, list: &Members, plan: &Plan) -> Result<Vec<MemberId>> {
    let mut slots = vec![MemberId(0); list.row_count()];
    let people = order::seat(list, map.0.key(), |seat| {
        *slots.get_mut(seat.row as usize).context("a row has no slot")? = seat.slot;
        Ok(())
    })?;
    if people != map.0.people().digest() {
        slots.clear();
        look_each_up(map, list, plan, &mut slots)?;
    }
    Ok(slots)
}

/// Finds what a list that gives another roll differs in. It passes if that is only the spelling of a constituency.
fn look_each_up(map: &Map, list: &Members, plan: &Plan, slots: &mut Vec<MemberId>) -> Result<()> {
    let (people, key) = (map.0.people(), map.0.key());
    let on_roll = Vec::from_iter(map.0.slots_by_constituency().map(|[on_roll, _]| on_roll));
    let range_of = |(name, _): &(String, u32)| on_roll.get(map.constituency(name)?.index());
    let ranges = Vec::from_iter(list.parts().iter().map(range_of));
    let place = if plan.constituency_column.is_some() { " in this constituency" } else { "" };
    let mut strangers = Problems::default();
    list.for_each_chunk("Comparing the list with the roll", |chunk| {
        let rows = chunk.members().par_iter().zip(list.homes(chunk)?);
        let found = rows.map(|(Member { id }, home)| {
            let range = ranges.get(home.index()).copied().flatten();
            Ok(people.slot(key, id)?.filter(|slot| range.is_some_and(|it| it.contains(&slot.0))))
        });
        for (row, slot) in found.collect::<Result<Vec<_>>>()?.into_iter().enumerate() {
            match slot {
                Some(slot) => slots.push(slot),
                None => strangers.add(|| {
                    chunk.table().problem(row, format!("this id is not on the roll{place}"))
                }),
            }
        }
        Ok(())
    })?;
    let (members, mut problems) = (people.count(), Problems::default());
    if let missing @ 1.. = members as usize - slots.len() {
        problems.add(|| format!("it lacks {missing} of the roll's {members} members").into());
    }
    problems.append(strangers);
    problems.refuse(list.head().name()).context(
        "the members have changed since the round was proposed. Until there are letters, `parmix propose` takes \
         the new list. Afterwards use `parmix issuer add` and `revoke`",
    )
}
