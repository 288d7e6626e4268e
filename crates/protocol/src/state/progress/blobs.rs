//! Which blobs belong to a round's record, and which their holders must keep.

use parmix_crypto::Digest;

use super::{Progress, Stage};
use crate::{
    Held, Loss,
    state::{Mix, Offered},
};

impl Progress {
    /// The offers whose blobs belong to the record: those accepted, and those that are evidence.
    ///
    /// An aborted round has none. It is never mixed again, so one lost blob would leave it without a record.
    pub fn recorded(&self) -> Vec<&Offered> {
        self.recorded_since(None)
    }

    /// Those of them that an `earlier` state of the mix may lack. It looks only at the tracks that have changed.
    pub fn recorded_since(&self, earlier: Option<&Mix>) -> Vec<&Offered> {
        self.recorded_mix().map(|mix| mix.recorded(&self.blamed, earlier)).unwrap_or_default()
    }

    /// The mix, if its blobs belong to the record.
    pub fn recorded_mix(&self) -> Option<&Mix> {
        self.mix.as_ref().filter(|_| self.stage() != Stage::Aborted)
    }

    /// The blob of the record that `loss` names, if there is one.
    pub fn find_recorded(&self, loss: Loss) -> Option<Held> {
        self.recorded_mix()?.find_recorded(loss, &self.blamed)
    }

    /// The blob of the record that has this hash, if there is one.
    pub fn record_blob(&self, digest: Digest) -> Option<Held> {
        self.recorded().into_iter().find_map(|offered| {
            offered.held_at(offered.offer().blobs.iter().position(|blob| blob.digest == digest)?)
        })
    }

    /// The blobs of the record so far. Equal blobs may appear more than once.
    pub fn record_blobs(&self) -> Vec<Held> {
        self.recorded().into_iter().flat_map(Offered::held).collect()
    }

    /// The blobs that were in the record until a remix replaced their attempt, or the round was aborted.
    pub fn replaced_blobs(&self) -> Vec<Held> {
        let mut blobs = Vec::new();
        for remix in self.mix.iter().flat_map(Mix::remixes) {
            let convicted =
                remix.replaced.offers().filter(|it| it.accusers().len() >= self.round.threshold());
            blobs.extend(remix.replaced.accepted_offers().chain(convicted).flat_map(Offered::held));
        }
        if let Some(mix) = self.mix.as_ref().filter(|_| self.stage() == Stage::Aborted) {
            blobs.extend(mix.recorded(&self.blamed, None).into_iter().flat_map(Offered::held));
        }
        blobs
    }

    /// The blobs that their holders must keep when the round has ended.
    pub fn lasting_blobs(&self) -> Vec<Held> {
        // A remix of one track lets the board judge the other's offers again. One more accusation can then put
        // an offer into the record, on the strength of its earlier accusers' word that they hold it.
        let offers = self.mix.iter().flat_map(Mix::offers);
        let disputed = offers
            .filter(|it| !it.accusers().is_empty() && !self.blamed.contains_key(&it.id().author));
        let disputed = disputed.flat_map(Offered::held).collect();
        [self.record_blobs(), self.replaced_blobs(), disputed].concat()
    }
}
