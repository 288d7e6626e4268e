//! Secrets are not printed, and not left behind in freed memory.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
};

use parmix_crypto::{
    Digest, ServerId, coin, decrypt,
    keygen::{self, KeyShare},
    shuffle,
    sign::SigningKey,
};

use crate::{
    decoders::DECODERS,
    model::{
        keygen::*,
        shuffle::{Proof, Statement},
    },
    shuffle::SLOT,
};

/// What the allocator watches for on one thread.
#[derive(Clone, Copy)]
struct Watch {
    needles: &'static [(&'static str, [u8; 32])],
    leaked: Option<&'static str>,
    largest: usize,
}

thread_local! {
    static WATCH: Cell<Option<Watch>> = const { Cell::new(None) };
}

struct Watcher;

#[global_allocator]
static ALLOCATOR: Watcher = Watcher;

// SAFETY: all allocation is left to `System`. A block is read just before it is freed, within its
// own size, and was zeroed when it was allocated.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Watcher {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        WATCH.set(
            WATCH.get().map(|watch| Watch { largest: watch.largest.max(layout.size()), ..watch }),
        );
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if let Some(watch) = WATCH.get() {
            let bytes = unsafe { std::slice::from_raw_parts(block, layout.size()) };
            let found =
                watch.needles.iter().find(|(_, needle)| bytes.windows(32).any(|at| at == needle));
            WATCH.set(Some(Watch {
                leaked: watch.leaked.or(found.map(|(name, _)| *name)),
                ..watch
            }));
        }
        unsafe { System.dealloc(block, layout) }
    }
}

/// Runs `work` in a pool of one thread, so that the watch sees all that it allocates.
fn watch(needles: &'static [(&'static str, [u8; 32])], work: impl FnOnce() + Send) -> Watch {
    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
        WATCH.set(Some(Watch { needles, leaked: None, largest: 0 }));
        work();
        WATCH.take().unwrap()
    })
}

#[test]
fn no_plain_copy_of_a_secret_is_left_in_freed_memory() {
    let world = World::small();
    let (n, me, key) = (300, SLOT.server, world.key());
    let input = world.batch(n);
    let shuffle::Shuffled { output, proof } =
        shuffle::shuffle(&SLOT, key, &secret(me.0), &input).unwrap();
    let statement = Statement { slot: SLOT, key: key.clone(), input: input.clone(), output };
    let mut private = statement.start().private(&secret_bytes(me.0));
    let sort_keys = private.draw(b'a').xof(16 * n);
    let sort_key = |row: u32| u128::from_le_bytes(sort_keys.as_chunks().0[row as usize]) >> 32;
    let mut order = Vec::from_iter(0..n as u32);
    order.sort_by_key(|row| sort_key(*row));
    let order_bytes = Vec::from_iter(order[..8].iter().flat_map(|row| row.to_le_bytes()));
    let sorted_keys = [0, 1].map(|i| (sort_key(order[i]) << 32 | order[i] as u128).to_le_bytes());
    let rho = private.draw(b'r').scalars(n)[order[0] as usize];
    let (mu, blinding) = crate::groth::first_nonces(&statement, &private, 0, 155);
    let proof = Proof::read(&statement, &proof);
    let permuted = statement.challenges(&proof).e[order[0] as usize];
    assert_eq!(proof.sigma[0], permuted + mu[0]);
    let dealer = &world.dealers[me.index()];
    let hidden = &dealer.repetitions[unopened(dealer.challenge())[0]];
    let x = world.secrets_of(me.0);
    let needles = Vec::leak(vec![
        ("the round secret", secret_bytes(me.0)),
        ("the box secret", box_secret(me.0).to_bytes()),
        ("a constant term", dealer.polynomials[0][0].to_bytes()),
        ("a coefficient", dealer.polynomials[1][1].to_bytes()),
        ("an ephemeral secret", hidden.e.to_bytes()),
        ("a mask", hidden.masks[0].to_bytes()),
        ("the seed of a mask", hidden.seed.clone().try_into().unwrap()),
        ("a dealt share", dealer.share(me.0, 0).to_bytes()),
        ("a key share", x[0].to_bytes()),
        ("half a key share", x[0].div_by_2().to_bytes()),
        ("a scaled key share", (x[0] * world.divisor(me.0).invert()).to_bytes()),
        ("the coin's share", x[2].to_bytes()),
        ("the sort keys", sort_keys[..32].try_into().unwrap()),
        ("the sorted keys", sorted_keys.concat().try_into().unwrap()),
        ("the permutation", order_bytes.try_into().unwrap()),
        ("a re-encryption factor", rho.to_bytes()),
        ("a blinding", blinding.to_bytes()),
        ("the mask of a challenge", mu[0].to_bytes()),
    ]);
    let deals = Vec::from_iter(world.dealers.iter().map(|dealer| dealer.parse().unwrap()));
    let mut output = Vec::new();

    let outcome = watch(needles, || {
        let (setup, keys, secret) = (&world.setup, &world.keys, secret(me.0));
        keygen::deal(setup, me, &secret);
        let dealt = Vec::from_iter(deals.iter().map(|deal| deal.open(setup, me, &secret).unwrap()));
        let share = KeyShare::combine(keys, me, &dealt).unwrap();
        coin::share(keys, &share, &Digest::default()).unwrap();
        output = shuffle::shuffle(&SLOT, key, &secret, &input).unwrap().output;
        decrypt::share(keys, &share, SLOT.batch, &output).unwrap();
    });
    assert_eq!(outcome.leaked, None);

    // The needles are the real secrets, and the watch does find one that is not wiped.
    let source = &input[96 * order[0] as usize..][..32];
    assert_eq!(output[..32], crate::model::shifted(source, 0, crate::model::G * rho));
    let careless = || drop(std::hint::black_box(rho.to_bytes().to_vec()));
    assert_eq!(watch(needles, careless).leaked, Some("a re-encryption factor"));
}

#[test]
fn no_length_or_count_in_a_message_causes_a_large_allocation() {
    for decoder in DECODERS.iter() {
        let counts = vec![0xff; decoder.valid.len()];
        let largest = watch(&[], || decoder.exercise(&counts)).largest;
        // The edits themselves make the message up to four times as long.
        let allowed = (4 * decoder.valid.len()).max((1 << 16) - 1);
        assert!(largest <= allowed, "{} allocated {largest} bytes", decoder.name);
    }
}

#[test]
fn no_secret_is_printed() {
    let world = World::small();
    let dealt =
        world.dealers[0].parse().unwrap().open(&world.setup, ServerId(1), &secret(1)).unwrap();
    let signer = SigningKey::from_seed(&[3; 32]);
    assert_eq!(
        format!("{:?} {dealt:?} {:?} {signer:?}", secret(1), world.shares[1]),
        format!(
            "RoundSecret(..) DealtShares(..) KeyShare(of server 1) SigningKey(for {:.12})",
            signer.public()
        ),
    );
}
