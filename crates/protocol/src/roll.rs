//! The roll: each member's public key, in order. With two issuers, the second's keys follow the first's.

use std::sync::Arc;

use parmix_crypto::{Digest, MemberId, sign::VerifyingKey};

use crate::{
    IssuerId, Round,
    store::{RollStore, StoreError},
};

const KEY_LEN: usize = 32;

/// The roll that a manifest names. As a file it is the 32-byte keys, concatenated. Clones share them.
#[derive(Clone)]
pub struct Roll {
    store: Arc<dyn RollStore>,
    len: u64,
    members: u32,
}

/// The bytes are not the roll that the manifest names.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not the roll that the manifest names; get roll.bin from the organiser again")]
pub struct WrongRoll;

struct NoKeys;

impl RollStore for NoKeys {
    fn name(&self) -> (Digest, u64) {
        Default::default()
    }

    fn read(&self, _: u64, _: &mut [u8]) -> Result<(), StoreError> {
        Err(StoreError::Closed)
    }
}

impl crate::register::Register {
    /// The length of its roll and of any list of changes, which travel behind its file.
    pub fn attached_bytes(&self) -> u64 {
        let roll = Roll::len_for(self.file().members, self.file().issuing.issuers.len());
        roll + self.change_list().map_or(0, |list| u64::from(list.bytes))
    }
}

impl Roll {
    /// The length of a round's `roll.bin`.
    pub fn file_len(round: &Round) -> u64 {
        Self::len_for(round.manifest().members, round.issuer_count())
    }

    /// Checks `roll.bin` against the manifest. Plain bytes are a store that keeps it in memory.
    pub fn new(round: &Round, store: impl RollStore + 'static) -> Result<Self, WrongRoll> {
        let manifest = round.manifest();
        Self::checked(store, manifest.roll, manifest.members, round.issuer_count())
    }

    /// Checks `roll.bin` against a register.
    pub fn of_register(
        register: &crate::register::Register,
        store: impl RollStore + 'static,
    ) -> Result<Self, WrongRoll> {
        let file = register.file();
        Self::checked(store, file.roll, file.members, file.issuing.issuers.len())
    }

    fn checked(
        store: impl RollStore + 'static,
        digest: Digest,
        members: u32,
        issuers: usize,
    ) -> Result<Self, WrongRoll> {
        let len = Self::len_for(members, issuers);
        if store.name() != (digest, len) {
            return Err(WrongRoll);
        }
        Ok(Self { store: Arc::new(store), len, members })
    }

    /// The length of the file for so many members and issuers.
    pub fn len_for(members: u32, issuers: usize) -> u64 {
        KEY_LEN as u64 * u64::from(members) * issuers as u64
    }

    /// The same roll with no memory behind it. Every read of it fails.
    #[must_use]
    pub fn without_keys(&self) -> Self {
        Self { store: Arc::new(NoKeys), ..*self }
    }

    /// The key that an issuer gave a member at first, if the roll has that member.
    pub fn key(
        &self,
        issuer: IssuerId,
        member: MemberId,
    ) -> Result<Option<VerifyingKey>, StoreError> {
        let Some(offset) = self.offset(issuer, member) else { return Ok(None) };
        let mut key = [0; KEY_LEN];
        self.store.read(offset, &mut key)?;
        Ok(Some(VerifyingKey(key)))
    }

    /// Asks for all these members' keys at once. A disk finds many together several times as fast as one after another.
    pub fn prefetch(&self, members: impl IntoIterator<Item = MemberId>) {
        for member in members {
            for offset in (0..).map_while(|issuer| self.offset(IssuerId(issuer), member)) {
                self.store.prefetch(offset);
            }
        }
    }

    fn offset(&self, issuer: IssuerId, member: MemberId) -> Option<u64> {
        let position = u64::from(issuer.0) * u64::from(self.members) + u64::from(member.0);
        let offset = position * KEY_LEN as u64;
        (member.0 < self.members && offset < self.len).then_some(offset)
    }

    /// Whether its store still works. One that has failed once fails every read from then on.
    pub fn is_readable(&self) -> bool {
        self.key(IssuerId(0), MemberId(0)).is_ok()
    }

    /// The length of each piece of the file but the last.
    pub const PIECE_BYTES: u64 = 1 << 18;

    /// One piece of the file, by its number from 0.
    pub fn piece(&self, number: u64) -> Result<Vec<u8>, StoreError> {
        let offset = number.saturating_mul(Self::PIECE_BYTES).min(self.len);
        let mut piece = vec![0; Self::PIECE_BYTES.min(self.len - offset) as usize];
        self.store.read(offset, &mut piece)?;
        Ok(piece)
    }

    /// The file's content, a piece at a time.
    pub fn pieces(&self) -> impl Iterator<Item = Result<Vec<u8>, StoreError>> + use<> {
        let roll = self.clone();
        (0..self.len.div_ceil(Self::PIECE_BYTES)).map(move |number| roll.piece(number))
    }

    /// The file's whole content, in memory.
    pub fn to_bytes(&self) -> Result<Vec<u8>, StoreError> {
        let mut bytes = vec![0; self.len as usize];
        self.store.read(0, &mut bytes)?;
        Ok(bytes)
    }
}
