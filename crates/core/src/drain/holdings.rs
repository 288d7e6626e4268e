//! Who held which submissions in time, besides what is in this node's own pool.
//!
//! From the cutoff on, each node signs lists of the undecided submissions that it held by C + 2δ. They
//! tell the others what they need not relay to it. They also let a node that was away at the cutoff vote
//! for what enough others have listed.
//!
//! A node whose clock is slow lists late submissions in good faith. So a list counts fully only if it is *timed*: it
//! came by C + 2δ, or it came from its signer, whose [pulse](super::pulse) then showed a clock that is not slow.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{
    Digest,
    sign::{Signature, SigningKey},
};
use parmix_protocol::{
    Round,
    chain::{NodeId, overlap_for},
    manifest::MAX_NODES,
};

use super::Cutoff;

/// Repeated lists overlap, so the digests in those that are kept may come to this many times the quota.
const LISTS_KEPT: usize = 3;

/// A set of nodes, as bits.
type Nodes = u128;
const _: () = assert!(MAX_NODES <= Nodes::BITS as usize);

/// A node's signed claim that it held some submissions by C + 2δ. Any node may pass it on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldList {
    /// The signer.
    pub node: NodeId,
    /// The cutoff that it concerns.
    pub cutoff_ms: u64,
    /// The submissions' digests.
    pub submissions: Vec<Digest>,
    signature: Signature,
}

impl HeldList {
    /// The most digests in one list.
    pub const MAX_DIGESTS: usize = 4096;

    /// Signs a list.
    pub fn new(
        round: &Round,
        node: NodeId,
        key: &SigningKey,
        cutoff_ms: u64,
        submissions: Vec<Digest>,
    ) -> Self {
        let signature = key.sign(&signed_digest(round, node, cutoff_ms, &submissions).0);
        Self { node, cutoff_ms, submissions, signature }
    }

    pub(crate) fn is_authentic(&self, round: &Round) -> bool {
        let digest = signed_digest(round, self.node, self.cutoff_ms, &self.submissions);
        let signer = round.node(self.node).filter(|_| self.submissions.len() <= Self::MAX_DIGESTS);
        signer.is_some_and(|signer| signer.key.verify(&digest.0, &self.signature).is_ok())
    }
}

fn signed_digest(round: &Round, node: NodeId, cutoff_ms: u64, submissions: &[Digest]) -> Digest {
    let digests = Vec::from_iter(submissions.iter().flat_map(|digest| digest.0));
    let parts: [&[u8]; 4] =
        [&round.id().0.0, &node.0.to_le_bytes(), &cutoff_ms.to_le_bytes(), &digests];
    Digest::tagged("parmix v3 held", &parts)
}

/// How a list came to this node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Arrival {
    /// By C + 2δ, or it is this node's own.
    InTime,
    /// Later, on its signer's link. A pulse that follows it there was sent after it was signed.
    FromSigner,
    /// Later from another node, or from the disk.
    Otherwise,
}

/// The lists and echoes for one cutoff. Each node has its own quota of each, so a liar can crowd out
/// only itself.
pub(crate) struct Holdings {
    round: Arc<Round>,
    cutoff: Cutoff,
    quota: usize,
    listed_by: HashMap<Digest, Nodes>,
    /// The same, by timed lists alone.
    timed_by: HashMap<Digest, Nodes>,
    from: BTreeMap<NodeId, FromNode>,
}

#[derive(Default)]
struct FromNode {
    /// The submissions that this peer has echoed, and when each arrived here.
    echoed: HashMap<Digest, u64>,
    /// How many different submissions it has listed.
    listed: usize,
    /// The submissions in lists that have come on its own link, and that its next timely pulse will make timed.
    untimed: HashSet<Digest>,
    /// This peer's lists, to pass on to nodes that lack them.
    lists: Vec<HeldList>,
    /// The number of digests in those lists, with repeats.
    digests_kept: usize,
}

impl Holdings {
    /// `quota` is the most submissions that an honest node can have in its pool.
    pub(crate) fn new(round: Arc<Round>, cutoff: Cutoff, quota: usize) -> Self {
        Self {
            round,
            cutoff,
            quota,
            listed_by: HashMap::new(),
            timed_by: HashMap::new(),
            from: BTreeMap::new(),
        }
    }

    /// Notes that the bytes of a submission arrived, without keeping or checking them. That is done
    /// if a block ever holds them.
    pub(crate) fn note_echo(&mut self, from: NodeId, submission: Digest, arrived_ms: u64) {
        // What arrives long before the cutoff is sent again in the drain, if it is still undecided.
        let from_ms = self.cutoff.at_ms.saturating_sub(self.cutoff.tolerance_ms);
        let echoed = &mut self.from.entry(from).or_default().echoed;
        if (from_ms..=self.cutoff.approve_by_ms()).contains(&arrived_ms)
            && echoed.len() < self.quota
        {
            echoed.entry(submission).or_insert(arrived_ms);
        }
    }

    /// Takes an authentic list. It counts only if it is kept, so that this node can prove what it believes.
    pub(crate) fn note_list(&mut self, list: HeldList, arrival: Arrival) {
        if list.cutoff_ms != self.cutoff.at_ms {
            return;
        }
        let (signer, bit) = (self.from.entry(list.node).or_default(), bit(list.node));
        if signer.digests_kept >= LISTS_KEPT * self.quota {
            return;
        }
        let before = signer.listed;
        for &submission in &list.submissions {
            if signer.listed >= self.quota {
                break;
            }
            let nodes = self.listed_by.entry(submission).or_default();
            signer.listed += usize::from(*nodes & bit == 0);
            *nodes |= bit;
            match arrival {
                Arrival::InTime => *self.timed_by.entry(submission).or_default() |= bit,
                Arrival::FromSigner => _ = signer.untimed.insert(submission),
                Arrival::Otherwise => {}
            }
        }
        // Nodes repeat their lists every second, so one that adds nothing is not kept.
        if signer.listed > before {
            signer.digests_kept += list.submissions.len();
            signer.lists.push(list);
        }
    }

    /// Notes that the clock of `node` was not slow when it sent the lists that have come from it so far.
    pub(crate) fn note_right_clock(&mut self, node: NodeId) {
        let Some(signer) = self.from.get_mut(&node) else { return };
        for submission in signer.untimed.drain() {
            *self.timed_by.entry(submission).or_default() |= bit(node);
        }
    }

    /// Whether the bytes were echoed to this node by `by_ms`.
    pub(crate) fn was_echoed_by(&self, submission: Digest, by_ms: u64) -> bool {
        self.from.values().any(|peer| peer.echoed.get(&submission).is_some_and(|&ms| ms <= by_ms))
    }

    pub(crate) fn is_listed_by(&self, submission: Digest, node: NodeId) -> bool {
        self.listers(submission) & bit(node) != 0
    }

    /// Whether an honest node must have held `submission` in time: T+1 servers have it in timed lists, or as many
    /// nodes as it would take to fork the board, or more nodes have listed it than T liars and T slow clocks.
    pub(crate) fn is_attested(&self, submission: Digest) -> bool {
        let servers = Nodes::MAX >> (Nodes::BITS as usize - self.round.server_count());
        let threshold = self.round.threshold();
        let enough_untimed = (2 * threshold - 1).min(self.round.committee().quorum());
        if self.listers(submission).count_ones() as usize >= enough_untimed {
            return true;
        }
        let listers = self.timed_by.get(&submission).copied().unwrap_or(0);
        let overlap = overlap_for(self.round.manifest().node_count());
        (listers & servers).count_ones() as usize >= threshold
            || listers.count_ones() as usize >= overlap.max(threshold)
    }

    /// Whether every honest voter will approve `submission`. Liars may have shown their lists to this node
    /// alone, but the honest part of a quorum is enough to attest it.
    pub(crate) fn is_listed_by_quorum(&self, submission: Digest) -> bool {
        self.listers(submission).count_ones() as usize >= self.round.committee().quorum()
    }

    /// The lists of `node` that told this node something new.
    pub(crate) fn lists_of(&self, node: NodeId) -> &[HeldList] {
        self.from.get(&node).map_or(&[], |signer| &signer.lists)
    }

    fn listers(&self, submission: Digest) -> Nodes {
        self.listed_by.get(&submission).copied().unwrap_or(0)
    }
}

fn bit(node: NodeId) -> Nodes {
    Nodes::checked_shl(1, node.0.into()).unwrap_or(0)
}
