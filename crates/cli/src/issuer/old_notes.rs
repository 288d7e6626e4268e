//! The notes with which parmix 0.3.0 carried changes from a round to its correction. They are read so that its
//! `issuer.secret` opens, and are never written.

#![allow(dead_code, reason = "the fields give the notes their lengths")]

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{Digest, MemberId, RoundId};

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Event {
    Asked {
        round: RoundId,
        run: Digest,
        column: String,
        id: Vec<u8>,
        slot: Option<MemberId>,
        change: Change,
    },
    Answered(Digest, Vec<u8>, bool),
    Copied(RoundId, Vec<u8>, [u8; 32]),
    Adding(Digest),
    Matched(RoundId),
    Namesakes(RoundId, [Vec<u8>; 2]),
    Partner([u8; 32]),
    MarkedByOther(Digest, [u8; 32], [u8; 16]),
    Strange(RoundId, Vec<u8>),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Change {
    Revoke(String),
    Add(String),
    Paper,
    Drop,
    DropPaper,
}
