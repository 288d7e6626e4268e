//! Provers on a machine that miscalculates once. What they give out must be the right proof, or share no nonce with it.

use std::cell::Cell;

use curve25519_dalek::Scalar;

use crate::{
    BatchId, Digest, Error, PublicKey, RoundId, RoundSecret, ServerId, Step, coin, decrypt,
    group::G,
    keygen::{self, Deal, KeyShare, RoundKeys, Setup},
    shuffle::{Permuted, Slot},
    sign::until_repeated,
};

const ROUND: RoundId = RoundId(Digest([7; 32]));
const SLOT: Slot = Slot { round: ROUND, batch: BatchId(0), step: Step(0), server: ServerId(0) };
const WIDTH: usize = 2;

thread_local! {
    /// How many more reads of a stream are sound before the one that is not.
    static SOUND_READS: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Flips a bit of a nonce or a challenge, if the fault is due.
pub(crate) fn strike(bytes: &mut [u8]) {
    let left = SOUND_READS.get();
    SOUND_READS.set(left.and_then(|left| left.checked_sub(1)));
    if let (Some(0), Some(byte)) = (left, bytes.first_mut()) {
        *byte ^= 1;
    }
}

/// What `work` gives with a fault in every `stride`th of its reads, one at a time.
fn under_each_fault<T: Send>(stride: usize, work: impl Fn() -> T + Sync) -> Vec<T> {
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    one_thread.install(|| {
        let struck = |sound_reads| {
            SOUND_READS.set(Some(sound_reads));
            let outcome = work();
            SOUND_READS.take().is_none().then_some(outcome)
        };
        (0..).step_by(stride).map_while(struck).collect()
    })
}

fn secret() -> RoundSecret {
    RoundSecret::from_bytes([1; 32])
}

fn setup() -> Setup {
    Setup { round: ROUND, tolerate: 0, width: WIDTH, box_keys: vec![secret().box_key()] }
}

fn keys() -> (RoundKeys, KeyShare) {
    let (setup, me) = (setup(), SLOT.server);
    let deal = Deal::parse(&setup, me, &keygen::deal(&setup, me, &secret())).unwrap();
    let keys = RoundKeys::combine(&setup, &[&deal]).unwrap();
    let share = KeyShare::combine(&keys, me, &[deal.open(&setup, me, &secret()).unwrap()]);
    (keys, share.unwrap())
}

fn batch(rows: usize, columns: usize) -> Vec<u8> {
    let point = |number| (G.point() * Scalar::from(number as u64)).compress().0;
    (1..=rows * columns).flat_map(point).collect()
}

fn permuted() -> (Permuted, Vec<u8>) {
    let (key, input) = (PublicKey::stand_in(WIDTH).unwrap(), batch(200, WIDTH + 1));
    (Permuted::new(&SLOT, &key, &secret(), &input).unwrap(), input)
}

#[test]
fn no_wrong_nonce_or_challenge_gets_into_a_shuffles_proof() {
    let (permuted, input) = permuted();
    let right = permuted.prove(&input).unwrap();
    let outcomes = under_each_fault(1, || permuted.prove(&input));
    assert!(outcomes.contains(&Err(Error::Miscalculated)));
    assert!(outcomes.iter().flatten().all(|proof| *proof == right));
}

#[test]
fn a_shuffle_whose_secrets_changed_in_memory_gives_no_proof() {
    let faults: [fn(&mut Permuted); 2] =
        [|it| it.mixed.order.swap(3, 4), |it| it.mixed.rho[5] += Scalar::ONE];
    for fault in faults {
        let (mut permuted, input) = permuted();
        fault(&mut permuted);
        assert_eq!(permuted.prove(&input), Err(Error::Miscalculated));
    }
}

#[test]
fn a_wrong_point_in_any_column_gives_no_proof() {
    for column in 0..=WIDTH {
        let (mut permuted, input) = permuted();
        permuted.mixed.output.as_chunks_mut().0[7 * (WIDTH + 1) + column] = *G.bytes();
        assert_eq!(permuted.prove(&input), Err(Error::Miscalculated));
    }
}

#[test]
fn errors_that_cancel_in_a_rows_total_pass_only_the_provers_own_check() {
    let (mut permuted, input) = permuted();
    permuted.mixed.output.as_chunks_mut::<32>().0.swap(1, 2);
    let proof = permuted.prove(&input).unwrap();
    let verdict = crate::shuffle::verify(&SLOT, &permuted.key, &input, permuted.output(), &proof);
    assert_eq!(verdict, Err(Error::Proof));
}

#[test]
fn no_proof_about_a_key_share_repeats_a_nonce_under_another_challenge() {
    let ((keys, share), rows, plaintexts) = (keys(), batch(3, WIDTH + 1), batch(3, WIDTH));
    let provers: [&(dyn Fn() -> crate::Result<Vec<u8>> + Sync); 3] = [
        &|| coin::share(&keys, &share, &Digest::default()),
        &|| decrypt::share(&keys, &share, SLOT.batch, &rows),
        &|| Ok(decrypt::endorse(&keys, &share, SLOT.batch, &rows, &plaintexts)?.1),
    ];
    for (prove, secrets) in provers.into_iter().zip([1, WIDTH, WIDTH]) {
        // A proof ends with two commitments and a response for each secret. The last `k·G` names the last nonce.
        let last_nonce = |proof: &[u8]| proof[proof.len() - 32 * (secrets + 2)..][..32].to_vec();
        let (right, outcomes) = (prove().unwrap(), under_each_fault(1, prove));
        assert!(outcomes.contains(&Err(Error::Miscalculated)));
        for proof in outcomes.iter().flatten() {
            assert!(*proof == right || last_nonce(proof) != last_nonce(&right));
        }
    }
}

#[test]
fn a_deal_with_one_wrong_seed_or_coefficient_does_not_leave() {
    let (setup, secret) = (setup(), secret());
    let deal = || keygen::deal(&setup, SLOT.server, &secret);
    let (right, mut outcomes) = (deal(), under_each_fault(97, deal));
    assert!(outcomes.contains(&Vec::new()));
    outcomes.retain(|deal| !deal.is_empty() && *deal != right);
    assert_eq!(outcomes.len(), 0);
}

#[test]
fn a_signature_is_given_out_only_once_it_has_been_made_twice() {
    for mut makings in [[9, 1, 1, 1].into_iter(), [1, 9, 1, 1].into_iter()] {
        assert_eq!(until_repeated(|| makings.next()), Some(1));
    }
}
