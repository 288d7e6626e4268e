# Bug 650: a page address that was only saved went into mail, with the code

2027-01-09. In force.

**How it showed.** A tester of the console saved another `ballot_page`, and made no pages. A clerk's resend then linked to that address, where anybody's page could have read the code.

**Cause.** Mail, and the links and letters of `parmix issuer`, took the addresses from `round.toml`, which is also the officer's draft.

**Fix.** `Plan::hosts_in_use` takes them from `pages/pages.json`, which only `parmix invite` writes.

**A folder without the pages,** such as a second issuer's, at first still went by its `round.toml`. We thought that this needed a signed format. It does not: what counts is where that issuer's own letters lead, so `invite` notes that in `page-addresses.json`. A folder of 0.4.0 gets the note at its next `invite`.

**Cost.** To move the pages, run `parmix invite` after the edit.

**Test.** The case `bug_650_*` in `tests/cases`.
