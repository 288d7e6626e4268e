//! Shuffles that follow each other, checked with one sum for each layer.

use parmix_crypto::{
    Error, Result, Step,
    shuffle::{Cascade, Slot},
};

use crate::{
    model::{
        keygen::World,
        shuffle::{Generators, Proof, Secrets, Statement},
        *,
    },
    shuffle::{SLOT, equations, forgery},
};

const ROWS: usize = 4;
const COIN: [u8; 16] = [0xa7; 16];

type Steps = Vec<(Statement, Proof)>;

fn verdict(steps: &Steps, coin: [u8; 16]) -> Result<()> {
    let mut cascade = Cascade::new(&steps[0].0.key, &steps[0].0.input);
    for (statement, proof) in steps {
        cascade = cascade.push(&statement.slot, &statement.output, &proof.bytes(), coin)?;
    }
    cascade.finish()
}

/// Adds a shuffle of the last output, whose own output `change` gets before it is proved.
fn add(steps: &mut Steps, world: &World, secrets: &Secrets, change: impl Fn(&[u8]) -> Vec<u8>) {
    let input = steps.last().map_or(world.batch(ROWS), |(last, _)| last.output.clone());
    let slot = Slot { step: Step(steps.len() as u16), ..SLOT };
    let mut statement = Statement::new(slot, world.key(), input, secrets);
    statement.output = change(&statement.output);
    let proof = statement.prove(secrets, &Generators::hashed(ROWS), None);
    steps.push((statement, proof));
}

fn add_honest(steps: &mut Steps, world: &World) {
    add(steps, world, &Secrets::honest(ROWS), <[u8]>::to_vec);
}

#[test]
fn true_shuffles_pass_and_a_changed_column_at_any_step_does_not() {
    for world in [World::small(), World::small().of_version_3()] {
        let mut honest = Vec::new();
        for _ in 0..4 {
            let lies =
                (0..3).map(|column| (Error::Proof, column, false)).chain([(Error::Point, 7, true)]);
            for (error, word, is_no_point) in lies {
                let mut steps = honest.clone();
                add(&mut steps, &world, &Secrets::honest(ROWS), |output| {
                    if is_no_point { with_top_bit(output, word) } else { shifted(output, word, G) }
                });
                assert_eq!(verdict(&steps, COIN), Err(error));
                while steps.len() < 4 {
                    add_honest(&mut steps, &world);
                }
                assert_eq!(verdict(&steps, COIN), Err(error));
            }
            add_honest(&mut honest, &world);
            assert_eq!(verdict(&honest, COIN), Ok(()));
            assert_eq!(verdict(&honest, [0xff; 16]), Ok(()));
        }
    }
}

/// Long sums take other paths than short ones, and only a cascade gives them weights of 206 bits.
#[test]
fn a_long_cascade_holds_and_a_tag_that_the_next_server_takes_off_again_is_found() {
    const LONG: usize = 6100;
    let (world, secrets) = (World::of_width(1), Secrets::honest(LONG));
    let generators = Generators::hashed(LONG / 16);
    let cascade = |tags: [Point; 3]| {
        let (mut steps, mut input) = (Steps::new(), world.batch(2).repeat(LONG / 2));
        for (step, tag) in tags.into_iter().enumerate() {
            let slot = Slot { step: Step(step as u16), ..SLOT };
            let mut statement = Statement::new(slot, world.key(), input, &secrets);
            // Each shuffle moves a row up by one.
            statement.output = shifted(&statement.output, 2 * (LONG - 1 - step) + 1, tag);
            input = statement.output.clone();
            let proof = statement.prove(&secrets, &generators, None);
            steps.push((statement, proof));
        }
        steps
    };
    let none = Point::default();
    let [honest, tagged] = [[none; 3], [G, -G, none]].map(cascade);
    assert!(honest[2].0.output == tagged[2].0.output);
    assert_eq!(verdict(&honest, [0xff; 16]), Ok(()));
    assert_eq!(verdict(&tagged, [0xff; 16]), Err(Error::Proof));
}

#[test]
fn a_coin_of_zeros_does_not_let_a_server_replace_every_ballot() {
    let (world, mut steps) = (World::small(), Vec::new());
    add_honest(&mut steps, &world);
    // Dalek's inverse of zero is zero, which would make the second input's sums those of identity points.
    let secrets = Secrets::honest(ROWS);
    let blank = Statement::new(SLOT, world.key(), vec![0; 96 * ROWS], &secrets).output;
    add(&mut steps, &world, &secrets, |_| blank.clone());
    assert_eq!(verdict(&steps, [0; 16]), Err(Error::Proof));
}

#[test]
fn a_false_shuffle_that_fails_only_one_equation_is_not_hidden_by_the_next() {
    let world = World::small();
    for equation in equations(&world) {
        let mut steps = vec![forgery(&world, equation)];
        add_honest(&mut steps, &world);
        assert_eq!(verdict(&steps, COIN), Err(Error::Proof), "{equation:?}");
    }
}

#[test]
fn a_step_of_another_input_or_length_is_refused() {
    let (world, mut steps) = (World::small(), Vec::new());
    (0..3).for_each(|_| add_honest(&mut steps, &world));
    assert_eq!(verdict(&vec![steps[0].clone(), steps[2].clone()], COIN), Err(Error::Proof));
    steps[1].0.output.extend([0; 96]);
    assert_eq!(verdict(&steps, COIN), Err(Error::Length));
}

/// This is why the coin comes from the operating system, after the proofs.
#[test]
fn two_liars_can_hide_a_tag_only_from_the_coin_that_they_knew() {
    let (world, mut steps) = (World::small(), Vec::new());
    add(&mut steps, &world, &Secrets::honest(ROWS), |output| shifted(output, 1, G));
    let gamma = Scalar::from(u128::from_le_bytes(COIN) >> 50);
    // The tagged row comes from row 1, whose challenge is what (E) is off by.
    let offset = -G * steps[0].0.challenges(&steps[0].1).e[1] * gamma.invert();
    add(&mut steps, &world, &Secrets { offset, ..Secrets::honest(ROWS) }, <[u8]>::to_vec);
    assert_eq!(verdict(&steps, COIN), Ok(()));
    // Each of its 78 bits counts.
    for bit in 50..128 {
        let other = u128::from_le_bytes(COIN) ^ 1 << bit;
        assert_eq!(verdict(&steps, other.to_le_bytes()), Err(Error::Proof));
    }
}
