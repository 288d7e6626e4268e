//! `issuer.secret`: the issuer's key, and the map from people to their slots on the roll.
//!
//! The board shows which slots were used, and must not show which people those are. So the roll is in the order
//! of *pseudonyms*, which are members' ids hashed with a secret. The file is
//!
//! `seed ‖ order secret ‖ u32(members) ‖ each pseudonym, ascending ‖ for each late member: pseudonym ‖ u32(slot)`
//!
//! It is changed only in place, so that no old copy is left on the disk for `parmix forget` to miss.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io::Read,
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::{Context, Result, bail};
use parmix_client::Issuer;
use parmix_crypto::{Digest, MemberId};
use parmix_protocol::{IssuerId, Round, manifest::IssuerInfo};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::list::List;
use crate::{files, plan::RollSummary};

pub const FILE: &str = "issuer.secret";
const PSEUDONYM_LEN: usize = 16;
const LATE_LEN: usize = PSEUDONYM_LEN + 4;

pub type Pseudonym = [u8; PSEUDONYM_LEN];

/// The secret that orders the roll. Two issuers share it, so that each gives a person the same slot.
pub struct Order(pub Zeroizing<[u8; 32]>);

impl Order {
    pub fn pseudonym(&self, id: &[u8]) -> Pseudonym {
        let digest = Digest::tagged("parmix v3 issuer order", &[self.0.as_slice(), id]).0;
        *digest.first_chunk().expect("a pseudonym is shorter than a digest")
    }

    pub fn sort(&self, list: &List) -> People {
        let mut all: Vec<_> = list.members().par_iter().map(|it| self.pseudonym(&it.id)).collect();
        all.par_sort_unstable();
        People(all)
    }
}

/// The members' pseudonyms, in the order of the roll.
pub struct People(Vec<Pseudonym>);

impl People {
    pub fn digest(&self) -> Digest {
        Digest::of(self.0.as_flattened())
    }

    pub fn summary(&self, issuers: Vec<IssuerInfo>) -> Result<RollSummary> {
        Ok(RollSummary { issuers, members: self.0.len().try_into()?, people: self.digest() })
    }
}

/// The issuer's seed and the order of the roll. They are drawn if the file is not there yet.
pub fn secrets() -> Result<(Zeroizing<[u8; 32]>, Order)> {
    let path = Path::new(FILE);
    if !path.exists() {
        let drawn = Zeroizing::new([*files::random_seed()?, *files::random_seed()?]);
        files::create_secret(path, drawn.as_flattened())?;
    }
    let bytes = Zeroizing::new(files::read(path)?);
    let &[seed, order, ..] = bytes.as_chunks::<32>().0 else { bail!("{FILE} is damaged") };
    Ok((seed.into(), Order(order.into())))
}

/// Makes the file hold these people, unless it does already. If a crash cuts that short, the seed is still
/// there, and the next call mends the rest.
pub fn write(seed: &[u8; 32], order: &Order, people: &People) -> Result<()> {
    let (path, members) = (Path::new(FILE), u32::try_from(people.0.len())?.to_le_bytes());
    let parts = [seed.as_slice(), order.0.as_slice(), &members, people.0.as_flattened()];
    let bytes = Zeroizing::new(parts.concat());
    // Late members follow, and stay as long as the roll does.
    if Zeroizing::new(files::read(path)?).starts_with(&bytes) {
        return Ok(());
    }
    let overwrite = |file: File| {
        file.set_len(bytes.len() as u64)?;
        file.write_all_at(&bytes, 0)?;
        file.sync_all()
    };
    File::options()
        .write(true)
        .open(path)
        .and_then(overwrite)
        .with_context(|| files::cannot_write(path))
}

/// The file, read and locked: one command at a time may use it.
pub struct Map {
    /// Signs changes, and is the source of the credentials that they issue.
    pub issuer: Issuer,
    pub id: IssuerId,
    pub order: Order,
    pub people: People,
    late: HashMap<Pseudonym, MemberId>,
    set_aside: HashSet<MemberId>,
    file: File,
    /// Where the next late member goes. A crash may have left part of one there.
    end: u64,
}

impl Map {
    /// Fails unless the file is that of one of the round's issuers.
    pub fn open(round: &Round) -> Result<Self> {
        let mut bytes = Zeroizing::new(Vec::new());
        let read = File::options().read(true).write(true).open(FILE).and_then(|mut file| {
            file.lock()?;
            file.read_to_end(&mut bytes).map(|_| file)
        });
        let file = read.with_context(|| format!("cannot read {FILE}"))?;
        Self::parse(file, &bytes, round).with_context(|| {
            format!(
                "{FILE} does not fit this manifest; if the members have changed, run `parmix propose` again"
            )
        })
    }

    fn parse(file: File, bytes: &[u8], round: &Round) -> Option<Self> {
        let (seed, rest) = bytes.split_first_chunk()?;
        let (&order, rest) = rest.split_first_chunk()?;
        let (&members, rest) = rest.split_first_chunk()?;
        let members =
            Some(u32::from_le_bytes(members)).filter(|&it| it == round.manifest().members)?;
        let (on_roll, late) = rest.split_at_checked(members as usize * PSEUDONYM_LEN)?;
        let (late, torn) = late.as_chunks::<LATE_LEN>();
        let late = late.iter().map(|&[pseudonym @ .., a, b, c, d]| {
            (pseudonym, MemberId(u32::from_le_bytes([a, b, c, d])))
        });
        let key = Issuer::new(seed).key().public();
        let issuers = (0..).map(IssuerId).zip(&round.manifest().issuing.issuers);
        let (id, _) = issuers.into_iter().find(|(_, issuer)| issuer.key == key)?;
        Some(Self {
            issuer: Issuer::at(id, seed),
            id,
            order: Order(order.into()),
            people: People(on_roll.as_chunks().0.to_vec()),
            set_aside: late.clone().map(|(_, slot)| slot).collect(),
            late: late.collect(),
            file,
            end: (bytes.len() - torn.len()) as u64,
        })
    }

    /// The slot of a member who was on the list when the roll was made.
    pub fn on_roll(&self, who: &Pseudonym) -> Option<MemberId> {
        self.people.0.binary_search(who).ok().map(|slot| MemberId(slot as u32))
    }

    /// The slot that was last set aside for a late member. The board may not have agreed.
    pub fn late(&self, who: &Pseudonym) -> Option<MemberId> {
        self.late.get(who).copied()
    }

    pub fn is_set_aside(&self, slot: MemberId) -> bool {
        self.set_aside.contains(&slot)
    }

    /// Notes a late member's slot durably, before the board is asked for it.
    pub fn set_aside(&mut self, who: Pseudonym, slot: MemberId) -> Result<()> {
        let record = [&who[..], &slot.0.to_le_bytes()].concat();
        let written = self.file.write_all_at(&record, self.end).and_then(|()| self.file.sync_all());
        written.context("cannot add to the issuer's secret")?;
        self.end += LATE_LEN as u64;
        self.late.insert(who, slot);
        self.set_aside.insert(slot);
        Ok(())
    }
}
