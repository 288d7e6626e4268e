use parmix_crypto::{
    Digest, Error, ServerId,
    coin::{self, CoinShare},
};

use crate::model::{keygen::World, *};

pub const SEAL: Digest = Digest([5; 32]);
const OTHER_SEAL: Digest = Digest([6; 32]);

fn base(world: &World) -> Point {
    world.start("parmix v3 coin base", &[&SEAL.0]).draw(b'S').point()
}

fn start(world: &World, server: u16) -> Transcript {
    world.start("parmix v3 coin share", &[&SEAL.0, &server.to_le_bytes()])
}

/// The share of `server` as if its secret were greater by `error`.
pub fn model_share(world: &World, server: u16, error: u8, witness: Witness) -> Vec<u8> {
    let x = *world.secrets_of(server).last().unwrap();
    exponentiate(start(world, server), base(world), &[x], &[x + Scalar::from(error)], witness)
}

pub fn model_coin(world: &World) -> Digest {
    let value = encode(&[base(world) * world.whole_secrets().last().unwrap()]);
    Digest(world.start("parmix v3 coin", &[&SEAL.0, &value]).xof(32).try_into().unwrap())
}

fn checked(world: &World, server: u16, seal: &Digest) -> CoinShare {
    let bytes = coin::share(&world.keys, &world.shares[usize::from(server)], seal).unwrap();
    coin::check(&world.keys, ServerId(server), seal, &bytes).unwrap()
}

#[test]
fn every_quorum_opens_the_coin_of_the_specification() {
    let world = World::small();
    for members in (0..32_u8).filter(|members| members.count_ones() >= 3) {
        let servers = (0..5).rev().filter(|s| members >> s & 1 == 1);
        let shares = Vec::from_iter(servers.map(|s| checked(&world, s, &SEAL)));
        assert_eq!(coin::open(&world.keys, &shares), Ok(model_coin(&world)));
    }
    let share = coin::share(&world.keys, &world.shares[1], &SEAL).unwrap();
    assert_eq!(share, model_share(&world, 1, 0, Witness::OfKey));
    assert_eq!(share.len(), coin::SHARE_LEN);
}

#[test]
fn a_false_share_that_fails_only_one_equation_is_refused() {
    let world = World::small();
    for witness in WITNESSES {
        let bytes = model_share(&world, 1, 1, witness);
        assert_eq!(coin::check(&world.keys, ServerId(1), &SEAL, &bytes), Err(Error::Proof));
    }
}

/// The break of the Swiss Post decryption proof: commit, get the challenge, then solve for the value.
#[test]
fn a_value_chosen_after_the_challenge_is_refused() {
    let world = World::small();
    let (base, x) = (base(&world), *world.secrets_of(1).last().unwrap());
    let [k, other] = arbitrary("k", 2).try_into().unwrap();
    let commitments = encode(&[G * k, base * other]);
    let c = start(&world, 1).append(&encode(&[G, base])).append(&commitments).draw(b'c').scalar();
    let s = k + c * x;
    let bytes =
        [&encode(&[base * ((s - other) * c.invert())]), &commitments, &s.as_bytes()[..]].concat();
    assert_eq!(coin::check(&world.keys, ServerId(1), &SEAL, &bytes), Err(Error::Proof));
}

#[test]
fn a_share_holds_for_no_other_round_seal_or_server() {
    let world = World::small();
    let bytes = coin::share(&world.keys, &world.shares[1], &SEAL).unwrap();
    let check =
        |world: &World, server, seal| coin::check(&world.keys, ServerId(server), seal, &bytes);
    assert_eq!(check(&world.in_other_round(), 1, &SEAL), Err(Error::Proof));
    assert_eq!(check(&world, 1, &OTHER_SEAL), Err(Error::Proof));
    assert_eq!(check(&world, 2, &SEAL), Err(Error::Proof));
    assert_eq!(check(&world, 5, &SEAL), Err(Error::UnknownServer(ServerId(5))));
}

#[test]
fn the_coin_needs_t_plus_one_distinct_shares_on_one_seal() {
    let world = World::small();
    let open = |shares: &[(u16, &Digest)]| {
        let shares = shares.iter().map(|(server, seal)| checked(&world, *server, seal));
        coin::open(&world.keys, &Vec::from_iter(shares))
    };
    let (a, b) = (&SEAL, &OTHER_SEAL);
    assert_eq!(open(&[(0, a), (1, a)]), Err(Error::TooFew { needed: 3, got: 2 }));
    assert_eq!(open(&[(0, a), (1, a), (1, a)]), Err(Error::RepeatedServer(ServerId(1))));
    assert_eq!(open(&[(0, a), (1, a), (2, b)]), Err(Error::Proof));
    assert_ne!(open(&[(0, b), (1, b), (2, b)]).unwrap(), model_coin(&world));
}
