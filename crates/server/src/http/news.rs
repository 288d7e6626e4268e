//! A register's latest opening, kept as the JSON that pages are sent.

use std::sync::Weak;

use bytes::Bytes;
use parmix_api::register::Opening;
use parmix_crypto::RoundId;
use tokio::sync::watch;

use crate::Node;

/// The latest news, once a round has opened.
#[derive(Default)]
pub(super) struct Openings(pub watch::Sender<Option<News>>);

/// One piece of news, with the JSON of each form in which it is asked for.
pub(super) struct News {
    /// The opening's stage, and how far its round has come.
    pub reached: (u32, u8),
    pub round: RoundId,
    /// That round's node, while it is in memory.
    pub node: Weak<Node>,
    pub without_receipt: Bytes,
    pub with_receipt: Bytes,
    pub with_enclosed: Bytes,
}

impl Openings {
    pub(super) fn publish(&self, opening: &Opening, node: Weak<Node>) {
        let json = |opening: &Opening| serde_json::to_vec(opening).unwrap_or_default().into();
        let plain = Opening { enclosed: None, ..opening.clone() };
        self.0.send_replace(Some(News {
            reached: (opening.stage, opening.news),
            round: opening.round,
            node,
            with_enclosed: json(opening),
            with_receipt: json(&plain),
            without_receipt: json(&Opening { receipt: None, ..plain }),
        }));
    }
}
