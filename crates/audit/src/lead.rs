//! One audit, from the roll to the result.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::LocalBoxFuture};
use parmix_crypto::MemberId;
use parmix_protocol::{
    Blob, Receipt, Roll, Round, State, Submission, chain::Block, result::RoundResult,
    store::MemoryInputs,
};
use parmix_record::{
    Error, Flaw, Mixed, NotMixed, Replay, Verifier, check_result_file,
    folder::{BOARD, Files, Folder},
};
use serde::Deserialize;

use crate::{
    Failure, Found, Host, News,
    helpers::{Helpers, Scope},
    nodes::Nodes,
    proofs::{self, Blobs},
};

/// Saved blocks go to the helpers in pages of the size that a node serves.
const PAGE_BYTES: usize = 4 << 20;
const PAGE_BLOCKS: usize = 1024;
/// The helpers have this many pages to go on with while the next is read.
const PAGES_AHEAD: usize = 2;

/// What to get from the nodes. The figures are their word, so a false one can cost only time.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct FromNodes {
    /// Whether to leave out the comments.
    pub answers_only: bool,
    /// The last block of the latest record. After a remix, an earlier record has lost a blob.
    pub least_height: u64,
    /// How many inputs to expect.
    pub inputs: u32,
}

/// An audit that is reading the board.
pub struct Audit<'a> {
    host: &'a dyn Host,
    verifier: Verifier,
    store: MemoryInputs,
    with_helpers: VecDeque<SharedPage<'a>>,
}

/// A page that the helpers are authenticating.
struct SharedPage<'a> {
    /// Its last block, and how far into the board that is.
    height: u64,
    done: f64,
    answer: LocalBoxFuture<'a, Result<bool, Failure>>,
}

/// A record that passed every check.
pub struct Passed {
    state: State,
    result: RoundResult,
}

impl<'a> Audit<'a> {
    /// Gives the verdict of [`parmix_record::verify`] on saved files, which must be of `round`.
    pub async fn saved(
        host: &'a dyn Host,
        round: Arc<Round>,
        files: impl Files,
    ) -> Result<Passed, Failure> {
        let folder = Folder(files);
        let found = folder.round()?.id();
        if found != round.id() {
            return Err(Flaw::OtherRound { found, expected: round.id() }.into());
        }
        let scope = Scope { answers_only: false, least_height: u64::MAX };
        let roll = folder.unchecked_roll(&round)?;
        Roll::new(&round, roll.clone()).map_err(Flaw::from)?;
        let mut blocks = folder.board(&round)?;
        let (log_len, mut read) = (folder.0.find(BOARD)?.unwrap_or(1), 0);
        let most_inputs = log_len / Submission::len_in(&round, blocks.extent()) as u64;
        let mut audit = Self::begin(host, &round, roll, scope, most_inputs).await?;

        while blocks.size_hint().0 > 0 {
            let (page, outcome) = read_page(&mut blocks);
            read += page.iter().map(|block| block.encoded_len() as u64).sum::<u64>();
            let answer = Helpers(host).follow(&page);
            audit.verifier.extend_with_helpers(&page)?;
            audit.expect(answer, read as f64 / log_len as f64).await?;
            if let Err(error) = outcome {
                // A flaw in the blocks before the damaged one comes first.
                audit.await_helpers(0).await?;
                return Err(error.into());
            }
        }
        audit.await_helpers(0).await?;
        audit.verifier.end_board_of(&folder)?;

        let passed = audit.conclude(&Blobs::Saved(&|blob| folder.unchecked_blob(blob))).await?;
        check_result_file(&folder, &passed.result)?;
        Ok(passed)
    }

    /// Gives the verdict of `parmix verify --follow` on a round that has ended.
    pub async fn served(
        host: &'a dyn Host,
        round: Arc<Round>,
        from: FromNodes,
    ) -> Result<Passed, Failure> {
        let nodes = Nodes::new(host, &round);
        nodes.serve(Self::from_nodes(host, &round, &nodes, from)).await
    }

    async fn from_nodes(
        host: &'a dyn Host,
        round: &Arc<Round>,
        nodes: &Nodes<'_>,
        FromNodes { answers_only, least_height, inputs }: FromNodes,
    ) -> Result<Passed, Failure> {
        let scope = Scope { answers_only, least_height };
        nodes.check_papers().await?;
        let mut audit = Self::begin(host, round, nodes.roll().await?, scope, inputs.into()).await?;

        let board = nodes.board(audit.verifier.state());
        while audit.verifier.state().record_end().is_none() {
            let page = match nodes.page(&board).await {
                Ok(page) => page,
                Err(failure) => return audit.await_helpers(0).await.and(Err(failure)),
            };
            let answer = Helpers(host).follow(page.blocks());
            // A page may go on beyond the end of the record.
            for block in page.blocks().chunks(1) {
                if audit.verifier.state().record_end().is_none() {
                    audit.verifier.extend_with_helpers(block)?;
                }
            }
            let so_far = audit.verifier.state().progress().inputs();
            let done = f64::from(so_far) / f64::from(inputs.max(so_far).max(1));
            audit.expect(answer, done).await?;
        }
        drop(board);
        audit.await_helpers(0).await?;

        let passed = audit.conclude(&Blobs::Served { nodes, kept: Default::default() }).await?;
        let path = if answers_only { "/v1/answers" } else { "/v1/result" };
        nodes.check_served(path, &passed.result).await?;
        Ok(passed)
    }

    async fn begin(
        host: &'a dyn Host,
        round: &Arc<Round>,
        roll: Bytes,
        scope: Scope,
        expected_inputs: u64,
    ) -> Result<Self, Failure> {
        let checked_roll = Roll::new(round, roll.clone()).map_err(Flaw::from)?;
        Helpers(host).begin(round, &roll, scope).await?;
        let slots = round.manifest().members + round.manifest().issuing.late_members;
        let store = MemoryInputs::with_capacity(round, expected_inputs.min(slots.into()) as usize);
        let state = scope.new_state(round.clone(), store.clone());
        let verifier = Verifier::with_state(state, checked_roll);
        Ok(Self { host, verifier, store, with_helpers: VecDeque::new() })
    }

    /// Notes that the helpers owe an `answer` about the page that the verifier has just applied.
    async fn expect(
        &mut self,
        answer: impl Future<Output = Result<bool, Failure>> + 'a,
        done: f64,
    ) -> Result<(), Failure> {
        let (height, answer) = (self.verifier.state().height(), answer.boxed_local());
        self.with_helpers.push_back(SharedPage { height, done, answer });
        self.await_helpers(PAGES_AHEAD).await
    }

    /// Waits until the helpers have only so many pages left.
    async fn await_helpers(&mut self, pages: usize) -> Result<(), Failure> {
        while self.with_helpers.len() > pages
            && let Some(SharedPage { height, done, answer }) = self.with_helpers.pop_front()
        {
            if answer.await? {
                self.verifier.take_helpers_word(height);
            } else {
                self.verifier.authenticate_alone()?;
            }
            self.host.tell(News::Board { done });
        }
        Ok(())
    }

    async fn conclude(mut self, blobs: &Blobs<'_>) -> Result<Passed, Failure> {
        // The blobs need the room: a fifth of a gigabyte, at 2.4 million inputs.
        self.verifier.drop_roll();
        self.store.close();
        let checked = proofs::run(self.host, blobs, &self.verifier.new_checks()).await?;
        self.verifier.conclude(&checked)?;
        let state = self.verifier.into_state();
        let read = |blob| {
            // A saved file may have changed since its check.
            let bytes = blobs.read(blob)?;
            let is_named = Blob::of(&bytes) == blob;
            if is_named { Ok(bytes) } else { Err(Error::from(Flaw::Blob(blob.digest))) }
        };
        let result = RoundResult::of(state.progress(), read)?;
        Ok(Passed { result: result.ok_or(Flaw::Unfinished(state.height()))?, state })
    }
}

/// The next page of saved blocks. It ends early at a block that cannot be read.
fn read_page(
    blocks: &mut impl Iterator<Item = Result<Block, Error>>,
) -> (Vec<Block>, Result<(), Error>) {
    let (mut page, mut bytes) = (Vec::new(), 0);
    while bytes < PAGE_BYTES && page.len() < PAGE_BLOCKS {
        match blocks.next() {
            Some(Ok(block)) => {
                bytes += block.encoded_len();
                page.push(block);
            }
            Some(Err(error)) => return (page, Err(error)),
            None => break,
        }
    }
    (page, Ok(()))
}

impl Passed {
    /// The result, as worked out here.
    pub fn result(&self) -> &RoundResult {
        &self.result
    }

    /// The groups that had too few inputs.
    pub fn shortfalls(&self) -> Vec<parmix_protocol::shortfall::Shortfall> {
        self.state.progress().shortfalls()
    }

    /// What became of the ballot in a receipt.
    pub fn find(&self, receipt: &[u8]) -> Found {
        let Ok(receipt) = Receipt::from_bytes(receipt) else { return Found::BadReceipt };
        match Mixed::find(&self.state, &receipt) {
            Ok(mixed) if mixed.local_aborted => Found::CountedInPart,
            Ok(_) => Found::Counted,
            Err(NotMixed::Aborted) => Found::Aborted,
            Err(NotMixed::Dropped) => Found::Dropped,
            Err(NotMixed::Receipt(_) | NotMixed::Unknown(_)) => Found::BadReceipt,
        }
    }

    /// Whether the record has a ballot of this member.
    pub fn has_input_of(&self, member: MemberId) -> bool {
        matches!(self.state.inputs().place_of(member), Ok(Some(_)))
    }

    /// Has a helper count the ranked questions, and gives their winners as JSON.
    pub async fn winners(&self, host: &dyn Host) -> Option<Bytes> {
        Helpers(host).winners(&self.result).await
    }
}
