//! Noticing a fork whose two sides have come to rest in the same view.
//!
//! A node notices any other fork when it follows the later side's certificate. Here neither side has a later one, and
//! an ended board never will. So heartbeats name the last final block, and nodes that disagree show each other theirs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use parmix_protocol::chain::{FinalHeader, Fork, NodeId};
use tokio::sync::Notify;

use crate::{app::App, blocks::Blocks, error::Error, message::Control};

/// A liar can cost one block's reading and one certificate's checking in this time.
const PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Rivals {
    app: Arc<dyn App>,
    blocks: Arc<Blocks>,
    pending: Mutex<Pending>,
    has_pending: Notify,
}

#[derive(Default)]
struct Pending {
    /// The peers that name another block for this node's last final view.
    disagreeing: BTreeSet<NodeId>,
    /// What peers have shown, unchecked.
    shown: BTreeMap<NodeId, FinalHeader>,
}

impl Rivals {
    pub fn new(app: Arc<dyn App>, blocks: Arc<Blocks>) -> Self {
        Self { app, blocks, pending: Mutex::default(), has_pending: Notify::new() }
    }

    pub fn note_disagreement(&self, peer: NodeId) {
        self.pending.lock().disagreeing.insert(peer);
        self.has_pending.notify_one();
    }

    pub fn note_shown(&self, peer: NodeId, header: FinalHeader) {
        self.pending.lock().shown.insert(peer, header);
        self.has_pending.notify_one();
    }

    /// Runs until it has given the app evidence of a fork.
    pub async fn compare(self: Arc<Self>) -> Result<(), Error> {
        loop {
            self.has_pending.notified().await;
            let Pending { disagreeing, shown } = std::mem::take(&mut *self.pending.lock());
            for peer in disagreeing {
                if let Some(tip) = self.stored(self.blocks.store.tip().height).await? {
                    self.blocks.links.send_control(peer, &Control::Rival(tip));
                }
            }
            for (peer, second) in shown {
                // If the peer's side is the longer, it is the one that finds the conflict, and it tells everyone.
                let Some(first) = self.stored(second.header.height).await? else { continue };
                let (fork, app) = (Fork { first: first.clone(), second }, self.app.clone());
                let report = move |blocks: &Blocks| {
                    Ok(fork.verify(&blocks.committee).is_ok().then(|| app.forked(fork)))
                };
                if self.blocks.blocking(report).await?.is_some() {
                    // This node now compares no more, and the peer may not have seen this side yet.
                    self.blocks.links.send_control(peer, &Control::Rival(first));
                    return std::future::pending().await;
                }
            }
            self.blocks.tasks.sleep(PAUSE).await;
        }
    }

    async fn stored(&self, height: u64) -> Result<Option<FinalHeader>, Error> {
        if !(1..=self.blocks.store.tip().height).contains(&height) {
            return Ok(None);
        }
        let stored = self.blocks.blocking(move |blocks| blocks.store.final_block(height)).await?;
        Ok(stored.map(|(block, finality)| FinalHeader { header: *block.header(), finality }))
    }
}
