# Bug 50: answers and links stayed on the device's disk after casting

2027-01-06. In force. Fixed.

A reviewer of the pages had three members cast in one Chromium, and press "Remove my link and receipt". The file `Session Storage/000003.log` then held all three
ballots and comments, each beside its link. Firefox kept the links in `sessionstore.jsonlz4`, and the answers of a tab that had been closed.

**Cause.** The page wrote the link and every edit to `sessionStorage`, so that they would survive a reload. Browsers save that, and Chromium only appends to the file.

**Fix.** `ballot/tab.ts` keeps both in the window's name, which survives a reload and which neither browser saved. The name is encrypted and padded, since another
site may read it. Only the random key is in `sessionStorage`, and casting replaces it. Writing the draft only when the page is left would not have done: a
member who closes one tab and casts in another would still leave their answers.

With two issuers, the first code waits in `localStorage` for a tab that has the second. A typed code is now put there only when the member leaves the tab.

**Test.** `web/test/browser/leftovers.test.ts` searches every file of a real profile, in Chromium and Firefox, for the answers, both codes and the name. It failed in
both before. The reviewer's own case passes too.

**Cost.** A tab that is reopened, restored or discarded to save memory loses the name, so the member opens their link and chooses again.

**What remains.** A link that was opened is in the browser's history ([bug 58](bug-58-link-in-history.md)). A first code that was stored stays in Chromium's file,
where it is of no use alone and shows no answer.
