//! How a round stands on its register's board, which servers can tell also once they have removed the round.

use std::collections::BTreeMap;

use bytes::Bytes;
use parmix_api::register::RegisterStatus;
use parmix_protocol::register::Standing;

use crate::{
    Client, Error, Failures, NodeError,
    http::Endpoint,
    register::{Address, MAX_STATUS_BYTES},
    slots::{ask_servers, unconfirmed},
};

const STANDING: &str = "the round's standing, as enough others do";

impl Client {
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
