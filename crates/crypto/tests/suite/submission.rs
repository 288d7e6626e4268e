use parmix_crypto::{
    Error, MemberId, PublicKey, encoding, hazmat,
    submission::{self, Encrypted},
};
use proptest::prelude::*;

use crate::model::{keygen::World, *};

pub const MEMBER: MemberId = MemberId(0x0102_0304);
pub const SEED: [u8; 32] = [9; 32];

fn start(world: &World) -> Transcript {
    world.start("parmix v3 submission", &[&MEMBER.0.to_le_bytes()])
}

fn chain(points: &[u8]) -> [u8; 32] {
    points.rchunks(32).fold([0; 32], |link, point| hash(&[point, &link].concat()))
}

/// `ciphertext`, and the proof of a member who believes that its randomizer is `r`.
fn with_proof(world: &World, ciphertext: &[u8], r: Scalar) -> Vec<u8> {
    let mut t = start(world);
    t.append(&chain(ciphertext));
    [ciphertext, &prove(t, &[G], &decode(&ciphertext[..32]), &[r])].concat()
}

fn encrypt(world: &World, r: Scalar) -> Vec<u8> {
    encrypt_points(world, encoding::encode(&world.plaintext(1)).unwrap(), r)
}

/// For each point of a plaintext, a valid submission in which that point has a later counter, and its `r`.
pub fn with_later_counters(world: &World) -> Vec<(Vec<u8>, Scalar)> {
    let r = arbitrary("r", 1)[0];
    let least = encoding::encode(&world.plaintext(1)).unwrap();
    let mut submissions = Vec::new();
    for column in 0..least.len() {
        let mut word = least[column].compress();
        let mut message = least.clone();
        message[column] = loop {
            word.0[0] += 2;
            if let Some(point) = word.decompress() {
                break point;
            }
        };
        submissions.push((with_proof(world, &encrypt_points(world, message, r), r), r));
    }
    submissions
}

fn encrypt_points(world: &World, message: Vec<Point>, r: Scalar) -> Vec<u8> {
    let masked = message.into_iter().zip(decode(&world.key().to_bytes())).map(|(m, y)| m + y * r);
    encode(&Vec::from_iter([G * r].into_iter().chain(masked)))
}

fn check(world: &World, bytes: &[u8]) -> Result<(), Error> {
    submission::check(ROUND, world.key(), MEMBER, bytes)
}

/// What [`MEMBER`] might send, with the reason to refuse it.
pub fn forgeries(world: &World) -> Vec<(&'static str, Vec<u8>, Error)> {
    let r = arbitrary("r", 1)[0];
    let own = encrypt(world, r);
    let (valid, len, width) = (with_proof(world, &own, r), own.len(), world.setup.width);
    let victim = world.submission(2);
    let (stolen, stolen_proof) = victim.split_at(len);
    let sum = Vec::from_iter(decode(stolen).iter().zip(decode(&own)).map(|(a, b)| a + b));
    let double = Vec::from_iter(decode(stolen).iter().map(|point| point + point));
    let rerandomized = hazmat::rerandomize(world.key(), stolen, &SEED).unwrap();
    let mut swapped = decode(&own);
    swapped.swap(width - 1, width);
    let valid_proof = &valid[len..];
    vec![
        ("another member's submission", victim.clone(), Error::Proof),
        ("a copy with a new proof", with_proof(world, stolen, r), Error::Proof),
        ("a re-randomized copy", [&rerandomized, stolen_proof].concat(), Error::Proof),
        ("a sum with another's ciphertext", with_proof(world, &encode(&sum), r), Error::Proof),
        ("a multiple of another's", with_proof(world, &encode(&double), r), Error::Proof),
        ("swapped components", [&encode(&swapped), valid_proof].concat(), Error::Proof),
        ("a changed last component", shifted(&valid, width, G), Error::Proof),
        ("a commitment chosen after the challenge", simulated(world, stolen), Error::Proof),
        ("a response above the order", with_order_added(&valid, width + 2), Error::Proof),
        (
            "a randomizer of zero",
            with_proof(world, &encrypt(world, Scalar::ZERO), Scalar::ZERO),
            Error::Point,
        ),
        (
            "the top bit in the first point",
            with_proof(world, &with_top_bit(&own, 0), r),
            Error::Point,
        ),
        (
            "the top bit in the last point",
            with_proof(world, &with_top_bit(&own, width), r),
            Error::Point,
        ),
        ("the top bit in the commitment", with_top_bit(&valid, width + 1), Error::Point),
        ("a point too many", with_proof(world, &[&own, &own[..32]].concat(), r), Error::Length),
        ("a byte too many", [&valid[..], &[0]].concat(), Error::Length),
        ("a byte too few", valid[..valid.len() - 1].to_vec(), Error::Length),
    ]
}

/// A proof that holds if the challenge ignores the commitment.
fn simulated(world: &World, ciphertext: &[u8]) -> Vec<u8> {
    let first = decode(ciphertext)[0];
    let c =
        start(world).append(&chain(ciphertext)).append(&encode(&[G, first])).draw(b'c').scalar();
    [ciphertext, &encode(&[G - first * c]), Scalar::ONE.as_bytes()].concat()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn any_plaintext_is_accepted_and_opens_to_itself(
        pieces in prop::collection::vec(any::<[u8; 30]>(), 1..8),
        member: u32,
        seed: [u8; 32],
    ) {
        let (world, member) = (World::of_width(pieces.len()), MemberId(member));
        let (key, plaintext) = (world.key(), pieces.concat());
        let bytes = submission::encrypt(ROUND, key, member, &plaintext, &seed).unwrap();
        prop_assert_eq!(bytes.len(), submission::len(pieces.len()));
        let r = submission::opening(ROUND, key, member, &plaintext, &seed);
        prop_assert_eq!(submission::check_opening(ROUND, key, member, &bytes, &r), Ok(plaintext));
    }
}

#[test]
fn encryption_follows_the_specification_to_the_byte() {
    let world = World::small();
    let plaintext = world.plaintext(1);
    let r = start(&world).private(&[&SEED, &plaintext[..]].concat()).draw(b'r').scalar();
    let bytes = submission::encrypt(ROUND, world.key(), MEMBER, &plaintext, &SEED).unwrap();
    assert_eq!(bytes, with_proof(&world, &encrypt(&world, r), r));
    assert_eq!(check(&world, &bytes), Ok(()));
}

#[test]
fn related_and_malformed_inputs_are_refused_with_their_reason() {
    for world in [World::of_width(1), World::of_width(5)] {
        for (name, bytes, error) in forgeries(&world) {
            assert_eq!(check(&world, &bytes), Err(error), "{name}");
        }
    }
}

#[test]
fn without_its_last_points_every_forgery_is_still_refused_but_an_invalid_point_among_them() {
    let world = World::of_width(5);
    let shorten = |bytes: &[u8]| {
        let (ciphertext, proof) = bytes.split_at(bytes.len() - 64);
        [&ciphertext[..64], &chain(&ciphertext[64..]), proof].concat()
    };
    let check =
        |member, short: &[u8]| Encrypted::short(1, short)?.check(ROUND, world.key(), member);
    assert_eq!(check(MemberId(2), &shorten(&world.submission(2))), Ok(()));
    for (name, bytes, error) in forgeries(&world).into_iter().filter(|it| it.2 != Error::Length) {
        let expected = if name == "the top bit in the last point" { Ok(()) } else { Err(error) };
        assert_eq!(check(MEMBER, &shorten(&bytes)), expected, "{name}");
    }
}

/// Checks `own`, which [`MEMBER`] sent, in the middle of so many honest submissions.
fn check_among(world: &World, honest: u32, own: &[&[u8]]) -> Result<(), Error> {
    let others = Vec::from_iter((0..honest).map(|n| (MemberId(n), world.submission(n as usize))));
    let mut all = Vec::from_iter(others.iter().map(|(member, bytes)| (*member, &bytes[..])));
    let middle = all.len() / 2;
    all.splice(middle..middle, own.iter().map(|bytes| (MEMBER, *bytes)));
    let read = |(member, bytes)| Ok((member, Encrypted::whole(world.setup.width, bytes)?));
    let all: Result<Vec<_>, Error> = all.into_iter().map(read).collect();
    submission::check_all(ROUND, world.key(), all?)
}

#[test]
fn no_forgery_hides_among_honest_submissions() {
    let world = World::small();
    for honest in [0, 1, 100] {
        assert_eq!(check_among(&world, honest, &[]), Ok(()));
        for (name, bytes, error) in forgeries(&world) {
            assert_eq!(check_among(&world, honest, &[&bytes]), Err(error), "{name}");
        }
    }
}

#[test]
fn two_false_proofs_do_not_cancel() {
    let world = World::small();
    let [more, less] = [Scalar::ONE, -Scalar::ONE].map(|error| {
        let mut bytes = world.submission(MEMBER.0 as usize);
        assert_eq!(check(&world, &bytes), Ok(()));
        add_to_last_scalar(&mut bytes, error);
        bytes
    });
    assert_eq!(check_among(&world, 2, &[&more, &less]), Err(Error::Proof));
}

#[test]
fn a_proof_holds_for_no_other_round_key_or_member() {
    let world = World::small();
    let (key, bytes) = (world.key(), world.submission(2));
    let other_key = PublicKey::from_bytes(&shifted(&key.to_bytes(), 1, G)).unwrap();
    assert_eq!(submission::check(ROUND, key, MemberId(2), &bytes), Ok(()));
    assert_eq!(submission::check(OTHER_ROUND, key, MemberId(2), &bytes), Err(Error::Proof));
    assert_eq!(submission::check(ROUND, &other_key, MemberId(2), &bytes), Err(Error::Proof));
    assert_eq!(submission::check(ROUND, key, MemberId(3), &bytes), Err(Error::Proof));
}

#[test]
fn a_false_opening_is_refused() {
    let world = World::small();
    let r = arbitrary("r", 1)[0];
    let bytes = with_proof(&world, &encrypt(&world, r), r);
    let open = |bytes, r: Scalar| {
        submission::check_opening(ROUND, world.key(), MEMBER, bytes, r.as_bytes())
    };
    assert_eq!(open(&bytes, r), Ok(world.plaintext(1)));
    assert_eq!(open(&bytes, r + Scalar::ONE), Err(Error::Proof));
    assert_eq!(open(&shifted(&bytes, 1, G), r), Err(Error::Proof));
}

#[test]
fn an_opening_is_refused_if_any_of_its_points_is_not_least() {
    let world = World::small();
    for (bytes, r) in with_later_counters(&world) {
        assert_eq!(check(&world, &bytes), Ok(()));
        let opened = submission::check_opening(ROUND, world.key(), MEMBER, &bytes, r.as_bytes());
        assert_eq!(opened, Err(Error::Point));
    }
}

#[test]
fn a_plaintext_of_another_width_is_refused() {
    let world = World::small();
    for len in [0, 30, 59, 61, 90] {
        let result = submission::encrypt(ROUND, world.key(), MEMBER, &vec![0; len], &SEED);
        assert_eq!(result, Err(Error::Length));
    }
}

#[test]
fn arbitrary_points_make_a_valid_submission() {
    let world = World::small();
    let bytes = hazmat::encrypt_garbage(ROUND, world.key(), MEMBER, &SEED).unwrap();
    assert_eq!(check(&world, &bytes), Ok(()));
}

#[test]
fn a_key_that_is_empty_or_hides_nothing_is_refused() {
    let key = World::small().key().to_bytes();
    assert_eq!(PublicKey::from_bytes(&key).unwrap().to_bytes(), key);
    assert_eq!(PublicKey::from_bytes(&[]), Err(Error::Length));
    assert_eq!(PublicKey::from_bytes(&key[1..]), Err(Error::Length));
    assert_eq!(PublicKey::from_bytes(&[&key[..], &[0; 32]].concat()), Err(Error::Point));
    assert_eq!(PublicKey::from_bytes(&with_top_bit(&key, 1)), Err(Error::Point));
}

#[test]
fn a_key_whose_points_are_related_is_refused() {
    let [y, z] = [1, 2].map(|seed| G * Scalar::from_bytes_mod_order(hash(&[seed])));
    let times = |factor: u8, point| point * Scalar::from(factor);
    for (name, points) in [
        ("one point twice", vec![y, y]),
        ("twice, and apart", vec![y, z, y]),
        ("its negation", vec![y, -y]),
        ("its double", vec![z, y, y + y]),
        ("two multiples of one point", vec![times(3, y), -times(4, y)]),
        ("the next secret", vec![y, y + G]),
        ("an earlier secret", vec![y, y - times(16, G)]),
        ("a multiple and an offset", vec![y, times(2, y) + times(5, G)]),
        ("the generator", vec![G]),
        ("the generator, negated", vec![y, -G]),
        ("a small secret", vec![times(16, G), z]),
    ] {
        assert_eq!(PublicKey::from_bytes(&encode(&points)), Err(Error::RelatedKey), "{name}");
    }
    assert_eq!(PublicKey::from_bytes(&encode(&[y, z])).map(|key| key.width()), Ok(2));
    let wide = PublicKey::stand_in(64).unwrap();
    assert_eq!(PublicKey::from_bytes(&wide.to_bytes()), Ok(wide));
    assert_eq!(PublicKey::from_bytes(&encode(&[y]).repeat(1 << 16)), Err(Error::Length));
}

#[test]
#[should_panic(expected = "bug 900")]
fn known_issue_900_a_key_whose_points_differ_by_a_large_factor_is_refused() {
    let y = G * Scalar::from_bytes_mod_order(hash(&[1]));
    let key = PublicKey::from_bytes(&encode(&[y, y * Scalar::from(1_000_003_u32)]));
    assert!(key.is_err(), "bug 900: the key is taken, and its maker can follow a row");
}
