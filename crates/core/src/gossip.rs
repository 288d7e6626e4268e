//! What nodes tell each other outside blocks. The links are authenticated, and may lose any message.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parmix_crypto::Digest;
use parmix_protocol::{
    Assurance, Consent, GiveUp, Signed, SignedChange, Statement, Submission, Word,
    chain::{Fork, NodeId},
    register::SignedAct,
};

use crate::peers::{Announcement, Appeal, EarlyOutput};

/// No honest message is longer, so a driver may drop those that are.
pub const MAX_MESSAGE_BYTES: usize = 1 << 18;
/// The most bytes of submissions in one message.
const MAX_SUBMISSION_BYTES: usize = 1 << 17;
/// The most statements in one message.
pub const MAX_STATEMENTS: usize = 64;

/// A message from one node to the others.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Gossip {
    /// Submissions that the sender, a server, accepted from members. They are concatenated.
    Submissions(Vec<u8>),
    /// A statement for the next leader.
    Statement(Signed<Statement>),
    /// Servers' words that they were well in the closing period.
    Words(Vec<Signed<Word>>),
    /// Servers' consents to a later cutoff.
    Consents(Vec<Signed<Consent>>),
    /// The sender is there, and says whether it can work.
    Heartbeat(Heartbeat),
    /// Evidence that the board has forked. A node that has it repeats it with each heartbeat.
    Fork(Box<Fork>),
    /// Issuers' changes that the sender, a server, accepted.
    Changes(Vec<SignedChange>),
    /// How the sender's downloads stand.
    Downloads(Announcement),
    /// The sender, a server, lacks a blob of the record.
    Appeal(Appeal),
    /// The sender, a server, serves the output of a shuffle that it is still proving.
    EarlyOutput(EarlyOutput),
    /// Statements that the sender made at the same moment.
    Statements(Vec<Signed<Statement>>),
    /// An act that the sender, a server, accepted for its register.
    Act(Box<SignedAct>),
    /// Presences that the sender, a server, had from members. They are concatenated.
    Presences(Vec<u8>),
    /// The sender, a server, misses this many members.
    Missing(u32),
    /// The answer to a challenge: the sender, a server, finds the round open.
    Assurance(Signed<Assurance>),
    /// The sender asks for assurances that name this root of its pages' nonces.
    Challenge(Digest),
    /// The sender, a server, is in the closing period, and a program that it lists has a backlog.
    Backlog,
}

/// A message as it travels on a register's board: the id of its chain comes first.
pub fn address(chain: Digest, gossip: &Gossip) -> Bytes {
    // Writing to a vector cannot fail.
    borsh::to_vec(&(chain, gossip)).unwrap_or_default().into()
}

/// The chain that such a message is for, and the encoded [`Gossip`].
pub fn addressee(message: Bytes) -> Option<(Digest, Bytes)> {
    let chain = Digest(*message.first_chunk()?);
    Some((chain, message.slice(chain.0.len()..)))
}

impl Gossip {
    /// The first byte of an encoded [`Gossip::Submissions`].
    pub const SUBMISSIONS_TAG: u8 = 0;
    /// The first byte of an encoded [`Gossip::Statement`].
    pub const STATEMENT_TAG: u8 = 1;
    /// The first byte of an encoded [`Gossip::Words`].
    pub const WORDS_TAG: u8 = 2;
    /// The first byte of an encoded [`Gossip::Statements`].
    pub const STATEMENTS_TAG: u8 = 10;
    const CONSENTS_TAG: u8 = 3;
    const FORK_TAG: u8 = 5;
    const CHANGES_TAG: u8 = 6;
    /// The first byte of an encoded [`Gossip::Presences`].
    pub const PRESENCES_TAG: u8 = 12;

    /// The message as it is sent.
    pub fn to_bytes(&self) -> Bytes {
        // Writing to a vector cannot fail.
        borsh::to_vec(self).unwrap_or_default().into()
    }
}

/// What a node says of itself, four times a second.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// Whether it is in step and has its round secret.
    pub can_work: bool,
    /// Whether it is still catching up, and so does not vote.
    pub catching_up: bool,
    /// Its notice of giving up, repeated so that every node learns of it.
    pub gave_up: Option<Signed<GiveUp>>,
    /// Its clock.
    pub clock_ms: u64,
    /// Whether it would refuse the seal, so that operators can join in an extension.
    pub holds_back: bool,
    /// How many changes to the roll its final board has.
    pub changes: u64,
    /// The nodes whose clocks it finds ahead of its own, and by how many milliseconds.
    pub ahead: Vec<(NodeId, u64)>,
    /// How fast it has lately got its part of the mix done, if it can give and take seats.
    pub work_rate: Option<u32>,
}

/// What it takes to handle a message, so that a driver can choose a thread for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cost {
    /// It holds submissions, and is only queued. Handle it as soon as it arrives.
    Queued,
    /// It writes nothing, and waits for no block.
    Quick,
    /// It may wait for a block to be applied, check hundreds of signatures, or write to the disk.
    Slow,
}

impl Cost {
    /// The cost of an encoded message, by its first byte.
    pub fn of(message: &[u8]) -> Self {
        match message.first() {
            Some(&Gossip::SUBMISSIONS_TAG) => Self::Queued,
            Some(
                &(Gossip::STATEMENT_TAG
                | Gossip::STATEMENTS_TAG
                | Gossip::CONSENTS_TAG
                | Gossip::FORK_TAG
                | Gossip::CHANGES_TAG
                | Gossip::PRESENCES_TAG),
            ) => Self::Slow,
            _ => Self::Quick,
        }
    }
}

/// A message to send.
#[derive(Clone, Debug)]
pub struct Outgoing {
    /// One node, or `None` for all the others.
    pub to: Option<NodeId>,
    /// The message.
    pub gossip: Gossip,
}

impl Outgoing {
    /// A message for all the other nodes.
    pub fn to_all(gossip: Gossip) -> Self {
        Self { to: None, gossip }
    }

    /// Messages that bring `statements` to all the other nodes. A large one, such as a deal, goes alone.
    pub fn of_statements(statements: &[Signed<Statement>]) -> Vec<Self> {
        let is_short =
            |it: &Signed<Statement>| it.to_entry().len() < MAX_MESSAGE_BYTES / MAX_STATEMENTS;
        let runs = statements.chunk_by(|one, next| is_short(one) && is_short(next));
        let message = |some: &[Signed<Statement>]| match some {
            [only] => Gossip::Statement(only.clone()),
            _ => Gossip::Statements(some.to_vec()),
        };
        runs.flat_map(|run| run.chunks(MAX_STATEMENTS)).map(message).map(Self::to_all).collect()
    }

    /// As many messages as `submissions` need.
    pub fn of_submissions<'a>(
        to: Option<NodeId>,
        submissions: impl IntoIterator<Item = &'a Submission>,
    ) -> Vec<Self> {
        let mut messages = Vec::<Vec<u8>>::new();
        for bytes in submissions.into_iter().map(Submission::bytes) {
            match messages.last_mut() {
                Some(last) if last.len() + bytes.len() <= MAX_SUBMISSION_BYTES => {
                    last.extend_from_slice(bytes);
                }
                _ => messages.push(bytes.to_vec()),
            }
        }
        messages.into_iter().map(|bytes| Self { to, gossip: Gossip::Submissions(bytes) }).collect()
    }
}
