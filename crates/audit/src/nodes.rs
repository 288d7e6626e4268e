//! Getting the parts of a record from nodes that may lie. The host deals with those that are slow or silent.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parmix_protocol::{
    Blob, Held, Roll, Round, State,
    chain::{Extent, read_page},
    manifest::MAX_MANIFEST_BYTES,
    result::RoundResult,
};
use parmix_record::{Flaw, Page, Paper, RightResult, Tip};

use crate::{Download, Failure, Host, News};

const MAX_PAGE_BYTES: u64 = 32 << 20;
/// Room for a usual finality. Only the last of a page is checked, so a liar could make the others any length.
const FINALITY_BYTES: usize = 2000;
/// The host holds each answer whole, so a liar's may be only this much longer than an honest one.
const SPARE_RESULT_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy)]
pub(crate) struct Nodes<'a> {
    pub host: &'a dyn Host,
    pub round: &'a Round,
}

impl Nodes<'_> {
    /// Fails unless the round fits its register and its series.
    pub async fn check_papers(self) -> Result<(), Failure> {
        let mut files = BTreeMap::new();
        for paper in Paper::of(self.round) {
            let accept = |_, bytes: Bytes| paper.check(&bytes).is_ok().then_some(bytes);
            let bytes =
                self.get(paper.path().into(), MAX_MANIFEST_BYTES as u64, Vec::new(), accept);
            files.insert(paper.file_name(), bytes.await?);
        }
        let read = |paper: Paper| Ok(files.remove(paper.file_name()).unwrap_or_default());
        Ok(Paper::check_fit(self.round, read)?)
    }

    pub async fn roll(self) -> Result<Bytes, Failure> {
        let accept = |_, bytes: Bytes| Roll::new(self.round, bytes.clone()).ok().map(|_| bytes);
        self.get("/v1/roll".into(), Roll::file_len(self.round), Vec::new(), accept).await
    }

    /// One or more final blocks that follow those of `state`.
    pub async fn page(self, state: &State) -> Result<Page, Failure> {
        let accept = |node, bytes: Bytes| {
            let page = read_page(&bytes, state.extent()).ok()?;
            let (blocks, mut finalities): (Vec<_>, Vec<_>) = page.into_iter().unzip();
            let needed: usize =
                blocks.iter().map(|block| block.encoded_len() + FINALITY_BYTES).sum();
            if bytes.len() > 2 * needed {
                self.host.tell(News::Padded { node });
            }
            Page::certify(self.round.committee(), Tip::of(state), blocks, finalities.pop()?).ok()
        };
        let short = if state.extent() == Extent::Whole { "" } else { "&short=true" };
        let path = format!("/v1/blocks?from={}{short}", state.height() + 1);
        self.get(path, MAX_PAGE_BYTES, Vec::new(), accept).await
    }

    pub async fn blob(self, Held { blob, holders, .. }: Held) -> Result<Bytes, Failure> {
        let holders = holders.iter().map(|server| server.index()).collect();
        let accept = |_, bytes: Bytes| (Blob::of(&bytes) == blob).then_some(bytes);
        self.get(format!("/v1/blobs/{}", blob.digest), blob.len, holders, accept).await
    }

    /// Fails if more than T servers serve a result other than the `right` one, as `parmix verify --follow` does.
    /// Witnesses may lie beside T servers, so they are not asked.
    pub async fn check_served(self, path: &str, right: &RoundResult) -> Result<(), Flaw> {
        let right = RightResult::new(right);
        let limit = right.max_len().min(right.text_len() + SPARE_RESULT_BYTES);
        let check = |(_, bytes): (usize, Bytes)| {
            // Otherwise white space could push a false result out of sight.
            if bytes.len() as u64 > limit {
                return Err(Flaw::Result(" is far longer than it should be".into()));
            }
            let mut served = right.empty_outline();
            served.read(&bytes);
            right.check_served(&served)
        };
        let ask = |node| {
            let (path, nodes, holders) = (path.to_owned(), vec![node], Vec::new());
            self.host.download(&Download { path, limit, nodes, holders, is_needed: false })
        };
        let mut answers: FuturesUnordered<_> = (0..self.round.server_count()).map(ask).collect();
        let mut false_ones = 0;
        // Stop once too few are left to bring the false results above T.
        while false_ones + answers.len() >= self.round.threshold()
            && let Some(answer) = answers.next().await
        {
            if let Some(Err(flaw)) = answer.map(check) {
                false_ones += 1;
                if false_ones >= self.round.threshold() {
                    return Err(flaw);
                }
            }
        }
        Ok(())
    }

    /// Asks until `accept` takes an answer. A node whose answer it refuses is not asked for this file again.
    async fn get<T>(
        self,
        path: String,
        limit: u64,
        holders: Vec<usize>,
        accept: impl Fn(usize, Bytes) -> Option<T>,
    ) -> Result<T, Failure> {
        let mut wanted = Download { path, limit, nodes: self.all(), holders, is_needed: true };
        while !wanted.nodes.is_empty()
            && let Some((node, bytes)) = self.host.download(&wanted).await
        {
            if let Some(accepted) = accept(node, bytes) {
                return Ok(accepted);
            }
            self.host.tell(News::PassedOver { node });
            wanted.nodes.retain(|&other| other != node);
        }
        Err(Failure::Unavailable(wanted.path))
    }

    fn all(self) -> Vec<usize> {
        self.round.nodes().map(|node| node.index()).collect()
    }
}
