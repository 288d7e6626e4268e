# What a page knows

2027-01-08. In force. It replaces the look-ups and the timing of [the page on the network](the-page-on-the-network.md). The rules are in [the clients' policy](../docs/spec-clients.md).

## The problem

The ballot page kept what it had heard in four fields and six predicates, and chose its words where it drew each screen. "No answer" had no words of its own, so it fell through to those for "open, and no ballot".
[Bug 21](bugs/bug-21-page-beliefs.md) mended three such sentences, and [124](bugs/bug-124-a-liar-and-a-fast-device.md) was mended twice and stayed open. Then came [201](bugs/bug-201-a-look-up-that-gave-up.md),
[202](bugs/bug-202-you-can-still-vote.md) and [206](bugs/bug-206-a-returning-member-is-accused.md). They have three causes: a look-up ended without an answer, an answer never grew old, and a browser's empty storage was taken as evidence.

## The design

**One type.** `Known` is `unknown`, `voted` with a receipt, `void` by T + 1 servers, or `not-open`, `open` or `closed` with whether T + 1 agree. `Knowledge` joins it with the page's clock into an `Outlook` of six cases,
and `notices.ts` has a table from those to words. A new case does not compile until it has words.

| the page has | by its clock | it says |
|---|---|---|
| nothing | before the close | "These answers are not cast", and that it can tell neither whether the member has voted nor whether voting is open |
| nothing | after the close | "Voting is probably over", with no ballot unless the member asks for one |
| `not-open` | before the opening | when voting opens |
| `not-open` | after it | that it is asking |
| `open` | before the close | the time left |
| `open` | after it | that the time has passed, and that only a receipt counts |

**A look-up does not end without an answer.** It runs on the same schedule as a ballot. After 5 s the page shows what it has, and the words change in place when more comes, so nobody loses their answers or their place.
A receipt, a replaced code or a sealed board takes over the screen.

**Nothing is signed without the proof of the opening.** That is one condition, where there were four predicates on the clock, the cutoff and the number of answers.

## Options

| question | not taken | why |
|---|---|---|
| What to show while nothing is known | only a spinner | In an overload the member could not even fill in the ballot |
| | a blank ballot after the close too | The ballot itself says that voting is open. It stays one press away, since the clock may be wrong and no page enforces the close |
| When a look-up ends | as soon as T + 1 servers give one standing | One liar among them then hides both the time and an extension. The page goes on for up to 5 s more while they disagree |
| Where warnings go on the review | above the answers, as before | They now come and go by themselves, and would move Cast under a finger |

## What it costs

- A member whom an overload has kept from every server has no signed ballot to send on a later visit, and pays one more round trip before the ballot goes. The closing period leaves time for that.
- A page that no server answers asks again every 1.25 to 2.5 s for as long as it is open, also after the round is removed.
- A device whose clock is slow, and whose one answer came from a liar who bore it out, does not know that the close has come. It still asks T + 1 servers in each period, but not all of them in each half.

## Wrong guesses

- We expected the page to shrink with its old timing. It grew from 173 to 178 KB, over its limit of 175, since the new states need words in four wordings. The QR encoder was the largest library, at 14 KB,
  and `lean-qr`'s smallest build took the page to 167.
- The first port of the schedule hung a unit test. With pauses of 1 ms, the random factor rounds a pause down to nothing, and the loop that makes the due requests never ends. A manifest with a closing period of a few milliseconds
  would have done the same to a member. A pause is now at least 1 ms.
- The public page was to take the time from its node's status. The overview leaves the time out, so that it can be cached. The page reads the answer's `Date` header instead.
- We took the API's description to agree with the types that the pages had by hand. Generating them from it showed that it gave a count's steps the type of a mix's step, since the two had one name.
  `openapi-typescript` needs TypeScript 5, so `json-schema-to-typescript` writes them. They are made before each check, and are not committed.

## Tests

`web/test/unit/policy.test.ts` replays the 17 traces of `vectors/delivery.json`. `timing.test.ts` runs the whole of `Servers` in simulated time. `web/test/browser/knowledge.test.ts` has each row of the table above, and `closing.test.ts`
casts at the close itself, past three paused servers.
