# Changing the roll, two issuers, and codes to type

2027-01-05. In force. [five-commands](five-commands.md) replaces its commands.

**The problem.** A lost letter was a lost vote, a late member had none, whoever made the roll could vote for every abstainer, and a member with only paper had
to type 72 characters of mixed case. Belenios has a credential authority that can send a lost credential again. Ours cannot, by design: the seed of the letters is
destroyed, and a lost letter may be in someone else's hands. So the key must change, in public. The rules are in
[the specification](../docs/spec.md#315-changes-to-the-roll). The choices below were made by argument, and only the chosen options were built.

## Choices

**Where the version goes.** A refusal must stay true, so a submission must say which key it means. Otherwise a ballot that overtakes its change gets a signed
"bad signature", and is valid a moment later. A byte of its own would have changed every submission. The first byte had 254 unused values, so it became twice the
version, and a one-issuer submission has the bytes that it had before.

**Two keys, or their sum.** With the sum, a submission would keep one signature. But the second issuer could choose its key to cancel the first's. That is mended by a
proof of possession for each of 2.4 million keys, or by MuSig's coefficients, which a verifier must then multiply by. Two plain signatures need no argument, cost 65
bytes, and nothing at all in a round with one issuer. Their price is that an issuer can sign its half of a ballot afresh, so that the member's own bytes are refused
although the ballot counts. The page then finds the receipt by its ciphertext, and [so does `parmix submit`](bugs/bug-61-already-submitted.md).

**A version for each half.** The design had one for the slot. But then a member with one old half and one new has no number to give, one issuer could use up the other's
versions, and their changes would race.

**Each change has one signer.** An addition signed by both would pass between two organisations three times. Instead each issuer posts its own, and the slot works, or is
revoked, once both have. So there is one kind of entry, and no file to pass.

**Old keys are kept.** If only the newest were, a ballot could be authentic when an honest server relayed it and forged when it arrived, and that server would be taken for
a liar. It also lets the verifier check signatures a stretch of blocks behind, as before. The keys are in a persistent map (`rpds`), since the state is cloned for each draft.

**A ballot ahead of its change.** A node that lags cannot check it. Dropping it would have been simplest, and breaks promise 7 if the one server that knew of the change then
dies. So it waits, 256 for each peer, and the node does not report that it has drained. The price: in a round that allows changes, a liar can make the seal wait out the grace
with junk. Liars could already delay it by about as long.

**Changes are not drained.** They end at the cutoff, and an issuer who is too late is told so. Draining them would let a change beat a ballot long after it was accepted. Promise
7 now has an exception: a change that reaches the board first wins. An honest leader that has both proposes the ballot.

**Limits in the manifest.** Without them an issuer could put 127 changes for each member into the record: 32 GB. Each issuer has its own allowance, so that neither can spend the other's.

**Two secrets.** Reissuing needs a key until the cutoff. If that were the letters' seed, whoever stole it could vote for abstainers unseen for weeks. The secret that stays can only act through
changes, which the result counts, and for late members, whose letters it can make again.

**The code** has 160 bits in eight groups: the voter number, the half and its version, 96 secret bits, and 24 of check. Seven groups would hold 80 and 20, with nothing to spare. The
link has the same secret, so it fell from 128 bits to 96. The check is a hash that takes in the round: it misses one slip in 16 million, of any kind.

**QR codes** are PNG images with a pixel for each module, about 600 bytes, so that a letter is 1.8 KB.

## Measured

A release build, on a shared host of 32 cores with a load average of 30 to 90. Checking 256 submissions together on one core, the best of 150, three times alternately:

| | bytes | µs for each |
|---|---|---|
| the check as it was, written out in the benchmark | 325 | 16.3, 10.6, 10.8 |
| one issuer | 325 | 12.0, 10.7, 10.5 |
| two issuers | 390 | 13.9, 14.7, 14.7 |

With 2.4 million members, each with a name and an address, and five nodes on loopback. One run each:

| command | wall | CPU | output |
|---|---|---|---|
| `roll` | 4.8 s | 73 s | 74 MiB, and 37 of secret |
| `credentials` | 11.5 s | 93 s | 528 MiB |
| `letters` | 24 s | 430 s | 4,060 MiB, in 2,400 files |
| `issuer look-up`, `issuer reissue`, for one member | 0.12 s, 0.13 s | | |
| `issuer reissue`, for 20,000 | 19 s | 19 s | |
| `issuer add`, for 1,000 | 1.8 s | 1.8 s | |

Chromium took 15 s to turn one file of 1,000 letters into a PDF, so ten hours for all of them on one process. At that size, give a printer the mail-merge file.

## What failed

`issuer add` first asked the servers whether a person's slot was still free, and took another if not. Run twice in quick succession, it could get an old answer and then a
new one, and give one person two votes. We found that by reading. It now sends the same change again: only the one that added this person has a receipt.

## What is left

Issuers can be told that a member has not voted a moment after they have, since T + 1 servers may include an honest one that lags. No change rests on that answer. Nothing enforces that
two issuers use different printers. Rehearsals' workloads have no changes, so the independent checker has not seen any.
