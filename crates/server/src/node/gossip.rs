//! Carries the ledger's gossip to and from the other nodes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parmix_board::{Board, Mode};
use parmix_core::{
    gossip::{Gossip, Incoming, Outgoing},
    ledger::{Ledger, Tick},
};
use parmix_crypto::sign::SigningKey;
use parmix_protocol::{Signed, Statement, chain::NodeId};
use tokio::{
    sync::{Notify, mpsc},
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};

use super::{
    events::Events,
    inbox::{PENALTY, SubmissionInbox, Unread},
};
use crate::{Error, clock::Clock};

/// The least time between two checks of relayed submissions. Each check has a fixed cost of about ten
/// submissions, so it pays to gather them.
const GATHER: Duration = Duration::from_millis(16);
/// The same while they would have to wait for a block anyway.
const LONG_GATHER: Duration = Duration::from_millis(50);

/// Sends a node's gossip, and gives the ledger its peers'.
pub struct Gossiper {
    ledger: Arc<Ledger>,
    board: Board,
    clock: Arc<Clock>,
    events: Arc<Events>,
    tick_soon: Notify,
}

impl Gossiper {
    pub(crate) fn new(
        ledger: Arc<Ledger>,
        board: Board,
        clock: Arc<Clock>,
        events: Arc<Events>,
    ) -> Self {
        Self { ledger, board, clock, events, tick_soon: Notify::new() }
    }

    /// Starts its tasks. Messages that are not for the ledger go to `other`, which says whether an honest
    /// node could have sent them.
    pub(crate) fn start<F: Future<Output = Result<bool, Error>> + Send + 'static>(
        self: &Arc<Self>,
        key: SigningKey,
        unread: Unread,
        other: impl Fn(NodeId, Gossip) -> F + Clone + Send + 'static,
        tasks: &mut JoinSet<Result<(), Error>>,
    ) {
        for (from, inbox) in unread.others {
            tasks.spawn(self.clone().read_others(from, inbox, other.clone()));
        }
        tasks.spawn(self.clone().read_submissions(unread.submissions.clone()));
        tasks.spawn(self.clone().keep_ticking(key, unread.submissions));
    }

    /// Sends a message.
    pub fn send(&self, Outgoing { to, gossip }: &Outgoing) {
        if let Ok(bytes) = borsh::to_vec(gossip) {
            self.board.send(*to, bytes.into());
        }
    }

    /// Sends a message to every other node.
    pub fn broadcast(&self, gossip: Gossip) {
        self.send(&Outgoing::to_all(gossip));
    }

    /// Offers an authentic statement to every leader, this node included.
    pub fn post(&self, signed: Signed<Statement>) {
        self.events.saw(&signed);
        self.broadcast(Gossip::Statement(signed.clone()));
        self.ledger.pool_statement(signed, true);
        self.board.wake();
    }

    /// Says that the ledger has something to relay and to propose.
    pub(crate) fn wake(&self) {
        self.tick_soon.notify_one();
        self.board.wake();
    }

    async fn keep_ticking(
        self: Arc<Self>,
        key: SigningKey,
        inbox: Arc<SubmissionInbox>,
    ) -> Result<(), Error> {
        let least_ms = self.ledger.least_tick_ms();
        loop {
            let Some(most_ms) = self.ledger.next_tick_ms(self.clock.now_ms()) else {
                // A remix takes the round up again.
                let _ =
                    self.ledger.subscribe().wait_for(|now| now.progress.ending().is_none()).await;
                continue;
            };
            let tick = Tick {
                read_until_ms: inbox.read_until_ms(),
                now_ms: self.clock.now_ms(),
                caught_up: self.board.health().mode == Mode::Voting,
                key: &key,
            };
            let had_work = self.ledger.work(&[], tick.now_ms);
            self.ledger.tick(&tick).iter().for_each(|outgoing| self.send(outgoing));
            // A tick can pool entries: the node's own statements, and submissions that were put aside.
            if self.ledger.work(&[], tick.now_ms) != had_work {
                self.board.wake();
            }
            sleep(Duration::from_millis(least_ms)).await;
            if let Some(more_ms @ 1..) = most_ms.checked_sub(least_ms) {
                let _ = timeout(Duration::from_millis(more_ms), self.tick_soon.notified()).await;
            }
        }
    }

    async fn read_others<F: Future<Output = Result<bool, Error>>>(
        self: Arc<Self>,
        from: NodeId,
        mut inbox: mpsc::Receiver<Bytes>,
        other: impl Fn(NodeId, Gossip) -> F,
    ) -> Result<(), Error> {
        while let Some(bytes) = inbox.recv().await {
            let this = self.clone();
            let honest = match borsh::from_slice(&bytes) {
                Ok(Gossip::Statement(signed)) => {
                    spawn_blocking(move || this.hear_statement(from, signed)).await?
                }
                Ok(Gossip::Report(report)) => {
                    self.ledger.hear_report(from, report, self.clock.now_ms());
                    true
                }
                Ok(Gossip::Held(list)) => self.ledger.hear_held(list),
                Ok(Gossip::Consents(consents)) => self.ledger.hear_consents(&consents),
                Ok(Gossip::Changes(changes)) => {
                    let honest = spawn_blocking(move || this.ledger.hear_changes(changes)).await?;
                    self.board.wake();
                    honest
                }
                Ok(gossip) => other(from, gossip).await?,
                Err(_) => false,
            };
            if !honest {
                warn_of(from);
                sleep(PENALTY).await;
            }
        }
        Ok(())
    }

    async fn read_submissions(self: Arc<Self>, inbox: Arc<SubmissionInbox>) -> Result<(), Error> {
        loop {
            let (this, messages) = (self.clone(), inbox.take().await);
            let may_gather = self.ledger.may_gather(self.clock.now_ms());
            let gathered = sleep(if may_gather { LONG_GATHER } else { GATHER });
            for liar in spawn_blocking(move || this.hear_submissions(messages)).await? {
                warn_of(liar);
                inbox.penalize(liar);
            }
            gathered.await;
        }
    }

    fn hear_statement(&self, from: NodeId, signed: Signed<Statement>) -> bool {
        let authentic = self.ledger.hear_statement(from, signed.clone());
        if authentic {
            self.events.saw(&signed);
            self.board.wake();
        }
        authentic
    }

    /// Returns the peers that sent what no honest node would.
    fn hear_submissions(&self, messages: Vec<(NodeId, u64, Bytes)>) -> Vec<NodeId> {
        let (mut decoded, mut liars) = (Vec::new(), Vec::new());
        for (from, arrived_ms, bytes) in messages {
            match borsh::from_slice(&bytes) {
                Ok(gossip) => decoded.push(Incoming { from, arrived_ms, gossip }),
                Err(_) if liars.contains(&from) => {}
                Err(_) => liars.push(from),
            }
        }
        liars.extend(self.ledger.hear_submissions(&decoded));
        self.board.wake();
        liars
    }
}

fn warn_of(peer: NodeId) {
    tracing::warn!(%peer, "a peer sent forged or malformed gossip");
}
