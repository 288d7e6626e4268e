# Bug 1363: a mix in 512 batches all but stopped

2027-01-10. In force. Fixed in part.

**How it showed.** A tester of the limits set `batches = 512` for 270,000 ballots. Nine minutes after the seal, 2 batches had passed their second step, and each server held 2.1 GiB.

**Cause.** Between the phases there is a blob for each pair of batches. Each poll goes through all that are wanted, and opens a few requests. So the work is the square of the blobs, and the fourth power of the batches. Checks then time out, and stand-ins make yet more blobs.

**What we played.** The same vote, on four servers and a witness that shared four cores of a busy host, in a build that is not optimised. Each is one run.

| batches | close to result, s | the servers' CPU, s | largest server, MiB | shuffles made twice |
|---|---|---|---|---|
| 4 | 10 | 18 | 290 | 0 |
| 64 | 15 | 38 | 267 | 0 |
| 128 | 225 | 666 | 360 | 350 |

**Fix.** `propose` refuses a `batches` of more than 64. The default was at most 36 with nine servers, and no guide mentions the setting. The protocol still allows 512, since records must verify. [The other limits](../played-limits.md) were set in the same way.

My first version checked the limits wherever a plan becomes a manifest, and capped the default too. A second tester showed that a vote which was approved before the upgrade then got no letters, since `invite` compares the plan with the standing proposal. Only a new proposal is checked now, and the default is as it was. That repair was played with the programs of 0.6.0, which CI does not have, so it has no test there.

**Cost.** An organiser cannot ask for 65 to 512 batches.

**Tests.** The case of this number in `tests/cases/proposals`, and `each_limit_is_taken_and_one_more_is_refused_by_name`. A timed case plays 64.

**Since then.** Short parts [share their requests and their syncs](../thousands-of-short-blobs.md), and storing one no longer reads through all that are wanted. 128 batches then took 39 s from the cutoff, 124 s of CPU and 134 shuffles made twice. That is one run on seven cores, so only the CPU can be compared with the table. 512 were not played again.

**Left.** The tester's case is still an expected failure. A server asks a peer for 16 blobs in each pass, and a pass over 12,000 wanted parts is followed by a pause of 100 ms. By count that is 25 s of the 39. Batches also follow the turnout, and pass 64 at about 12 million ballots with comments, where parts are too long to share a request. Refusing such a roll would refuse the national vote, whose turnout is far below that. The mend is to keep the wanted set between polls.
