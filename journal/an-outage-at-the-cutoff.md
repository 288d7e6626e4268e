# An outage at the cutoff

2027-01-05. Replaced by [closing-period](closing-period.md).
[83](bugs/bug-83-an-outage-after-a-hiccup.md) have since changed what is cause, and how long a signer holds back.

## The problem

An outage that spanned the cutoff ended in an ordinary seal, seconds after a quorum met again. Only five operators who signed before the
restart could prevent that, and even they could lose. In one trial five signed during a blackout, and the nodes came back a second apart.
The first eight held three of the consents, and sealed. That trial is now the test
`an_extension_signed_during_a_blackout_holds_when_the_nodes_come_back_one_by_one`, which failed with "the first 8 nodes sealed".

## What was built

[Section 3.14](../docs/spec.md#314-extensions) has the rules, and `core/drain/outage.rs` the code. The board's rules did not change: an automatic
extension is an ordinary one, which servers sign by themselves. So a verifier cannot hold it to `auto_extend`. Honest servers do, and it takes two of them.

**Holding back.** Five servers meet every quorum of eight. So if signers refuse the seal, none passes. The question was when they stop.

| a signer stops holding back | four sign by hand, all nodes well | one restarts, and three are dead | two sign, and three are dead |
|---|---|---|---|
| a minute after the cutoff | 60 s late | 60 s late | 60 s late |
| a minute after it signed | up to 60 s late | up to 60 s late | up to 60 s late |
| **a minute after the cutoff, or once a majority is impossible** | on time | on time | 60 s late |

The first two rows follow from the rules and were not built. The last is tested. Each report of the drain says whether its sender wants an extension, and a signer stops as soon as five
servers say no. Liars gain nothing by either answer: with five honest signers only four can say no, and with one, five honest servers do. The flag is in the report,
because gossip may be lost, and a report that arrived without the consent before it would be read as a no.

The minute runs only with a quorum, or a blackout would use it up. It is a guess at how far apart machines come back. A longer wait would cost the last column more.

**The ladder** is 1, 2, 4, 8, 15, 30, 45 and 60 minutes. Even steps of five minutes would make every small overload cost five, and steps of one minute
would give members one minute to come back after half an hour's outage. A server signs the first rung that is a minute ahead *now*, and not a minute after its own trouble ended.
Otherwise two servers that return on either side of a rung never agree, which the model shows. The minute also means that one outage cannot be cause twice.

**Cause** counts from the opening, or every rehearsal with a window under a minute would extend itself. A server signs only once it has caught up: five that restarted after
the seal would otherwise make an extension while they replayed their blocks, and show it to members.

## Wrong guesses

- We took a signer's "no" to be reliable. But a node that was paused while its operator signed reports before it has read the consent. It now says yes for its first two seconds awake.
- A late request used to wait up to 10 s for the seal, in no pool, and so would have slept through an extension. It is now told to try again while any server wants one.

## The models

`models/Drain.tla` and `models/Extension.tla` take consensus as given, on a board of four servers and a witness with one liar. `make test-models` runs them.

| configuration | states | result |
|---|---|---|
| the drain as built, with one ballot | 63,926 | what was accepted counts, nothing late does, and it seals |
| without relaying, overtime, every server's report, or an honest report | | each loses an accepted ballot |
| with T listers in place of T + 1 | | a late ballot gets in |
| extensions as built, with two rungs and one more crash | 181,536 | all five invariants hold |
| the same with one rung and no crash, for liveness | 21,964 | it ends, whatever the liar says |
| without holding back, or not counting absent servers as possible signers | | the lost extension |
| without each next rung; the quorum's clock; storing; a majority; the bound | | signers disagree; the wait is used up; a certain extension loses; the liar extends; it never ends |

They leave out leaders, echoes, full queues and wrong clocks, which the simulation has.

## What is left

- A signer that returns more than a minute after the quorum can still be too late.
- An attacker who makes two honest servers shed, with three liars, or five without, gets the whole of `auto_extend`.
- The ladder starts at the manifest's cutoff. After operators extend past its top, there is no automatic extension.
- A pause or a cut of under two seconds is not noticed.
