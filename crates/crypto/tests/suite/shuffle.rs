use curve25519_dalek::ristretto::CompressedRistretto;
use parmix_crypto::{
    BatchId, Error, PublicKey, ServerId, Step, hazmat,
    shuffle::{self, Argument, Shuffled, Slot},
};
use proptest::prelude::*;

use crate::model::{
    keygen::{World, secret},
    shuffle::{Equation, Generators, Proof, Secrets, Statement},
    *,
};

pub const SLOT: Slot = Slot { round: ROUND, batch: BatchId(3), step: Step(5), server: ServerId(1) };
const N: usize = 4;
/// Enough rows for three blocks, the last of them padded.
pub const THREE_BLOCKS: usize = 193;
/// Points in a row of the small world's batches.
const COLUMNS: usize = 3;

/// The small world under each argument. Tests of the verifier take both, since old records verify for good.
fn worlds() -> [World; 2] {
    [World::small(), World::small().of_version_3()]
}

/// Those that a false shuffle can be made to fail alone.
pub fn equations(world: &World) -> Vec<Equation> {
    use Equation::*;
    let own: &[_] = if is_groths(world) { &[] } else { &[M1, M2] };
    let columns = [0, 1, 2].map(|column| in_column(world, column));
    [&[Z1, Z2, Z3, P1, P2, P3], own, &columns].concat()
}

fn is_groths(world: &World) -> bool {
    world.key().argument() == Argument::Groth
}

/// The equation about the ciphertexts.
fn in_column(world: &World, column: usize) -> Equation {
    if is_groths(world) { Equation::E(column) } else { Equation::M3(column) }
}

pub fn honest(world: &World) -> (Statement, Proof) {
    tampered(world, |output| output.to_vec())
}

/// The honest prover, run on an output that was changed first.
pub fn tampered(world: &World, change: impl Fn(&[u8]) -> Vec<u8>) -> (Statement, Proof) {
    let secrets = Secrets::honest(N);
    let mut statement = Statement::new(SLOT, world.key(), world.batch(N), &secrets);
    statement.output = change(&statement.output);
    let proof = statement.prove(&secrets, &Generators::hashed(N), None);
    (statement, proof)
}

/// A false shuffle, with a proof that satisfies every equation but `equation`.
pub fn forgery(world: &World, equation: Equation) -> (Statement, Proof) {
    forgery_of(world, equation, N, &Generators::hashed(N))
}

fn forgery_of(
    world: &World,
    equation: Equation,
    rows: usize,
    g: &Generators,
) -> (Statement, Proof) {
    let mut secrets = Secrets::honest(rows);
    // The row's weight is divided by this, and Groth's weights must stay short.
    let scale = if is_groths(world) { Scalar::ONE.div_by_2() } else { Scalar::from(2_u8) };
    match equation {
        Equation::M2 => secrets.marked = Some(1),
        Equation::M3(_) | Equation::E(_) => {}
        Equation::Z1 => secrets.scale[rows - 2] = scale,
        _ => secrets.scale[1] = scale,
    }
    let mut statement = Statement::new(SLOT, world.key(), world.batch(rows), &secrets);
    if let Equation::M3(column) | Equation::E(column) = equation {
        statement.output = shifted(&statement.output, (rows - 1) * COLUMNS + column, G);
    }
    let proof = statement.prove(&secrets, g, Some(equation));
    (statement, proof)
}

fn sorted_plaintexts(world: &World, batch: &[u8]) -> Vec<Vec<u8>> {
    let mut rows =
        Vec::from_iter(world.decrypt(batch).chunks(32 * world.setup.width).map(Vec::from));
    rows.sort();
    rows
}

fn assert_round_trip(world: &World, slot: &Slot, rows: usize) {
    let input = world.batch(rows);
    let Shuffled { output, proof } =
        shuffle::shuffle(slot, world.key(), &secret(1), &input).unwrap();
    assert_eq!(proof.len(), shuffle::proof_len(rows, world.setup.width));
    assert_eq!(shuffle::verify(slot, world.key(), &input, &output, &proof), Ok(()));
    assert_eq!(sorted_plaintexts(world, &output), sorted_plaintexts(world, &input));
    let before = std::collections::HashSet::<&[u8]>::from_iter(input.chunks(32));
    assert!(output.chunks(32).all(|point| !before.contains(point)), "a point was not re-encrypted");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn any_batch_keeps_its_plaintexts_and_verifies(rows in 1..70_usize, width in 1..7_usize, step: u16) {
        assert_round_trip(&World::of_width(width), &Slot { step: Step(step), ..SLOT }, rows);
    }
}

#[test]
fn a_wide_shuffle_is_refused_if_a_column_or_any_word_of_its_proof_changes() {
    let (world, rows) = (World::of_width(16), 193);
    for argument in [Argument::Groth, Argument::BayerGroth4] {
        let (key, input) = (world.key().clone().with_argument(argument), world.batch(rows));
        let permuted = shuffle::Permuted::new(&SLOT, &key, &secret(1), &input).unwrap();
        let (output, proof) = match argument {
            Argument::Groth => (permuted.output().to_vec(), permuted.prove(&input).unwrap()),
            _ => (permuted.output().to_vec(), include_bytes!("wide-version-4.proof").to_vec()),
        };
        let verify =
            |output: &[u8], proof: &[u8]| shuffle::verify(&SLOT, &key, &input, output, proof);
        assert_eq!(verify(&output, &proof), Ok(()));
        // These rows run from the first to the one beside the padding.
        for column in 0..17 {
            let word = 17 * (12 * column) + column;
            assert_eq!(verify(&shifted(&output, word, G), &proof), Err(Error::Proof));
        }
        for (word, bytes) in proof.as_chunks().0.iter().enumerate() {
            let mut forged = proof.clone();
            forged[32 * word] ^= 1;
            if CompressedRistretto(*bytes).decompress().is_some() {
                forged = shifted(&proof, word, G);
            }
            assert_eq!(verify(&output, &forged), Err(Error::Proof), "{argument:?}, word {word}");
        }
        for other in [Argument::Groth, Argument::BayerGroth3, Argument::BayerGroth4] {
            let key = key.clone().with_argument(other);
            assert_eq!(
                shuffle::verify(&SLOT, &key, &input, &output, &proof).is_ok(),
                other == argument
            );
        }
    }
}

#[test]
fn tiny_prime_and_chunk_edge_sizes_work() {
    let world = World::of_width(1);
    for rows in [1, 2, 3, 5, 7, 13, 143, 144, 257, 383, 447, 511, 512, 1025, 4097, 8 * 4096 + 9] {
        assert_round_trip(&world, &SLOT, rows);
    }
}

#[test]
fn identity_points_and_equal_rows_can_be_shuffled() {
    let world = World::small();
    let rows = [vec![0; 96], world.batch(1), world.batch(1)].concat();
    for input in [rows.clone(), rows.repeat(15), vec![0; 96 * 45]] {
        let Shuffled { output, proof } =
            shuffle::shuffle(&SLOT, world.key(), &secret(1), &input).unwrap();
        assert_eq!(shuffle::verify(&SLOT, world.key(), &input, &output, &proof), Ok(()));
        assert_eq!(sorted_plaintexts(&world, &output), sorted_plaintexts(&world, &input));
    }
}

#[test]
fn the_thread_count_changes_no_byte() {
    let world = World::of_width(1);
    let input = world.batch(4200);
    let [one, three, eight] = [1, 3, 8].map(|threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| shuffle::shuffle(&SLOT, world.key(), &secret(1), &input).unwrap())
    });
    assert!(one == three && one == eight);
}

/// A server that comes back on another processor must give the same shuffle.
#[test]
fn large_batches_give_the_same_bytes_on_every_backend() {
    let world = World::small();
    let digests = [511, 512, 4096 + 2048 + 31].map(|rows| {
        let mixed = shuffle::shuffle(&SLOT, world.key(), &secret(1), &world.batch(rows)).unwrap();
        hex::encode(&hash(&[mixed.output, mixed.proof].concat())[..12])
    });
    assert_eq!(
        digests,
        ["d8e8487b61a7a521fe659284", "f0d15a3a2e545cd8296c2abd", "02750b472ff620788e763e7a"]
    );
}

fn other_slots() -> [Slot; 4] {
    [
        Slot { round: OTHER_ROUND, ..SLOT },
        Slot { batch: BatchId(4), ..SLOT },
        Slot { step: Step(6), ..SLOT },
        Slot { server: ServerId(2), ..SLOT },
    ]
}

#[test]
fn any_other_slot_key_secret_or_input_gets_unrelated_randomness() {
    let world = World::small();
    let (key, input) = (world.key(), world.batch(N));
    let other_key = PublicKey::from_bytes(&shifted(&key.to_bytes(), 1, G)).unwrap();
    let run =
        |slot, key, server, input| shuffle::shuffle(slot, key, &secret(server), input).unwrap();
    let (slots, other_input) = (other_slots(), shifted(&input, 2, G));
    let mut runs = Vec::from_iter(slots.iter().map(|slot| run(slot, key, 1, &input)));
    runs.extend([run(&SLOT, key, 1, &input), run(&SLOT, &other_key, 1, &input)]);
    runs.extend([run(&SLOT, key, 2, &input), run(&SLOT, key, 1, &other_input)]);

    let mut seen = std::collections::HashSet::new();
    let mut words = runs.iter().flat_map(|run| run.output.chunks(32).chain(run.proof.chunks(32)));
    assert!(words.all(|word| seen.insert(word)));
}

#[test]
fn a_proof_made_from_the_specification_is_accepted() {
    for (statement, proof) in worlds().iter().map(honest) {
        assert_eq!(statement.failing(&proof, &Generators::hashed(N)), []);
        assert_eq!(statement.verify(&proof.bytes()), Ok(()));
    }
}

/// Old records verify for good, and no server makes their proofs any more.
#[test]
fn old_proofs_are_accepted_with_each_number_of_blocks() {
    let world = World::of_width(1).of_version_3();
    for rows in [1, 2, 191, 192, 258, 321, 385, 449, 511, 512, 519] {
        let secrets = Secrets::honest(rows);
        let statement = Statement::new(SLOT, world.key(), world.batch(rows), &secrets);
        let proof = statement.prove(&secrets, &statement.generators(), None);
        assert_eq!(statement.verify(&proof.bytes()), Ok(()), "{rows} rows");
    }
}

#[test]
fn a_false_shuffle_that_fails_only_one_equation_is_refused() {
    for world in worlds() {
        for (rows, equation) in
            equations(&world).iter().flat_map(|it| [(N, *it), (THREE_BLOCKS, *it)])
        {
            let g = Generators::hashed(rows);
            let (statement, proof) = forgery_of(&world, equation, rows, &g);
            let [input, output] = [&statement.input, &statement.output];
            assert_ne!(sorted_plaintexts(&world, input), sorted_plaintexts(&world, output));
            assert_eq!(statement.failing(&proof, &g), [equation]);
            assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof), "{equation:?}");
        }
    }
}

#[test]
fn the_specification_accepts_real_proofs_of_every_shape() {
    let world = World::small();
    for rows in [1, 2, 5, 143, 144, THREE_BLOCKS, 258, 399, 400, 519, 1030, 16_383, 17_500] {
        let (key, input) = (world.key().clone(), world.batch(rows));
        let Shuffled { output, proof } = shuffle::shuffle(&SLOT, &key, &secret(1), &input).unwrap();
        let statement = Statement { slot: SLOT, key, input, output };
        let read = Proof::read(&statement, &proof);
        assert_eq!(read.bytes(), proof);
        assert_eq!(statement.failing(&read, &statement.generators()), [], "{rows} rows");
    }
}

#[test]
fn a_commitment_chosen_after_its_challenge_is_refused() {
    use Equation::*;
    let g = Generators::hashed(N);
    for world in worlds() {
        for equation in equations(&world).into_iter().filter(|equation| *equation != P3) {
            let (statement, mut proof) = forgery(&world, equation);
            let challenges = statement.challenges(&proof);
            let (_, error) = statement.errors(&proof, &g, &challenges)[0];
            *match equation {
                Z1 => &mut proof.zero[0],
                Z2 => &mut proof.zero[1],
                Z3 => &mut proof.zero[2],
                P1 => &mut proof.product[0],
                P2 | P3 | R => &mut proof.product[1],
                E(column) => &mut proof.sums[column],
                M1 => &mut proof.masks[0],
                M2 => &mut proof.masks[1],
                M3(column) => &mut proof.diagonals[column],
            } += error;
            assert_eq!(statement.errors(&proof, &g, &challenges), []);
            assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof), "{equation:?}");
        }
    }
}

#[test]
fn a_batch_chosen_after_the_challenges_is_refused() {
    for world in worlds() {
        let (honest, proof) = honest(&world);
        let challenges = honest.challenges(&proof);
        let hidden = |batch: &[u8], [first, second]: [Scalar; 2]| {
            shifted(&shifted(batch, 1, G * second), COLUMNS + 1, -G * first)
        };
        let input = hidden(&honest.input, [challenges.e[0], challenges.e[1]]);
        let weights = honest.output_weights(&proof, challenges.u[2]);
        let output = hidden(&honest.output, [weights[0], weights[1]]);
        for statement in
            [Statement { input, ..honest.clone() }, Statement { output, ..honest.clone() }]
        {
            assert_eq!(statement.errors(&proof, &Generators::hashed(N), &challenges), []);
            assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
        }
    }
}

#[test]
fn a_proof_holds_in_no_other_slot() {
    for world in worlds() {
        let (statement, proof) = honest(&world);
        for slot in other_slots() {
            let moved = Statement { slot, ..statement.clone() };
            assert_eq!(moved.verify(&proof.bytes()), Err(Error::Proof), "{slot:?}");
        }
    }
}

#[test]
fn a_key_chosen_after_the_challenges_is_refused() {
    for world in worlds() {
        let (mut statement, proof) = forgery(&world, in_column(&world, 1));
        let (g, challenges) = (Generators::hashed(N), statement.challenges(&proof));
        let offset = statement.errors(&proof, &g, &challenges)[0].1
            * proof.tau.map(|tau| -tau).or(proof.zeta).unwrap().invert();
        let key = PublicKey::from_bytes(&shifted(&statement.key.to_bytes(), 0, offset)).unwrap();
        statement.key = key.with_argument(world.key().argument());
        assert_eq!(statement.errors(&proof, &g, &challenges), []);
        assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
    }
}

#[test]
fn a_forgery_from_generators_with_known_logarithms_is_refused() {
    let logarithms = arbitrary("trapdoor", N + 1);
    let g = Generators { g: logarithms[..N].iter().map(|x| G * x).collect(), h: G * logarithms[N] };
    let (statement, mut proof) = forgery_of(&World::small().of_version_3(), Equation::M1, N, &g);
    // Row 1 answers with e₂/2 where it committed to e₂. The trapdoor moves that into the blinding.
    let challenges = statement.challenges(&proof);
    let gap = challenges.u[2] * challenges.e[2].div_by_2();
    *proof.b.last_mut().unwrap() += gap * logarithms[1] * logarithms[N].invert();
    assert_eq!(statement.failing(&proof, &g), []);
    assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
}

#[test]
fn changes_to_the_output_that_cancel_in_a_sum_are_refused() {
    for world in worlds() {
        for other in [2, COLUMNS + 1] {
            let (statement, proof) =
                tampered(&world, |output| shifted(&shifted(output, 1, G), other, -G));
            assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
        }
    }
}

#[test]
fn errors_in_two_commitment_equations_do_not_cancel() {
    for (statement, honest) in worlds().iter().map(honest) {
        // The weights that a verifier would use if it forgot them, or drew them before the responses.
        // No challenge follows the blindings of the last two equations: (P1) and (P2) of five, or (M1) and (M2) of seven.
        let count = if statement.is_groths() { 5 } else { 7 };
        let early = statement.challenges(&honest).transcript.draw(b'w').scalars(count);
        for [first, second] in [[Scalar::ONE; 2], [early[count - 2], early[count - 1]]] {
            let mut proof = honest.clone();
            let Proof { v, p, b, beta, .. } = &mut proof;
            let (one, other) = if statement.is_groths() { (v, p) } else { (b, beta) };
            *one.last_mut().unwrap() += second;
            *other.last_mut().unwrap() -= first;
            assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
        }
    }
}

/// The padding is part of the statement, so a cheat may move it. That must not hide a ballot.
#[test]
fn a_row_that_changes_places_with_the_padding_is_refused() {
    for world in worlds() {
        let mut secrets = Secrets::honest(N);
        secrets.rho[N - 1] = Scalar::ZERO;
        let padded = [world.batch(N - 1), vec![0; 32 * COLUMNS]].concat();
        let mut statement = Statement::new(SLOT, world.key(), padded, &secrets);
        statement.input.truncate((N - 1) * 32 * COLUMNS);
        statement.output.truncate((N - 1) * 32 * COLUMNS);
        let g = Generators::hashed(N);
        let proof = statement.prove(&secrets, &g, None);
        assert_eq!(
            statement.failing(&proof, &g),
            [0, 1, 2].map(|column| in_column(&world, column))
        );
        assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
    }
}

#[test]
fn a_dropped_doubled_or_replaced_row_is_refused() {
    let world = World::small();
    let (key, input) = (world.key(), world.batch(N));
    let verify = |mixed: Shuffled| shuffle::verify(&SLOT, key, &input, &mixed.output, &mixed.proof);
    let in_order = |order| hazmat::shuffle_in_order(&SLOT, key, &secret(1), &input, order).unwrap();
    assert_eq!(verify(in_order(&[0, 1, 2, 3])), Ok(()));
    assert_eq!(verify(in_order(&[0, 1, 1, 3])), Err(Error::Proof));

    let of = |other: &[u8]| shuffle::shuffle(&SLOT, key, &secret(1), other).unwrap();
    assert_eq!(verify(of(&input[96..])), Err(Error::Length));
    assert_eq!(verify(of(&[&input, &input[..96]].concat())), Err(Error::Length));
    let fresh = &world.submission(9)[..96];
    let (statement, proof) = tampered(&world, |output| [fresh, &output[96..]].concat());
    assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
}

#[test]
fn columns_cannot_be_permuted_apart() {
    for world in worlds() {
        let (statement, proof) = tampered(&world, |output| {
            let mut points = decode(output);
            points.swap(2, COLUMNS + 2);
            encode(&points)
        });
        assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
    }
}

#[test]
fn a_change_in_any_chunk_of_a_long_batch_is_refused() {
    for world in [World::of_width(1), World::of_width(1).of_version_3()] {
        let n = 4099;
        let (secrets, g) = (Secrets::honest(n), Generators::hashed(n / 8 + 1));
        let honest = Statement::new(SLOT, world.key(), world.batch(n), &secrets);
        assert_eq!(honest.verify(&honest.prove(&secrets, &g, None).bytes()), Ok(()));
        for row in [4095, n - 1] {
            let output = shifted(&honest.output, 2 * row + 1, G);
            let statement = Statement { output, ..honest.clone() };
            assert_eq!(
                statement.verify(&statement.prove(&secrets, &g, None).bytes()),
                Err(Error::Proof)
            );
        }
        let statement = Statement { output: with_top_bit(&honest.output, 2 * 4095), ..honest };
        assert_eq!(
            statement.verify(&statement.prove(&secrets, &g, None).bytes()),
            Err(Error::Point)
        );
    }
}

/// Batches with the same first and last point share an entry in the cache of square roots.
#[test]
fn a_batch_that_resembles_a_cached_one_is_judged_on_its_own_points() {
    let world = World::small();
    let (key, input) = (world.key(), world.batch(600));
    let first = shuffle::shuffle(&SLOT, key, &secret(1), &input).unwrap();
    let lookalike = shifted(&first.output, 700, G);
    let second = shuffle::shuffle(&SLOT, key, &secret(2), &lookalike).unwrap();
    assert_eq!(sorted_plaintexts(&world, &second.output), sorted_plaintexts(&world, &lookalike));
    assert_eq!(shuffle::verify(&SLOT, key, &input, &first.output, &first.proof), Ok(()));
    assert_eq!(shuffle::verify(&SLOT, key, &lookalike, &second.output, &second.proof), Ok(()));

    assert_eq!(shuffle::verify(&SLOT, key, &input, &first.output, &first.proof), Ok(()));
    let invalid = with_top_bit(&first.output, 700);
    assert_eq!(shuffle::shuffle(&SLOT, key, &secret(2), &invalid), Err(Error::Point));
}

#[test]
fn encodings_that_are_not_canonical_are_refused() {
    for world in worlds() {
        for word in 0..N * COLUMNS {
            let (statement, proof) = tampered(&world, |output| with_top_bit(output, word));
            assert_eq!(statement.verify(&proof.bytes()), Err(Error::Point));
            let input = with_top_bit(&statement.input, word);
            let false_input = Statement { input: input.clone(), ..honest(&world).0 };
            let proof = false_input.prove(&Secrets::honest(N), &Generators::hashed(N), None);
            assert_eq!(false_input.verify(&proof.bytes()), Err(Error::Point));
            assert_eq!(
                shuffle::shuffle(&SLOT, World::small().key(), &secret(1), &input),
                Err(Error::Point)
            );
        }
        let (statement, proof) = honest(&world);
        let bytes = proof.bytes();
        let scalars = [
            proof.f,
            proof.g,
            proof.v,
            proof.p,
            proof.b,
            proof.beta,
            vec![proof.r_h],
            Vec::from_iter(proof.tau.or(proof.zeta)),
        ];
        for scalar in scalars.concat() {
            let word = bytes.chunks(32).position(|word| word == scalar.as_bytes()).unwrap();
            assert_eq!(statement.verify(&with_order_added(&bytes, word)), Err(Error::Proof));
        }
    }
}

#[test]
fn an_empty_or_ragged_batch_is_refused() {
    let world = World::small();
    for len in [0, 32, 95, 97, 128] {
        let input = &world.batch(2)[..len];
        assert_eq!(shuffle::shuffle(&SLOT, world.key(), &secret(1), input), Err(Error::Length));
        let proof = vec![0; shuffle::proof_len(len / 96, 2)];
        assert_eq!(shuffle::verify(&SLOT, world.key(), input, input, &proof), Err(Error::Length));
    }
}
