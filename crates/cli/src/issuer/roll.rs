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
use parmix_protocol::{IssuerId, manifest::IssuerInfo, store::RollStore};
use parmix_server::durable::write_secret;
use serde_json::json;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::{
    list::List,
    map::{self, Order},
    notebook::{self, Contents, Notebook},
};
use crate::{
    files::{self, MANIFEST},
    output::Output,
    plan::{Plan, RollSummary},
};

pub const ROLL_FILE: &str = "roll.bin";
pub const SUMMARY_FILE: &str = "roll.json";
pub const HANDOVER_FILE: &str = "for-second-issuer.secret";
/// A [`Notebook`] with the seed of the letters' codes, and the id of the round for which it gave letters.
pub const LETTERS_SECRET: &str = "letters.secret";
const SEED_LEN: usize = 32;

type LettersSecret = Contents<SEED_LEN, RoundId>;

/// What the first issuer gives the second. It holds nothing with which to vote.
#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct Handover {
    order: [u8; 32],
    people: [u8; 32],
    key: [u8; 32],
    keys: Vec<u8>,
    #[zeroize(skip)]
    replaces: Replaced,
}

/// The rounds that a roll's round replaces, the newest first. By making the roll, the second issuer gives them up.
pub type Replaced = Vec<RoundId>;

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
    if letters_are_forgotten()? {
        return Ok(files::exists(Path::new(map::FILE))? || files::exists(Path::new(MANIFEST))?);
    }
    let secret: LettersSecret = notebook::read(Path::new(LETTERS_SECRET))?;
    Ok(!secret.notes.is_empty())
}

pub fn letters_are_forgotten() -> Result<bool> {
    let path = Path::new(LETTERS_SECRET);
    // `parmix forget` overwrites the file before it removes it.
    Ok(!files::exists(path)? || Zeroizing::new(files::read(path)?).starts_with(&[0; SEED_LEN]))
}

/// The round that the last handover said is being replaced.
pub fn replaces_in_handover() -> Option<RoundId> {
    Handover::read().ok()?.replaces.first().copied()
}

pub fn summary() -> Result<RollSummary> {
    serde_json::from_slice(&files::read(Path::new(SUMMARY_FILE))?)
        .with_context(|| format!("{SUMMARY_FILE} is damaged"))
}

/// Brings the roll up to date with the list. Returns false if it waits for the second issuer, who must also have
/// given up the rounds that this one `replaces`.
pub fn make_as_first(plan: &Plan, list: &List, replaces: Replaced) -> Result<bool> {
    let (seed, order) = secrets()?;
    let people = order.sort(list, plan)?;
    let own = IssuerInfo { name: plan.issuer.clone(), key: Issuer::new(&seed).key().public() };
    let mut wanted = people.summary(vec![own.clone()])?;

    let found = summary().ok().filter(|_| Path::new(ROLL_FILE).exists());
    if let Some(name) = &plan.second_issuer {
        ensure!(*name != plan.issuer, "members must tell the issuers apart; give them two names");
        // Only the second issuer knows its key. Until it has answered, no summary can be the wanted one.
        let second = found.as_ref().and_then(|found| found.issuers.get(1));
        let key = second.map_or(own.key, |second| second.key);
        wanted.issuers.push(IssuerInfo { name: name.clone(), key });
        wanted.replaces = replaces.first().copied();
    }
    if found.as_ref() == Some(&wanted) {
        return map::note_roll(roll_digest()?, order, people).map(|()| true);
    }

    let keys = letters_issuer(IssuerId(0), wanted.people)?.roll(wanted.members());
    if plan.second_issuer.is_none() {
        write_roll(&keys, &wanted)?;
        return map::note_roll(roll_digest()?, order, people).map(|()| true);
    }
    let handover =
        Handover { order: order.0, people: wanted.people.0, key: own.key.0, keys, replaces };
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
    let (_, order) = map::secrets()?;
    match List::of_issuer(plan, IssuerId(0)).and_then(|list| order.sort(&list, plan)) {
        Ok(people) => Ok(people.digest()? != summary()?.people),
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
        "this folder has given letters already, so its round cannot be corrected. The first issuer can undo its \
         change and run `parmix invite`. For another vote, work in a new folder"
    );
    let first = Handover::read()?;
    let order = Order(first.order);
    let people = order.sort(&List::of_issuer(&plan, IssuerId(1))?, &plan)?;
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
    summary.replaces = first.replaces.first().copied();
    map::note_replaced(&first.replaces)?;
    summary.issuers = vec![
        IssuerInfo { name: plan.issuer.clone(), key: VerifyingKey(first.key) },
        IssuerInfo { name, key },
    ];
    let keys = letters_issuer(IssuerId(1), summary.people)?.roll(summary.members());
    let roll = [&first.keys[..], &keys].concat();
    // The note comes first, so that no roll can be handed on that this folder could not use.
    map::note_roll(Digest::of(&roll), order, people)?;
    write_roll(&roll, &summary)?;
    let words = format!(
        "Both lists hold the same {} members. Keep the files that end in .secret to yourself.\n\
         Your letters will lead to {}. Check that neither issuer controls that page.\n\
         Next: give {ROLL_FILE} and {SUMMARY_FILE} to the first issuer. When it gives you {MANIFEST}, save \
         that here, and run `parmix invite`.",
        summary.members(),
        printable(&plan.ballot_page),
    );
    args.output.done(json!({"members": summary.members()}), words)
}

fn roll_digest() -> Result<Digest> {
    Ok(files::open_roll(Path::new(ROLL_FILE))?.name().0)
}

/// The source of the letters' codes. They depend on who is on the roll, so a roll that was made from one list
/// fails the check in `parmix invite` against any other.
pub fn letters_issuer(id: IssuerId, people: Digest) -> Result<Issuer> {
    let secret: LettersSecret = notebook::read(Path::new(LETTERS_SECRET))?;
    let seed = secret.head.as_slice();
    let seed = Zeroizing::new(Digest::tagged("parmix v3 issuer letters", &[seed, &people.0]).0);
    Ok(Issuer::at(id, &seed))
}

/// A roll's keys are the same in every round, so its secret notes the one round for which it gives letters.
pub fn note_letters_for(round: RoundId) -> Result<()> {
    let (mut notebook, secret): (_, LettersSecret) = Notebook::open(Path::new(LETTERS_SECRET))?;
    ensure!(
        secret.notes.iter().all(|&noted| noted == round),
        "this roll has given letters for another round, and their codes would work in this one too; begin \
         again in a new folder"
    );
    notebook.append(secret.notes.is_empty().then_some(round).as_slice())
}

/// The issuer's seed and the order of the roll. They are drawn only if the folder has none.
fn secrets() -> Result<(Zeroizing<[u8; 32]>, Order)> {
    // The letters' secret comes first: an issuer's secret without it means that letters were made and forgotten.
    if letters_are_forgotten()? {
        files::destroy(Path::new(LETTERS_SECRET))?;
        files::create_secret(Path::new(LETTERS_SECRET), files::random_seed()?.as_slice())?;
    }
    let secrets = map::secrets()?;
    // An earlier run may have made the files, and then failed to sync their names.
    files::sync_folder(Path::new("."))?;
    Ok(secrets)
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
