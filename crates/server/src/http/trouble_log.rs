//! Telling the log what `/readyz` says.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use super::{monitoring::awaits_founders, site::Site};
use crate::{Error, life::Trouble};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The plan reads the whole folder. So a node makes it only this often, while its boards say nothing new.
const PLAN_EVERY: Duration = Duration::from_secs(30);

impl Site {
    /// Logs each reason for which the node is not ready, once it has lasted from one look to the next.
    pub(crate) async fn log_troubles(self: Arc<Self>) -> Result<(), Error> {
        let (mut seen, mut logged) = (BTreeSet::new(), BTreeSet::new());
        let (mut boards, mut due) = (Vec::new(), Instant::now());
        loop {
            sleep(LOOK_EVERY).await;
            let site = self.clone();
            let said = spawn_blocking(move || site.boards_troubles()).await?;
            if said == boards && seen == logged && Instant::now() < due {
                continue;
            }
            (boards, due) = (said, Instant::now() + PLAN_EVERY);
            let site = self.clone();
            let troubles = spawn_blocking(move || site.troubles_to_log()).await?;
            let lasting = BTreeSet::from_iter(troubles.intersection(&seen).cloned());
            for trouble in lasting.difference(&logged) {
                tracing::warn!("not ready: {trouble}");
            }
            if troubles.is_empty() && !logged.is_empty() {
                tracing::info!("what kept this node from being ready is over");
            }
            (seen, logged) = (troubles, lasting);
        }
    }

    fn boards_troubles(&self) -> Vec<Option<String>> {
        self.exchange.boards().iter().map(|node| node.trouble()).collect()
    }

    fn troubles_to_log(&self) -> BTreeSet<String> {
        let boards = self.exchange.boards();
        let is_news = |trouble: &Trouble| match trouble {
            // Each is logged where it happens.
            Trouble::Round(..) | Trouble::Stopped(..) | Trouble::Unserved(..) => false,
            // Nothing is amiss while the bodies have time to approve.
            Trouble::Board(id, _) => {
                !boards.iter().any(|node| node.register.id() == *id && awaits_founders(node))
            }
            _ => true,
        };
        self.plan().troubles.into_iter().filter(is_news).map(|it| it.to_string()).collect()
    }
}
