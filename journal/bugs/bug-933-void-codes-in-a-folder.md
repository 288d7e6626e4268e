# Bug 933: a folder from `--out` kept a void code

2027-01-10. In force.

**Cause.** Letters for the post were listed in `to-post.json`, and made again after each change. Those from `--out` were in no list.

**Fix.** They are now in the same list. A later change gives the letter the new address, or drops it if its code is void, and says so.

| also considered | why not |
|---|---|
| Only a warning | The folder may be printed by someone who never saw it |
| Give the letter the new code, as was built first | A reissue may be for a folder that has been seen, and the member would get two letters |
| Drop the letter at any change | A mended address would lose a code that is still good |
| The very rule of the post | Until both issuers have moved a member, that gives the *old* code. A move's letter must keep the new one |

A folder that is renamed, or has left the desk, is not followed. One that has only the name of a posted folder gets no letters.

**The import** now lists each value of a conflict that it drops, beside the one that stands, before it asks.

**Tests.** Two cases of 933.
