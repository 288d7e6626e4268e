# Forks and secrecy

2027-01-05. In force. [forks-after-a-lost-journal](forks-after-a-lost-journal.md) adds the forks that a lost disk allowed.

**The problem.** The documents treated a fork as a threat to receipts only. An independent check ran the dishonest nodes twice and
cut the network in two. Both sides decrypted, one with the victim's ballot, and the difference of the tallies was that vote. It took
three servers and both witnesses on the default board, one server with four witnesses, and no server with seven.
`without_strict_secrecy_t_servers_and_every_witness_can_read_a_ballot` plays that attack with real processes.

## The options

| option | safe against | finishes with | verdict |
|---|---|---|---|
| Warn in `explain` | nothing new | 3 down | No: seven witnesses alone could still read a ballot. |
| The witness rule, `2q − n ≥ T + W` | all but T servers with every witness | 3 down | The default. |
| Seven servers sign the seal | forks before the seal | 2 down | No: a later fork that changes one shuffle shows which outputs came through that batch. |
| Seven servers sign the seal and the completed mix | every fork | 2 down | `strict_secrecy`. |

Nothing does better on both counts. If six servers can finish, then three twins and three honest servers can finish on each side.

## What seven signatures were not enough for

The first plan was only the new statement. Reading it as an attacker showed two more holes, both of which defeat strict secrecy
with a single decryption.

- **Splicing.** A vouch named an offer, and an offer named only its output. So an offer and its vouches from one side were valid on
  the other, after a different step before. Liars could take steps 0 to 2 on one side, replay steps 1 and 2 on the other after an
  honest step 0, and take step 3 there. The board shows four distinct servers, and the ciphertexts have passed none but liars.
  Confirming servers do not check every proof, so they would have signed. Having them do so costs each server the whole mix's checks.
  Instead an offer now names its input, for 32 bytes.
- **Forged entries.** A node trusted that a final block's entries had been authenticated by an honest voter. With any number of
  witnesses, a quorum may have none, and could finalize forged confirmations or a copy of the victim's ciphertext. A node now
  authenticates final blocks itself when `q ≤ T + W`. Doing so always would make each restart check every ballot's proof again.
  That protects nodes but not members, so such a board is [now refused](review-of-tracks-and-arithmetic.md) as well.

## Where the witness rule is checked

It is not part of a manifest's validity. `parmix` checks it where someone decides to take part: `manifest`, `explain`, `join`,
`serve` and `submit`. So `parmix` holds no exemption at all, and the lab's nodes merely omit the check. A Cargo feature would have
leaked into `parmix` whenever the workspace is built as a whole. The price is that `parmix verify` accepts such a round's record,
and it never could vouch for secrecy.

## Evidence

The board used to stop the process when it met a conflicting block, which published nothing. Now the node stays up, journals both
headers, gossips them and serves them. The flag that stops its work is the journal entry itself, so the two cannot disagree.

## What is left

- On forks that are never decrypted, liars can open several coins and keep the one that they like: about one for each honest server.
  That gives them under three bits of choice over the assignment to batches.
- A server that loses its journal forgets its confirmation. Making it silent for good would turn a lost disk into a lost server.
  Two sets of seven share two honest servers, so one such loss is harmless.
