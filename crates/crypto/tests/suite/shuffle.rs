use parmix_crypto::{
    BatchId, Error, PublicKey, ServerId, Step, hazmat,
    shuffle::{self, Shuffled, Slot},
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

pub const EQUATIONS: [Equation; 11] = {
    use Equation::*;
    [Z1, Z2, Z3, P1, P2, P3, M1, M2, M3(0), M3(1), M3(2)]
};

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
    match equation {
        Equation::M2 => secrets.marked = Some(1),
        Equation::M3(_) => {}
        Equation::Z1 => secrets.scale[rows - 2] = Scalar::from(2_u8),
        _ => secrets.scale[1] = Scalar::from(2_u8),
    }
    let mut statement = Statement::new(SLOT, world.key(), world.batch(rows), &secrets);
    if let Equation::M3(column) = equation {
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
fn only_wide_proofs_differ_between_the_rules_for_blocks_and_then_share_no_word() {
    for width in [15, 16] {
        let world = World::of_width(width);
        let input = world.batch(193);
        let keys = [shuffle::Blocks::ByRows, shuffle::Blocks::ByRowsAndWidth]
            .map(|it| world.key().clone().with_blocks(it));
        let made =
            keys.each_ref().map(|key| shuffle::shuffle(&SLOT, key, &secret(1), &input).unwrap());
        for (prover, Shuffled { output, proof }) in made.iter().enumerate() {
            for (verifier, key) in keys.iter().enumerate() {
                let holds = shuffle::verify(&SLOT, key, &input, output, proof).is_ok();
                assert_eq!(holds, prover == verifier || width == 15);
            }
        }
        // A commitment to nonces alone would be the same in both, if they shared those.
        let [old, new] = made
            .each_ref()
            .map(|it| std::collections::HashSet::<&[u8]>::from_iter(it.proof.chunks(32)));
        assert_eq!(old.is_disjoint(&new), width == 16);
    }
}

#[test]
fn a_wide_shuffle_is_refused_if_a_column_or_a_word_of_its_last_argument_changes() {
    let (world, rows) = (World::of_width(16), 193);
    let key = world.key().clone().with_blocks(shuffle::Blocks::ByRowsAndWidth);
    let input = world.batch(rows);
    let Shuffled { output, proof } = shuffle::shuffle(&SLOT, &key, &secret(1), &input).unwrap();
    let verify = |output: &[u8], proof: &[u8]| shuffle::verify(&SLOT, &key, &input, output, proof);
    assert_eq!(verify(&output, &proof), Ok(()));
    // These rows run from the first to the one beside the padding.
    for column in 0..17 {
        let word = 17 * (12 * column) + column;
        assert_eq!(verify(&shifted(&output, word, G), &proof), Err(Error::Proof));
    }
    // Three diagonals, and then the responses.
    let responses = proof.len() / 32 - (rows.div_ceil(2) + 19);
    for word in responses - 3 * 17..responses {
        assert_eq!(verify(&output, &shifted(&proof, word, G)), Err(Error::Proof));
    }
    for word in responses..proof.len() / 32 {
        let mut forged = proof.clone();
        forged[32 * word] ^= 1;
        assert_eq!(verify(&output, &forged), Err(Error::Proof));
    }
}

#[test]
fn tiny_prime_and_chunk_edge_sizes_work() {
    let world = World::of_width(1);
    for rows in [1, 2, 3, 5, 7, 13, 191, 192, 257, 383, 447, 511, 512, 1025, 4097, 8 * 4096 + 9] {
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
        ["4480b7b08c394cf334b5f943", "26cb5501dcb5b1c19153e842", "eb68451a357ca9f1149baefc"]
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
    let (statement, proof) = honest(&World::small());
    assert_eq!(statement.failing(&proof, &Generators::hashed(N)), []);
    assert_eq!(statement.verify(&proof.bytes()), Ok(()));
}

#[test]
fn a_false_shuffle_that_fails_only_one_equation_is_refused() {
    let world = World::small();
    for (rows, equation) in EQUATIONS.iter().flat_map(|it| [(N, *it), (THREE_BLOCKS, *it)]) {
        let g = Generators::hashed(rows);
        let (statement, proof) = forgery_of(&world, equation, rows, &g);
        let [input, output] = [&statement.input, &statement.output];
        assert_ne!(sorted_plaintexts(&world, input), sorted_plaintexts(&world, output));
        assert_eq!(statement.failing(&proof, &g), [equation]);
        assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof), "{equation:?}");
    }
}

#[test]
fn the_specification_accepts_real_proofs_of_every_shape() {
    let world = World::small();
    for rows in [1, 2, 5, THREE_BLOCKS, 258, 321, 385, 449, 519] {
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
    let (world, g) = (World::small(), Generators::hashed(N));
    for equation in [Z1, Z2, Z3, P1, P2, M1, M2, M3(0), M3(2)] {
        let (statement, mut proof) = forgery(&world, equation);
        let challenges = statement.challenges(&proof);
        let (_, error) = statement.errors(&proof, &g, &challenges)[0];
        *match equation {
            Z1 => &mut proof.zero[0],
            Z2 => &mut proof.zero[1],
            Z3 => &mut proof.zero[2],
            P1 => &mut proof.product[0],
            P2 | P3 => &mut proof.product[1],
            M1 => &mut proof.masks[0],
            M2 => &mut proof.masks[1],
            M3(column) => &mut proof.diagonals[column],
        } += error;
        assert_eq!(statement.errors(&proof, &g, &challenges), []);
        assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof), "{equation:?}");
    }
}

#[test]
fn a_batch_chosen_after_the_challenges_is_refused() {
    let (honest, proof) = honest(&World::small());
    let challenges = honest.challenges(&proof);
    let hidden = |batch: &[u8], [first, second]: [Scalar; 2]| {
        shifted(&shifted(batch, 1, G * second), COLUMNS + 1, -G * first)
    };
    let input = hidden(&honest.input, [challenges.e[0], challenges.e[1]]);
    let weights = honest.output_weights(&proof, challenges.u[2]);
    let output = hidden(&honest.output, [weights[0], weights[1]]);
    for statement in [Statement { input, ..honest.clone() }, Statement { output, ..honest.clone() }]
    {
        assert_eq!(statement.errors(&proof, &Generators::hashed(N), &challenges), []);
        assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
    }
}

#[test]
fn a_proof_holds_in_no_other_slot() {
    let (statement, proof) = honest(&World::small());
    for slot in other_slots() {
        let moved = Statement { slot, ..statement.clone() };
        assert_eq!(moved.verify(&proof.bytes()), Err(Error::Proof), "{slot:?}");
    }
}

#[test]
fn a_key_chosen_after_the_challenges_is_refused() {
    let (mut statement, proof) = forgery(&World::small(), Equation::M3(1));
    let (g, challenges) = (Generators::hashed(N), statement.challenges(&proof));
    let offset = statement.errors(&proof, &g, &challenges)[0].1 * -proof.tau.invert();
    statement.key = PublicKey::from_bytes(&shifted(&statement.key.to_bytes(), 0, offset)).unwrap();
    assert_eq!(statement.errors(&proof, &g, &challenges), []);
    assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
}

#[test]
fn a_forgery_from_generators_with_known_logarithms_is_refused() {
    let logarithms = arbitrary("trapdoor", N + 1);
    let g = Generators { g: logarithms[..N].iter().map(|x| G * x).collect(), h: G * logarithms[N] };
    let (statement, mut proof) = forgery_of(&World::small(), Equation::M1, N, &g);
    // Row 1 answers with e₂/2 where it committed to e₂. The trapdoor moves that into the blinding.
    let challenges = statement.challenges(&proof);
    let gap = challenges.u[2] * challenges.e[2].div_by_2();
    *proof.b.last_mut().unwrap() += gap * logarithms[1] * logarithms[N].invert();
    assert_eq!(statement.failing(&proof, &g), []);
    assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
}

#[test]
fn changes_to_the_output_that_cancel_in_a_sum_are_refused() {
    let world = World::small();
    for other in [2, COLUMNS + 1] {
        let (statement, proof) =
            tampered(&world, |output| shifted(&shifted(output, 1, G), other, -G));
        assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
    }
}

#[test]
fn errors_in_two_commitment_equations_do_not_cancel() {
    let (statement, honest) = honest(&World::small());
    // The weights that a verifier would use if it forgot them, or drew them before the responses.
    // (M1) and (M2) are the last two of seven, and no challenge follows their blindings.
    let early = statement.challenges(&honest).transcript.draw(b'w').scalars(7);
    for [first, second] in [[Scalar::ONE; 2], [early[5], early[6]]] {
        let mut proof = honest.clone();
        *proof.b.last_mut().unwrap() += second;
        *proof.beta.last_mut().unwrap() -= first;
        assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
    }
}

/// The padding is part of the statement, so a cheat may move it. That must not hide a ballot.
#[test]
fn a_row_that_changes_places_with_the_padding_is_refused() {
    let world = World::small();
    let mut secrets = Secrets::honest(N);
    secrets.rho[N - 1] = Scalar::ZERO;
    let padded = [world.batch(N - 1), vec![0; 32 * COLUMNS]].concat();
    let mut statement = Statement::new(SLOT, world.key(), padded, &secrets);
    statement.input.truncate((N - 1) * 32 * COLUMNS);
    statement.output.truncate((N - 1) * 32 * COLUMNS);
    let g = Generators::hashed(N);
    let proof = statement.prove(&secrets, &g, None);
    assert_eq!(statement.failing(&proof, &g), [0, 1, 2].map(Equation::M3));
    assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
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
    let (statement, proof) = tampered(&World::small(), |output| {
        let mut points = decode(output);
        points.swap(2, COLUMNS + 2);
        encode(&points)
    });
    assert_eq!(statement.verify(&proof.bytes()), Err(Error::Proof));
}

#[test]
fn a_change_in_any_chunk_of_a_long_batch_is_refused() {
    let world = World::of_width(1);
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
    assert_eq!(statement.verify(&statement.prove(&secrets, &g, None).bytes()), Err(Error::Point));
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
    let world = World::small();
    for word in 0..N * COLUMNS {
        let (statement, proof) = tampered(&world, |output| with_top_bit(output, word));
        assert_eq!(statement.verify(&proof.bytes()), Err(Error::Point));
        let input = with_top_bit(&statement.input, word);
        assert_eq!(shuffle::shuffle(&SLOT, world.key(), &secret(1), &input), Err(Error::Point));
    }
    let (statement, proof) = honest(&world);
    let bytes = proof.bytes();
    let scalars =
        [proof.f, proof.g, proof.v, proof.p, proof.b, proof.beta, vec![proof.r_h, proof.tau]];
    for scalar in scalars.concat() {
        let word = bytes.chunks(32).position(|word| word == scalar.as_bytes()).unwrap();
        assert_eq!(statement.verify(&with_order_added(&bytes, word)), Err(Error::Proof));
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
