//! Making the roll, which `parmix propose` does, and `parmix issuer second`.
//!
//! With two issuers each works from its own list of members. The first hands the second the secret order of
//! the roll and its own public keys. The second checks that both lists hold the same people, so that neither
//! can make up a member, and writes the whole roll.
//!
//! An issuer's secrets are drawn once for a folder. The roll follows from them and from the list, so making it
//! again changes nothing unless the list has changed. Once there are letters, it is never made again.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parmix_client::Issuer;
use parmix_crypto::{Digest, RoundId, sign::VerifyingKey};
use parmix_desk::{People, PseudonymKey};
use parmix_protocol::{IssuerId, manifest::IssuerInfo, store::RollStore};
use parmix_server::durable::write_secret;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::{list::List, map};
use crate::{
    Folder,
    files::{self, MANIFEST},
    plan::{Part, Plan, RollSummary},
};

pub const ROLL_FILE: &str = "roll.bin";
pub const SUMMARY_FILE: &str = "roll.json";
pub const HANDOVER_FILE: &str = "for-second-issuer.secret";
/// The seed of the letters' codes. Parmix 0.3.0 added a note to it when it gave letters.
pub const LETTERS_SECRET: &str = "letters.secret";
const SEED_LEN: usize = 32;
/// The id that this folder's letters name. It is written before the first of them.
pub const LETTERS_NOTE: &str = "letters.for";

/// What the first issuer gives the second. It holds nothing with which to vote.
#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct Handover {
    order: [u8; 32],
    people: [u8; 32],
    key: [u8; 32],
    keys: Vec<u8>,
}

impl Handover {
    fn read(folder: &Folder) -> Result<Self> {
        borsh::from_slice(&Zeroizing::new(folder.read(HANDOVER_FILE)?))
            .with_context(|| format!("{HANDOVER_FILE} is not from `parmix propose`"))
    }
}

/// Whether this folder's codes may be in members' hands.
pub fn has_given_letters(folder: &Folder) -> Result<bool> {
    if folder.has(LETTERS_NOTE)? {
        Ok(true)
    } else if letters_are_forgotten(folder)? {
        Ok(folder.has(map::FILE)? || folder.has(MANIFEST)?)
    } else {
        Ok(Zeroizing::new(folder.read(LETTERS_SECRET)?).len() > SEED_LEN)
    }
}

pub fn letters_are_forgotten(folder: &Folder) -> Result<bool> {
    let path = &folder.path(LETTERS_SECRET);
    // `parmix forget` overwrites the file before it removes it.
    Ok(!files::exists(path)? || Zeroizing::new(files::read(path)?).starts_with(&[0; SEED_LEN]))
}

pub fn summary(folder: &Folder) -> Result<RollSummary> {
    serde_json::from_slice(&folder.read(SUMMARY_FILE)?)
        .with_context(|| format!("{SUMMARY_FILE} is damaged"))
}

/// Brings the roll up to date with the list. Returns false if it waits for the second issuer.
pub fn make_as_first(plan: &Plan, list: &List) -> Result<bool> {
    let folder = &plan.folder;
    let (seed, order) = (seed(folder)?, map::key(folder)?);
    let people = map::sort(&order, list, plan)?;
    let own = IssuerInfo { name: plan.issuer.clone(), key: Issuer::new(&seed).key().public() };
    let mut wanted = summary_of(&people, vec![own.clone()]);

    let found = summary(folder).ok().filter(|_| folder.path(ROLL_FILE).exists());
    if let Some(name) = &plan.second_issuer {
        ensure!(*name != plan.issuer, "members must tell the issuers apart; give them two names");
        // Only the second issuer knows its key. Until it has answered, no summary can be the wanted one.
        let second = found.as_ref().and_then(|found| found.issuers.get(1));
        let key = second.map_or(own.key, |second| second.key);
        wanted.issuers.push(IssuerInfo { name: name.clone(), key });
    }
    if found.as_ref() == Some(&wanted) {
        return map::write_people(folder, &order, roll_digest(folder)?, &people).map(|()| true);
    }

    let keys = letters_issuer(folder, IssuerId(0), wanted.people)?.roll(wanted.members());
    if plan.second_issuer.is_none() {
        write_roll(folder, &keys, &wanted)?;
        return map::write_people(folder, &order, roll_digest(folder)?, &people).map(|()| true);
    }
    let handover = Handover { order: order.0, people: wanted.people.0, key: own.key.0, keys };
    let path = &folder.path(HANDOVER_FILE);
    // The old file holds the order too, so its blocks must not be left on the disk.
    files::destroy(path)?;
    write_secret(path, &Zeroizing::new(borsh::to_vec(&handover)?))
        .with_context(|| files::cannot_write(path))?;
    Ok(false)
}

/// Whether the first issuer's list now holds other members than the roll. One that is gone or unreadable shows nothing.
pub fn list_has_changed(plan: &Plan) -> Result<bool> {
    let folder = &plan.folder;
    if !folder.has(map::FILE)? {
        return Ok(false);
    }
    let order = map::key(folder)?;
    match List::of_issuer(plan, IssuerId(0)).and_then(|list| map::sort(&order, &list, plan)) {
        Ok(people) => Ok(people.digest() != summary(folder)?.people),
        Err(_) => Ok(false),
    }
}

/// Checks the first issuer's members against the second's own list, and makes the roll. Returns how many it has.
pub fn make_as_second(plan: &Plan) -> Result<u32> {
    let folder = &plan.folder;
    let _lock = folder.lock()?;
    let name = plan.second_issuer.clone().context("round.toml names no second_issuer")?;
    ensure!(
        !has_given_letters(folder)?,
        "this folder has given letters already, so its roll cannot be made again. Use `parmix issuer add` and \
         `revoke`. For another register, work in a new folder"
    );
    let first = Handover::read(folder)?;
    let order = PseudonymKey(first.order);
    let people = map::sort(&order, &List::of_issuer(plan, IssuerId(1))?, plan)?;
    let mut summary = summary_of(&people, Vec::new());
    ensure!(
        first.people == summary.people.0 && first.keys.len() == 32 * summary.members() as usize,
        "your list and the first issuer's do not hold the same ids in the same constituencies (you have {}, and it has {}); agree on \
         the members, and have it run `parmix propose` again",
        summary.members(),
        first.keys.len() / 32
    );

    let key = Issuer::new(&*seed(folder)?).key().public();
    ensure!(key.0 != first.key, "this is the first issuer's folder; the second must use its own");
    summary.issuers = vec![
        IssuerInfo { name: plan.issuer.clone(), key: VerifyingKey(first.key) },
        IssuerInfo { name, key },
    ];
    let keys = letters_issuer(folder, IssuerId(1), summary.people)?.roll(summary.members());
    let roll = [&first.keys[..], &keys].concat();
    // The map comes first, so that no roll can be handed on that this folder could not use.
    map::adopt_key(folder, &order)?;
    map::write_people(folder, &order, Digest::of(&roll), &people)?;
    write_roll(folder, &roll, &summary)?;
    Ok(summary.members())
}

fn summary_of(people: &People, issuers: Vec<IssuerInfo>) -> RollSummary {
    let parts = people.parts().iter().cloned().map(|(name, members)| Part { name, members });
    RollSummary { issuers, parts: parts.collect(), people: people.digest() }
}

fn roll_digest(folder: &Folder) -> Result<Digest> {
    Ok(files::open_roll(&folder.path(ROLL_FILE))?.name().0)
}

/// The source of the letters' codes. They depend on who is on the roll, so a roll that was made from one list
/// fails the check in `parmix invite` against any other.
pub fn letters_issuer(folder: &Folder, id: IssuerId, people: Digest) -> Result<Issuer> {
    let seed = map::read_secret(folder, LETTERS_SECRET)?;
    let seed = Zeroizing::new(Digest::tagged("parmix v3 issuer letters", &[&*seed, &people.0]).0);
    Ok(Issuer::at(id, &seed))
}

/// A roll's keys are the same in every register, so it gives letters for one `line` of them only.
pub fn note_letters_for(folder: &Folder, line: RoundId) -> Result<()> {
    let (path, note) = (&folder.path(LETTERS_NOTE), format!("{line}\n"));
    ensure!(
        !has_given_letters(folder)?
            || (files::exists(path)? && files::read(path)? == note.as_bytes()),
        "this roll has given letters for another register, and their codes would work in this one too; begin again \
         in a new folder"
    );
    files::replace(path, note.as_bytes())
}

/// The issuer's seed. It and the letters' secret are drawn only if the folder has none.
fn seed(folder: &Folder) -> Result<Zeroizing<[u8; 32]>> {
    // The letters' secret comes first: an issuer's secret without it means that letters were made and forgotten.
    if letters_are_forgotten(folder)? {
        files::destroy(&folder.path(LETTERS_SECRET))?;
        files::create_secret(&folder.path(LETTERS_SECRET), files::random_seed()?.as_slice())?;
    }
    let seed = map::seed(folder)?;
    // An earlier run may have made the files, and then failed to sync their names.
    files::sync_folder(folder.dir())?;
    Ok(seed)
}

/// The summary vouches for the roll, so it is absent while the roll is being replaced.
fn write_roll(folder: &Folder, roll: &[u8], summary: &RollSummary) -> Result<()> {
    files::destroy(&folder.path(SUMMARY_FILE))?;
    files::replace(&folder.path(ROLL_FILE), roll)?;
    files::replace(
        &folder.path(SUMMARY_FILE),
        (serde_json::to_string_pretty(summary)? + "\n").as_bytes(),
    )
}
