//! Making the roll, which `parmix propose` does, and `parmix issuer second`.
//!
//! With two issuers each works from its own list of members. The first hands the second the secret order of
//! the roll and its own public keys. The second checks that both lists hold the same people, so that neither
//! can make up a member, and writes the whole roll.
//!
//! An issuer's secrets are drawn once for a folder. The roll follows from them and from the list, so making it
//! again changes nothing unless the list has changed. Once there are letters, it is never made again.

use std::{path::Path, process::ExitCode};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parmix_client::{Issuer, printable};
use parmix_crypto::{Digest, RoundId, sign::VerifyingKey};
use parmix_desk::{People, PseudonymKey};
use parmix_protocol::{IssuerId, manifest::IssuerInfo, store::RollStore};
use parmix_server::durable::write_secret;
use serde_json::json;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::{list::List, map};
use crate::{
    files::{self, MANIFEST},
    output::Output,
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
    fn read() -> Result<Self> {
        borsh::from_slice(&Zeroizing::new(files::read(Path::new(HANDOVER_FILE))?))
            .with_context(|| format!("{HANDOVER_FILE} is not from `parmix propose`"))
    }
}

#[derive(clap::Args)]
pub struct SecondArgs {
    #[command(flatten)]
    output: Output,
}

/// Whether this folder's codes may be in members' hands.
pub fn has_given_letters() -> Result<bool> {
    if files::exists(Path::new(LETTERS_NOTE))? {
        Ok(true)
    } else if letters_are_forgotten()? {
        Ok(files::exists(Path::new(map::FILE))? || files::exists(Path::new(MANIFEST))?)
    } else {
        Ok(Zeroizing::new(files::read(Path::new(LETTERS_SECRET))?).len() > SEED_LEN)
    }
}

pub fn letters_are_forgotten() -> Result<bool> {
    let path = Path::new(LETTERS_SECRET);
    // `parmix forget` overwrites the file before it removes it.
    Ok(!files::exists(path)? || Zeroizing::new(files::read(path)?).starts_with(&[0; SEED_LEN]))
}

pub fn summary() -> Result<RollSummary> {
    serde_json::from_slice(&files::read(Path::new(SUMMARY_FILE))?)
        .with_context(|| format!("{SUMMARY_FILE} is damaged"))
}

/// Brings the roll up to date with the list. Returns false if it waits for the second issuer.
pub fn make_as_first(plan: &Plan, list: &List) -> Result<bool> {
    let (seed, order) = (seed()?, map::key()?);
    let people = map::sort(&order, list, plan)?;
    let own = IssuerInfo { name: plan.issuer.clone(), key: Issuer::new(&seed).key().public() };
    let mut wanted = summary_of(&people, vec![own.clone()]);

    let found = summary().ok().filter(|_| Path::new(ROLL_FILE).exists());
    if let Some(name) = &plan.second_issuer {
        ensure!(*name != plan.issuer, "members must tell the issuers apart; give them two names");
        // Only the second issuer knows its key. Until it has answered, no summary can be the wanted one.
        let second = found.as_ref().and_then(|found| found.issuers.get(1));
        let key = second.map_or(own.key, |second| second.key);
        wanted.issuers.push(IssuerInfo { name: name.clone(), key });
    }
    if found.as_ref() == Some(&wanted) {
        return map::write_people(&order, roll_digest()?, &people).map(|()| true);
    }

    let keys = letters_issuer(IssuerId(0), wanted.people)?.roll(wanted.members());
    if plan.second_issuer.is_none() {
        write_roll(&keys, &wanted)?;
        return map::write_people(&order, roll_digest()?, &people).map(|()| true);
    }
    let handover = Handover { order: order.0, people: wanted.people.0, key: own.key.0, keys };
    let path = Path::new(HANDOVER_FILE);
    // The old file holds the order too, so its blocks must not be left on the disk.
    files::destroy(path)?;
    write_secret(path, &Zeroizing::new(borsh::to_vec(&handover)?))
        .with_context(|| files::cannot_write(path))?;
    Ok(false)
}

/// Whether the first issuer's list now holds other members than the roll. One that is gone or unreadable shows nothing.
pub fn list_has_changed(plan: &Plan) -> Result<bool> {
    if !files::exists(Path::new(map::FILE))? {
        return Ok(false);
    }
    let order = map::key()?;
    match List::of_issuer(plan, IssuerId(0)).and_then(|list| map::sort(&order, &list, plan)) {
        Ok(people) => Ok(people.digest() != summary()?.people),
        Err(_) => Ok(false),
    }
}

/// `parmix issuer second`.
pub fn make_as_second(args: &SecondArgs) -> Result<ExitCode> {
    let plan = Plan::read()?;
    let _lock = files::lock_folder()?;
    let name = plan.second_issuer.clone().context("round.toml names no second_issuer")?;
    ensure!(
        !has_given_letters()?,
        "this folder has given letters already, so its roll cannot be made again. Use `parmix issuer add` and \
         `revoke`. For another register, work in a new folder"
    );
    let first = Handover::read()?;
    let order = PseudonymKey(first.order);
    let people = map::sort(&order, &List::of_issuer(&plan, IssuerId(1))?, &plan)?;
    let mut summary = summary_of(&people, Vec::new());
    ensure!(
        first.people == summary.people.0 && first.keys.len() == 32 * summary.members() as usize,
        "your list and the first issuer's do not hold the same ids in the same constituencies (you have {}, and it has {}); agree on \
         the members, and have it run `parmix propose` again",
        summary.members(),
        first.keys.len() / 32
    );

    let key = Issuer::new(&*seed()?).key().public();
    ensure!(key.0 != first.key, "this is the first issuer's folder; the second must use its own");
    summary.issuers = vec![
        IssuerInfo { name: plan.issuer.clone(), key: VerifyingKey(first.key) },
        IssuerInfo { name, key },
    ];
    let keys = letters_issuer(IssuerId(1), summary.people)?.roll(summary.members());
    let roll = [&first.keys[..], &keys].concat();
    // The map comes first, so that no roll can be handed on that this folder could not use.
    map::adopt_key(&order)?;
    map::write_people(&order, Digest::of(&roll), &people)?;
    write_roll(&roll, &summary)?;
    let words = format!(
        "Both lists hold the same {} members. Keep the files that end in .secret to yourself.\n\
         Your letters will lead to {}. Check that neither issuer controls that page.\n\
         Next: give {ROLL_FILE} and {SUMMARY_FILE} to the first issuer. When it gives you register.json and \
         {MANIFEST}, save them here, and run `parmix invite`.",
        summary.members(),
        printable(&plan.ballot_page),
    );
    args.output.done(json!({"members": summary.members()}), words)
}

fn summary_of(people: &People, issuers: Vec<IssuerInfo>) -> RollSummary {
    let parts = people.parts().iter().cloned().map(|(name, members)| Part { name, members });
    RollSummary { issuers, parts: parts.collect(), people: people.digest() }
}

fn roll_digest() -> Result<Digest> {
    Ok(files::open_roll(Path::new(ROLL_FILE))?.name().0)
}

/// The source of the letters' codes. They depend on who is on the roll, so a roll that was made from one list
/// fails the check in `parmix invite` against any other.
pub fn letters_issuer(id: IssuerId, people: Digest) -> Result<Issuer> {
    let seed = map::read_secret(LETTERS_SECRET)?;
    let seed = Zeroizing::new(Digest::tagged("parmix v3 issuer letters", &[&*seed, &people.0]).0);
    Ok(Issuer::at(id, &seed))
}

/// A roll's keys are the same in every register, so it gives letters for one `line` of them only.
pub fn note_letters_for(line: RoundId) -> Result<()> {
    let (path, note) = (Path::new(LETTERS_NOTE), format!("{line}\n"));
    ensure!(
        !has_given_letters()? || (files::exists(path)? && files::read(path)? == note.as_bytes()),
        "this roll has given letters for another register, and their codes would work in this one too; begin again \
         in a new folder"
    );
    files::replace(path, note.as_bytes())
}

/// The issuer's seed. It and the letters' secret are drawn only if the folder has none.
fn seed() -> Result<Zeroizing<[u8; 32]>> {
    // The letters' secret comes first: an issuer's secret without it means that letters were made and forgotten.
    if letters_are_forgotten()? {
        files::destroy(Path::new(LETTERS_SECRET))?;
        files::create_secret(Path::new(LETTERS_SECRET), files::random_seed()?.as_slice())?;
    }
    let seed = map::seed()?;
    // An earlier run may have made the files, and then failed to sync their names.
    files::sync_folder(Path::new("."))?;
    Ok(seed)
}

/// The summary vouches for the roll, so it is absent while the roll is being replaced.
fn write_roll(roll: &[u8], summary: &RollSummary) -> Result<()> {
    files::destroy(Path::new(SUMMARY_FILE))?;
    files::replace(Path::new(ROLL_FILE), roll)?;
    files::replace(
        Path::new(SUMMARY_FILE),
        (serde_json::to_string_pretty(summary)? + "\n").as_bytes(),
    )
}
