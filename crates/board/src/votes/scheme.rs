//! The engine's ed25519 votes, signed only where the guard allows.

use std::sync::Arc;

use commonware_consensus::{
    Viewable,
    simplex::{scheme::Namespace, types::Subject},
};
use commonware_cryptography::{
    Digest,
    certificate::{self, AssemblyError, Attestation, Membership, Verification, Verifier},
    ed25519::{
        PublicKey, Signature,
        certificate::{Certificate, Generic},
    },
};
use commonware_parallel::Strategy;
use commonware_utils::{N3f1, iter::NonEmpty, ordered::Set};
use parmix_crypto::sign::until_repeated;
use rand_core::CryptoRng;

use crate::guard::Guard;

#[derive(Clone, Debug)]
pub(crate) struct Scheme {
    pub(super) ed25519: Arc<Generic<Namespace>>,
    /// Without a guard, nothing is signed.
    pub(super) guard: Option<Arc<Guard>>,
}

impl Scheme {
    fn sign_once<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        #[cfg(test)]
        let subject = tests::miscalculated(subject);
        std::hint::black_box(&self.ed25519).sign(subject)
    }
}

impl certificate::Scheme for Scheme {
    type Signature = Signature;

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let (guard, view) = (self.guard.as_ref()?, subject.view().get());
        let allowed = match subject {
            Subject::Nullify { .. } => guard.may_skip(view),
            Subject::Notarize { .. } | Subject::Finalize { .. } => guard.may_support_block(view),
        };
        // A vote that a fault has changed would give away the key beside the right one, which a restart signs again.
        if allowed { until_repeated(|| self.sign_once(subject)) } else { None }
    }

    fn me(&self) -> Option<Membership> {
        self.ed25519.signer_index().map(Membership::Signer)
    }

    fn participants(&self) -> &Set<PublicKey> {
        &self.ed25519.participants
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        _: &impl Strategy,
    ) -> bool {
        self.ed25519.verify_attestation(subject, attestation)
    }

    fn verify_attestations<R, D, I>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        attestations: I,
        strategy: &impl Strategy,
    ) -> Verification<Self>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>>,
    {
        self.ed25519.verify_attestations(rng, subject, attestations, strategy)
    }

    fn optimistic_assemble<'a, R, D, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Certificate, Verification<Self>>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        certificate::verify_then_assemble::<Self, _, D, _, _>(
            self, rng, subject, pending, verified, strategy,
        )
    }

    fn assemble<I: Iterator<Item = Attestation<Self>> + Send>(
        &self,
        attestations: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Certificate, AssemblyError> {
        self.ed25519.assemble::<Self, _>(attestations)
    }

    fn is_attributable() -> bool {
        true
    }
}

impl Verifier for Scheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = PublicKey;
    type Certificate = Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        certificate: &Certificate,
        strategy: &impl Strategy,
    ) -> bool {
        self.ed25519.verify_certificate::<Self, _>(rng, subject, certificate, strategy)
    }

    fn is_batchable() -> bool {
        true
    }

    fn max_certificate_size(participants: u32) -> usize {
        Generic::<Namespace>::max_certificate_size(participants)
    }

    fn certificate_codec_config(&self) -> usize {
        self.ed25519.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> usize {
        Generic::<Namespace>::certificate_codec_config_unbounded()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use commonware_codec::DecodeExt;
    use commonware_consensus::types::{Round, View};
    use commonware_cryptography::{Signer, certificate::Scheme as _, ed25519::PrivateKey};

    use super::*;
    use crate::votes::{EPOCH, Payload};

    thread_local! {
        /// How many signatures this thread makes before one that a fault strikes.
        static UNTIL_FAULT: Cell<Option<u32>> = const { Cell::new(None) };
    }

    fn skipping<'a, D: Digest>(view: u64) -> Subject<'a, D> {
        Subject::Nullify { round: Round::new(EPOCH, View::new(view)) }
    }

    pub(super) fn miscalculated<D: Digest>(subject: Subject<'_, D>) -> Subject<'_, D> {
        let left = UNTIL_FAULT.replace(UNTIL_FAULT.get().and_then(|left| left.checked_sub(1)));
        if left == Some(0) { skipping(subject.view().get() ^ 1) } else { subject }
    }

    #[test]
    fn no_vote_that_a_fault_has_changed_leaves_the_node() {
        let private = PrivateKey::decode(vec![7; 32]).unwrap();
        let participants = Set::from_iter_dedup([private.public_key()]);
        let ed25519 = Arc::new(Generic::signer(b"a board", participants, private).unwrap());
        let scheme = Scheme { ed25519, guard: Some(Arc::new(Guard::new(0, 1, 0))) };
        let right = scheme.sign(skipping::<Payload>(9)).unwrap();
        for place in 0..2 {
            UNTIL_FAULT.set(Some(place));
            assert_eq!(scheme.sign(skipping::<Payload>(9)).unwrap(), right);
            assert_eq!(UNTIL_FAULT.get(), None);
        }
    }
}
