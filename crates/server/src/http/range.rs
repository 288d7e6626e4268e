//! Requests for part of a file, with which a download goes on after it broke off.

use std::{convert::Infallible, ops::Range};

use axum::{
    body::Body,
    extract::FromRequestParts,
    http::{StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};

/// The first and the last byte that a `Range` header names. A server may ignore that header, and so every form but
/// `bytes=A-` and `bytes=A-B` gets the whole file.
pub(super) struct Wanted(Option<(u64, u64)>);

impl<S: Sync> FromRequestParts<S> for Wanted {
    type Rejection = Infallible;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Self, Infallible> {
        // Our tags are weak, and a weak tag never satisfies `If-Range`.
        let range = head
            .headers
            .get(header::RANGE)
            .filter(|_| !head.headers.contains_key(header::IF_RANGE));
        Ok(Self(range.and_then(|range| parse(range.to_str().ok()?))))
    }
}

fn parse(range: &str) -> Option<(u64, u64)> {
    let (first, last) = range.strip_prefix("bytes=")?.split_once('-')?;
    let (first, last) =
        (first.parse().ok()?, if last.is_empty() { u64::MAX } else { last.parse().ok()? });
    (first <= last).then_some((first, last))
}

impl Wanted {
    /// Whether it leaves out any of a file of `len` bytes.
    pub(super) fn is_part_of(&self, len: u64) -> bool {
        self.0.is_some_and(|(first, last)| first > 0 || last < len.saturating_sub(1))
    }

    /// The answer for a file of `len` bytes, of which `content` gives any range.
    pub(super) fn answer(self, len: u64, content: impl FnOnce(Range<u64>) -> Body) -> Response {
        let headers =
            [(header::CONTENT_TYPE, "application/octet-stream"), (header::ACCEPT_RANGES, "bytes")];
        // An empty file has no range, and a cache that works in slices asks for one all the same.
        let Some((first, last)) = self.0.filter(|_| len > 0) else {
            return (headers, [(header::CONTENT_LENGTH, len)], content(0..len)).into_response();
        };
        if first >= len {
            let whole = [(header::CONTENT_RANGE, format!("bytes */{len}"))];
            return (StatusCode::RANGE_NOT_SATISFIABLE, whole).into_response();
        }
        let last = last.min(len - 1);
        let place = [
            (header::CONTENT_RANGE, format!("bytes {first}-{last}/{len}")),
            (header::CONTENT_LENGTH, (last - first + 1).to_string()),
        ];
        (StatusCode::PARTIAL_CONTENT, headers, place, content(first..last + 1)).into_response()
    }
}

#[test]
fn the_first_slice_of_an_empty_file_is_the_file() {
    assert_eq!(
        Wanted(parse("bytes=0-1048575")).answer(0, |_| Body::empty()).status(),
        StatusCode::OK
    );
}
