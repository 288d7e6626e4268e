//! Pages' nonces, which wait together for T + 1 servers' assurances (spec: Assurances).

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use parking_lot::Mutex;
use parmix_core::Effects;
use parmix_crypto::Digest;
use parmix_protocol::{Assurance, Signed, assurance::Nonce, chain::Tree};
use tokio::{
    sync::{Notify, oneshot},
    time::sleep,
};

/// The least time between two challenges. Each costs every other server a signature, however many pages it serves.
const BETWEEN_CHALLENGES: Duration = Duration::from_millis(50);

/// T + 1 assurances, and the tree whose root they name.
pub(crate) struct Answered {
    pub(crate) by: Vec<Signed<Assurance>>,
    pub(crate) tree: Tree,
    /// How many nonces the tree has.
    pub(crate) count: u32,
}

/// Gets the answer, and the place of its own nonce in the tree.
type Asker = oneshot::Sender<(Arc<Answered>, u32)>;

#[derive(Default)]
pub(crate) struct Challenges {
    gathered: Mutex<Vec<(Nonce, Asker)>>,
    has_any: Notify,
    sent: Mutex<VecDeque<(Tree, Vec<Asker>)>>,
}

impl Challenges {
    /// `None` if this node gives no assurances now. It never ends if fewer than T other servers answer.
    pub(crate) async fn join(&self, nonce: Nonce) -> Option<(Arc<Answered>, u32)> {
        let (asker, answer) = oneshot::channel();
        self.gathered.lock().push((nonce, asker));
        self.has_any.notify_one();
        answer.await.ok()
    }

    /// Hands T + 1 assurances to all who wait for them.
    pub(super) fn settle(&self, by: Vec<Signed<Assurance>>) -> Option<()> {
        let (root, mut sent) = (by.first()?.body.challenge, self.sent.lock());
        let place = sent.iter().position(|(tree, _)| tree.root() == root)?;
        let (tree, askers) = sent.remove(place)?;
        drop(sent);
        let answered = Arc::new(Answered { by, tree, count: askers.len() as u32 });
        for (index, asker) in (0..).zip(askers) {
            let _ = asker.send((answered.clone(), index));
        }
        Some(())
    }

    /// Makes a tree of the nonces that gather, again and again. The effects of each `challenge` are carried out only
    /// once its answer can be taken.
    pub(super) async fn run(
        &self,
        challenge: impl Fn(Digest) -> Option<Effects>,
        carry_out: impl Fn(Effects),
    ) -> ! {
        loop {
            self.has_any.notified().await;
            let (nonces, askers): (Vec<_>, Vec<_>) =
                mem::take(&mut *self.gathered.lock()).into_iter().unzip();
            if nonces.is_empty() {
                continue;
            }
            self.sent.lock().retain(|(_, askers)| !askers.iter().all(Asker::is_closed));
            let tree = Tree::of(&nonces);
            if let Some(effects) = challenge(tree.root()) {
                self.sent.lock().push_back((tree, askers));
                carry_out(effects);
            } else {
                drop(askers);
            }
            sleep(BETWEEN_CHALLENGES).await;
        }
    }
}
