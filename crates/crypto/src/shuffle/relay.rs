//! A prototype of one relayed proof for all shuffles of a phase. Each server's response is the next server's challenge,
//! so a verifier needs only the first and the last layer.
//!
//! It would make the mix's part of a record half as large, and cheaper to prove and to check. It is compiled for tests
//! alone, since its argument is unpublished and no node can run it. Build it into a node only after a written proof and
//! an outside review. See `journal/relayed-proof.md`.

use std::time::Instant;

use curve25519_dalek::{RistrettoPoint, Scalar};
use parmix_simd::{Backend, Cell};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::{
    Mixed, Shape, groth, permutation,
    prover::{Prover, slices, split},
    shape::MASK_BITS,
    verifier::Verifier,
};
use crate::{
    Digest, PublicKey, Result, RoundId,
    bulk::{self, secret},
    group::{self, G, Reader, WORD, require},
    oblivious,
    scalars::{Secrets, combine, dot},
    stream::Stream,
    transcript::Transcript,
};

const SERVERS: usize = 4;

fn transcript(tag: &str, server: usize) -> Transcript {
    Transcript::new(tag, RoundId(Digest([server as u8; 32])))
}

/// A shuffle, and the commitment to its permutation. Both are fixed before the first challenge.
struct Server {
    mixed: Mixed,
    sort_keys: Zeroizing<Vec<u128>>,
    secret: Digest,
    a: Vec<Secrets>,
    c_a: Vec<u8>,
}

impl Server {
    fn shuffle(
        key: &PublicKey,
        input: &[u8],
        number: usize,
        tamper: impl FnOnce(&mut Mixed),
    ) -> Result<Self> {
        let (rows, mut randomness) = (key.rows(input)?, transcript("secret", number));
        let sort_keys = randomness.draw(b'a').numbers(rows.len());
        let mut mixed = Mixed::new(key, rows, sort_keys.clone(), &mut randomness)?;
        tamper(&mut mixed);
        let secret = Digest(*randomness.draw(b's').bytes());
        let mut prover = Prover::new(transcript("unused", number), randomness);
        let blocks = mixed.order.chunks(Shape::of(key, rows.len()).n);
        let a = Vec::from_iter(blocks.map(|it| prover.opening(it.par_iter().map(|&a| a.into()))));
        prover.commit_short(&slices(&a), size_of::<u32>());
        Ok(Self { mixed, sort_keys, secret, a, c_a: prover.finish() })
    }

    /// This server's link, and its response `f`. The nonces depend on all of `context`, and so on the `challenge`.
    fn link(
        &self,
        key: &PublicKey,
        context: &Transcript,
        challenge: &[Scalar],
    ) -> Result<(Vec<u8>, Vec<Scalar>)> {
        let Shape { m, n } = Shape::of(key, challenge.len());
        let mut transcript = context.clone();
        transcript.message(&self.c_a);
        let mut prover = Prover::new(transcript, context.private([&self.secret.0[..]]));
        let phi = Vec::from_iter((0..m).map(|_| prover.nonces(n + 1)));
        prover.commit(&slices(&phi));

        let tau = prover.nonces(1)[0];
        let mut sums = Vec::from_iter(key.tables().iter().map(|y| y * &tau));
        let weights = Vec::from_iter(phi.iter().flat_map(|block| split(block).0).copied());
        key.rows(&self.mixed.output)?.keeping_roots(|output| -> Result<()> {
            for (first, weights) in (0..).step_by(secret::CHUNK).zip(weights.chunks(secret::CHUNK))
            {
                for (column, sum) in sums.iter_mut().enumerate() {
                    let points = output.decode_padded(column, first..first + weights.len())?;
                    *sum += Backend::get().secret_sums(&[weights.into()], [&points])[0];
                }
            }
            Ok(())
        })?;
        prover.send_points(sums);

        let mut cells = Vec::from_iter(challenge.iter().map(|it| Cell::new([it.to_bytes(); 2])));
        oblivious::permute(self.sort_keys.clone(), &mut cells);
        let permuted =
            Vec::from_iter(cells.iter().map(|it| Scalar::from_bytes_mod_order(it.words()[0])));
        let b = Vec::from_iter(permuted.chunks(n).map(|b| prover.opening(b.par_iter().copied())));
        prover.commit(&slices(&b));

        let (u, mut f) = (prover.challenge(b'u').scalar(), Vec::new());
        for (phi, b) in phi.iter().zip(&b) {
            let block = combine(&[Scalar::ONE, u], &[phi, b]);
            prover.respond(&block);
            f.extend_from_slice(split(&block).0);
        }
        prover.respond(&[u * dot(challenge.iter().zip(self.mixed.rho.iter())) - tau]);
        permutation::prove(&mut prover, self.a.clone(), b);
        Ok((prover.finish(), f))
    }
}

/// Turns the claim `sums = ⟨challenge, input⟩` into `sums = ⟨f, output⟩`, and returns `f`. It sees neither layer.
fn check_link(
    key: &PublicKey,
    context: &Transcript,
    [c_a, link]: [&[u8]; 2],
    challenge: &[Scalar],
    sums: &mut [RistrettoPoint],
) -> Result<Vec<Scalar>> {
    let Shape { m, n } = Shape::of(key, challenge.len());
    let proof = [c_a, link].concat();
    let mut verifier = Verifier::new(context.clone(), Reader::new(&proof, WORD * m + link.len())?);
    let (c_a, c_phi) = (verifier.commitments(m)?, verifier.commitments(m)?);
    let (e, c_b) = (verifier.points(sums.len())?, verifier.commitments(m)?);
    let (u, mut f) = (verifier.challenge(b'u').scalar(), Vec::new());
    for (c_phi, c_b) in c_phi.iter().zip(&c_b) {
        let block = verifier.opening(n)?;
        f.extend_from_slice(&block.values);
        verifier.require_opens(block, [(Scalar::ONE, c_phi), (u, c_b)]);
    }
    let tau = verifier.scalar()?;
    for ((sum, e), y) in sums.iter_mut().zip(e).zip(key.bases()) {
        *sum = *sum * u + e + y * tau;
    }
    permutation::verify(&mut verifier, &c_a, &c_b, challenge)?;
    verifier.finish().map(|()| f)
}

/// The shuffles of one batch, whose rows must fill its blocks.
struct Phase {
    key: PublicKey,
    first: Vec<u8>,
    servers: Vec<Server>,
}

impl Phase {
    /// `tamper` gets the servers so far, and the next one's shuffle.
    fn new(rows: usize, width: usize, tamper: impl Fn(&[Server], &mut Mixed)) -> Result<Self> {
        let point = |i: usize| Stream::new("test", &i.to_le_bytes()).point().compress().0;
        let key = PublicKey::from_bytes(&Vec::from_iter((0..width).flat_map(point)))?;
        let first = Vec::from_iter((width..).take(rows * (width + 1)).flat_map(point));
        let mut servers: Vec<Server> = Vec::new();
        for number in 0..SERVERS {
            let input = servers.last().map_or(&first, |server| &server.mixed.output);
            servers.push(Server::shuffle(&key, input, number, |mixed| tamper(&servers, mixed))?);
        }
        Ok(Self { key, first, servers })
    }

    fn last(&self) -> &[u8] {
        &self.servers[SERVERS - 1].mixed.output
    }

    /// The statement, and the first challenge.
    fn start(&self) -> Result<(Transcript, Vec<Scalar>)> {
        let mut context = transcript("relay", 0);
        context.key(&self.key).bulk(&self.first).bulk(self.last());
        for server in &self.servers {
            context.message(&server.c_a);
        }
        let e = context.draw(b'e').weights(self.key.rows(&self.first)?.len());
        Ok((context, e))
    }

    fn prove(&self) -> Result<Vec<Vec<u8>>> {
        let ((mut context, mut challenge), mut links) = (self.start()?, Vec::new());
        for server in &self.servers {
            let (link, f) = server.link(&self.key, &context, &challenge)?;
            context.bulk(&link);
            links.push(link);
            challenge = f;
        }
        Ok(links)
    }

    fn verify(&self, links: &[Vec<u8>]) -> Result<()> {
        require(links.len() == SERVERS)?;
        let (key, (mut context, mut challenge)) = (&self.key, self.start()?);
        let mut sums = bulk::column_sums(key.rows(&self.first)?, &challenge)?;
        for (server, link) in self.servers.iter().zip(links) {
            challenge = check_link(key, &context, [&server.c_a, link], &challenge, &mut sums)?;
            context.bulk(link);
        }
        require(bulk::column_sums(key.rows(self.last())?, &challenge)? == sums)
    }
}

#[test]
fn an_honest_phase_is_accepted_and_each_tampered_one_is_refused() {
    const COLUMNS: usize = 3;
    fn tag(mixed: &mut Mixed, row: usize, with: RistrettoPoint) {
        let word = &mut mixed.output.as_chunks_mut().0[row * COLUMNS + 1];
        *word = (group::point(word).unwrap() + with).compress().0;
    }
    let follow = |mixed: &Mixed, row| mixed.order.iter().position(|&a| a as usize == row).unwrap();
    for lie in ["none", "tag", "tag and untag", "same sum", "copy", "swap", "no permutation"] {
        let phase = Phase::new(515, COLUMNS - 1, |before, mixed| match (lie, before.len()) {
            ("tag" | "tag and untag", 0) => tag(mixed, 5, *G.point()),
            ("tag and untag", 2) => {
                tag(mixed, follow(mixed, follow(&before[1].mixed, 5)), -G.point())
            }
            ("same sum", 1) => {
                tag(mixed, 0, *G.point());
                tag(mixed, 1, -G.point());
            }
            ("copy", 2) => mixed.output.copy_within(..WORD * COLUMNS, WORD * COLUMNS),
            ("swap", 3) => mixed.output.as_chunks_mut::<WORD>().0.swap(1, COLUMNS + 1),
            ("no permutation", 1) => {
                mixed.output.copy_within(..WORD * COLUMNS, WORD * COLUMNS);
                mixed.order[1] = mixed.order[0];
            }
            _ => {}
        });
        let phase = phase.unwrap();
        assert_eq!(phase.verify(&phase.prove().unwrap()).is_ok(), lie == "none", "{lie}");
    }
}

/// With `RELAY_ROWS=32000 RAYON_NUM_THREADS=1` and `--nocapture`, this also compares the times.
#[test]
fn a_relayed_phase_takes_under_four_fifths_of_the_bytes() -> Result<()> {
    let rows = std::env::var("RELAY_ROWS").map_or(11 * 187, |rows| rows.parse().unwrap());
    for width in [1, 5] {
        let phase = Phase::new(rows, width, |_, _| {})?;
        let (key, mut start) = (&phase.key, Instant::now());
        let mut lap = || std::mem::replace(&mut start, Instant::now()).elapsed() / rows as u32;
        let links = phase.prove()?;
        let proving = lap();
        phase.verify(&links)?;
        let relayed = (phase.last().len() + links.concat().len()) / rows;
        println!("width {width}, relayed: prove {proving:?}, check {:?}, {relayed} bytes", lap());

        let (context, mut proofs) = (transcript("apart", 0), Vec::new());
        for server in &phase.servers {
            let randomness = context.private([&server.secret.0[..]]);
            proofs.push(groth::prove(&context, &randomness, key, &server.mixed, MASK_BITS)?.0);
        }
        let (proving, mut input) = (lap(), &phase.first);
        for (Server { mixed, .. }, proof) in phase.servers.iter().zip(&proofs) {
            let verifier = Verifier::new(context.clone(), Reader::new(proof, proof.len())?);
            groth::verify(verifier, key, rows)?
                .check(key.rows(input)?, key.rows(&mixed.output)?)?;
            input = &mixed.output;
        }
        let apart = (SERVERS * input.len() + proofs.concat().len()) / rows;
        println!("width {width}, apart: prove {proving:?}, check {:?}, {apart} bytes", lap());
        assert!(5 * relayed < 4 * apart);
    }
    Ok(())
}
