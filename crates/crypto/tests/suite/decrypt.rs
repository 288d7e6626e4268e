use parmix_crypto::{
    BatchId, Error, Result, ServerId,
    decrypt::{self, Claim, Endorsement},
    hazmat,
};
use proptest::prelude::*;

use crate::model::{keygen::*, *};

pub const ID: BatchId = BatchId(7);
pub const LIAR: u16 = 1;
const BAD: Result<()> = Err(Error::BadShare(ServerId(LIAR)));

pub fn share(world: &World, server: u16, batch: &[u8]) -> Vec<u8> {
    decrypt::share(&world.keys, &world.shares[usize::from(server)], ID, batch).unwrap()
}

fn combine(world: &World, batch: &[u8], shares: &[(u16, Vec<u8>)]) -> Result<Vec<u8>> {
    let shares = Vec::from_iter(shares.iter().map(|(s, bytes)| (ServerId(*s), &bytes[..])));
    decrypt::combine(&world.keys, ID, batch, &shares)
}

fn decrypt_with(world: &World, batch: &[u8], servers: &[u16]) -> Result<Vec<u8>> {
    combine(world, batch, &Vec::from_iter(servers.iter().map(|s| (*s, share(world, *s, batch)))))
}

/// What both ways of checking say about a share of [`LIAR`] in the small world.
fn verdict(world: &World, batch: &[u8], bytes: &[u8]) -> Result<()> {
    let alone = decrypt::verify_share(&world.keys, ServerId(LIAR), ID, batch, bytes);
    let honest = [0, 3, 4].map(|s| (s, share(world, s, batch)));
    // The last place is beyond the quorum that is interpolated.
    for place in 0..=honest.len() {
        let mut shares = honest.to_vec();
        shares.insert(place, (LIAR, bytes.to_vec()));
        assert_eq!(combine(world, batch, &shares).map(drop), alone);
    }
    alone
}

fn liar_secrets(world: &World) -> Vec<Scalar> {
    world.secrets_of(LIAR)[..world.setup.width].to_vec()
}

fn points(world: &World, batch: &[u8], secrets: &[Scalar]) -> Vec<u8> {
    let firsts = decode(batch).into_iter().step_by(secrets.len() + 1);
    let firsts = firsts.map(|first| first * world.divisor(LIAR).invert());
    encode(&Vec::from_iter(firsts.flat_map(|first| secrets.iter().map(move |x| first * x))))
}

fn share_weights(world: &World, batch: &[u8], points: &[u8]) -> (Transcript, Vec<Scalar>) {
    let fields = [&ID.0.to_le_bytes()[..], &hash(batch), &LIAR.to_le_bytes(), &hash(points)];
    let mut t = world.start("parmix v3 decryption share", &fields);
    let weights = t.draw(b'e').weights(points.len() / 32 / world.setup.width);
    (t, weights)
}

fn with_proof(world: &World, batch: &[u8], points: &[u8], secrets: &[Scalar]) -> Vec<u8> {
    let (t, e) = share_weights(world, batch, points);
    let values = Vec::from_iter(fold(points, &e).iter().map(|sum| sum * world.divisor(LIAR)));
    let proof = prove_equality(t, fold(batch, &e)[0], &liar_secrets(world), &values, secrets);
    [points, &proof].concat()
}

/// False shares by [`LIAR`] in the small world, of a batch of two rows or more.
pub fn forged_shares(world: &World, batch: &[u8]) -> Vec<(String, Vec<u8>)> {
    let real = liar_secrets(world);
    let mut shares = Vec::new();
    for j in 0..real.len() {
        let used = off_by_one(&real, j);
        for (secrets, base) in [(&real, "A"), (&used, "G")] {
            let bytes = with_proof(world, batch, &points(world, batch, &used), secrets);
            shares.push((format!("column {j} fails only its equation on {base}"), bytes));
        }
    }
    let honest = points(world, batch, &real);
    let valid = with_proof(world, batch, &honest, &real);
    let e = share_weights(world, batch, &honest).1;
    let proven = |points: Vec<u8>| with_proof(world, batch, &points, &real);
    let named = [
        ("errors that cancel across rows", proven(shifted(&shifted(&honest, 0, G), 2, -G))),
        ("errors that cancel across columns", proven(shifted(&shifted(&honest, 0, G), 1, -G))),
        ("errors chosen after the weights", shifted(&shifted(&valid, 0, G * e[1]), 2, -G * e[0])),
        ("the top bit in a point", proven(with_top_bit(&honest, 3))),
        ("a response above the order", with_order_added(&valid, valid.len() / 32 - 1)),
        ("another server's share", share(world, 0, batch)),
        ("a share for another round", share(&world.in_other_round(), LIAR, batch)),
        ("a row too few", valid[64..].to_vec()),
    ];
    shares.extend(named.map(|(name, bytes)| (name.to_owned(), bytes)));
    shares
}

pub fn model_claim(world: &World, batch: &[u8], plaintexts: &[u8]) -> (Vec<u8>, Vec<Scalar>) {
    let mut t =
        world.start("parmix v3 claim", &[&ID.0.to_le_bytes(), &hash(batch), &hash(plaintexts)]);
    let e = t.draw(b'e').weights(plaintexts.len() / 32 / world.setup.width);
    let mut claim = fold(batch, &e);
    claim[1..].iter_mut().zip(fold(plaintexts, &e)).for_each(|(c, m)| *c -= m);
    (encode(&claim), e)
}

/// An endorsement by [`LIAR`], with a false value in `column` if there is one.
pub fn model_endorsement(
    world: &World,
    claim: &[u8],
    column: Option<usize>,
    witness: Witness,
) -> Vec<u8> {
    let fields = [&hash(claim)[..], &ID.0.to_le_bytes(), &LIAR.to_le_bytes()];
    let real = liar_secrets(world);
    let used = column.map_or(real.clone(), |j| off_by_one(&real, j));
    exponentiate(
        world.start("parmix v3 endorsement", &fields),
        decode(claim)[0],
        &real,
        &used,
        witness,
    )
}

pub fn endorse(world: &World, server: u16, batch: &[u8], plaintexts: &[u8]) -> (Claim, Vec<u8>) {
    decrypt::endorse(&world.keys, &world.shares[usize::from(server)], ID, batch, plaintexts)
        .unwrap()
}

fn endorsements(
    world: &World,
    servers: &[u16],
    batch: &[u8],
    plaintexts: &[u8],
) -> Vec<Endorsement> {
    let checked = |s: &u16| {
        let (claim, bytes) = endorse(world, *s, batch, plaintexts);
        let claim = Claim::from_bytes(world.setup.width, &claim.to_bytes()).unwrap();
        claim.check_endorsement(&world.keys, ServerId(*s), ID, &bytes).unwrap()
    };
    servers.iter().map(checked).collect()
}

fn holds(world: &World, servers: &[u16], batch: &[u8], plaintexts: &[u8]) -> Result<bool> {
    let claim = Claim::of(&world.keys, ID, batch, plaintexts)?;
    claim.holds(&world.keys, &endorsements(world, servers, batch, plaintexts))
}

fn assert_round_trip(world: &World, rows: usize, servers: &[u16]) {
    let batch = world.batch(rows);
    let plaintexts = decrypt_with(world, &batch, servers).unwrap();
    let bytes = plaintexts.as_chunks().0.iter().flat_map(parmix_crypto::encoding::decode);
    assert!(bytes.eq((0..rows).flat_map(|row| world.plaintext(row))));
    assert_eq!(holds(world, servers, &batch, &plaintexts), Ok(true));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn any_quorum_in_any_order_gets_the_plaintexts(
        rows in 1..70_usize,
        width in 1..6_usize,
        tolerate in 0..4_u16,
        servers in Just(Vec::from_iter(0..9_u16)).prop_shuffle(),
    ) {
        let world = World::new(setup(ROUND, 9, tolerate, width));
        assert_round_trip(&world, rows, &servers[..=usize::from(tolerate)]);
    }
}

#[test]
fn tiny_prime_and_chunk_edge_sizes_work() {
    let world = World::of_width(2);
    for rows in [1, 2, 3, 5, 64, 65, 2048, 2049, 4099, 12_301] {
        assert_round_trip(&world, rows, &[0, 1]);
        assert_round_trip(&world, rows, &[2, 0]);
    }
}

/// A second share of one batch would convict its server.
#[test]
fn each_of_nine_servers_has_one_share_that_serves_in_all_126_quorums() {
    let world = World::new(setup(ROUND, 9, 3, 1));
    let batch = world.batch(9);
    let shares = Vec::from_iter((0..9).map(|server| (server, share(&world, server, &batch))));
    for members in (0..1_u16 << 9).filter(|members| members.count_ones() == 4) {
        let quorum = shares.iter().filter(|(server, _)| members >> server & 1 == 1);
        let plaintexts = combine(&world, &batch, &Vec::from_iter(quorum.cloned()));
        assert_eq!(plaintexts, Ok(world.decrypt(&batch)), "{members:09b}");
    }
}

#[test]
fn a_quorum_whose_coefficients_are_no_small_integers_works() {
    let world = World::new(setup(ROUND, 64, 7, 1));
    for rows in ROWS_FOR_EACH_BACKEND {
        assert_round_trip(&world, rows, &[60, 2, 52, 12, 46, 22, 40, 30]);
    }
}

#[test]
fn a_ciphertext_whose_first_point_is_the_identity_is_decrypted() {
    let world = World::small();
    let batch = encode(&[Point::default(), G, Point::default()]);
    assert_eq!(decrypt_with(&world, &batch, &[0, 2, 3]), Ok(batch[32..].to_vec()));
    assert_eq!(holds(&world, &[0, 2, 3], &batch, &batch[32..]), Ok(true));
}

#[test]
fn shares_claims_and_endorsements_follow_the_specification_to_the_byte() {
    let world = World::small();
    let (batch, real) = (world.batch(3), liar_secrets(&world));
    let bytes = share(&world, LIAR, &batch);
    assert_eq!(bytes, with_proof(&world, &batch, &points(&world, &batch, &real), &real));
    assert_eq!(bytes.len(), decrypt::share_len(3, 2));
    assert_eq!(verdict(&world, &batch, &bytes), Ok(()));

    let plaintexts = world.decrypt(&batch);
    let (claim, bytes) = endorse(&world, LIAR, &batch, &plaintexts);
    assert_eq!(claim.to_bytes(), model_claim(&world, &batch, &plaintexts).0);
    assert_eq!(bytes, model_endorsement(&world, &claim.to_bytes(), None, Witness::OfKey));
    assert_eq!(bytes.len(), decrypt::endorsement_len(2));
}

#[test]
fn a_false_share_is_refused_and_its_author_named() {
    let world = World::small();
    for batch in ROWS_FOR_EACH_BACKEND.map(|rows| world.batch(rows)) {
        for (name, bytes) in forged_shares(&world, &batch) {
            assert_eq!(verdict(&world, &batch, &bytes), BAD, "{name}");
        }
    }
}

#[test]
fn a_share_holds_only_with_the_divisor_of_its_version() {
    let (new, old) = (World::small(), World::small().of_version_3());
    let batch = new.batch(3);
    for (maker, other) in [(&new, &old), (&old, &new)] {
        assert_round_trip(maker, 3, &[4, 0, 2]);
        assert_eq!(verdict(other, &batch, &share(maker, LIAR, &batch)), BAD);
    }
}

#[test]
fn plaintexts_that_repeat_give_the_claim_of_the_specification_and_each_must_decode() {
    let world = World::small();
    let batch = world.batch(5).repeat(230);
    let plaintexts = shifted(&world.decrypt(&batch), 1400, G);
    let claim = Claim::of(&world.keys, ID, &batch, &plaintexts).unwrap();
    assert_eq!(claim.to_bytes(), model_claim(&world, &batch, &plaintexts).0);
    assert_eq!(
        Claim::of(&world.keys, ID, &batch, &with_top_bit(&plaintexts, 1401)),
        Err(Error::Point)
    );
}

#[test]
fn one_false_point_at_the_end_of_a_long_share_is_found() {
    let world = World::small();
    let batch = world.batch(4099);
    let bytes =
        hazmat::bad_share(&world.keys, &world.shares[usize::from(LIAR)], ID, &batch).unwrap();
    assert_eq!(verdict(&world, &batch, &bytes), BAD);
}

#[test]
fn a_share_holds_for_no_other_batch() {
    let world = World::small();
    let batch = world.batch(3);
    let bytes = share(&world, LIAR, &batch);
    assert_eq!(decrypt::verify_share(&world.keys, ServerId(LIAR), BatchId(8), &batch, &bytes), BAD);
    assert_eq!(verdict(&world, &shifted(&batch, 1, G), &bytes), BAD);
}

#[test]
fn a_malformed_batch_is_blamed_on_no_server() {
    let world = World::small();
    for rows in ROWS_FOR_EACH_BACKEND {
        let (batch, real) = (with_top_bit(&world.batch(rows), 3), liar_secrets(&world));
        let bytes = with_proof(&world, &batch, &points(&world, &batch, &real), &real);
        let verdict = decrypt::verify_share(&world.keys, ServerId(LIAR), ID, &batch, &bytes);
        assert_eq!(verdict, Err(Error::Point));
        assert_eq!(decrypt::share(&world.keys, &world.shares[0], ID, &batch), Err(Error::Point));
        assert_eq!(
            decrypt_with(&world, &with_top_bit(&world.batch(rows), 4), &[0, 1, 2]),
            Err(Error::Point)
        );
    }
}

#[test]
fn t_shares_decrypt_nothing() {
    let world = World::small();
    let batch = world.batch(2);
    assert_eq!(decrypt_with(&world, &batch, &[0, 1]), Err(Error::TooFew { needed: 3, got: 2 }));
    assert_eq!(decrypt_with(&world, &batch, &[0, 1, 0]), Err(Error::RepeatedServer(ServerId(0))));

    // Nor by hand: two points lie on a line, and the polynomial is no line.
    let first_plaintext = |servers: &[u16]| {
        let values = servers
            .iter()
            .map(|s| (*s, decode(&share(&world, *s, &batch)[..32])[0] * world.divisor(*s)));
        decode(&batch)[1] - interpolate(&Vec::from_iter(values))
    };
    let truth = decode(&world.decrypt(&batch))[0];
    assert_eq!(first_plaintext(&[0, 1, 4]), truth);
    assert!((0..5).all(|a| (0..a).all(|b| first_plaintext(&[a, b]) != truth)));
}

#[test]
fn a_share_of_another_key_is_not_used() {
    let (world, other) = (World::small(), World::new(setup(OTHER_ROUND, 5, 2, 2)));
    let result = decrypt::share(&world.keys, &other.shares[0], ID, &world.batch(1));
    assert_eq!(result, Err(Error::WrongSecret));
}

#[test]
fn false_plaintexts_do_not_hold_however_honest_the_endorsers() {
    let world = World::small();
    let batch = world.batch(3);
    let truth = world.decrypt(&batch);
    let e = model_claim(&world, &batch, &truth).1;
    let holds = |plaintexts: &[u8]| holds(&world, &[4, 0, 2], &batch, plaintexts);
    for plaintexts in [
        shifted(&truth, 0, G),
        shifted(&truth, 5, G),
        shifted(&shifted(&truth, 0, G), 1, -G),
        shifted(&shifted(&truth, 0, G), 2, -G),
        shifted(&shifted(&truth, 0, G * e[1]), 2, -G * e[0]),
        [&truth[64..], &truth[..64]].concat(),
    ] {
        assert_eq!(holds(&plaintexts), Ok(false));
    }
    assert_eq!(holds(&truth[64..]), Err(Error::Length));
    assert_eq!(holds(&with_top_bit(&truth, 2)), Err(Error::Point));
}

#[test]
fn a_false_or_replayed_endorsement_is_refused() {
    let world = World::small();
    let batch = world.batch(3);
    let (claim, honest) = endorse(&world, LIAR, &batch, &world.decrypt(&batch));
    let check = |claim: &Claim, world: &World, server, id, bytes: &[u8]| {
        claim.check_endorsement(&world.keys, ServerId(server), id, bytes).map(drop)
    };
    assert_eq!(check(&claim, &world, LIAR, ID, &honest), Ok(()));
    for (column, witness) in [0, 1].into_iter().flat_map(|j| WITNESSES.map(|witness| (j, witness)))
    {
        let bytes = model_endorsement(&world, &claim.to_bytes(), Some(column), witness);
        assert_eq!(check(&claim, &world, LIAR, ID, &bytes), Err(Error::Proof));
    }
    let other = Claim::from_bytes(2, &shifted(&claim.to_bytes(), 2, G)).unwrap();
    assert_eq!(check(&other, &world, LIAR, ID, &honest), Err(Error::Proof));
    assert_eq!(check(&claim, &world.in_other_round(), LIAR, ID, &honest), Err(Error::Proof));
    assert_eq!(check(&claim, &world, 0, ID, &honest), Err(Error::Proof));
    assert_eq!(check(&claim, &world, LIAR, BatchId(8), &honest), Err(Error::Proof));

    // A claim without its last column would say nothing about that column.
    let narrow = Claim::from_bytes(1, &claim.to_bytes()[..64]).unwrap();
    let bytes = model_endorsement(&world, &narrow.to_bytes(), None, Witness::OfKey);
    assert_eq!(check(&narrow, &world, LIAR, ID, &bytes), Err(Error::Length));
}

#[test]
fn a_claim_needs_t_plus_one_distinct_endorsements_of_itself() {
    let world = World::small();
    let batch = world.batch(3);
    let truth = world.decrypt(&batch);
    assert_eq!(holds(&world, &[0, 1], &batch, &truth), Err(Error::TooFew { needed: 3, got: 2 }));
    assert_eq!(holds(&world, &[0, 1, 1], &batch, &truth), Err(Error::RepeatedServer(ServerId(1))));

    // Endorsements of a true claim must not carry a claim that shares only its masks.
    let claim = Claim::of(&world.keys, ID, &batch, &truth).unwrap();
    let other = Claim::from_bytes(2, &shifted(&claim.to_bytes(), 0, G)).unwrap();
    let endorsements = endorsements(&world, &[0, 1, 2], &batch, &truth);
    assert_eq!(other.holds(&world.keys, &endorsements), Err(Error::Proof));
}
