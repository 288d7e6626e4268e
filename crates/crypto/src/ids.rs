//! The names that proofs are bound to. Every number counts from 0.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Digest;

macro_rules! name {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl std::str::FromStr for $name {
            type Err = <$inner as std::str::FromStr>::Err;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        name!($(#[$doc])* $name($inner));

        impl $name {
            /// The number as a position in a list.
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }
    };
}

/// Defines a public value of fixed size that text and JSON show in hexadecimal.
macro_rules! public_bytes {
    ($(#[$doc:meta])* $name:ident([u8; $len:literal])) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(value_type = String))]
        pub struct $name(#[serde(with = "hex")] pub [u8; $len]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}({self:.12})", stringify!($name))
            }
        }
    };
}
pub(crate) use public_bytes;

name! {
    /// The hash of a round's manifest. It enters every signature and every transcript.
    RoundId(Digest)
}
number! {
    /// A mix server, by its position in the manifest.
    ServerId(u16)
}
number! {
    /// One of the batches that are mixed side by side. A remix uses new numbers.
    BatchId(u32)
}
number! {
    /// One of the 2(T+1) shuffles that a batch goes through.
    Step(u16)
}
number! {
    /// A member, by their position on the roll.
    MemberId(u32)
}
