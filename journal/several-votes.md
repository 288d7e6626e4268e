# Several votes for one member

2027-01-08. Not in force: [weights](weights-by-bloc.md) and [proxies](electorates-and-proxies.md) were built in another way.

**This is built, and is not in 0.4.0.** It changes the manifest, the link and `roll.map`, was ready only after those formats were frozen, and has had no review.
[The patch](../bench/results/several-votes.patch) applies to commit `9d30f1da`, and has the code, the tests, the specification and a guide. The rest of this entry describes that patch.

Unions and mutuals let a delegate carry several votes, or hold a few proxies. Without it, the only way is to list the member twice under invented ids. They then get two letters and vote twice, and no cap is stated anywhere.

## One slot for each vote

A weight that travels with a ballot names its voter, so each vote is a slot and the mix is unchanged. That left the question of how the slots of one member hang together. None of the rejected options was built.

| option | for | against |
|---|---|---|
| Groups on the board, with one change for all of a member's slots | A verifier could count each group, and a reissue would be atomic | It changes the state machine and both verifiers, and publishes each member's weight. It still cannot show that two groups are not one person |
| Neighbouring slots, all derived from one code | One code to type | The slots' versions must move in step. A member who has cast one vote of three and then loses the letter breaks that |
| **Unrelated slots, and a link that holds each credential** | The board, the desk's `Job` and the page's `Casting` see nothing new | A code for each vote, and an act can succeed for some votes only |

A further vote has the id `member ‖ 0 ‖ n`, which no list can contain. The desk finds a member's votes by asking `roll.map` for those ids, and runs the ordinary job for each. So the old argument that nobody gets two votes holds for each vote, and the seeded model checks it with the same code.
The separate codes turned out to be useful: they let a holder vote differently for each member.

The plan gave each body of a link its own check. A link that was cut between two bodies would then have been valid, and have lost votes in silence. One check now covers the count and all bodies.
The cap is at most 20, at which a link has 504 characters after its `#`.

## Those who gave a proxy

They have no slot, so to the desk they would be strangers, and `parmix issuer add` would give them a vote beside the one that their holder casts. They are therefore in `roll.map` with a slot that no roll has, and in the digest that two issuers compare.

A proxy cannot be moved once there are letters. Doing so would need the map to change, and a desk's files never do.
A member with several votes cannot change constituency. The board could take one move and refuse the next, and the link would then span two different ballots.

## What is checked

The plan had only `issuing.most_slots`. A verifier can do nothing with that alone, and a report could not give members and votes apart. `issuing.several` adds the two counts, and both verifiers hold the roll's size against them. The cap for each member is the issuers' word.

## Secrecy

A least crowd of c ballots can be that of max(⌈c / cap⌉, c − further slots) people, and the refusal of a tiny crowd uses that number. A comment goes with one ballot, so a round with no questions is refused: its further ballots would be empty and hide nobody.
Equal ballots stay visible in the output. The guide and every approval say so.

## The page

Each vote has its own `Casting`, and `together.ts` only chooses whose screen is shown: one that is still sending, or else one without a receipt, or else a receipt. All leave at once, since twenty in turn could outlast a meeting's closing period.
Each has its own code and its own test button. With one test for all, a dishonest page could change the other ballots at no risk.

This took the ballot page to 62,745 bytes compressed, against a limit of 62,000. The build now drops the reasons of `ensure`, which no member sees, and shortens more names that only the page reads.
That brought it to 61,887, and broke a page without any cap: `isAgreed` was shortened, though `"isAgreed" in known` names it in a string. The page no longer offered to ask more servers, and `attacks.test.ts` failed.
The patch leaves that name alone, but was not built or tested again afterwards. Shortening names by a list is a poor way to find room.

## What was tested

These passed: three new tests on real nodes (the desk's acts through to the report, two issuers with a correction, and mail), five in Chromium, the desks' model on 20 seeds with a cap and its 60 without, and both verifiers on ten manifests.
Of 64 respellings of a list, 45 gave the same roll and 19 were refused with a message. None was misread.

Only some of the older browser tests were run on it. Besides the one above, six failed, all about a page that reaches no server. The two that were examined waited in vain for "cannot open a connection". They ran with no network but loopback, where the browser probably calls itself offline; that was not confirmed.
The console's new test gave no result before the run was stopped, the older tests of the guides were not run, and the two new mutations apply but were not run. Nothing tried a cap with a series, a later vote, a successor, inherited paper marks, faults under load, or a printed QR code of 20 votes. `checker/` knows nothing of the cap.

## Where to attack it

- A reissue that is uncertain, out of allowance, or raced by another desk, for only some of a member's votes. The new link then holds only the rest.
- `parmix submit` puts the comment on the lowest slot, so the comment is lost if that slot was cast earlier by its code. `--resend` fails unless every vote without a receipt has a waiting ballot.
- The page says "cast" once each slot has a receipt, even if one was cast elsewhere with other answers.
- Revoking a holder revokes their proxies too, and a member who gave a proxy cannot be revoked.
- The anonymity report and a series' least crowd count ballots, and the pages say "members" where they count votes.
