//! Every member's first credential. The register names the roll, and a credential names the register, so these
//! come a step after the roll.

use std::{fs::File, io::Read};

use anyhow::{Context, Result, ensure};
use parmix_client::Issuer;
use parmix_crypto::{Digest, MemberId};
use parmix_pages::Hosts;
use parmix_protocol::register::Register;
use rayon::prelude::*;

use super::{
    letters::{self, Occasion},
    list::{Chunks, Member},
    map::Map,
    members::Members,
    order,
    roll::{self, ROLL_FILE},
    stamp::Stamp,
    store::Store,
};
use crate::{Folder, files, plan::Plan, table::Problems};

/// Freezes the members' list into the store, and writes their first letters. Returns how many there are.
pub fn write_first_letters(
    plan: &Plan,
    register: &Register,
    map: &Map,
    occasion: &Occasion,
    hosts: &Hosts,
) -> Result<usize> {
    let (folder, line) = (&plan.folder, register.line().as_round());
    let issuer = checked_issuer(folder, register, map)?;
    let list = Members::of_issuer(plan, map.id())?;
    let slots = slots(map, &list, plan)?;
    let store = Store::freeze(plan, map, &list)?;
    letters::check_addresses(plan, &store)?;
    let stamp = Stamp::now(plan, &store, occasion, hosts)?;
    roll::note_letters_for(folder, line)?;
    let credential =
        |row: usize, _: &[u8]| Ok(slots.get(row).map(|&slot| issuer.credential(line, slot)));
    letters::write(
        &folder.path(letters::FOLDER),
        plan,
        occasion,
        hosts,
        &store,
        credential,
        |_| false,
    )?;
    stamp.put_on(folder, letters::FOLDER)?;
    files::remove(&folder.path(letters::UNFINISHED_INVITE))?;
    Ok(slots.len())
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
