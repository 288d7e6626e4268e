//! What only Groth's argument has: short masks, their range, and the prover's retry.

use std::collections::BTreeSet;

use parmix_crypto::{
    BatchId, Error, Step, hazmat,
    shuffle::{self, Shuffled, Slot},
};
use rayon::prelude::*;

use crate::{
    model::{
        keygen::{World, secret, secret_bytes},
        shuffle::{Equation, Generators, Proof, Secrets, Statement, short},
        *,
    },
    permutation::looks_uniform,
    shuffle::SLOT,
};

/// With masks of this many bits, one row in four is out of range.
const NARROW: u8 = 130;

fn two_to(bits: usize) -> Scalar {
    crate::model::shuffle::power(Scalar::from(2_u8), bits)
}

/// True shuffles of two rows, with a response just inside or outside the range, and whether each is valid.
pub fn edges_of_the_range() -> Vec<(&'static str, Statement, Proof, bool)> {
    let world = World::small();
    let case = |(name, first_mask, filler, valid)| {
        let secrets = Secrets { first_mask, filler, ..Secrets::honest(2) };
        let statement = Statement::new(SLOT, world.key(), world.batch(2), &secrets);
        let proof = statement.prove(&secrets, &Generators::hashed(2), None);
        (name, statement, proof, valid)
    };
    // A challenge adds less than 2¹²⁸ to the mask.
    let cases = [
        ("fails only R: a response below 2^128", Some(Scalar::ZERO), 0, false),
        ("a response just above 2^128", Some(two_to(128)), 0, true),
        ("a response just below 2^155", Some(two_to(155) - two_to(128)), 0, true),
        ("fails only R: a response above 2^155", Some(two_to(155)), 0, false),
        ("fails only R: a response above 2^159", Some(two_to(159) + two_to(140)), 0, false),
        ("fails only R: the last word is not filled with zeros", None, 1, false),
    ];
    cases.map(case).into()
}

#[test]
fn a_response_out_of_range_is_refused_though_all_else_holds() {
    for (name, statement, proof, valid) in edges_of_the_range() {
        let failing = statement.failing(&proof, &statement.generators());
        assert_eq!(failing, if valid { vec![] } else { vec![Equation::R] }, "{name}");
        assert_eq!(statement.verify(&proof.bytes()).err(), (!valid).then_some(Error::Proof));
    }
}

/// The masks of a try and its first blinding, from the prover's `private` transcript after the shuffle's two draws.
pub fn first_nonces(
    statement: &Statement,
    private: &Transcript,
    number: u32,
    bits: u8,
) -> (Vec<Scalar>, Scalar) {
    let ((m, n), mut private) = (statement.shape(), private.clone());
    private.append(&statement.transcript().xof(32)).append(&number.to_le_bytes());
    let mut bytes = private.draw(b'm').xof(20 * m * n);
    for (place, byte) in bytes.iter_mut().enumerate() {
        let kept = usize::from(bits).saturating_sub(place % 20 * 8).min(8);
        *byte &= ((1_u16 << kept) - 1) as u8;
    }
    (bytes.chunks(20).map(short).collect(), private.draw(b'n').scalar())
}

/// A real proof with narrow masks, its permutation, and the number of tries that failed before it.
fn narrow(world: &World, step: u16, rows: usize) -> (Statement, Proof, Vec<usize>, u32) {
    let (slot, key, input) = (Slot { step: Step(step), ..SLOT }, world.key(), world.batch(rows));
    let (Shuffled { output, proof }, failed) =
        hazmat::shuffle_with_narrow_masks(&slot, key, &secret(1), &input, NARROW).unwrap();
    let (before, after) = (world.decrypt(&input), world.decrypt(&output));
    let source = |row| before.chunks(32).position(|other| other == row).unwrap();
    let statement = Statement { slot, key: key.clone(), input, output };
    assert_eq!(statement.verify(&proof), Ok(()));
    let proof = Proof::read(&statement, &proof);
    (statement, proof, after.chunks(32).map(source).collect(), failed)
}

#[test]
fn a_prover_that_starts_again_draws_every_nonce_afresh_and_sends_only_its_last_try() {
    let (world, mut retries) = (World::of_width(1), 0);
    for step in 0..12 {
        let (statement, proof, order, failed) = narrow(&world, step, 6);
        let mut private = statement.start().private(&secret_bytes(1));
        private.draw(b'a');
        private.draw(b'r');
        private.append(&[NARROW]);
        let nonces = |number| first_nonces(&statement, &private, number, NARROW);

        let ((mu, blinding), e) = (nonces(failed), statement.challenges(&proof).e);
        assert_eq!(proof.sigma, Vec::from_iter(order.iter().zip(&mu).map(|(a, mu)| e[*a] + mu)));
        let a = order[..3].iter().map(|a| Scalar::from(*a as u64));
        let opening = Vec::from_iter(a.chain([blinding]));
        assert_eq!(proof.c_a[0], statement.generators().commit(&opening));

        let mut seen = BTreeSet::new();
        let mut all =
            (0..=failed).map(nonces).flat_map(|(mu, blinding)| [mu, vec![blinding]].concat());
        assert!(all.all(|nonce| seen.insert(nonce.to_bytes())));
        // A restored server repeats its tries.
        assert_eq!(narrow(&world, step, 6).1.bytes(), proof.bytes());
        retries += failed;
    }
    assert!(retries > 12, "{retries}");
}

/// One slot in 130,000 fails its first try at this size. This one was found by trying batch numbers, and a new protocol version needs another.
#[test]
fn a_server_whose_real_masks_fail_once_sends_its_second_try_on_any_number_of_threads() {
    let (world, slot) = (World::of_width(1), Slot { batch: BatchId(1_017_289), ..SLOT });
    let (key, input) = (world.key().clone(), world.batch(1021));
    let [made, again] = [1, 5].map(|threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| shuffle::shuffle(&slot, &key, &secret(1), &input).unwrap())
    });
    assert!(made == again);
    let statement = Statement { slot, key, input, output: made.output };
    assert_eq!(statement.verify(&made.proof), Ok(()));
    let proof = Proof::read(&statement, &made.proof);
    assert_eq!(statement.failing(&proof, &statement.generators()), []);

    let mut private = statement.start().private(&secret_bytes(1));
    private.draw(b'a');
    private.draw(b'r');
    // Whoever has the masks of a proof finds each row's challenge by subtraction.
    let e = BTreeSet::from_iter(statement.challenges(&proof).e.iter().map(Scalar::to_bytes));
    let rows_opened_by = |number| {
        let masks = first_nonces(&statement, &private, number, 155).0;
        let unmasked = proof.sigma.iter().zip(masks).map(|(sigma, mask)| sigma - mask);
        unmasked.filter(|challenge| e.contains(challenge.as_bytes())).count()
    };
    assert_eq!([0, 1].map(rows_opened_by), [0, e.len()]);
}

/// The prover commits to only as many bytes of a row's number as it needs, and a full batch needs three.
#[test]
fn rows_whose_numbers_need_three_bytes_are_proved() {
    let world = World::of_width(1);
    let (key, input) = (world.key(), world.batch(2).repeat((1 << 15) + 1));
    let Shuffled { output, proof } = shuffle::shuffle(&SLOT, key, &secret(1), &input).unwrap();
    assert_eq!(shuffle::verify(&SLOT, key, &input, &output, &proof), Ok(()));
}

/// Without the retry, a large response would point to a large challenge, and so to its row.
#[test]
fn neither_the_responses_nor_the_number_of_tries_depend_on_the_permutation() {
    let world = World::of_width(1);
    let runs: Vec<_> = (0..1500).into_par_iter().map(|step| narrow(&world, step, 2)).collect();
    let (mut responses, mut tries) = (Vec::new(), [[0_u32; 2]; 2]);
    for (statement, proof, order, failed) in &runs {
        let e = statement.challenges(proof).e;
        for (sigma, a) in proof.sigma.iter().map(Scalar::as_bytes).zip(order) {
            assert!(sigma[17..] == [0; 15] && (1..4).contains(&sigma[16]));
            responses.push((sigma[16], sigma[15] >> 7, e[*a].as_bytes()[15] >> 7));
        }
        tries[order[0]][usize::from(*failed == 0)] += 1;
    }
    assert!(looks_uniform(responses, 12, 11));
    // Both rows pass with a chance of 9 in 16. Four standard deviations are 0.073.
    for [failed, passed] in tries {
        assert!((f64::from(passed) / f64::from(failed + passed) - 9.0 / 16.0).abs() < 0.073);
    }
}

#[test]
fn the_output_must_have_the_rows_and_the_columns_of_the_input() {
    let world = World::small();
    let (key, input) = (world.key(), world.batch(5));
    let Shuffled { output, proof } = shuffle::shuffle(&SLOT, key, &secret(1), &input).unwrap();
    // Five rows and six have one shape, and a sixth row of identity points is what the padding holds.
    let padded = [&output[..], &[0; 96]].concat();
    for output in [&padded[..], &output[96..], &output[32..], &output[..5 * 64], &[]] {
        assert_eq!(shuffle::verify(&SLOT, key, &input, output, &proof), Err(Error::Length));
    }
}
