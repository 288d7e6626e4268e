# Key generation

2027-01-04. In force.

**The problem.** Nine servers must make a key that any four can use, while three of them lie, and others may be switched off for
hours. The libraries that we read (frost, elastic-elgamal) stop at the first bad dealer, so this part is written by hand.

Version 1 used Pedersen's protocol with complaints that anyone could check. A server vouched for its own shares by an
acknowledgement, and intake waited for 2T + 1 = 7 of those. So three servers that never started ended the vote with no key. The
simulation found that in its first 640 seeds, and we excused those runs instead of fixing it.

Six acknowledgements would not do. Three could be from liars who dealt false shares to the three absent servers. Then only three
honest servers can decrypt, one too few. A dealer must prove that the shares of absent servers are good.

## Which proof

Compared on paper. Sizes are for one deal with M = 9, T = 3 and six polynomials.

| option | size | why not |
|---|---|---|
| Schoenmakers' scheme, or SCRAPE | 3 KB | They share a point. Decryption needs shares of a scalar. |
| Paillier or class groups (Fouque–Stern, Kate et al.) | tens of KB | A new assumption and big-number arithmetic, in both verifiers. |
| ElGamal on 16-bit chunks with range proofs (Groth 2021) | about 35 KB | Three proofs to write twice, and a cheating dealer can make decryption very slow. |
| Cut-and-choose only for servers that do not acknowledge | 3 KB when all is well | It keeps complaints, acknowledgements and a second deadline, and adds a path that runs only on a bad day. |
| Cut-and-choose, 128 one-bit challenges | about 165 KB | Its length varies, and half the repetitions stay unopened. |
| **Cut-and-choose, 48 of 144 unopened** | **125 KB** | Chosen. No new assumption, and one statement for each server. |

Size grows with the unopened repetitions and time with all of them. 66 of 132 would be 8% quicker and 35% larger; 30 of 256 would
be a third smaller and 78% slower. The argument is in [the module's notes](../crates/crypto/src/keygen/notes.md).

Complaints, acknowledgements and `ack_by_ms` are gone, and the scheduler no longer asks who holds a key share.

## In entries, not in a blob

A deal may count only once a quorum stores its proof. A blob is held by T + 1 vouchers, of whom one need be honest. Doing better
would have needed vouches from a quorum, witnesses included, and a state machine that cannot check the proof for itself. A
block is stored by a quorum already, and reaches latecomers and verifiers with no new code.

The default deal fits one entry. A longer one goes in parts of 250,000 bytes, in order, so no limit on entries, gossip or blocks
had to grow. The state machine applies an entry several times, so `Round::check_deal` caches the verdict.

## When dealing closes

With all M deals, or after the deadline with M − T, of which T + 1 must be valid. T + 1 valid deals alone would be as secret,
would need no deadline, and would make a large round's cost linear in M. We kept the wait because a round should not open unless
enough servers run, and so that every server's randomness is in the key when all is well.

With three servers absent *and* three dealing falsely there are only three valid deals, and the key waits for a latecomer.

## Costs

`cargo run --release -p parmix-crypto --example deal_costs`, one thread, on a host with a load of 130 on 32 cores. A node checks
every deal, and uses all its cores for that. The first version used dalek directly (`365de6d`, replaced in `4d24542`), as the portable backend does.

| M | T | width | bytes | deal, IFMA | check, IFMA | check, portable | open |
|---|---|---|---|---|---|---|---|
| 9 | 3 | 1 | 44,832 | 17 ms | 16 ms | 61 ms | 0.2 ms |
| 9 | 3 | 5 | 125,216 | 29 ms | 25 ms | 128 ms | 0.5 ms |
| 9 | 3 | 64 | 1,310,880 | 169 ms | 141 ms | 958 ms | 4 ms |
| 36 | 3 | 5 | 374,048 | 62 ms | 54 ms | 271 ms | 0.4 ms |
| 128 | 42 | 5 | 1,588,832 | 869 ms | 640 ms | 1,972 ms | 4 ms |

In version 1 the second row was 2,976 bytes, and 0.3 ms to check. The largest manifest (128 servers, width 64) would put 2 GB of deals on
the board and in each node's memory; it has not been run.

Real rounds ran with a ballot of 61 points (deals of six parts, a board of 12 MB) and with 36 servers (two parts, 14 MB).

The simulation makes and checks real deals. With dalek a seed took about 1 s of CPU, against 0.32 s in version 1. With the bulk
arithmetic it takes 0.56 s, on the same busy host, of which deals are about half. Sharing deals between seeds was rejected: they
name the round, so all seeds would have needed the same keys.

## Other decisions

- **Everything derives from the round secret.** A server that restarts posts the same deal. Two deals from the same seeds with
  different challenges would reveal its polynomials, so it checks its own deal before it posts it.
- **The coin has a polynomial of its own.** A coin share is a secret times a hashed point, which is exactly a decryption
  share of that point. With a separate key nobody needs to argue that this is harmless.
- **The key is not uniform**, since the last dealer can choose among keys. Gennaro, Jarecki, Krawczyk and Rabin cure that with a
  second phase, which needs servers to be present. ElGamal and the coin do not need a uniform key.

## Tests that changed

The rules that demanded 2T + 1 deals and acknowledgements now demand M − T deals and T + 1 valid ones, each tested on both sides
of its bound. The simulation no longer excuses a round that did not open. Two wrong guesses in the new tests: a cheating dealer
is not always named, since its deal may miss the deadline; and an honest one may miss it too, since an invalid deal counts
towards M − T.

| rule broken in `tests/mutations/` | what noticed |
|---|---|
| the key needs 2T + 1 deals | simulation: a member is kept out |
| a deal's proof is not checked | simulation: the round is stuck after the seal |
| a server tries only one repetition | a valid deal leaves a server without its share |
