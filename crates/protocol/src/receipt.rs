//! Proof that an entry is final on the board: a member's receipt, or the certificate of the key.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parmix_crypto::{PublicKey, RoundId};

use crate::{
    Entry, Round, Statement, Submission,
    chain::{Block, ChainError, Finality, Inclusion, Tree},
    encode::encode,
    register::{Register, SignedAct},
};

/// An entry with the quorum's certificate and its inclusion proof.
///
/// A block holds only entries that are valid where they stand, so an included submission is an input,
/// and an included key is the round's key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The entry's bytes.
    pub entry: Vec<u8>,
    /// Where it stands, and why that is final.
    pub inclusion: Inclusion,
}

/// Why a receipt proves nothing.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ReceiptError {
    #[error("this is not a receipt, or it is damaged")]
    Malformed,
    #[error("the board of this round did not certify it: {0}")]
    Uncertified(#[from] ChainError),
    #[error("it certifies another kind of entry")]
    WrongKind,
}

impl Receipt {
    /// The receipt for entry `index` of `block`, if it has one. `tree` is [`Block::tree`], which many
    /// receipts can share.
    pub fn new(block: &Block, tree: &Tree, index: u32, finality: Finality) -> Option<Self> {
        let entry = block.entries().get(index as usize)?.to_vec();
        let inclusion =
            Inclusion { header: *block.header(), index, path: tree.path(index), finality };
        Some(Self { entry, inclusion })
    }

    /// Reads a receipt, without checking it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ReceiptError> {
        borsh::from_slice(bytes).map_err(|_| ReceiptError::Malformed)
    }

    /// The form in which it is sent and saved.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    /// Checks it offline, and returns the submission that it proves to be an input.
    pub fn submission(&self, round: &Round) -> Result<Submission, ReceiptError> {
        match self.certified(round)? {
            Entry::Submission(submission) => Ok(submission),
            _ => Err(ReceiptError::WrongKind),
        }
    }

    /// Checks it offline, and returns the encryption key that it proves to be the round's.
    pub fn key(&self, round: &Round) -> Result<PublicKey, ReceiptError> {
        if let Entry::Statement(signed) = self.certified(round)?
            && let Statement::Key(key) = signed.body
        {
            return PublicKey::from_bytes(&key).map_err(|_| ReceiptError::Malformed);
        }
        Err(ReceiptError::WrongKind)
    }

    /// Checks it offline, and returns the act that it proves to be in the register's chain.
    pub fn act(&self, register: &Register) -> Result<SignedAct, ReceiptError> {
        self.inclusion.verify(register.chain_committee(), &self.entry)?;
        SignedAct::parse(&self.entry).map_err(|_| ReceiptError::WrongKind)
    }

    /// Checks offline that it is the opening of `round`, and returns the stage which that began.
    pub fn opening(&self, register: &Register, round: RoundId) -> Result<u32, ReceiptError> {
        self.inclusion.verify(&register.committee().of_chain(round.0), &self.entry)?;
        Entry::stage_of_opening(&self.entry).ok_or(ReceiptError::WrongKind)
    }

    fn certified(&self, round: &Round) -> Result<Entry, ReceiptError> {
        self.inclusion.verify(round.committee(), &self.entry)?;
        Entry::parse(round, Bytes::copy_from_slice(&self.entry))
            .map_err(|_| ReceiptError::Malformed)
    }
}
