//! The register's changes, up to the last one that any desk has been told is made.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::future::join_all;
use parmix_api::roll::{CHANGES_PER_PAGE, TOKENS_PER_PAGE};
use parmix_protocol::{
    IssuerId, SignedChange,
    register::{MAX_SERIAL, Serial},
};
use tokio::time::timeout;

use crate::{
    Error, NodeError, RegisterClient,
    http::{Endpoint, SMALL},
    slots::{AGREED, ask_servers, unconfirmed},
};

impl RegisterClient {
    /// An issuer's latest serial, once all but T servers give the same, and never fewer than T + 1.
    pub async fn serial(&self, issuer: IssuerId) -> Result<Serial, Error> {
        let needed = self.register.approvals_needed().max(self.register.threshold());
        let mut latest = BTreeMap::new();
        let judge = |server, bytes: Bytes| {
            let serials: Vec<Serial> = borsh::from_slice(&bytes).map_err(NodeError::lie)?;
            let serial = serials.get(issuer.index()).copied().unwrap_or_default();
            latest.insert(server, serial);
            let alike = latest.values().filter(|&&other| other == serial).count();
            (alike >= needed).then_some(serial).ok_or_else(unconfirmed)
        };
        let ask = |server| Endpoint::get(server, "/v1/serials", SMALL);
        let serial = ask_servers(self.servers(), &self.options, ask, judge).await;
        serial.map_err(|failures| failures.of(AGREED))
    }

    /// Every change to the register, in board order. T + 1 servers list each, and M − T know of no later one.
    pub async fn changes(&self) -> Result<Vec<SignedChange>, Error> {
        self.changes_after(0).await
    }

    /// The same, without the first `known`.
    pub async fn changes_after(&self, known: usize) -> Result<Vec<SignedChange>, Error> {
        self.list(|read| format!("/v1/changes?from={}", known + read), CHANGES_PER_PAGE).await
    }

    /// The token of each of an issuer's serials, in board order and as surely as [`changes`](Self::changes).
    pub async fn tokens(&self, issuer: IssuerId) -> Result<Vec<[u8; 16]>, Error> {
        self.list(|read| tokens_path(issuer, read), TOKENS_PER_PAGE).await
    }

    /// The same as each server that answers gives it, with nobody to vouch for it.
    pub async fn unvouched_tokens(&self, issuer: IssuerId) -> Vec<Vec<[u8; 16]>> {
        let of_server = async |server: &Endpoint| {
            let mut tokens = Vec::new();
            while tokens.len().is_multiple_of(TOKENS_PER_PAGE) && tokens.len() < MAX_SERIAL as usize
            {
                let bytes = server.get(&tokens_path(issuer, tokens.len()), SMALL).await.ok()?;
                let page: Vec<[u8; 16]> = borsh::from_slice(&bytes).ok()?;
                if page.is_empty() {
                    break;
                }
                tokens.extend(page);
            }
            Some(tokens)
        };
        let lists = self.servers().map(|it| timeout(self.options.patience, of_server(it)));
        join_all(lists).await.into_iter().flatten().flatten().collect()
    }

    /// A list that only grows. `path` names the page that follows so many items.
    async fn list<T: BorshDeserialize + Clone + PartialEq>(
        &self,
        path: impl Fn(usize) -> String,
        per_page: usize,
    ) -> Result<Vec<T>, Error> {
        let mut items = Vec::new();
        loop {
            let path = path(items.len());
            let mut pages =
                Pages::new(self.register.server_count(), self.register.file().tolerate.into());
            let judge = |server, bytes: Bytes| {
                let page = borsh::from_slice(&bytes).map_err(NodeError::lie)?;
                pages.hear(server, page).ok_or_else(unconfirmed)
            };
            let page = ask_servers(self.servers(), &self.options, |it| it.get(&path, SMALL), judge);
            let page: Vec<T> = page.await.map_err(|failures| failures.of(AGREED))?;
            let is_last = page.len() < per_page;
            items.extend(page);
            if is_last {
                return Ok(items);
            }
        }
    }
}

fn tokens_path(issuer: IssuerId, from: usize) -> String {
    format!("/v1/tokens?issuer={}&from={from}", issuer.index())
}

/// The servers' answers about one page of a list that only grows. They need never be alike, so a busy desk holds up no
/// reader.
///
/// A desk calls a change made once M − T servers show it. With M > 3T, any M − T include an honest one of those.
struct Pages<T> {
    servers: usize,
    tolerate: usize,
    /// The length of each server's first answer, and its latest answer.
    answers: BTreeMap<usize, (usize, Vec<T>)>,
}

impl<T: Clone + PartialEq> Pages<T> {
    fn new(servers: usize, tolerate: usize) -> Self {
        Self { servers, tolerate, answers: BTreeMap::new() }
    }

    /// Returns the longest page that T + 1 servers vouch for, once M − T have answered with none that is longer.
    fn hear(&mut self, server: usize, page: Vec<T>) -> Option<Vec<T>> {
        let first = self.answers.get(&server).map_or(page.len(), |(first, _)| *first);
        self.answers.insert(server, (first, page));
        let vouched = self.answers.values().filter_map(|(_, page)| self.vouched_part(page));
        let longest = vouched.max_by_key(|page| page.len())?;
        let covered = self.answers.values().filter(|(first, _)| *first <= longest.len()).count();
        (covered + self.tolerate >= self.servers).then(|| longest.to_vec())
    }

    /// The beginning of a page that T + 1 answers share.
    fn vouched_part<'a>(&self, page: &'a [T]) -> Option<&'a [T]> {
        let shared = |other: &[T]| page.iter().zip(other).take_while(|(a, b)| a == b).count();
        let mut lengths = Vec::from_iter(self.answers.values().map(|(_, other)| shared(other)));
        lengths.sort_unstable();
        page.get(..lengths.into_iter().nth_back(self.tolerate)?)
    }
}

#[cfg(test)]
mod tests {
    use super::Pages;

    #[test]
    fn a_liar_and_a_late_server_hide_no_change() {
        let mut pages = Pages::new(4, 1);
        assert_eq!(pages.hear(0, vec![]), None);
        assert_eq!(pages.hear(3, vec![]), None);
        assert_eq!(pages.hear(1, vec!["revoke"]), None);
        assert_eq!(pages.hear(2, vec!["revoke"]), Some(vec!["revoke"]));
    }

    #[test]
    fn a_liar_adds_no_change_and_holds_nobody_up() {
        let mut pages = Pages::new(4, 1);
        assert_eq!(pages.hear(0, vec!["revoke", "forged"]), None);
        assert_eq!(pages.hear(0, vec!["revoke", "forged"]), None);
        assert_eq!(pages.hear(1, vec!["revoke"]), None);
        assert_eq!(pages.hear(2, vec!["revoke"]), None);
        assert_eq!(pages.hear(3, vec!["revoke"]), Some(vec!["revoke"]));
    }

    #[test]
    fn a_list_that_grows_between_any_two_answers_is_read() {
        let mut pages = Pages::new(4, 1);
        assert_eq!(pages.hear(0, vec![1]), None);
        assert_eq!(pages.hear(1, vec![1, 2]), None);
        assert_eq!(pages.hear(2, vec![1, 2, 3]), None);
        assert_eq!(pages.hear(0, vec![1, 2, 3, 4]), Some(vec![1, 2, 3]));
    }
}
