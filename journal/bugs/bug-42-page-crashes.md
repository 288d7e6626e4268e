# Bug 42: the ballot page crashed on one liar's status, and in the language `zh-yue`

2027-01-06. In force. Fixed.

A reviewer of the pages found both. After "Ask the servers why", a status whose `cutoff_ms` was an object made the waiting page say "Something went wrong. Reload this
page". And a reader who got the round's language `zh-yue` saw the same at once.

**Cause.** The comparison of that `cutoff_ms` with a number throws, and stood outside the guard around the extension's check. `Intl` refuses some tags that a manifest may name.

**Fix.** The comparison is inside the guard. Numbers and dates use the first of the reader's regional tag, the language, its base and English that `Intl` takes. The other places
that read a server's JSON were read again, and are guarded.

**Tests.** "nothing in a status can make the page fail" in `web/test/unit/servers.test.ts`, and "a member can vote in every language that the manifest may name" in
`web/test/browser/floor.test.ts`. Both of the reviewer's cases pass.

**Cost.** None.
