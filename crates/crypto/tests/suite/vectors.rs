//! The files in `vectors/`, which other implementations test against.
//!
//! Each verdict comes from how its case was built, and the crate's answer is compared with it here.
//! After a change of format, `UPDATE_VECTORS=1 cargo test -p parmix-crypto vectors` writes them anew.

use hex::encode as hex;
use parmix_crypto::{
    Digest, Error, PublicKey, ServerId, coin, decrypt, encoding,
    keygen::{Deal, Setup},
    permutation,
    shuffle::{Argument, Permuted},
    sign::SigningKey,
    submission,
};
use serde_json::{Value, json};

use crate::model::{
    keygen::{World, secret, secret_bytes},
    shuffle::Statement,
    *,
};
use crate::shuffle::{SLOT, THREE_BLOCKS, equations, forgery, honest, tampered};

fn path_of(name: &str) -> String {
    format!("{}/../../vectors/{name}.json", env!("CARGO_MANIFEST_DIR"))
}

fn stored(name: &str) -> Value {
    serde_json::from_slice(&std::fs::read(path_of(name)).unwrap()).unwrap()
}

fn pin(name: &str, vectors: &Value) {
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path_of(name), format!("{vectors:#}\n")).unwrap();
    }
    assert!(stored(name) == *vectors, "the format behind {} has changed", path_of(name));
}

/// `valid`, once the crate has agreed.
fn agreed<T>(name: &str, valid: bool, result: Result<T, Error>) -> bool {
    assert_eq!(result.is_ok(), valid, "{name}");
    valid
}

#[test]
fn the_group_and_its_encodings() {
    let world = World::of_width(1);
    let valid =
        (1..4_u8).map(|k| ("a multiple of the generator", encode(&[G * Scalar::from(k)]), true));
    let invalid =
        crate::encoding::invalid_points().into_iter().map(|(name, bytes)| (name, bytes, false));
    let mut points = vec![json!({"name": "the identity", "bytes": hex([0; 32]), "valid": true})];
    points.extend(valid.chain(invalid).map(|(name, bytes, valid)| {
        // A small multiple of the generator is a point, though it is no key.
        let read = PublicKey::from_bytes(&bytes).err().filter(|&error| error != Error::RelatedKey);
        json!({"name": name, "bytes": hex(&bytes), "valid": agreed(name, valid, read.map_or(Ok(()), Err))})
    }));
    let pieces = (0..12).map(|row| world.plaintext(row)).chain([vec![0xff; 30]]).map(|piece| {
        json!({"piece": hex(&piece), "point": hex(encode(&encoding::encode(&piece).unwrap()))})
    });
    let stream = Transcript::start("parmix v3 example", &[b"abc"]);
    let generators = crate::model::shuffle::Generators::hashed(3);
    let generators = [generators.g, vec![generators.h]].concat();
    let each = |words: Vec<u8>| Vec::from_iter(words.chunks(32).map(hex));
    assert_eq!(Digest::tagged("parmix v3 example", &[b"abc"]).0[..], stream.xof(32));
    pin(
        "encoding",
        &json!({
            "points": points,
            "pieces": Vec::from_iter(pieces),
            "stream": {
                "tag": "parmix v3 example", "input": hex(b"abc"), "hash": Digest::of(b"abc"),
                "xof": hex(stream.xof(128)), "scalars": each(encode_scalars(&stream.scalars(2))),
                "weights": each(encode_scalars(&stream.weights(2))), "point": hex(encode(&[stream.point()])),
            },
            "generators": each(encode(&generators[..3])),
            "blinding_generator": hex(encode(&generators[3..])),
        }),
    );
}

#[test]
fn signatures() {
    let signed = [&b""[..], b"a ballot"].map(|message| {
        let seed = hash(message);
        let key = SigningKey::from_seed(&seed);
        json!({"seed": hex(seed), "key": key.public(), "message": hex(message), "signature": key.sign(message)})
    });
    let cases = crate::sign::edge_cases().into_iter().map(|case| {
        let valid =
            agreed(case.name, case.valid, case.key.verify(crate::sign::MESSAGE, &case.signature));
        json!({
            "name": case.name, "key": case.key, "message": hex(crate::sign::MESSAGE),
            "signature": case.signature, "valid": valid, "strong": case.strong,
        })
    });
    pin("signatures", &json!({"signing": signed, "cases": Vec::from_iter(cases)}));
}

#[test]
fn permutations() {
    let seed = Digest([4; 32]);
    let short = [0, 1, 2, 3, 10]
        .map(|n| json!({"seed": seed, "n": n, "order": permutation::from_seed(&seed, n)}));
    // Long enough that some words are skipped.
    let n = 300_000;
    let bytes =
        Vec::from_iter(permutation::from_seed(&seed, n).into_iter().flat_map(u32::to_le_bytes));
    pin(
        "permutations",
        &json!({"short": short, "long": {"seed": seed, "n": n, "hash": Digest::of(&bytes)}}),
    );
}

#[test]
fn submissions() {
    use crate::submission::{MEMBER, SEED, forgeries, with_later_counters};
    let groups = [1, 5].map(World::of_width).map(|world| {
        let key = world.key();
        let made = [0, 1].map(|row| world.plaintext(row)).map(|plaintext| {
            let bytes = submission::encrypt(ROUND, key, MEMBER, &plaintext, &SEED).unwrap();
            let r = submission::opening(ROUND, key, MEMBER, &plaintext, &SEED);
            assert_eq!(submission::check_opening(ROUND, key, MEMBER, &bytes, &r), Ok(plaintext.clone()));
            json!({"plaintext": hex(plaintext), "seed": hex(SEED), "r": hex(*r), "bytes": hex(bytes)})
        });
        let refused = forgeries(&world).into_iter().map(|(name, bytes, error)| {
            assert_eq!(submission::check(ROUND, key, MEMBER, &bytes), Err(error));
            json!({"name": name, "bytes": hex(bytes), "error": format!("{error:?}").to_lowercase()})
        });
        let not_least = with_later_counters(&world)
            .into_iter()
            .map(|(bytes, r)| json!({"bytes": hex(bytes), "r": hex(r.to_bytes())}));
        json!({
            "round": ROUND, "key": hex(key.to_bytes()), "member": MEMBER,
            "valid": made, "invalid": Vec::from_iter(refused), "not_least": Vec::from_iter(not_least),
        })
    });
    pin("submissions", &json!(groups));
}

#[test]
fn key_generation() {
    use crate::keygen::{LIAR, forged_deals, lucky_deal};
    let world = World::small();
    let setup = &world.setup;
    let deals = world
        .dealers
        .iter()
        .map(|dealer| json!({"dealer": dealer.dealer, "bytes": hex(dealer.bytes())}));
    // Deals are long, so the doubtful ones are for the smallest setup.
    let tiny = World::of_width(1);
    let forged = forged_deals(&tiny).into_iter().map(|(name, bytes, _)| (name, bytes, false));
    let lucky = ("one false repetition, unopened", lucky_deal(&tiny.setup).bytes(), true);
    let cases = forged.chain([lucky]).map(|(name, bytes, valid)| {
        agreed(name, valid, Deal::parse(&tiny.setup, ServerId(LIAR), &bytes));
        json!({"name": name, "dealer": LIAR, "bytes": hex(bytes), "valid": valid})
    });
    let Setup { round, tolerate, width, box_keys } = &tiny.setup;
    let doubtful = json!({
        "round": round, "tolerate": tolerate, "width": width, "box_keys": box_keys,
        "deals": Vec::from_iter(cases),
    });
    let keys_of = |s| hex(encode(&Vec::from_iter(world.secrets_of(s).iter().map(|x| G * x))));
    pin(
        "keygen",
        &json!({
            "round": ROUND, "tolerate": setup.tolerate, "width": setup.width, "box_keys": setup.box_keys,
            "round_secrets": Vec::from_iter((0..5).map(secret_bytes).map(hex)),
            "deals": Vec::from_iter(deals), "doubtful": doubtful,
            "key": hex(world.key().to_bytes()), "verification_keys": Vec::from_iter((0..5).map(keys_of)),
        }),
    );
}

#[test]
fn the_coin() {
    use crate::coin::{SEAL, model_coin, model_share};
    let world = World::small();
    let honest = (0..5).map(|server| ("honest", server, 0, Witness::OfKey));
    let forged = [
        ("fails only the equation on S", 1, 1, Witness::OfKey),
        ("fails only the equation on G", 1, 1, Witness::OfValue),
    ];
    let shares = honest.chain(forged).map(|(name, server, error, witness)| {
        let bytes = model_share(&world, server, error, witness);
        let valid =
            agreed(name, error == 0, coin::check(&world.keys, ServerId(server), &SEAL, &bytes));
        json!({"name": name, "server": server, "bytes": hex(bytes), "valid": valid})
    });
    pin(
        "coin",
        &json!({"seal": SEAL, "shares": Vec::from_iter(shares), "coin": model_coin(&world)}),
    );
}

fn shuffle_case(name: &str, statement: &Statement, proof: &[u8], valid: bool) -> Value {
    let Statement { slot, key, input, output } = statement;
    json!({
        "name": name, "round": slot.round, "batch": slot.batch, "step": slot.step, "server": slot.server,
        "key": hex(key.to_bytes()), "input": hex(input), "output": hex(output), "proof": hex(proof),
        "valid": agreed(name, valid, statement.verify(proof)),
    })
}

fn real_shuffle(argument: Argument, (rows, width): (usize, usize)) -> Value {
    let world = World::of_width(width);
    let (key, input) = (world.key().clone().with_argument(argument), world.batch(rows));
    let name = format!("{rows} by {width}");
    let permuted = Permuted::new(&SLOT, &key, &secret(1), &input).unwrap();
    let proof = match argument {
        Argument::Groth => permuted.prove(&input).unwrap(),
        // Their prover is gone, so these proofs can never be written anew.
        Argument::BayerGroth3 | Argument::BayerGroth4 => {
            let cases = stored("shuffles");
            let case = cases.as_array().unwrap().iter().find(|case| case["name"] == name);
            hex::decode(case.unwrap()["proof"].as_str().unwrap()).unwrap()
        }
    };
    let statement = Statement { slot: SLOT, key, input, output: permuted.output().to_vec() };
    shuffle_case(&name, &statement, &proof, true)
}

/// The cases that both arguments have.
fn shuffle_cases(world: &World) -> Vec<Value> {
    let shapes = [(1, 1), (2, 2), (3, 5), (7, 1), (THREE_BLOCKS, 1)];
    let mut cases = Vec::from(shapes.map(|shape| real_shuffle(world.key().argument(), shape)));
    let (statement, proof) = honest(world);
    let (bytes, c) = (proof.bytes(), statement.challenges(&proof));
    let mut worked = shuffle_case("with its challenges", &statement, &bytes, true);
    let e = Vec::from_iter(c.e.iter().map(|e| hex(e.as_bytes())));
    let u = c.u.into_iter().take(if statement.is_groths() { 2 } else { 3 });
    let others = [c.y, c.z, c.x, c.t].into_iter().chain(u).map(|it| hex(it.as_bytes()));
    worked["challenges"] = json!({"e": e, "others": Vec::from_iter(others)});
    cases.push(worked);
    let above = with_order_added(&bytes, bytes.len() / 32 - 1);
    cases.push(shuffle_case("a response above the order", &statement, &above, false));
    let (statement, proof) = tampered(world, |output| with_top_bit(output, 4));
    cases.push(shuffle_case("the top bit in the output", &statement, &proof.bytes(), false));
    cases.extend(equations(world).into_iter().map(|equation| {
        let (statement, proof) = forgery(world, equation);
        shuffle_case(&format!("fails only {equation:?}"), &statement, &proof.bytes(), false)
    }));
    cases
}

#[test]
fn shuffles() {
    let mut cases = shuffle_cases(&World::small());
    // The smallest batch that has four blocks.
    cases.push(real_shuffle(Argument::Groth, (256, 1)));
    for (name, statement, proof, valid) in crate::groth::edges_of_the_range() {
        cases.push(shuffle_case(name, &statement, &proof.bytes(), valid));
    }
    cases.iter_mut().for_each(|case| case["version"] = json!(5));
    pin("shuffles-5", &json!(cases));
}

#[test]
fn shuffles_of_versions_3_and_4() {
    let mut cases = shuffle_cases(&World::small().of_version_3());
    // The smallest batch that has three blocks in version 3, and two in version 4.
    let mut wide = real_shuffle(Argument::BayerGroth4, (192, 16));
    wide["version"] = json!(4);
    cases.push(wide);
    pin("shuffles", &json!(cases));
}

fn share_cases(world: &World, batch: &[u8]) -> Vec<Value> {
    use crate::decrypt::{ID, LIAR, forged_shares, share};
    let honest =
        (0..5).map(|server| ("honest".to_owned(), server, share(world, server, batch), true));
    let forged =
        forged_shares(world, batch).into_iter().map(|(name, bytes)| (name, LIAR, bytes, false));
    let shares = honest.chain(forged).map(|(name, server, bytes, valid)| {
        agreed(
            &name,
            valid,
            decrypt::verify_share(&world.keys, ServerId(server), ID, batch, &bytes),
        );
        json!({"name": name, "server": server, "bytes": hex(bytes), "valid": valid})
    });
    shares.collect()
}

#[test]
fn scaled_shares() {
    let (world, id) = (World::small(), crate::decrypt::ID);
    let batch = world.batch(3);
    let (shares, plaintexts) = (share_cases(&world, &batch), hex(world.decrypt(&batch)));
    pin(
        "shares-5",
        &json!({"batch": id, "ciphertexts": hex(&batch), "plaintexts": plaintexts, "shares": shares}),
    );
}

#[test]
fn decryption() {
    use crate::decrypt::{ID, LIAR, endorse, model_endorsement};
    let world = World::small().of_version_3();
    let (keys, batch) = (&world.keys, world.batch(3));
    let truth = world.decrypt(&batch);
    let claims =
        [(truth.clone(), true), (shifted(&truth, 0, G), false), (shifted(&truth, 5, G), false)];
    let claims = claims.map(|(plaintexts, holds)| {
        let claim = decrypt::Claim::of(keys, ID, &batch, &plaintexts).unwrap();
        let honest = [0, 2, 4].map(|server| (server, endorse(&world, server, &batch, &plaintexts).1, true));
        let forged = WITNESSES.map(|w| (LIAR, model_endorsement(&world, &claim.to_bytes(), Some(1), w), false));
        let mut checked = Vec::new();
        let endorsements = Vec::from_iter(honest.into_iter().chain(forged).map(|(server, bytes, valid)| {
            let result = claim.check_endorsement(keys, ServerId(server), ID, &bytes);
            checked.extend(result.clone());
            json!({"server": server, "bytes": hex(bytes), "valid": agreed("endorsement", valid, result)})
        }));
        assert_eq!(claim.holds(keys, &checked), Ok(holds));
        json!({
            "plaintexts": hex(plaintexts), "claim": hex(claim.to_bytes()),
            "endorsements": endorsements, "holds": holds,
        })
    });
    pin(
        "decryption",
        &json!({
            "batch": ID, "ciphertexts": hex(&batch), "plaintexts": hex(&truth),
            "shares": share_cases(&world, &batch), "claims": claims,
        }),
    );
}
