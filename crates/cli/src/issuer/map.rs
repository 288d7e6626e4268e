//! `issuer.secret`: the issuer's key, and the map from people to their slots on the roll.
//!
//! The board shows which slots were used, and must not show which people those are. So within each constituency
//! the roll is in the order of *pseudonyms*, which are members' ids hashed with a secret. The file is
//!
//! `seed ‖ order secret ‖ People, in borsh ‖ for each late member: pseudonym ‖ u32(slot)`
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
use borsh::{BorshDeserialize, BorshSerialize};
use parmix_client::Issuer;
use parmix_crypto::{Digest, MemberId};
use parmix_protocol::{IssuerId, Round, constituency::ConstituencyId, manifest::IssuerInfo};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::list::List;
use crate::{
    files,
    plan::{Part, Plan, RollSummary},
};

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

    pub fn sort(&self, list: &List, plan: &Plan) -> Result<People> {
        let members = list.members();
        u32::try_from(members.len()).context("the list is too long")?;
        let mut people =
            People { parts: Vec::new(), pseudonyms: Vec::with_capacity(members.len()) };
        for (name, rows) in list.by_constituency(plan.constituency_column.as_deref())? {
            let ids = rows.par_iter().filter_map(|&row| members.get(row));
            let mut own: Vec<_> = ids.map(|member| self.pseudonym(&member.id)).collect();
            own.par_sort_unstable();
            people.parts.push(Part { name, members: own.len() as u32 });
            people.pseudonyms.extend(own);
        }
        Ok(people)
    }
}

/// Who is on the roll, and in which constituency.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct People {
    parts: Vec<Part>,
    /// In the order of the roll: through the parts, and ascending within each.
    pseudonyms: Vec<Pseudonym>,
}

impl People {
    pub fn digest(&self) -> Result<Digest> {
        Ok(Digest::of(&borsh::to_vec(self)?))
    }

    pub fn summary(&self, issuers: Vec<IssuerInfo>) -> Result<RollSummary> {
        Ok(RollSummary { issuers, parts: self.parts.clone(), people: self.digest()? })
    }

    /// The constituency that the members' list calls `name`.
    pub fn constituency(&self, name: &str) -> Option<ConstituencyId> {
        let position = self.parts.iter().position(|part| part.name == name.trim())?;
        Some(ConstituencyId(position.try_into().ok()?))
    }

    /// The slot of a member who was in this constituency when the roll was made.
    pub fn slot_in(&self, round: &Round, id: ConstituencyId, who: &Pseudonym) -> Option<MemberId> {
        let slots = round.constituencies().slots(id);
        let own = self.pseudonyms.get(slots.start as usize..slots.end as usize)?;
        own.binary_search(who).ok().map(|place| MemberId(slots.start + place as u32))
    }

    /// The slot of a member who was on the list when the roll was made.
    pub fn slot(&self, round: &Round, who: &Pseudonym) -> Option<MemberId> {
        round.constituencies().iter().find_map(|(id, _)| self.slot_in(round, id, who))
    }

    /// An organiser who moved a border in the manifest could leave a member in a constituency of its own voters.
    fn are_divided_as_in(&self, round: &Round) -> bool {
        let listed = round.constituencies().iter().map(|(_, constituency)| constituency.members);
        listed.eq(self.parts.iter().map(|part| part.members))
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
    let (path, people) = (Path::new(FILE), borsh::to_vec(people)?);
    let parts = [seed.as_slice(), order.0.as_slice(), &people];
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
                "{FILE} does not fit this manifest; they have other issuers, members or constituencies"
            )
        })
    }

    fn parse(file: File, bytes: &[u8], round: &Round) -> Option<Self> {
        let (seed, rest) = bytes.split_first_chunk()?;
        let (&order, mut late) = rest.split_first_chunk()?;
        let people =
            People::deserialize(&mut late).ok().filter(|it| it.are_divided_as_in(round))?;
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
            people,
            set_aside: late.clone().map(|(_, slot)| slot).collect(),
            late: late.collect(),
            file,
            end: (bytes.len() - torn.len()) as u64,
        })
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
