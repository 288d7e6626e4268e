//! A dishonest node, for tests and rehearsals. It is compiled only with the feature `lab`, which
//! `parmix` does not enable.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::types::{Notarize, Proposal},
};
use parking_lot::Mutex;
use parmix_protocol::chain::{Block, NodeId};

use crate::{
    app::App,
    board::Board,
    config::Config,
    error::Error,
    guard::Guard,
    links::{Channel, Transport},
    message::encode,
    votes::{Keys, Payload, Scheme, Vote, payload},
};

/// Stands between a node and the network, and decides what its peers get. The defaults change nothing.
pub trait Outlet: Send + Sync + 'static {
    /// Whether anything is sent to `peer` just now.
    fn reaches(&self, _peer: NodeId) -> bool {
        true
    }

    /// The block that this node proposes to `peer`, and votes for, when it has built `block`.
    fn shows(&self, _peer: NodeId, block: &Arc<Block>) -> Arc<Block> {
        block.clone()
    }

    /// What `peer` gets when this node sends `gossip`.
    fn tells(&self, _peer: NodeId, gossip: &Bytes) -> Bytes {
        gossip.clone()
    }

    /// Whether the node sends no block and no vote in a view that it leads, so that the others
    /// have to wait for their timeout.
    fn wastes_its_view(&self) -> bool {
        false
    }

    /// Whether the node votes to notarize blocks, and lets nobody have its votes or certificates to finalize them.
    fn withholds_finality(&self) -> bool {
        false
    }
}

/// As [`Board::start`], with all that the node sends passing through `outlet`.
pub fn start(config: Config, app: Arc<dyn App>, outlet: Arc<dyn Outlet>) -> Result<Board, Error> {
    let me = config.me;
    Board::start_over(config, app, move |inner, keys| tamper(inner, keys, me, outlet))
}

/// Puts `outlet` in front of node `me`'s transport.
pub(crate) fn tamper(
    inner: Box<dyn Transport>,
    keys: &Arc<Keys>,
    me: NodeId,
    outlet: Arc<dyn Outlet>,
) -> Box<dyn Transport> {
    let signer = keys.signer(Arc::new(Guard::new(0, keys.in_order().len(), 0)));
    Box::new(Tampered { inner, keys: keys.clone(), me, signer, outlet, held: Mutex::default() })
}

struct Tampered {
    inner: Box<dyn Transport>,
    keys: Arc<Keys>,
    me: NodeId,
    signer: Scheme,
    outlet: Arc<dyn Outlet>,
    /// For each peer, the vote for this node's own block, until the block follows.
    held: Mutex<BTreeMap<NodeId, Proposal<Payload>>>,
}

impl Transport for Tampered {
    fn send(&self, to: &[NodeId], channel: Channel, bytes: Bytes) {
        for &peer in to.iter().filter(|peer| self.outlet.reaches(**peer)) {
            let intercepted = match channel {
                _ if self.outlet.withholds_finality() && could_finalize(channel, &bytes) => true,
                Channel::Votes => self.intercept_vote(peer, &bytes),
                Channel::Blocks => self.intercept_block(peer, &bytes).is_some(),
                Channel::Gossip => {
                    self.inner.send(&[peer], channel, self.outlet.tells(peer, &bytes));
                    true
                }
                _ => false,
            };
            if !intercepted {
                self.inner.send(&[peer], channel, bytes.clone());
            }
        }
    }

    /// The outlet needs the whole block.
    fn carries_compact_blocks(&self) -> bool {
        false
    }
}

fn could_finalize(channel: Channel, bytes: &Bytes) -> bool {
    match channel {
        Channel::Votes => matches!(Vote::decode(bytes.clone()), Ok(Vote::Finalize(_))),
        Channel::Certificates | Channel::Resolver | Channel::Control | Channel::History => true,
        _ => false,
    }
}

impl Tampered {
    fn intercept_vote(&self, peer: NodeId, bytes: &Bytes) -> bool {
        let leads = |vote: &Vote| self.keys.leader(vote.view().get()) == self.me;
        match Vote::decode(bytes.clone()).ok().filter(leads) {
            Some(Vote::Notarize(Notarize { proposal, .. })) => {
                self.held.lock().insert(peer, proposal);
                true
            }
            Some(_) => self.outlet.wastes_its_view(),
            None => false,
        }
    }

    /// If this is the block of a held vote, sends the outlet's block in its place, with a vote for that.
    fn intercept_block(&self, peer: NodeId, bytes: &Bytes) -> Option<()> {
        let proposal = self.held.lock().get(&peer).cloned()?;
        let is_proposed = |block: &Block| payload(block.digest()) == proposal.payload;
        let block = Arc::new(Block::from_bytes(bytes).ok().filter(is_proposed)?);
        self.held.lock().remove(&peer);
        if !self.outlet.wastes_its_view() {
            let shown = self.outlet.shows(peer, &block);
            let proposal = Proposal { payload: payload(shown.digest()), ..proposal };
            let vote = Vote::Notarize(Notarize::sign(&self.signer, proposal)?);
            self.inner.send(&[peer], Channel::Votes, vote.encode());
            self.inner.send(&[peer], Channel::Blocks, encode(&shown));
        }
        Some(())
    }
}
