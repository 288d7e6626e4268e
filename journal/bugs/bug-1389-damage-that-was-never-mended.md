# Bug 1389: a missing key, a damaged proposal and damaged signatures were never mended

2027-01-10. In force. Fixed.

**Found** by testers of the operator's tools and of suspected losses.

- `restore` took a folder without `signing.key` for a new one, and refused it. A folder whose `public.json` names the backup's key now gets the key back, and keeps all else. One without `secrets` is still refused: a tester pointed out that it may be an old copy, with an old journal.
- A `proposal.json` that still parsed was never checked again. The node now checks its signature at each start and when it is sent again, sets it aside, and fetches it.
- Signatures on a result were gathered only before there was a verdict. They are now gathered whenever the round is in memory and has too few.

**Cost.** One signature check for each proposal at a start.

**Tests.** `tests/cases/*/bug_1389_*`.

**What is left.** A finished round that nobody reads is not in memory, so its signatures are mended at the first reading.
