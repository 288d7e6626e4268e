//! `issuer.secret`: the issuer's key, and the map from people to their slots on the roll.
//!
//! The board shows which slots were used, and must not show which people those are. So the roll is in the order
//! of *pseudonyms*, which are members' ids hashed with a secret. The file is
//!
//! `seed ‖ order secret ‖ u32(members) ‖ each pseudonym, ascending ‖ for each late member: pseudonym ‖ u32(slot)`
//!
//! It is only ever appended to, so that no old copy is left on the disk for `parmix issuer retire` to miss.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io::Read,
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::{Context, Result};
use parmix_client::Issuer;
use parmix_crypto::{Digest, MemberId};
use parmix_protocol::{IssuerId, Round};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::list::List;
use crate::files;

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

    /// The list's pseudonyms, in the order of the roll.
    pub fn sort(&self, list: &List) -> Vec<Pseudonym> {
        let mut all: Vec<_> = list.members().par_iter().map(|it| self.pseudonym(&it.id)).collect();
        all.par_sort_unstable();
        all
    }
}

/// The file, read and locked: one command at a time may use it.
pub struct Map {
    /// Signs changes, and is the source of the credentials that they issue.
    pub issuer: Issuer,
    pub id: IssuerId,
    pub order: Order,
    on_roll: Vec<Pseudonym>,
    late: HashMap<Pseudonym, MemberId>,
    set_aside: HashSet<MemberId>,
    file: File,
    /// Where the next late member goes. A crash may have left part of one there.
    end: u64,
}

impl Map {
    pub fn create(
        path: &Path,
        seed: &[u8; 32],
        order: &Order,
        on_roll: &[Pseudonym],
    ) -> Result<()> {
        let members = u32::try_from(on_roll.len())?.to_le_bytes();
        let parts = [seed.as_slice(), order.0.as_slice(), &members, on_roll.as_flattened()];
        files::create_secret(path, &Zeroizing::new(parts.concat()))
    }

    /// Fails unless the file is that of one of the round's issuers.
    pub fn open(path: &Path, round: &Round) -> Result<Self> {
        let (name, mut bytes) = (path.display(), Zeroizing::new(Vec::new()));
        let read = File::options().read(true).write(true).open(path).and_then(|mut file| {
            file.lock()?;
            file.read_to_end(&mut bytes).map(|_| file)
        });
        let file = read.with_context(|| format!("cannot read {name}"))?;
        Self::parse(file, &bytes, round).with_context(|| {
            format!(
                "{name} is not that of an issuer in this manifest; use the one that made its roll"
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
            on_roll: on_roll.as_chunks().0.to_vec(),
            set_aside: late.clone().map(|(_, slot)| slot).collect(),
            late: late.collect(),
            file,
            end: (bytes.len() - torn.len()) as u64,
        })
    }

    /// The slot of a member who was on the list when the roll was made.
    pub fn on_roll(&self, who: &Pseudonym) -> Option<MemberId> {
        self.on_roll.binary_search(who).ok().map(|slot| MemberId(slot as u32))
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
