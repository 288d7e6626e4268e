//! The folder `index`, with which a record on any web server can be read in pieces that prove themselves (spec 4.1).
//!
//! | file | content |
//! |---|---|
//! | `board.<k>` | a [`Tile`] of the board |
//! | `<digest>` | the [`Tree`] of the roll or of a blob, if that is long enough to have one |
//! | `tip.json` | where the record ends, and after how many remixes |
//! | `signatures.json` | T+1 servers' signatures on `result.json` |
//!
//! It is no part of the record. Its readers check all that they take from it, and no verifier reads it.

mod tile;
mod tree;

use parmix_crypto::Digest;
use parmix_protocol::Progress;
pub use tile::{TILE_BLOCKS, Tile, Tiler};
pub use tree::{PIECE_BYTES, Tree};

/// The folder's name.
pub const INDEX: &str = "index";
/// The path of the file that says where the record ends.
pub const TIP: &str = "index/tip.json";
/// The path of the signatures on the result.
pub const SIGNATURES: &str = "index/signatures.json";

/// The path of a tile.
pub fn tile_name(number: u64) -> String {
    format!("{INDEX}/board.{number}")
}

/// The path of a file's tree.
pub fn tree_name(digest: Digest) -> String {
    format!("{INDEX}/{digest}")
}

/// The content of [`TIP`], for the record that ends with `progress`.
pub fn tip(progress: &Progress) -> Vec<u8> {
    let tip = serde_json::json!({
        "remixes": progress.mix().map_or(0, |mix| mix.remixes().len()),
        "end_height": progress.end_height(),
        "answers_height": progress.answers().and_then(|answers| answers.end_height()),
    });
    tip.to_string().into_bytes()
}

/// Whether an index can have a file with this path. Nothing that a person would open can hide there.
pub(crate) fn is_own(path: &str) -> bool {
    let Some(name) = path.strip_prefix("index/") else { return false };
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    let is_digest =
        name.len() == 64 && name.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
    [TIP, SIGNATURES].contains(&path)
        || is_digest
        || name.strip_prefix("board.").is_some_and(is_number)
}
