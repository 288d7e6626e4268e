//! Answers that are made once, and that browsers and caches may keep.

use std::{convert::Infallible, ops::Range, sync::Arc};

use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, HeaderValue, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use parking_lot::Mutex;
use parmix_crypto::Digest;
use parmix_system::gzip;
use serde::Serialize;

use super::range::Wanted;

/// A larger file is sent as it is, since its first reader would wait too long for it to be compressed.
const MAX_COMPRESSED_BYTES: usize = 1 << 20;

/// For how long a cache may keep an answer.
#[derive(Clone, Copy)]
pub(super) enum Lifetime {
    /// What changes as the round goes on, and the news that something is not there yet.
    Moment,
    /// What the node may take back: a result that it refutes or mixes again, or a comment that is hidden.
    Revocable,
    /// What changes only if the operator installs another version, or replaces the round.
    Settled,
    /// What is named by its hash.
    ForEver,
}

impl Lifetime {
    /// While a cache fetches a new copy it may serve the old one, so that the crowd does not follow it to the node.
    pub(super) fn header(self) -> [(header::HeaderName, &'static str); 1] {
        let value = match self {
            Self::Moment => "public, max-age=1, stale-while-revalidate=5",
            Self::Revocable => "public, max-age=5, stale-while-revalidate=5",
            Self::Settled => "public, max-age=300, stale-while-revalidate=5, no-transform",
            Self::ForEver => "public, max-age=31536000, immutable",
        };
        [(header::CACHE_CONTROL, value)]
    }
}

/// What a request says of the copy that its sender has, and of the encodings that it takes.
pub(super) struct Reader {
    if_none_match: Option<HeaderValue>,
    takes_gzip: bool,
}

impl<S: Sync> FromRequestParts<S> for Reader {
    type Rejection = Infallible;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let if_none_match = head.headers.get(header::IF_NONE_MATCH).cloned();
        Ok(Self { if_none_match, takes_gzip: accepts_gzip(&head.headers) })
    }
}

/// Names one version of an answer, and says how long it may be kept.
#[derive(Clone, Copy)]
pub(super) struct Version(pub Digest, pub Lifetime);

impl Version {
    /// The tag is weak, since it is the same whether or not the answer is compressed.
    fn etag(self) -> String {
        format!("W/\"{:.32}\"", self.0)
    }

    /// "Not modified", if the reader has this version.
    pub(super) fn unchanged(self, reader: &Reader) -> Option<Response> {
        let held = reader.if_none_match.as_ref()?.to_str().ok()?;
        held.contains(self.etag().trim_start_matches("W/"))
            .then(|| self.label(StatusCode::NOT_MODIFIED))
    }

    pub(super) fn label(self, answer: impl IntoResponse) -> Response {
        (self.1.header(), [(header::ETAG, self.etag())], answer).into_response()
    }
}

/// An answer in memory, ready to send.
pub(super) struct File {
    kind: &'static str,
    version: Version,
    plain: Bytes,
    packed: Option<Bytes>,
}

impl File {
    pub(super) fn new(kind: &'static str, lifetime: Lifetime, content: impl Into<Bytes>) -> Self {
        let plain: Bytes = content.into();
        let packed = (plain.len() <= MAX_COMPRESSED_BYTES).then(|| gzip(&plain).into());
        Self { kind, version: Version(Digest::of(&plain), lifetime), plain, packed }
    }

    pub(super) fn json(lifetime: Lifetime, value: &impl Serialize) -> Self {
        Self::new("application/json", lifetime, serde_json::to_vec(value).unwrap_or_default())
    }

    /// As [`send`](Self::send), for a file that may be too long to come in one go.
    pub(super) fn send_part(&self, reader: &Reader, wanted: Wanted) -> Response {
        let len = self.plain.len() as u64;
        if !wanted.is_part_of(len) {
            return self.send(reader);
        }
        let part = |range: Range<u64>| self.plain.slice(range.start as usize..range.end as usize);
        self.version.label(wanted.answer(len, |range| part(range).into()))
    }

    pub(super) fn send(&self, reader: &Reader) -> Response {
        let vary = [(header::VARY, "accept-encoding")];
        if let Some(unchanged) = self.version.unchanged(reader) {
            return (vary, unchanged).into_response();
        }
        let packed = self.packed.clone().filter(|_| reader.takes_gzip);
        let encoding = packed.is_some().then_some([(header::CONTENT_ENCODING, "gzip")]);
        let body = packed.unwrap_or_else(|| self.plain.clone());
        self.version.label((vary, [(header::CONTENT_TYPE, self.kind)], encoding, body))
    }
}

/// One value, which is made again only when what it is made from has changed.
pub(super) struct Kept<K, V>(Mutex<Option<(K, Arc<V>)>>);

impl<K, V> Default for Kept<K, V> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<K: PartialEq, V> Kept<K, V> {
    /// Other callers wait for `make`, so it must be quick. For slow work, keep a shared future.
    pub(super) fn get(&self, key: K, make: impl FnOnce() -> V) -> Arc<V> {
        let mut kept = self.0.lock();
        match &*kept {
            Some((made_for, value)) if *made_for == key => value.clone(),
            _ => kept.insert((key, Arc::new(make()))).1.clone(),
        }
    }

    pub(super) fn forget(&self) {
        *self.0.lock() = None;
    }
}

fn accepts_gzip(request: &HeaderMap) -> bool {
    let lists = request.get_all(header::ACCEPT_ENCODING).iter().filter_map(|it| it.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|coding| {
        let mut parts = coding.split(';').map(str::trim);
        let is_refusal = |part: &str| part.strip_prefix("q=").is_some_and(|q| q.parse() == Ok(0.0));
        parts.next() == Some("gzip") && !parts.any(is_refusal)
    })
}
