//! The canonical bytes of a value.

use borsh::BorshSerialize;

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// The one form in which a JSON file is written, and hashed (spec 3.2).
pub(crate) fn canonical_json(value: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = serde_json::to_vec_pretty(value).expect("these files have only string keys");
    bytes.push(b'\n');
    bytes
}
