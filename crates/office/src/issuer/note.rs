//! What a write's token on the board tells a copy of the desk that lacks the write.
//!
//! A token is a nonce of 4 bytes, and 12 that only this issuer can read:
//!
//! | bytes | hold |
//! |---|---|
//! | 2 | zeros. Earlier releases drew the whole token at random |
//! | 1 | the kind of [`Note`] |
//! | 5 | a hash of the member's id |
//! | 4 | a hash of the new address, or of the list |

use anyhow::Result;
use icu_normalizer::ComposingNormalizerBorrowed;
use parmix_client::Issuer;
use parmix_crypto::Digest;
use serde::{Deserialize, Serialize};

use super::record::{Columns, Record};

pub type Token = [u8; 16];
/// Stands for a member's normalised id.
pub type Tag = [u8; 5];
pub type Hash = [u8; 4];

/// The part of a row that says where a code goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Channel {
    Mailbox,
    Post,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    /// The write changed no address.
    Nothing,
    /// It gave this member an address with this hash.
    Address { member: Tag, channel: Channel, value: Hash },
    /// It imported the file with this hash, which changed too many addresses to name.
    List(Hash),
    /// It may have changed anybody's address.
    Unknown,
}

impl Channel {
    pub const BOTH: [Self; 2] = [Self::Mailbox, Self::Post];

    pub fn columns(self, columns: &Columns) -> &[usize] {
        match self {
            Self::Mailbox => columns.mailbox.as_slice(),
            Self::Post => &columns.postal,
        }
    }

    pub fn differs(self, columns: &Columns, one: &Record, other: &Record) -> bool {
        self.columns(columns).iter().any(|&column| one.cell(column) != other.cell(column))
    }

    /// The hash of this address in a record.
    pub fn value(self, columns: &Columns, record: &Record) -> Hash {
        let cells = self.columns(columns).iter().map(|&column| record.cell(column));
        let text = Vec::from_iter(cells.filter(|cell| !cell.is_empty())).join("\0");
        hash(ComposingNormalizerBorrowed::new_nfc().normalize(&text).as_bytes())
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Mailbox => "mailbox",
            Self::Post => "postal address",
        }
    }
}

pub fn hash<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let mut short = [0; N];
    blake3::Hasher::new().update(bytes).finalize_xof().fill(&mut short);
    short
}

impl Note {
    /// A new token that says this.
    pub fn token(self, issuer: &Issuer) -> Result<Token> {
        let (kind, [a, b, c, d, e], [f, g, h, i]) = match self {
            Self::Nothing => (0, Tag::default(), Hash::default()),
            Self::Address { member, channel: Channel::Mailbox, value } => (1, member, value),
            Self::Address { member, channel: Channel::Post, value } => (2, member, value),
            Self::List(list) => (3, Tag::default(), list),
            Self::Unknown => (4, Tag::default(), Hash::default()),
        };
        let [w, x, y, z] = getrandom::u32()?.to_le_bytes();
        Ok(masked([w, x, y, z, 0, 0, kind, a, b, c, d, e, f, g, h, i], issuer))
    }

    pub fn of(token: Token, issuer: &Issuer) -> Self {
        let [_, _, _, _, 0, 0, kind, a, b, c, d, e, value @ ..] = masked(token, issuer) else {
            return Self::Unknown;
        };
        let member = [a, b, c, d, e];
        match kind {
            0 if (member, value) == Default::default() => Self::Nothing,
            1 => Self::Address { member, channel: Channel::Mailbox, value },
            2 => Self::Address { member, channel: Channel::Post, value },
            3 => Self::List(value),
            _ => Self::Unknown,
        }
    }
}

/// Hides all but the nonce, or shows it again.
fn masked(mut token: Token, issuer: &Issuer) -> Token {
    let (nonce, rest) = token.split_at_mut(4);
    let Digest(mask) = issuer.mask(nonce);
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    token
}

#[test]
fn only_its_issuer_reads_a_token() {
    let (issuer, other) = (Issuer::new(&[1; 32]), Issuer::new(&[2; 32]));
    let address = |channel| Note::Address { member: hash(b"7"), channel, value: hash(b"x") };
    let addresses = Channel::BOTH.map(address);
    for note in addresses.into_iter().chain([Note::Nothing, Note::List([1; 4]), Note::Unknown]) {
        let [token, again] = [(); 2].map(|()| note.token(&issuer).unwrap());
        assert_eq!(Note::of(token, &issuer), note);
        assert_eq!(Note::of(token, &other), Note::Unknown);
        assert_ne!(token[4..], again[4..]);
    }
}
