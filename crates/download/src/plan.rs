//! What the downloader needs to know of anything that it downloads.

use std::ops::Range;

use bytes::Bytes;
use parmix_record::{
    Page,
    index::{Tile, Tree},
};

use crate::NodeError;

/// The most pieces of one download that are under way, or checked and not yet taken.
pub(crate) const PIECES_AHEAD: usize = 16;

/// How a source lays out a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A node, or a cache in front of one.
    Node,
    /// A web server with a copy of the record's folder.
    Mirror,
}

/// One HTTP request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Get {
    /// What follows the source's address. It begins with a slash.
    pub path: String,
    /// The bytes to ask for, unless it is the whole file.
    pub range: Option<Range<u64>>,
    /// A longer answer is false, and must not be read to its end.
    pub limit: u64,
}

/// Something that has been checked.
pub enum Piece {
    /// The tree of a long file. It comes before any of the file's bytes.
    Tree(Tree),
    /// Bytes of a file and their offset, in any order.
    Bytes(u64, Bytes),
    /// The next blocks of the board.
    Page(Page),
}

/// Something to download: a [`File`](crate::File), a [`Small`](crate::Small) file or the [`Board`](crate::Board).
pub struct Want(pub(crate) Box<dyn Plan + Send>);

/// Cuts one download into pieces, and checks them. It knows nothing of who is asked.
pub(crate) trait Plan {
    /// The pieces to get now, the most urgent first. One stays listed until it is no longer needed.
    fn needs(&self) -> Vec<Need>;

    /// How to ask a source for a piece. `is_retry` if that source has failed since any piece came.
    fn ask(&self, key: u64, kind: Kind, is_retry: bool) -> Ask;

    /// Checks an answer, and keeps what is new in it.
    fn take(&mut self, key: u64, ask: &Ask, bytes: Bytes, now_ms: u64) -> Result<Taken, NodeError>;

    /// Hears that a request gave nothing. Returns true if the piece was a guess, and may not exist.
    fn withdraw(&mut self, _key: u64) -> bool {
        false
    }

    /// Hands over what has been checked.
    fn next(&mut self) -> Option<Piece>;
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Need {
    pub key: u64,
    /// About how long it is.
    pub len: u64,
    pub not_before_ms: u64,
    /// Whether all else waits for it, so that it must not wait for a busy source.
    pub is_urgent: bool,
    /// Whether it asks for news, of which there is most often none.
    pub is_poll: bool,
}

/// A request, with what it takes to read the answer.
pub(crate) struct Ask {
    pub get: Get,
    pub step: Step,
}

pub(crate) enum Step {
    /// The answer is the piece.
    Only,
    /// The answer is a mirror's tile.
    Tile,
    /// The answer is the part of a mirror's log that this tile points to.
    Log(Box<Tile>),
}

pub(crate) enum Taken {
    /// A true answer with so many new bytes.
    New(u64),
    /// A true answer with nothing new.
    Nothing,
    /// The same source must be asked this next.
    Then(Ask),
}

impl Ask {
    pub fn whole(path: String, limit: u64) -> Self {
        Self { get: Get { path, range: None, limit }, step: Step::Only }
    }

    pub fn range(path: String, range: Range<u64>) -> Self {
        let limit = range.end - range.start;
        Self { get: Get { path, range: Some(range), limit }, step: Step::Only }
    }
}
