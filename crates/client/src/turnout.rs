//! Asking about every slot of a round at once.

use futures::{StreamExt, TryStreamExt, stream};
use parmix_api::turnout::{MAX_STRETCH_BYTES, Stretch, Witnesses, stretches};
use parmix_crypto::MemberId;

use crate::{
    Client, Error, NodeError,
    slots::{AGREED, ask_servers, unconfirmed},
};

/// Hides the round trips, and stays within what a node lets one address ask at a time.
const STRETCHES_AT_ONCE: usize = 2;

impl Client {
    /// All the round's stretches, in order. T+1 servers have signed what they say of each slot, at some time during
    /// this call. `tell` hears how many slots are done.
    pub async fn turnout(&self, tell: impl Fn(u32)) -> Result<Vec<Stretch>, Error> {
        let all = stream::iter((0..).zip(stretches(self.round())));
        let settled = all.map(|(number, slots)| async move {
            Ok((slots.end, self.stretch(number, slots.len()).await?))
        });
        let told = settled.buffered(STRETCHES_AT_ONCE).map_ok(|(done, stretch)| {
            tell(done);
            stretch
        });
        told.try_collect().await
    }

    /// The members who are marked as voting on paper, once the round can take no more.
    pub async fn marked_for_paper(&self) -> Result<Option<Vec<MemberId>>, Error> {
        let (all, mut marked) = (self.turnout(|_| ()).await?, Vec::new());
        for (slots, stretch) in stretches(self.round()).zip(&all) {
            marked.extend(stretch.marks.keys().map(|slot| MemberId(slots.start + slot)));
        }
        Ok(all.iter().all(|stretch| stretch.is_closed).then_some(marked))
    }

    async fn stretch(&self, number: u32, slots: usize) -> Result<Stretch, Error> {
        let (round, path) = (self.round(), format!("/v1/turnout/{number}"));
        let mut witnesses = Witnesses::new(slots, round.threshold());
        let judge = |server: usize, answer: bytes::Bytes| {
            let signer = round.manifest().servers.get(server);
            let stretch = signer.and_then(|it| Stretch::read(&answer, round.id(), number, it.key));
            let stretch = stretch.ok_or_else(|| NodeError::lie("it has not signed its turnout"))?;
            witnesses.hear(server, stretch).ok_or_else(unconfirmed)
        };
        let options = &self.0.options;
        let found =
            ask_servers(self.servers(), options, |it| it.get(&path, MAX_STRETCH_BYTES), judge);
        found.await.map_err(|failures| failures.of(AGREED))
    }
}
