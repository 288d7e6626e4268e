# The console

2027-01-08. In force.

An annual vote took 13 commands and six edited files, and every clerk needed the secret that can vote for anybody. `parmix console` is a second front on `crates/office`.
It holds the issuer's key, so most of its design is about who can make it act.

## A session has two secrets

| option | fault |
|---|---|
| A `SameSite` cookie alone | Cookies ignore ports. On loopback, any other program that the officer's browser visits gets it, and counts as the same site. The test with a page on another port shows that page receiving it. |
| A key in the page's storage alone | A download of several gigabytes must be a plain link, so the whole secret would be in the browser's history. |
| **Both** | Neither leak is of use alone. |

`Host` and `Origin` are checked before any route. Sessions are in memory, so a backup holds none. The price is a new sign-in after a restart, which a projector's window notices by itself.

Attempts are limited by name and not by address, since on loopback or behind a proxy all callers have one address. So whoever can reach the console can keep a known name out. Sessions that exist go on.

People join by a link and choose their own password. An officer who set a clerk's password could act in that clerk's name.

## Roles are types

A check at the top of each handler can be forgotten. Here the router's state has only private fields, and the only way to a folder is an `Officer`, `Clerk` or `Chair`, which the request must yield.
A `Clerk` gives a `Desk`, which has no method that returns a code or a path. A test walks the OpenAPI document, and tries every route as a stranger, a clerk and a chair, so a new route is tested by being there.

An officer is trusted with every code, but not with the machine. `round.toml` can name any file as the list, and errors quote a list's cells, so an edit may name only lists in the vote's own folder.

## Jobs keep no checkpoint

Every step of a vote can already be run again. So a job's file says only that it began and how it ended, and after a kill the screen names the button. Resuming unasked would need the mail password on disk,
and would send mail that somebody may have stopped on purpose. Only the check of a chair's vote resumes by itself: it sends nothing, and a room is waiting.

The first version kept one result for each folder. Reading it over showed that "Verified" would then outlive a correction, or totals added by command. A result is now kept under its round, and is shown only while the report has the same hash.

## The preview

Serving the real page with a dummy code would put a page that takes codes on the issuer's origin. The console instead bundles the one function that draws the ballot's form, with no encryption and no network code.
That first failed: one import of a one-line helper brought in the members' whole screen, whose module replaces the document's body. Axe found it, as two banners.

## What else went wrong

- The review before a proposal showed the command's words as they were. In a screenshot it was two screens of text with collapsed columns, and the warnings looked like all the rest. It now has headings, marks the warnings, and folds what is meant for the bodies.
- The projector's countdown and its requests shared a helper, so each tick cleared the notice that the console was down. The test passed once by luck, and then failed. Only the step that failed clears it now.
- The mail in the browser test goes to a small stand-in and not to Exim, so that the test can hold the sender at one address and kill the console there.

## A long list

One run through the console's API, with 2.4 million members in 20 regions (161 MB of CSV). It used the tests' build, a folder in memory, and four cores that also ran the nodes. No letters were printed.

| check | preview | propose | codes | the desk's first opening | a search | turnout by region |
|---|---|---|---|---|---|---|
| 2.4 s | 2.2 s | 10.5 s | 11.9 s | 4.3 s | 0.02 and 0.10 s | 0.5 s |
