# Bug 58: an unused link survives "Start afresh" in the browser's history

2027-01-06. Replaced by [a link without a secret](bug-58-a-link-without-a-secret.md).

A reviewer of the pages opened a link, pressed "Not you? Start afresh", and found the whole link in Firefox's address bar and in Chromium's history. "Reopen closed tab" brought
it back too, one press from voting.

**Why no more is possible.** The browser records the address, with what follows the #, before the page runs. A page can replace the entry of its tab, as this one does, but has no way to
reach the history. Only a link that holds no credential would avoid it, and that is the typed code.

**What we tried** on 2027-01-09, in Chromium and Firefox, reading the profile after each: `replaceState`, `location.replace`, a redirect to an empty fragment, a `Refresh` header, `Clear-Site-Data: "*"` with `no-store`,
and serving the page with status 403, 404 or 410, since a browser might record no failed visit. All eight left the whole link in `History` and in `places.sqlite`. Chromium also had it in its files of sessions and of metrics.

A link that works only once would make the copy useless. But the link is the signing key, so a server would have to hold that key, or the member's first device would become their only one. A mail scanner would also use it up. A second secret that is typed is the typed code again.

**What was done.** The tab's own copy of the link is no longer in any saved session ([bug 50](bug-50-answers-on-disk.md)). The screen that follows "Start afresh", the list of what stays
secret, and the guide say that the link stays in the history, and to type the code or use a private window on a shared device.

**Test.** `known_issue_58` in `web/test/browser/leftovers.test.ts`, in Chromium and Firefox.
