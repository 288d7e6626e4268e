//! A dishonest node, made from an honest one and an [`Outlet`].

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use bytes::Bytes;
use parmix_protocol::chain::{Block, NodeId};
use rand::{Rng, RngExt};

use crate::{counter, lab::Outlet};

/// Each time that it leads, it shows a second block to a different subset of the nodes, or says nothing.
#[derive(Default)]
pub struct Liar {
    pub silent: AtomicBool,
    /// While set, it sends nothing in the views that it leads.
    pub wasteful: AtomicBool,
    /// While set, it votes for blocks, and for none to become final.
    pub withholds_finality: AtomicBool,
    no_rivals: bool,
}

impl Liar {
    /// One that shows no rival blocks, and so is honest until a flag is set.
    pub fn truthful() -> Self {
        Self { no_rivals: true, ..Self::default() }
    }
}

impl Outlet for Liar {
    fn reaches(&self, _: NodeId) -> bool {
        !self.silent.load(SeqCst)
    }

    fn wastes_its_view(&self) -> bool {
        self.wasteful.load(SeqCst)
    }

    fn withholds_finality(&self) -> bool {
        self.withholds_finality.load(SeqCst)
    }

    fn shows(&self, peer: NodeId, block: &Arc<Block>) -> Arc<Block> {
        let (header, [share, kind, ..]) = (block.header(), block.digest().0);
        if self.no_rivals || peer.0 > u16::from(share % 12) {
            return block.clone();
        }
        let (mut height, mut entries) = (header.height, block.entries().to_vec());
        match kind % 4 {
            0 => entries.push(counter::entry(u64::MAX)),
            1 => height += 1,
            _ => entries.truncate(entries.len() / 2),
        }
        Arc::new(
            Block::new(height, header.parent, header.time_ms - 1, entries).in_view(header.view),
        )
    }
}

/// `bytes` cut short, padded, or with one place changed.
pub fn garble(bytes: &[u8], rng: &mut impl Rng) -> Bytes {
    let mut bytes = bytes.to_vec();
    let reach = if rng.random() { bytes.len() } else { bytes.len().min(48) };
    let at = rng.random_range(0..reach);
    match rng.random_range(0..4) {
        0 => bytes.truncate(at),
        1 => bytes.extend((0..at).map(|_| rng.random::<u8>())),
        2 => bytes[at..].iter_mut().take(8).for_each(|byte| *byte = 0xff),
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
    bytes.into()
}
