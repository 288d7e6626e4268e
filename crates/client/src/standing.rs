//! How a round stands on its register's board, which servers can tell also once they have removed the round.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use parmix_api::register::RegisterStatus;
use parmix_protocol::{manifest::MAX_MANIFEST_BYTES, register::Standing};
use tokio::time::{sleep, timeout};

use crate::{
    Client, Error, Failures, NodeError,
    error::is_gone,
    http::Endpoint,
    register::{Address, MAX_STATUS_BYTES},
    slots::{ask_servers, unconfirmed},
};

/// By default, a client that waits asks every 10 s whether its round has ended.
const LOOKS_IN_PATIENCE: u32 = 6;
const STANDING: &str = "the round's standing, as enough others do";

impl Client {
    /// Ends when no ballot can get in any more: [past every cutoff](Self::past_every_cutoff), or once the round has
    /// ended for good or is removed. However many ballots wait, one asks for that.
    pub async fn too_late(&self) {
        let pause = self.0.options.patience / LOOKS_IN_PATIENCE;
        let end = || async {
            while !self.has_ended(pause).await {
                sleep(pause).await;
            }
        };
        let has_ended = async {
            sleep(pause).await;
            self.0.ended.get_or_init(|| end().boxed()).await;
            // Servers that still have the round get time to answer, since they may have just come back.
            sleep(pause).await;
        };
        tokio::select! {
            () = self.past_every_cutoff() => {}
            () = has_ended => {}
        }
    }

    async fn has_ended(&self, within: Duration) -> bool {
        match timeout(within, self.standing()).await {
            Ok(Ok(standing)) => standing.is_final(),
            _ => self.is_gone(within).await,
        }
    }

    /// Whether M − T servers say that they have removed the round. A 404 would not do: a node that is starting, or a
    /// proxy, may give one.
    async fn is_gone(&self, within: Duration) -> bool {
        let round = self.round();
        let (path, mut answers) = (&format!("/v1/manifest?round={}", round.id()), Vec::new());
        for server in self.servers() {
            let host = server.at(Address::of(&server.url).host.to_owned()).waiting(within);
            answers.push(async move { host.get(path, MAX_MANIFEST_BYTES).await.err() });
        }
        let removals = join_all(answers).await.iter().flatten().filter(|it| is_gone(it)).count();
        removals + round.threshold() > round.server_count()
    }

    /// The standing that T+1 servers give the round. It asks until [`Options::patience`](crate::Options::patience)
    /// runs out. A round of format version 3 has none.
    pub async fn standing(&self) -> Result<Standing, Error> {
        let round = self.round();
        let register = round.manifest().register.ok_or(Failures::default().of(STANDING))?;
        let ask = |server: &Endpoint| {
            let address = format!("{}/registers/{:.16}", Address::of(&server.url).host, register.0);
            let server = server.at(address);
            async move { server.get("/v1/status", MAX_STATUS_BYTES).await }
        };
        let mut said = BTreeMap::new();
        let judge = |server, bytes: Bytes| {
            let status: RegisterStatus = serde_json::from_slice(&bytes).map_err(NodeError::lie)?;
            let item =
                status.item(round.id().0).filter(|it| status.caught_up || it.standing.is_final());
            let standing = item.ok_or_else(unconfirmed)?.standing;
            said.insert(server, standing);
            let alike = said.values().filter(|&&other| other == standing).count();
            (alike >= round.threshold()).then_some(standing).ok_or_else(unconfirmed)
        };
        let servers = self.0.nodes.iter().take(round.server_count());
        let found = ask_servers(servers, &self.0.options, ask, judge).await;
        found.map_err(|failures| failures.of(STANDING))
    }
}
