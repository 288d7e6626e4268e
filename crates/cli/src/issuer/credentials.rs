//! `parmix credentials`. It is a step apart from `parmix roll`, because the manifest names the roll, and a
//! credential names the manifest.

use std::{fs::File, io::Write, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use parmix_client::Issuer;
use parmix_crypto::MemberId;
use parmix_protocol::{Roll, Round};
use rayon::prelude::*;
use serde_json::json;
use zeroize::Zeroizing;

use super::{list::List, map::Map, merge};
use crate::{files, organiser::pages, output::Output, terms::Terms};

#[derive(clap::Args)]
pub struct Args {
    /// The members that the roll was made from, in any order. The list's columns are kept
    list: Option<PathBuf>,
    /// The list's column that tells members apart, as for `parmix roll`
    #[arg(long, value_name = "COLUMN", default_value = "id")]
    id: String,
    /// The round's manifest
    #[arg(long, value_name = "FILE", default_value = "manifest.json")]
    manifest: PathBuf,
    /// The round's roll
    #[arg(long, value_name = "FILE", default_value = "roll.bin")]
    roll: PathBuf,
    /// The issuer's secret, from `parmix roll`
    #[arg(long, value_name = "FILE", default_value = "issuer.secret")]
    secret: PathBuf,
    /// The letters' secret, from `parmix roll`
    #[arg(long, value_name = "FILE", default_value = "letters.secret")]
    letters_secret: PathBuf,
    /// The folder from `parmix pages`, which says where links lead
    #[arg(long, value_name = "DIR", default_value = "pages")]
    pages: PathBuf,
    /// Where to write the links and codes, which are secret
    #[arg(long, value_name = "FILE", default_value = "credentials.csv")]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    files::must_be_new(&args.out)?;
    let round = files::read_round(&args.manifest)?;
    let members = round.manifest().members;
    let hosts = pages::hosts(&args.pages, &round)?;
    let list = List::read_or_count(args.list.as_deref(), &args.id, members)?;
    let map = Map::open(&args.secret, &round)?;
    let (slots, issuer) = (slots(&map, &list, members)?, letters_issuer(args, &round, &map)?);
    merge::write(&args.out, &list, &hosts, |at| {
        Some(issuer.credential(round.id(), *slots.get(at)?))
    })?;

    let vote = Terms::of(round.manifest()).vote;
    let what = if round.issuer_count() == 1 {
        format!("Each is a member's right to {vote}.")
    } else {
        format!(
            "Each is half of a member's right to {vote}. Use no printer or mailer that the other issuer uses."
        )
    };
    let words = format!(
        "Wrote {members} links and codes to {}. {what}\n\
         Next: `parmix letters`, or your own mail merge.\n\
         Once the letters are sent, destroy them, that file and {}. Keep {}.",
        args.out.display(),
        args.letters_secret.display(),
        args.secret.display(),
    );
    args.output.done(json!({"members": members, "credentials": args.out}), words)
}

/// Makes this issuer's part of the roll again, and compares every key. That catches letters from the wrong
/// secret, and another issuer who has put keys of its own in this one's place.
fn letters_issuer(args: &Args, round: &Round, map: &Map) -> Result<Issuer> {
    let (secret, roll) = (args.letters_secret.display(), args.roll.display());
    let bytes = Zeroizing::new(files::read(&args.letters_secret)?);
    let (seed, used_for) =
        bytes.split_first_chunk().with_context(|| format!("{secret} is not from `parmix roll`"))?;
    let whole = bytes::Bytes::from(files::read(&args.roll)?);
    Roll::new(round, whole.clone()).with_context(|| format!("cannot use {roll}"))?;
    let issuer = Issuer::at(map.id, seed);
    let own_part = issuer.roll(round.manifest().members);
    ensure!(
        whole.chunks(own_part.len().max(1)).nth(map.id.index()).unwrap_or_default() == own_part,
        "your part of this round's roll was not made from {secret}. If that is the right file, someone has \
         changed your keys: send no letters, and tell the bodies"
    );
    // A roll's keys are the same in every round, so the file notes the one round for which it gave letters.
    let id = round.id().0.0;
    let unwritten = id.strip_prefix(used_for).context(
        "this roll has given letters for another round, and their codes would work in this one too; make a \
         new roll, and a new manifest from it",
    )?;
    let append = |mut file: File| file.write_all(unwritten).and_then(|()| file.sync_all());
    let noted = File::options().append(true).open(&args.letters_secret).and_then(append);
    noted.with_context(|| files::cannot_write(&args.letters_secret))?;
    Ok(issuer)
}

/// Each row's slot. The list must hold exactly the roll's members.
fn slots(map: &Map, list: &List, members: u32) -> Result<Vec<MemberId>> {
    let found: Vec<_> =
        list.members().par_iter().map(|it| map.on_roll(&map.order.pseudonym(&it.id))).collect();
    let strangers = list.members().iter().zip(&found).filter(|(_, slot)| slot.is_none());
    let mut problems = Vec::from_iter(
        strangers.map(|(it, _)| format!("line {}: this id is not on the roll", it.line)),
    );
    let slots = Vec::from_iter(found.into_iter().flatten());
    let missing = members as usize - slots.len();
    if missing > 0 {
        problems.insert(0, format!("it lacks {missing} of the roll's {members} members"));
    }
    list.file().refuse(&problems).map(|()| slots)
}
