//! An entry's address on the board.

/// Where an entry stands on the board.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// Its block.
    pub height: u64,
    /// Its position in the block.
    pub index: u32,
}
