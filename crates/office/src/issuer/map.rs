//! The files from which a [`Desk`] is made. No command of the help desk writes to them, so any copy will do.
//!
//! | file | holds |
//! |---|---|
//! | `issuer.secret` | the seed that signs changes and gives new codes |
//! | `pseudonyms.secret` | the key under which ids are hashed. Without it nothing on the board leads to a person |
//! | `roll.map` | the roll's digest, and each hashed id's slot |

use std::{fs::File, io};

use anyhow::{Context, Result, ensure};
use parmix_client::Issuer;
use parmix_crypto::{Digest, RoundId};
use parmix_desk::{Desk, People, PseudonymKey};
use parmix_protocol::{
    IssuerId,
    constituency::ConstituencyId,
    manifest::Issuing,
    register::{Register, Seats},
};
use zeroize::Zeroizing;

use super::{
    long_file::{Draft, SECRET},
    people_file,
};
use crate::{Folder, files, names};

pub const FILE: &str = files::ISSUER_SECRET;
pub const KEY_FILE: &str = "pseudonyms.secret";
pub const PEOPLE_FILE: &str = "roll.map";

/// The desk of the issuer whose folder this is.
pub struct Map(pub Desk);

/// What a register, or a manifest of version 3, says of its roll.
pub struct Published<'a> {
    pub line: RoundId,
    pub roll: Digest,
    pub issuing: &'a Issuing,
    pub seats: Vec<Seats>,
}

impl Map {
    /// Fails unless the folder is that of one of the register's issuers, and knows its very roll.
    pub fn open(folder: &Folder, register: &Register) -> Result<Self> {
        let file = register.file();
        let whole = Seats { members: file.members, late_members: file.issuing.late_members };
        let seats =
            if file.constituencies.is_empty() { vec![whole] } else { file.constituencies.clone() };
        let published = Published {
            line: register.line().as_round(),
            roll: file.roll,
            issuing: &file.issuing,
            seats,
        };
        let key = PseudonymKey(*read_secret(folder, KEY_FILE)?);
        let (roll, people) = read_people(folder, &key)?;
        Self::fitted(&published, &*read_secret(folder, FILE)?, roll, key, people)
    }

    /// None until a roll has been proposed from this folder, and if the desk's files cannot be used.
    pub fn of_folder(folder: &Folder) -> Option<Self> {
        Self::open(folder, &folder.register().ok()?).ok()
    }

    /// Whether the roll was made with this normalised id.
    pub fn has(&self, id: &[u8]) -> bool {
        matches!(self.0.people().slot(self.0.key(), id), Ok(Some(_)))
    }

    pub fn fitted(
        published: &Published<'_>,
        seed: &[u8; 32],
        roll: Digest,
        key: PseudonymKey,
        people: People,
    ) -> Result<Self> {
        let own_key = Issuer::new(seed).key().public();
        let position = published.issuing.issuers.iter().position(|issuer| issuer.key == own_key);
        // An organiser who moved a border could leave a member in a constituency of its own voters.
        let sizes = published.seats.iter().map(|seats| seats.members);
        let fits =
            roll == published.roll && sizes.eq(people.parts().iter().map(|&(_, members)| members));
        let position = position.filter(|_| fits).with_context(|| {
            format!(
                "{FILE} does not fit this register; they have other issuers, members or constituencies. If this is the \
                 right folder, someone has changed your keys: send no letters, and tell the bodies"
            )
        })?;
        let late = published.seats.iter().map(|seats| seats.late_members);
        Ok(Self(Desk::new(
            Issuer::at(IssuerId(position as u8), seed),
            key,
            people,
            published.line,
            late,
        )))
    }

    pub fn id(&self) -> IssuerId {
        self.0.issuer().id()
    }

    /// The constituency that the members' list calls `name`.
    pub fn constituency(&self, name: &str) -> Option<ConstituencyId> {
        let listed = self.0.people().parts().iter().map(|(name, _)| name.as_str());
        Some(ConstituencyId(names::find(listed, name)?.try_into().ok()?))
    }
}

/// The map of the folder's register, held open. A changed list makes another, and if that is not proposed after all, the
/// desks go on with this one.
pub struct InUse(Option<File>);

impl InUse {
    pub fn keep(folder: &Folder) -> Result<Self> {
        let path = folder.path(PEOPLE_FILE);
        let file = Self::fits(folder).then(|| File::open(&path)).transpose();
        file.map(Self).with_context(|| files::cannot_read(&path))
    }

    /// Puts it back, unless the folder's map fits its register.
    pub fn restore(&mut self, folder: &Folder) -> Result<()> {
        let Some(mut kept) = self.0.take().filter(|_| !Self::fits(folder)) else { return Ok(()) };
        Draft::write(folder, PEOPLE_FILE, SECRET, |out| Ok(io::copy(&mut kept, out).map(drop)?))?
            .publish()
    }

    fn fits(folder: &Folder) -> bool {
        Map::of_folder(folder).is_some()
    }
}

/// The first 32 bytes of a file. In the files of parmix 0.3.0, more follows.
pub fn read_secret(folder: &Folder, name: &str) -> Result<Zeroizing<[u8; 32]>> {
    let bytes = Zeroizing::new(folder.read(name)?);
    let secret = bytes
        .first_chunk()
        .with_context(|| format!("{name} is damaged; put back any backup of it"))?;
    ensure!(*secret != [0; 32], "`parmix forget` has begun to destroy {name}; run that again");
    Ok(Zeroizing::new(*secret))
}

/// The issuer's seed, which is drawn if the folder has none.
pub fn seed(folder: &Folder) -> Result<Zeroizing<[u8; 32]>> {
    if !folder.has(FILE)? {
        files::create_secret(&folder.path(FILE), files::random_seed()?.as_slice())?;
    }
    read_secret(folder, FILE)
}

/// The first issuer's key for pseudonyms, which is drawn if the folder has none.
pub fn key(folder: &Folder) -> Result<PseudonymKey> {
    if !folder.has(KEY_FILE)? {
        // A new key would give every member another slot.
        ensure!(!folder.has(PEOPLE_FILE)?, "{KEY_FILE} is missing; put back any backup of it");
        // Parmix 0.3.0 kept the key after the seed.
        let (old, drawn) = (Zeroizing::new(folder.read(FILE)?), files::random_seed()?);
        files::create_secret(&folder.path(KEY_FILE), old.get(32..64).unwrap_or(drawn.as_slice()))?;
    }
    Ok(PseudonymKey(*read_secret(folder, KEY_FILE)?))
}

/// Gives the second issuer the first's key. It changes only if the first has begun again in a new folder.
pub fn adopt_key(folder: &Folder, key: &PseudonymKey) -> Result<()> {
    if read_secret(folder, KEY_FILE).is_ok_and(|kept| *kept == key.0) {
        return Ok(());
    }
    files::destroy(&folder.path(KEY_FILE))?;
    files::create_secret(&folder.path(KEY_FILE), &key.0)
}

fn read_people(folder: &Folder, key: &PseudonymKey) -> Result<(Digest, People)> {
    people_file::open(&folder.path(PEOPLE_FILE), key)?.with_context(|| {
        format!("{PEOPLE_FILE} or {KEY_FILE} is damaged, or is another roll's; put back any backup of both")
    })
}
