//! Making the roll, which `parmix propose` does, and `parmix issuer second`.
//!
//! With two issuers each works from its own list of members. The first hands the second the secret order of
//! the roll and its own public keys. The second checks that both lists hold the same people, so that neither
//! can make up a member, and writes the whole roll.
//!
//! An issuer's secrets are drawn once for a folder. The roll follows from them and from the list, so making it
//! again changes nothing unless the list has changed. Once there are letters, it is never made again.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parmix_client::Issuer;
use parmix_crypto::{Digest, RoundId, sign::VerifyingKey};
use parmix_protocol::{IssuerId, manifest::IssuerInfo};
use parmix_server::durable::write_secret;
use serde_json::json;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::{
    list::List,
    map::{self, Order},
};
use crate::{
    files::{self, MANIFEST},
    output::Output,
    plan::{Plan, RollSummary},
};

pub const ROLL_FILE: &str = "roll.bin";
pub const SUMMARY_FILE: &str = "roll.json";
pub const HANDOVER_FILE: &str = "for-second-issuer.secret";
/// The seed of the letters' codes, and after it the id of the round for which it gave letters.
pub const LETTERS_SECRET: &str = "letters.secret";
const SEED_LEN: usize = 32;

/// What the first issuer gives the second. It holds nothing with which to vote.
#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct Handover {
    order: [u8; 32],
    people: [u8; 32],
    key: [u8; 32],
    keys: Vec<u8>,
}

/// Whether this folder's codes may be in members' hands.
pub fn has_given_letters() -> Result<bool> {
    if letters_are_forgotten() {
        return Ok(Path::new(map::FILE).exists() || Path::new(MANIFEST).exists());
    }
    Ok(fs::metadata(LETTERS_SECRET)?.len() > SEED_LEN as u64)
}

pub fn letters_are_forgotten() -> bool {
    !Path::new(LETTERS_SECRET).exists()
}

pub fn summary() -> Result<RollSummary> {
    serde_json::from_slice(&files::read(Path::new(SUMMARY_FILE))?)
        .with_context(|| format!("{SUMMARY_FILE} is damaged"))
}

/// Brings the roll up to date with the list. Returns false if it waits for the second issuer.
pub fn make_as_first(plan: &Plan) -> Result<bool> {
    let list = List::of_plan(plan)?;
    let (seed, order) = secrets()?;
    let people = order.sort(&list, plan)?;
    map::write(&seed, &order, &people)?;
    let own = IssuerInfo { name: plan.issuer.clone(), key: Issuer::new(&seed).key().public() };
    let mut wanted = people.summary(vec![own.clone()])?;

    let found = summary().ok().filter(|_| Path::new(ROLL_FILE).exists());
    if let Some(name) = &plan.second_issuer {
        ensure!(*name != plan.issuer, "members must tell the issuers apart; give them two names");
        // Only the second issuer knows its key. Until it has answered, no summary can be the wanted one.
        let second = found.as_ref().and_then(|found| found.issuers.get(1));
        let key = second.map_or(own.key, |second| second.key);
        wanted.issuers.push(IssuerInfo { name: name.clone(), key });
    }
    if found.as_ref() == Some(&wanted) {
        return Ok(true);
    }

    let keys = letters_issuer(IssuerId(0), wanted.people)?.roll(wanted.members());
    if plan.second_issuer.is_none() {
        return write_roll(&keys, &wanted).map(|()| true);
    }
    let handover = Handover { order: *order.0, people: wanted.people.0, key: own.key.0, keys };
    let path = Path::new(HANDOVER_FILE);
    // The old file holds the order too, so its blocks must not be left on the disk.
    files::destroy(path)?;
    write_secret(path, &Zeroizing::new(borsh::to_vec(&handover)?))
        .with_context(|| files::cannot_write(path))?;
    Ok(false)
}

/// `parmix issuer second`.
pub fn make_as_second(output: Output) -> Result<ExitCode> {
    let plan = Plan::read()?;
    let _lock = files::lock_folder()?;
    let name = plan.second_issuer.clone().context("round.toml names no second_issuer")?;
    ensure!(
        !has_given_letters()?,
        "this folder has given letters already; for another round, work in a new folder"
    );
    let first: Handover =
        borsh::from_slice(&Zeroizing::new(files::read(Path::new(HANDOVER_FILE))?))
            .with_context(|| format!("{HANDOVER_FILE} is not from `parmix propose`"))?;
    let order = Order(first.order.into());
    let people = order.sort(&List::of_plan(&plan)?, &plan)?;
    let mut summary = people.summary(Vec::new())?;
    ensure!(
        first.people == summary.people.0 && first.keys.len() == 32 * summary.members() as usize,
        "your list and the first issuer's do not hold the same ids in the same constituencies (you have {}, and it has {}); agree on \
         the members, and have it run `parmix propose` again",
        summary.members(),
        first.keys.len() / 32
    );

    let (seed, _) = secrets()?;
    let key = Issuer::new(&seed).key().public();
    ensure!(key.0 != first.key, "this is the first issuer's folder; the second must use its own");
    map::write(&seed, &order, &people)?;
    summary.issuers = vec![
        IssuerInfo { name: plan.issuer.clone(), key: VerifyingKey(first.key) },
        IssuerInfo { name, key },
    ];
    let keys = letters_issuer(IssuerId(1), summary.people)?.roll(summary.members());
    write_roll(&[&first.keys[..], &keys].concat(), &summary)?;
    let words = format!(
        "Both lists hold the same {} members. Keep the files that end in .secret to yourself.\n\
         Next: give {ROLL_FILE} and {SUMMARY_FILE} to the first issuer. When it gives you {MANIFEST}, save \
         that here, and run `parmix invite`.",
        summary.members()
    );
    output.done(json!({"members": summary.members()}), words)
}

/// The source of the letters' codes. They depend on who is on the roll, so a roll that was made from one list
/// fails the check in `parmix invite` against any other.
pub fn letters_issuer(id: IssuerId, people: Digest) -> Result<Issuer> {
    let bytes = Zeroizing::new(files::read(Path::new(LETTERS_SECRET))?);
    let seed = bytes.get(..SEED_LEN).with_context(|| format!("{LETTERS_SECRET} is damaged"))?;
    let seed = Zeroizing::new(Digest::tagged("parmix v3 issuer letters", &[seed, &people.0]).0);
    Ok(Issuer::at(id, &seed))
}

/// A roll's keys are the same in every round, so its secret notes the one round for which it gives letters.
pub fn note_letters_for(round: RoundId) -> Result<()> {
    let path = Path::new(LETTERS_SECRET);
    let bytes = Zeroizing::new(files::read(path)?);
    let noted = bytes.get(SEED_LEN..).unwrap_or_default();
    let unwritten = round.0.0.strip_prefix(noted).context(
        "this roll has given letters for another round, and their codes would work in this one too; begin \
         again in a new folder",
    )?;
    let append = |mut file: File| file.write_all(unwritten).and_then(|()| file.sync_all());
    File::options()
        .append(true)
        .open(path)
        .and_then(append)
        .with_context(|| files::cannot_write(path))
}

/// The issuer's seed and the order of the roll. They are drawn only if the folder has none.
fn secrets() -> Result<(Zeroizing<[u8; 32]>, Order)> {
    // The letters' secret comes first: an issuer's secret without it means that letters were made and forgotten.
    if letters_are_forgotten() {
        files::create_secret(Path::new(LETTERS_SECRET), files::random_seed()?.as_slice())?;
    }
    map::secrets()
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
