# The relayed proof stays a prototype

2027-01-08. In force.

## The problem

A record holds all eight layers of the mix, and an auditor must fetch and decode each. Only the first and the last of a phase matter.

## The design

Each server's response is the next server's challenge, so the layers between cancel. `L₀ … L₄` are the layers of a phase.

    each server k   publishes L_k and c_a = com(a_k)
    challenge       e, from L₀, L₄ and all four c_a          f₀ = e      V₀ = ⟨e, L₀⟩
    server k        b = f_{k−1} permuted by a_k; sends com(φ), com(b) and E = ⟨φ, L_k⟩ + τ°·Y
    challenge       u
    server k        sends f_k = φ + u·b and τ = u·⟨b, ρ⟩ − τ°, and the product argument for f_{k−1}
    verifier        com(f_k) = com(φ) + u·com(b)              V_k = u·V_{k−1} + E + τ·Y
    at the end      V₄ = ⟨f₄, L₄⟩, in each column

The permutations and `L₄` are fixed before `e`, and a wrong `V` stays wrong, since `E` and `φ` are fixed before `u`. With one link this is the usual argument of one block.

## What the prototype shows

[`relay.rs`](../crates/crypto/src/shuffle/relay.rs) is compiled only for tests. It accepts an honest phase and refuses six tamperings. Those run the honest prover
on false data, so they test the equations and are no evidence against a clever prover.

For a row and a whole phase, four separate proofs and then the relay. It is one run of 32,000 rows in eight blocks, by the wall clock of a busy host with IFMA, so the times are rough.

    RELAY_ROWS=32000 RAYON_NUM_THREADS=1 cargo test --release -p parmix-crypto --lib relay -- --nocapture

| | 2 points | 6 points |
|---|---|---|
| proving, µs; the relay's leaves out `c_a` | 26.8, 20.6 | 75.2, 48.8 |
| checking, µs | 7.5, 3.8 | 19.9, 11.9 |
| bytes | 336, 256 | 848, 384 |

## Why it is off

We found no paper that joins links in this way, and only published arguments ship. It needs a written proof and an outside review first.
A node would also need new rules: all four members check the whole phase, a failed last check fetches the layers to find the culprit, and a server that dies before its
link voids the later shuffles of that batch.
