//! What goes on the board: members' submissions, servers' statements and issuers' changes.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parmix_crypto::{BatchId, Digest, Domain, ServerId, Step};

use crate::{
    Extension, Invalid, Mark, Offer, OfferId, Remix, Round, Signable, Signed, SignedChange,
    Submission, TwoOffers,
    chain::{Block, Extent},
    change,
    encode::encode,
    register::{ACT_TAG, Act, SignedAct},
};

const STATEMENT_TAG: u8 = 1;
pub(crate) const OPENING_TAG: u8 = 11;
pub(crate) const INHERITED_TAG: u8 = 13;
/// The longest reason that an abort may give.
pub const MAX_REASON_BYTES: usize = 500;
/// The length of every part of a deal but the last. It leaves room for the rest of an entry.
pub const DEAL_PART_BYTES: usize = 250_000;

/// One entry of a block.
#[derive(Clone, Debug)]
pub enum Entry {
    /// From a member.
    Submission(Submission),
    /// From a server.
    Statement(Signed<Statement>),
    /// From an issuer.
    Change(SignedChange),
    /// From a leader: the round takes ballots from here on, and its register is at this stage.
    Opening(u32),
    /// From a chair: an [`Act::Close`].
    Close(SignedAct),
    /// From the organiser: an [`Act::WithdrawCandidate`].
    Withdrawal(SignedAct),
    /// From a leader: an earlier round of this vote has marked a member as voting on paper.
    Inherited(Mark),
}

/// What a server can say on the board.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    /// Its deal: commitments, encrypted shares and their proof. A long deal comes in several parts.
    Deal {
        /// The part's number, from 0.
        part: u16,
        /// [`DEAL_PART_BYTES`] of the deal, or all that is left of it.
        bytes: Vec<u8>,
    },
    /// The encryption key. The state machine knows it already; the entry lets a client have it certified.
    Key(Vec<u8>),
    /// Its share of the coin.
    Coin(Vec<u8>),
    /// It has done a task, and holds the blobs.
    Offer(Offer),
    /// It holds an offer's blobs durably, and they are right.
    Vouch {
        /// Whose offer, and for what.
        id: OfferId,
        /// [`Offer::digest`].
        offer: Digest,
        /// For an output, its endorsement of the claim. Otherwise empty.
        endorsement: Vec<u8>,
    },
    /// It holds an offer's blobs durably, and they are wrong.
    Accuse {
        /// Whose offer, and for what.
        id: OfferId,
        /// [`Offer::digest`].
        offer: Digest,
    },
    /// It asks to end the round undecrypted, for this reason.
    Abort(String),
    /// With `strict_secrecy`: this is the only mix of these attempts that it will ever confirm. See
    /// [`Mix::to_confirm`](crate::Mix::to_confirm).
    Confirm(Digest),
    /// A majority of the servers has moved the cutoff. Any server may bring that to the board.
    Extend(Extension),
    /// Another server has signed two offers for one task.
    Expose(Box<TwoOffers>),
    /// A majority of the servers lacks a blob of the record, so its track is mixed again. Any server may bring
    /// that to the board, even after the result.
    Remix(Remix),
    /// It holds the whole record durably, and has verified it. A witness may say this too. See
    /// [`Progress::is_key_retired`](crate::Progress::is_key_retired).
    Archived {
        /// The record's last block.
        end_height: u64,
    },
    /// Its share of the coin on the [early seal](crate::early).
    EarlyCoin(Vec<u8>),
    /// It is ready for the work that follows the next seal, early or real. See
    /// [`Progress::speeds`](crate::Progress::speeds).
    Speed {
        /// That seal's deadline.
        deadline_ms: u64,
        /// The KiB of batches that it can take through a phase in a second, as a member of their committees.
        speed: u32,
    },
    /// At this step it shuffles the blob with this digest, and no other. See [`Pledge`](crate::Pledge).
    Pledge {
        /// The batch.
        batch: BatchId,
        /// A step that follows another in its phase.
        step: Step,
        /// What it takes for the output of that other step.
        input: Digest,
    },
    /// Another server is to take its place in one phase of a batch. See [`Mix::handovers`](crate::Mix::handovers).
    Handover {
        /// The batch.
        batch: BatchId,
        /// The step that begins the phase.
        first_step: Step,
        /// The other server.
        to: ServerId,
    },
}

impl Statement {
    /// The statement that posts this part of a deal, if it has such a part.
    pub fn deal_part(deal: &[u8], part: u16) -> Option<Self> {
        let bytes = deal.chunks(DEAL_PART_BYTES).nth(part.into())?.to_vec();
        Some(Self::Deal { part, bytes })
    }
}

impl Signable for Statement {
    const TAG: &'static str = "parmix v3 statement";

    fn is_open_to_witnesses(&self, round: &Round) -> bool {
        matches!(self, Self::Archived { .. }) && round.archivists() > round.server_count()
    }
}

impl Signed<Statement> {
    /// Its bytes as an entry.
    pub fn to_entry(&self) -> Bytes {
        encode(&(STATEMENT_TAG, self)).into()
    }
}

fn is_submission(entry: &[u8]) -> bool {
    entry.first().is_some_and(|first| first % 2 == 0)
}

impl Entry {
    /// Checks the shape only.
    pub fn parse(round: &Round, bytes: Bytes) -> Result<Self, Invalid> {
        Self::parse_in(round, Extent::Whole, bytes)
    }

    /// The same for each entry of a block. Its submissions are hashed together.
    pub(crate) fn parse_all<'a>(
        round: &'a Round,
        block: &'a Block,
    ) -> impl Iterator<Item = Result<Self, Invalid>> + 'a {
        let submissions = block.entries().iter().filter(|bytes| is_submission(bytes));
        let mut digests = Domain::PLAIN.hash_each(&Vec::from_iter(submissions)).into_iter();
        block.entries().iter().cloned().map(move |bytes| {
            let Some(digest) = is_submission(&bytes).then(|| digests.next()).flatten() else {
                return Self::parse_in(round, block.extent(), bytes);
            };
            Ok(Self::Submission(Submission::parse_hashed(round, block.extent(), digest, bytes)?))
        })
    }

    /// The same for an entry of a block of this extent.
    pub fn parse_in(round: &Round, extent: Extent, bytes: Bytes) -> Result<Self, Invalid> {
        match bytes.split_first() {
            _ if is_submission(&bytes) => {
                Ok(Self::Submission(Submission::parse_in(round, extent, bytes)?))
            }
            Some((&(change::TAG | change::STAMPED_TAG), _)) => {
                SignedChange::parse(&bytes).map(Self::Change).map_err(|_| Invalid::Malformed)
            }
            Some((&STATEMENT_TAG, rest)) => {
                borsh::from_slice(rest).map(Self::Statement).map_err(|_| Invalid::Malformed)
            }
            Some((&INHERITED_TAG, rest)) => {
                borsh::from_slice(rest).map(Self::Inherited).map_err(|_| Invalid::Malformed)
            }
            Some((&OPENING_TAG, _)) => {
                Self::stage_of_opening(&bytes).map(Self::Opening).ok_or(Invalid::Malformed)
            }
            Some((&ACT_TAG, _)) => match SignedAct::parse(&bytes) {
                Ok(act) if matches!(act.body, Act::Close { .. }) => Ok(Self::Close(act)),
                Ok(act) if matches!(act.body, Act::WithdrawCandidate { .. }) => {
                    Ok(Self::Withdrawal(act))
                }
                _ => Err(Invalid::Malformed),
            },
            _ => Err(Invalid::Malformed),
        }
    }

    /// The bytes of an [`Entry::Opening`].
    pub fn opening(stage: u32) -> Bytes {
        encode(&(OPENING_TAG, stage)).into()
    }

    /// The bytes of an [`Entry::Inherited`].
    pub fn inherited(mark: Mark) -> Bytes {
        encode(&(INHERITED_TAG, mark)).into()
    }

    /// The stage that an entry begins, if it is an opening.
    pub fn stage_of_opening(bytes: &[u8]) -> Option<u32> {
        borsh::from_slice(bytes.strip_prefix(&[OPENING_TAG])?).ok()
    }

    /// The submission, if it is one.
    pub fn submission(&self) -> Option<&Submission> {
        match self {
            Self::Submission(submission) => Some(submission),
            _ => None,
        }
    }

    /// The change, if it is one.
    pub fn change(&self) -> Option<&SignedChange> {
        match self {
            Self::Change(change) => Some(change),
            _ => None,
        }
    }
}

/// A server's public notice that it expects no result. It stays off the board, which may have no
/// quorum, and a certified result overrides it.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
    utoipa::ToSchema,
)]
pub struct GiveUp {
    /// Why, in at most [`MAX_REASON_BYTES`].
    pub reason: String,
    /// The signer's clock.
    pub time_ms: u64,
}

impl GiveUp {
    /// A notice lapses after a day, so that liars cannot collect a majority from outages that are long over.
    pub const LIFE_MS: u64 = 24 * 3_600_000;

    /// Whether it counts at this time.
    pub fn is_fresh(&self, now_ms: u64) -> bool {
        self.time_ms.abs_diff(now_ms) <= Self::LIFE_MS
    }
}

impl Signable for GiveUp {
    const TAG: &'static str = "parmix v3 give up";
}
