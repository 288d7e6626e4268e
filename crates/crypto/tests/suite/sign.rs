use curve25519_dalek::{EdwardsPoint, constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use parmix_crypto::sign::{self, Signature, SigningKey, VerifyingKey};
use proptest::prelude::*;
use sha2::{Digest, Sha512};

use crate::model::*;

pub const MESSAGE: &[u8] = b"parmix";

/// A signature on [`MESSAGE`], and what ZIP-215 says of it and of its key.
pub struct Case {
    pub name: &'static str,
    pub key: VerifyingKey,
    pub signature: Signature,
    pub valid: bool,
    pub strong: bool,
}

/// The eight points of small order, and their six encodings that are not canonical.
fn small_order_encodings() -> Vec<[u8; 32]> {
    let near_p = |low| std::array::from_fn(|i| if i == 0 { low } else { 0xff });
    let canonical = EIGHT_TORSION.map(|point| point.compress().0);
    let mut all = Vec::new();
    for mut word in canonical.into_iter().chain([near_p(0xed), near_p(0xee)]) {
        all.push(word);
        word[31] ^= 0x80;
        all.push(word);
    }
    all.sort_unstable();
    all.dedup();
    assert!(
        all.iter().all(|word| CompressedEdwardsY(*word).decompress().unwrap().is_small_order())
    );
    all
}

/// Signs with the logarithms `a` and `r`, whatever is claimed as the key and as `R`.
fn sign_as(key: [u8; 32], a: Scalar, big_r: [u8; 32], r: Scalar) -> Vec<u8> {
    let k = Sha512::new().chain_update(big_r).chain_update(key).chain_update(MESSAGE).finalize();
    [big_r, (r + Scalar::from_bytes_mod_order_wide(&k.into()) * a).to_bytes()].concat()
}

pub fn edge_cases() -> Vec<Case> {
    let case = |name, key, signature: Vec<u8>, valid, strong| {
        let signature = Signature(signature.try_into().unwrap());
        Case { name, key: VerifyingKey(key), signature, valid, strong }
    };
    let [a, r] = arbitrary("signature", 2).try_into().unwrap();
    let twisted =
        |x, torsion: usize| (EdwardsPoint::mul_base(x) + EIGHT_TORSION[torsion]).compress().0;
    let (key, big_r, off_curve) = (twisted(&a, 0), twisted(&r, 0), Scalar::from(2_u8).to_bytes());
    let honest = sign_as(key, a, big_r, r);
    let mut cases = vec![
        case("honest", key, honest.clone(), true, true),
        case("S above the order", key, with_order_added(&honest, 1), false, true),
        case("a wrong S", key, sign_as(key, a, big_r, r + Scalar::ONE), false, true),
        case("R off the curve", key, sign_as(key, a, off_curve, Scalar::ZERO), false, true),
        case(
            "a key off the curve",
            off_curve,
            sign_as(off_curve, Scalar::ZERO, big_r, r),
            false,
            false,
        ),
    ];
    for torsion in 1..8 {
        let (mixed_key, mixed_r) = (twisted(&a, torsion), twisted(&r, torsion));
        cases.push(case(
            "a key of mixed order",
            mixed_key,
            sign_as(mixed_key, a, big_r, r),
            true,
            false,
        ));
        cases.push(case("R of mixed order", key, sign_as(key, a, mixed_r, r), true, true));
    }
    let small = small_order_encodings();
    assert_eq!(small.len(), 14);
    for &word in &small {
        // The hash takes R as it was sent, so this fails if a verifier encodes it again.
        cases.push(case("R of small order", key, sign_as(key, a, word, Scalar::ZERO), true, true));
        let with_s = |s: Scalar| small.iter().map(move |big_r| [*big_r, s.to_bytes()].concat());
        cases.extend(
            with_s(Scalar::ZERO)
                .map(|bytes| case("key and R of small order", word, bytes, true, false)),
        );
        cases.extend(
            with_s(Scalar::ONE)
                .take(1)
                .map(|bytes| case("small orders, wrong S", word, bytes, false, false)),
        );
    }
    cases
}

#[test]
fn the_edge_cases_get_the_verdicts_of_zip_215() {
    for Case { name, key, signature, valid, strong } in edge_cases() {
        assert_eq!(key.verify(MESSAGE, &signature).is_ok(), valid, "{name}");
        assert_eq!(key.is_strong(), strong, "{name}");
    }
}

/// An honest signature of each of so many keys.
fn crowd(count: u8) -> Vec<(VerifyingKey, [u8; 1], Signature)> {
    let keys = (0..count).map(|n| (SigningKey::from_seed(&[n; 32]), [n]));
    keys.map(|(key, message)| (key.public(), message, key.sign(&message))).collect()
}

#[test]
fn the_edge_cases_get_the_same_verdicts_in_a_crowd() {
    let crowd = crowd(3);
    let with = |cases: &[&Case]| {
        let honest = crowd.iter().map(|(key, message, signature)| (*key, &message[..], *signature));
        let all = honest.chain(cases.iter().map(|case| (case.key, MESSAGE, case.signature)));
        sign::verify_all(&Vec::from_iter(all)).is_ok()
    };
    let cases = edge_cases();
    cases.iter().for_each(|case| assert_eq!(with(&[case]), case.valid, "{}", case.name));
    assert!(with(&Vec::from_iter(cases.iter().filter(|case| case.valid))));
}

#[test]
fn two_false_signatures_do_not_cancel_in_a_crowd() {
    let mut crowd = crowd(120);
    assert!(sign::verify_all(&crowd).is_ok());
    for ((.., signature), error) in crowd.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        add_to_last_scalar(&mut signature.0, error);
    }
    assert!(sign::verify_all(&crowd).is_err());
}

#[test]
fn in_runs_of_signatures_by_one_key_each_is_checked() {
    let keys = [0, 0, 0, 1, 1, 0].map(|seed| SigningKey::from_seed(&[seed; 32]));
    let signed = keys.iter().zip(0..).map(|(key, n)| (key.public(), [n], key.sign(&[n])));
    let signed = Vec::from_iter(signed);
    assert!(sign::verify_all(&signed).is_ok());
    for place in 0..signed.len() {
        let mut forged = signed.clone();
        forged[place].1 = [9];
        assert!(sign::verify_all(&forged).is_err(), "{place}");
    }
}

#[test]
fn the_first_example_of_rfc_8032_is_reproduced() {
    let seed =
        hex::decode("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60").unwrap();
    let key = SigningKey::from_seed(&seed.try_into().unwrap());
    assert!(key.public().to_string().starts_with("d75a980182b10ab7d54bfed3c964073a"));
    assert!(key.sign(b"").to_string().starts_with("e5564300c360ac729086e2cc806e828a"));
}

proptest! {
    #[test]
    fn a_signature_holds_for_its_key_and_message_only(seed: [u8; 32], message: Vec<u8>) {
        let key = SigningKey::from_seed(&seed);
        let signature = key.sign(&message);
        prop_assert!(key.public().is_strong());
        prop_assert!(key.public().verify(&message, &signature).is_ok());
        prop_assert!(key.public().verify(&[&message[..], &[0]].concat(), &signature).is_err());
        prop_assert!(SigningKey::from_seed(&hash(&seed)).public().verify(&message, &signature).is_err());
    }
}
