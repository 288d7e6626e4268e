//! Both ends of the messages between the leading worker and its helpers.
//!
//! A message is a [`Call`], and then some bulk data.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::join_all;
use parmix_crypto::Digest;
use parmix_protocol::{
    OfferId, Roll, Round, State,
    chain::{Block, Extent},
    result::RoundResult,
    store::InputStore,
};
use parmix_record::{Helper, Job, NoInputs, Share};

use crate::{Failure, Host};

const YES: &[u8] = b"yes";
const NO: &[u8] = b"no";

#[derive(BorshSerialize, BorshDeserialize)]
enum Call {
    /// With the manifest and the roll.
    Begin { index: usize, count: usize, scope: Scope },
    /// With a list of blocks.
    Follow { are_short: bool },
    /// With the input, and then each blob.
    Proof { id: OfferId, digest: Digest },
    /// With the result.
    Winners,
}

/// Which of a round's records is being verified.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Scope {
    pub answers_only: bool,
    /// See [`State::record_from`].
    pub least_height: u64,
}

impl Scope {
    pub fn new_state(self, round: Arc<Round>, store: impl InputStore + 'static) -> State {
        let state = State::with_store(round, store).record_from(self.least_height);
        if self.answers_only { state.answers_only() } else { state }
    }
}

/// The leading worker's end.
#[derive(Clone, Copy)]
pub(crate) struct Helpers<'a>(pub &'a dyn Host);

impl<'a> Helpers<'a> {
    pub async fn begin(self, round: &Round, roll: &[u8], scope: Scope) -> Result<(), Failure> {
        let (manifest, count) = (round.manifest().to_bytes(), self.0.helpers());
        // One at a time, so that only one copy of the roll is on its way.
        for index in 0..count {
            self.ask(index, &Call::Begin { index, count, scope }, &[&manifest, roll]).await?;
        }
        Ok(())
    }

    /// Sends the blocks now. The answer is whether every helper found its share of them authentic.
    pub fn follow(self, blocks: &[Block]) -> impl Future<Output = Result<bool, Failure>> + use<'a> {
        let list = encode(&Vec::from_iter(blocks.iter().map(encode)));
        let are_short = blocks.iter().any(|block| block.extent() != Extent::Whole);
        let ask = |helper| self.ask(helper, &Call::Follow { are_short }, &[&list]);
        let answers = join_all((0..self.0.helpers()).map(ask));
        async { answers.await.into_iter().try_fold(true, |all, one| Ok(one? && all)) }
    }

    pub fn proof_holds(
        self,
        helper: usize,
        Job { id, digest, input, blobs }: Job,
    ) -> impl Future<Output = Result<bool, Failure>> + use<'a> {
        let bulk = Vec::from_iter([&input].into_iter().chain(&blobs).map(Bytes::as_ref));
        self.ask(helper, &Call::Proof { id, digest }, &bulk)
    }

    /// The counts of the ranked questions, as JSON. They may take minutes.
    pub async fn winners(self, result: &RoundResult) -> Option<Bytes> {
        self.0.call(0, &[&encode(&Call::Winners), &result.to_bytes()]).await
    }

    fn ask(
        self,
        helper: usize,
        call: &Call,
        bulk: &[&[u8]],
    ) -> impl Future<Output = Result<bool, Failure>> + use<'a> {
        let answer = self.0.call(helper, &[&[encode(call).as_slice()], bulk].concat());
        async {
            match answer.await.as_deref() {
                Some(YES) => Ok(true),
                Some(NO) => Ok(false),
                // Silence is neither a pass, nor anybody's lie.
                _ => Err(Failure::Device("a helper stopped, perhaps for want of memory".into())),
            }
        }
    }
}

fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// A helper's end.
#[derive(Default)]
pub struct HelperWorker(Option<(Arc<Round>, Helper)>);

impl HelperWorker {
    /// Does what `message` asks. `None` if it makes no sense here.
    pub fn answer(&mut self, message: &[Bytes]) -> Option<Vec<u8>> {
        let (call, bulk) = message.split_first()?;
        let is_yes = match (borsh::from_slice(call).ok()?, bulk, &mut self.0) {
            (Call::Begin { index, count, scope }, [manifest, roll], None) => {
                let round = Arc::new(Round::parse(manifest).ok()?);
                let roll = Roll::new(&round, roll.clone()).ok()?;
                let state = scope.new_state(round.clone(), NoInputs);
                self.0 = Some((round, Helper::new(state, roll, Share { index, count })));
                true
            }
            (Call::Follow { are_short }, [list], Some((round, helper))) => {
                let extent = if are_short { round.answers_extent() } else { Extent::Whole };
                let mut blocks = Vec::new();
                for bytes in borsh::from_slice::<Vec<Vec<u8>>>(list).ok()? {
                    blocks.push(Block::with_extent(&bytes.into(), extent).ok()?);
                }
                helper.follow(&blocks)
            }
            (Call::Proof { id, digest }, [input, blobs @ ..], Some((_, helper))) => {
                let (input, blobs) = (input.clone(), blobs.to_vec());
                helper.proof_holds(&Job { id, digest, input, blobs })?
            }
            (Call::Winners, [result], Some((round, _))) => {
                let result = RoundResult::from_bytes(result).ok()?;
                let counts = parmix_stv::count_all(&round.manifest().form, &result);
                return serde_json::to_vec(&counts.ok()?).ok();
            }
            _ => return None,
        };
        Some(if is_yes { YES } else { NO }.to_vec())
    }
}
