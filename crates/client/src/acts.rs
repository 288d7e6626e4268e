//! Posting the acts of an organiser or a chair to a register's board.

use parmix_crypto::sign::SigningKey;
use parmix_protocol::{
    Reason,
    federation::round_name,
    register::{Act, Call, SignedAct},
};
use tokio::time::{Instant, sleep};

use crate::{
    Client, Error, Outcome, RegisterClient,
    http::Endpoint,
    slots::{ask_servers, judge_entry},
};

impl RegisterClient {
    /// Sends an act until it has a receipt, T+1 servers refuse it alike, or
    /// [`Options::patience`](crate::Options::patience) runs out. Sending it again is harmless.
    pub async fn post(&self, act: &SignedAct) -> Outcome {
        let (register, entry) = (self.register(), act.to_entry());
        let judge =
            judge_entry(entry.clone(), register.chain_committee(), register.threshold(), |it| {
                it.check_in(register)
            });
        let ask =
            |server| Endpoint::post(server, "/v1/acts", "application/octet-stream", entry.clone());
        ask_servers(self.servers(), &self.options, ask, judge)
            .await
            .unwrap_or_else(Outcome::Unknown)
    }

    /// Posts a chair's call. Returns a client of the round that the board makes of it, or why the board refuses it.
    pub async fn call(
        &self,
        call: Call,
        chair: &SigningKey,
    ) -> Result<Result<Client, Reason>, Error> {
        let name = round_name(call.nonce());
        match self.post(&Act::Call(call).sign(self.register.id(), chair)).await {
            Outcome::Receipt(_) => {}
            Outcome::Refused(reason) => return Ok(Err(reason)),
            Outcome::Unknown(failures) => return Err(failures.of("an answer to the call")),
        }
        // One server's receipt may be a moment ahead of the others' lists.
        let give_up = Instant::now() + self.options.patience;
        while Instant::now() < give_up {
            let listed = self.rounds().await.unwrap_or_default();
            if let Some(round) = listed.iter().find(|round| round.name == name) {
                return self.round(round.id).await.map(Ok);
            }
            sleep(self.options.retry / 16).await;
        }
        Err(crate::Failures::default().of("the round that the board has made of the call"))
    }
}
