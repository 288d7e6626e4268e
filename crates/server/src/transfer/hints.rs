//! Fetching a blob's [hints](parmix_crypto::hints) from its author, and reading them for a peer or an auditor.
//!
//! They double a blob's bytes, so they follow only a blob that came much faster than this node could shuffle it. If hints
//! fill the link, blobs slow down, and no more are asked for. No job waits for them.

use std::{io, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, future::join_all, stream};
use parmix_crypto::{
    Digest,
    hints::{HintStore, MIN_BYTES},
};
use parmix_protocol::Blob;
use tokio::task::spawn_blocking;

use crate::disk::Files;

/// The blobs whose hints are on their way at once.
pub(super) const BLOBS_AT_ONCE: usize = 4;
/// One connection cannot fill a fast link over a long round trip.
const REQUESTS_PER_BLOB: usize = 3;
/// After a slower transfer, the link has no room for hints however slow the cores are.
const SLOWEST_TRANSFER: Duration = Duration::from_millis(500);
/// Hints that take longer come too late, and a peer that stalls must not keep others' hints out.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);
const CHUNK_BYTES: usize = 256 << 10;

/// Whether to ask for the hints of a blob that came in `transfer`, on cores that shuffle `shuffle_rate` bytes a second.
///
/// For each batch that a server shuffles it fetches four, which with hints are eight, and all its work takes as long as
/// three shuffles.
pub(super) fn are_worth_fetching(blob: Blob, transfer: Duration, shuffle_rate: u64) -> bool {
    let shuffle = Duration::from_millis(blob.len * 1000 / shuffle_rate.max(1));
    blob.len >= MIN_BYTES as u64 && transfer <= SLOWEST_TRANSFER.min(shuffle * 3 / 8)
}

/// Stores whatever comes of the answers to `ask`, and tells `count` of the bytes.
pub(super) async fn fetch(
    files: &Arc<Files>,
    blob: Blob,
    ask: impl Fn(&Range<usize>) -> reqwest::RequestBuilder,
    count: impl Fn(usize),
) {
    let len = blob.len as usize;
    let fetch_range = async |mut left: Range<usize>| {
        let mut response = ask(&left).send().await.ok()?.error_for_status().ok()?;
        files.hint_file().reserve(blob.digest, len);
        while !left.is_empty() && files.hint_file().has(blob.digest) {
            let mut hints = Vec::with_capacity(2 * CHUNK_BYTES);
            while hints.len() < CHUNK_BYTES.min(left.len()) {
                hints.extend_from_slice(&response.chunk().await.ok()??);
            }
            count(hints.len());
            let (files, offset) = (files.clone(), left.start);
            left.start += hints.len();
            spawn_blocking(move || files.hint_file().write(blob.digest, offset, &hints))
                .await
                .ok()?;
        }
        // The connection can be used again only once its answer is over.
        response.chunk().await.ok()
    };
    let ranges = ranges(0..len, len.div_ceil(REQUESTS_PER_BLOB));
    join_all(ranges.map(fetch_range)).await;
}

/// These bytes of a blob's hints. The stream fails if they are overwritten meanwhile.
pub(crate) fn read(
    files: Arc<Files>,
    blob: Digest,
    range: Range<usize>,
) -> impl Stream<Item = io::Result<Bytes>> {
    stream::iter(ranges(range, CHUNK_BYTES)).then(move |chunk| {
        let files = files.clone();
        let read = move || {
            let mut hints = vec![0; chunk.len()];
            files.hint_file().read(blob, chunk.start, &mut hints).then(|| hints.into())
        };
        async { spawn_blocking(read).await?.ok_or(io::ErrorKind::NotFound.into()) }
    })
}

fn ranges(all: Range<usize>, len: usize) -> impl Iterator<Item = Range<usize>> {
    all.clone().step_by(len).map(move |start| start..all.end.min(start + len))
}

#[test]
fn hints_follow_only_a_long_blob_that_came_faster_than_it_could_be_shuffled() {
    let are_asked = |len, transfer_ms, shuffle_rate| {
        let blob = Blob { digest: Digest::default(), len };
        are_worth_fetching(blob, Duration::from_millis(transfer_ms), shuffle_rate)
    };
    assert!(are_asked(25_000_000, 200, 30_000_000));
    assert!(!are_asked(25_000_000, 200, 80_000_000), "the cores are faster than the link");
    assert!(!are_asked(25_000_000, 2000, 3_000_000), "100 Mbit/s");
    assert!(!are_asked(960_000, 1, 3_000_000), "a meeting");
}
