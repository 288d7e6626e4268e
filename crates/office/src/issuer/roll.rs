//! Making the roll, which `parmix propose` does, and `parmix issuer second`.
//!
//! With two issuers each works from its own list of members. The first hands the second the secret order of
//! the roll and its own public keys. The second checks that both lists hold the same people, so that neither
//! can make up a member, and writes the whole roll.
//!
//! An issuer's secrets are drawn once for a folder. The roll follows from them and from the list, so making it
//! again changes nothing unless the list has changed. Once there are letters, it is never made again.

use std::{
    fs::File,
    io::{self, Read},
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parmix_client::Issuer;
use parmix_crypto::{Digest, RoundId, sign::VerifyingKey};
use parmix_desk::PseudonymKey;
use parmix_protocol::{IssuerId, manifest::IssuerInfo, store::RollStore};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::{
    long_file::{Draft, PUBLIC, SECRET},
    map,
    members::Members,
    order::Unwritten,
};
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
const KEY_LEN: u64 = 32;
const KEYS_AT_ONCE: u32 = 1 << 20;
/// The id that this folder's letters name. It is written before the first of them.
pub const LETTERS_NOTE: &str = "letters.for";

/// What the first issuer gives the second. Its public keys follow it in the file, which holds nothing with which to vote.
#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct Handover {
    order: [u8; 32],
    people: [u8; 32],
    key: [u8; 32],
    /// The low 32 bits of the length of the keys.
    keys_len: u32,
}

impl Handover {
    /// With the keys, which are yet to be read.
    fn read(folder: &Folder) -> Result<(Self, io::Take<File>)> {
        let path = &folder.path(HANDOVER_FILE);
        let mut file = File::open(path).with_context(|| files::cannot_read(path))?;
        let len = file.metadata().with_context(|| files::cannot_read(path))?.len();
        let keys_len = len.saturating_sub(size_of::<Self>() as u64);
        let head =
            Self::deserialize_reader(&mut file).ok().filter(|it| it.keys_len == keys_len as u32);
        let head = head.with_context(|| format!("{HANDOVER_FILE} is not from `parmix propose`"))?;
        Ok((head, file.take(keys_len)))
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
pub fn make_as_first(plan: &Plan, members: &Members) -> Result<bool> {
    let folder = &plan.folder;
    let (seed, order) = (seed(folder)?, map::key(folder)?);
    let people = Unwritten::of(members, &order)?;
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
    // The second issuer's folder from parmix 0.3.0 has no map, and makes one only from a file of the present form.
    let second_needs_map = plan.second_issuer.is_some()
        && Zeroizing::new(folder.read(map::FILE)?).len() > SEED_LEN
        && Handover::read(folder).is_err();
    if found.as_ref() == Some(&wanted) && !second_needs_map {
        return people.write(folder, &order, roll_digest(folder)?).map(|()| true);
    }

    let (issuer, count) = (letters_issuer(folder, IssuerId(0), wanted.people)?, wanted.members());
    if plan.second_issuer.is_none() {
        let (roll, digest) = draft_roll(folder, io::empty(), &issuer, count)?;
        write_roll(folder, roll, &wanted)?;
        return people.write(folder, &order, digest).map(|()| true);
    }
    let keys_len = (KEY_LEN * u64::from(count)) as u32;
    let handover = Handover { order: order.0, people: wanted.people.0, key: own.key.0, keys_len };
    // The old file holds the order too, so its blocks must not be left on the disk.
    files::destroy(&folder.path(HANDOVER_FILE))?;
    let draft = Draft::write(folder, HANDOVER_FILE, SECRET, |out| {
        out.write_all(&Zeroizing::new(borsh::to_vec(&handover)?))?;
        each_stretch(folder, &issuer, count, |keys| out.write_all(keys))
    });
    draft?.publish()?;
    Ok(false)
}

/// Whether the first issuer's list now holds other members than the roll. One that is gone or unreadable shows nothing.
pub fn list_has_changed(plan: &Plan) -> Result<bool> {
    let folder = &plan.folder;
    if !folder.has(map::FILE)? {
        return Ok(false);
    }
    let order = map::key(folder)?;
    match Members::of_issuer(plan, IssuerId(0)) {
        Ok(members) => {
            Ok(super::order::seat(&members, &order, |_| Ok(()))? != summary(folder)?.people)
        }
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
    let (first, mut first_keys) = Handover::read(folder)?;
    let order = PseudonymKey(first.order);
    let people = Unwritten::of(&Members::for_new_roll(plan, IssuerId(1))?, &order)?;
    let mut summary = summary_of(&people, Vec::new());
    ensure!(
        first.people == summary.people.0
            && first_keys.limit() == KEY_LEN * u64::from(summary.members()),
        "your list and the first issuer's do not hold the same ids in the same constituencies (you have {}, and it has {}); agree on \
         the members, and have it run `parmix propose` again",
        summary.members(),
        first_keys.limit() / KEY_LEN
    );

    let key = Issuer::new(&*seed(folder)?).key().public();
    ensure!(key.0 != first.key, "this is the first issuer's folder; the second must use its own");
    summary.issuers = vec![
        IssuerInfo { name: plan.issuer.clone(), key: VerifyingKey(first.key) },
        IssuerInfo { name, key },
    ];
    let issuer = letters_issuer(folder, IssuerId(1), summary.people)?;
    let (roll, digest) = draft_roll(folder, &mut first_keys, &issuer, summary.members())?;
    ensure!(
        first_keys.limit() == 0,
        "{HANDOVER_FILE} was changed while it was being read; run this again"
    );
    // The map comes first, so that no roll can be handed on that this folder could not use.
    map::adopt_key(folder, &order)?;
    people.write(folder, &order, digest)?;
    write_roll(folder, roll, &summary)?;
    Ok(summary.members())
}

fn summary_of(people: &Unwritten, issuers: Vec<IssuerInfo>) -> RollSummary {
    let parts = people.parts.iter().cloned().map(|(name, members)| Part { name, members });
    RollSummary { issuers, parts: parts.collect(), people: people.people }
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

/// Gives `take` an issuer's part of the roll, a stretch at a time. The next is made meanwhile.
pub(super) fn each_stretch(
    folder: &Folder,
    issuer: &Issuer,
    members: u32,
    mut take: impl FnMut(&[u8]) -> io::Result<()>,
) -> Result<()> {
    let mut made = Vec::new();
    for first in (0..members).step_by(KEYS_AT_ONCE as usize) {
        let (end, earlier) =
            (members.min(first.saturating_add(KEYS_AT_ONCE)), std::mem::take(&mut made));
        rayon::in_place_scope(|scope| {
            scope.spawn(|_| made = issuer.keys(first..end));
            take(&earlier)
        })?;
        folder.advance("Making the members' keys", end.into(), members.into());
    }
    Ok(take(&made)?)
}

/// A roll of the `earlier` keys and then this issuer's, and its digest.
fn draft_roll(
    folder: &Folder,
    mut earlier: impl Read,
    issuer: &Issuer,
    members: u32,
) -> Result<(Draft, Digest)> {
    let mut hasher = blake3::Hasher::new();
    let draft = Draft::write(folder, ROLL_FILE, PUBLIC, |out| {
        let mut take = |keys: &[u8]| out.write_all(keys).map(|()| _ = hasher.update(keys));
        let mut piece = Vec::new();
        while earlier.by_ref().take(1 << 20).read_to_end(&mut piece)? > 0 {
            take(&piece)?;
            piece.clear();
        }
        each_stretch(folder, issuer, members, take)
    })?;
    Ok((draft, Digest(hasher.finalize().into())))
}

/// A roll's keys are the same in every register, so it gives letters for one `line` of them only.
pub fn require_letters_for(folder: &Folder, line: RoundId) -> Result<()> {
    ensure!(
        !has_given_letters(folder)?
            || (folder.has(LETTERS_NOTE)?
                && folder.read(LETTERS_NOTE)? == format!("{line}\n").as_bytes()),
        "this roll has given letters for another register, and their codes would work in this one too; begin again \
         in a new folder"
    );
    Ok(())
}

pub fn note_letters_for(folder: &Folder, line: RoundId) -> Result<()> {
    require_letters_for(folder, line)?;
    // This comes first, since `forget` takes the note alone to mean that the letters were made.
    files::replace(&folder.path(super::letters::UNFINISHED_INVITE), b"")?;
    files::replace(&folder.path(LETTERS_NOTE), format!("{line}\n").as_bytes())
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
fn write_roll(folder: &Folder, roll: Draft, summary: &RollSummary) -> Result<()> {
    files::destroy(&folder.path(SUMMARY_FILE))?;
    roll.publish()?;
    files::replace(
        &folder.path(SUMMARY_FILE),
        (serde_json::to_string_pretty(summary)? + "\n").as_bytes(),
    )
}
