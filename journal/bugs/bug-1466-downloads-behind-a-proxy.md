# Bug 1466: behind a common proxy, the console's pages and letters could not be downloaded

2027-01-10. In force. Fixed.

**How it showed.** A tester of the clients put nginx in front of the console, with a slash at the end of `proxy_pass`. Every link to a file in a folder gave "There is no such page".

**Cause.** The link writes the folder's slash as `%2F`. Such a proxy decodes that, and the route took one segment.

**Fix.** A second route takes the two segments, and calls the same handler. That serves only the files on the vote's list, as before. A wildcard would have had to cover the upload too.

**Cost.** None.

**Test.** The tester's case, in `tests/cases/console`.
