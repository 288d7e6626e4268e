# The record, and a verifier that names the right culprit

2027-01-04. In force.

**One state machine.** `parmix verify` runs the same `State` as the servers, and then checks only what that state machine
takes on trust: that each entry is authentic, each accepted offer right, each accused offer wrong, and the result a
consequence. A mistake in the shared rules would fool both, so the tests do not use those rules to make records (below).

**One certificate, not one a block.** Blocks form a hash chain, so `board.log` ends with one proof of finality. An idle board
makes a block every 0.7 s, so a vote that is open for a week has about 860,000 of them. A certificate on each would add
470 MB and seven million signature checks, and prove nothing more.

**Who is to blame.** "Entry 3, signed by server 5, is invalid" is an accusation, and must not be something that whoever holds a
copy can cause. Two orders of checking follow from that:

- The log is read twice. The first pass reads headers only and checks the chain and its certificate. After that, whatever is
  wrong with an entry was signed by a quorum. A single pass, with the verdict held back until the end, was the other
  option; it has to hash the whole board before it can report anything.
- The state machine runs ahead of the signature checks, so that they can use all cores. It can therefore stumble on a forged
  statement, or on an honest one that a forgery made invalid. Before a server is named, every earlier statement is authenticated.

A damaged blob names nobody. A blob that matches its digest and fails its proof names its author and its vouchers.

**Memory.** The inputs' ciphertexts stay in memory, 192 bytes each, because the coin scatters them over all batches. The obvious
parallel iterator over the 72 shuffles is not bounded: a rayon thread that waits inside one proof steals the next, and every
batch can be loaded at once. So a fixed number of lanes, set by a budget of 1.5 GiB, take offers from a counter, and each proof
spreads over all cores by itself. The earliest false offer is named whatever the number of cores.

**Measured** on 200,000 inputs of five points, nine servers and nine batches (`parmix-conformance record DIR --inputs 200000`,
then `parmix verify DIR`; development build, one run). The record is 540 MiB, or 2.8 KB a ballot. Verifying it takes 161 s of CPU,
0.8 ms a ballot, and 560 MiB. The 32-core host was overloaded by other work, so the 28 s of wall time says little. At that cost 2.4
million inputs need 60 s of all 32 cores, with nothing to spare; that size was not run here.

**`result.json` is not signed**, since it follows from the rest, and `parmix fetch` works it out rather than downloading it. It is
compared as JSON, with a tolerance on the logarithms. `serde_json::Value` keeps the last of two equal keys and other parsers may
keep the first, so a file with a repeated key is refused.

**Forging records to test it on.** Driving the real state machine to make test records was the first plan. It cannot make the
interesting ones: it stops at the first broken rule, and a record that stops there is refused as unfinished even by a verifier that
lacks the rule. `Play`, in `crates/conformance`, keeps its own account of batches, distribution and blame instead. It breaks one
rule and carries on to a full result, and each case states which check must fail and who must be named. Honest plays thereby also
compare two accounts of the same round.

**Can the tests fail?** 66 checks in the manifest, the state machine and the record were switched off or loosened, one at a time.
The tests caught 62. They missed the limit on nodes, a writer that lacks a shuffle's blob, a late complaint taking a deal out of a
fixed key, and the rule above that a forgery must not get a server named. Each has a test now that fails without its check.

**What failed.** The first run of the random walk over the state machine hung. Its fixture was a `LazyLock` whose initialiser used
rayon, first touched from inside a parallel iterator. The walk now runs off the pool, and the hang has not come back.
