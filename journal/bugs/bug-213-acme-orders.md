# Bug 213: a node threw its certificate orders away

2027-01-08. In force. Fixed.

An attempt was one function from the new order to the download, and any failure began the next from nothing. But the authority counts a certificate when it issues it. After a 503 to the download,
or `processing` with `Retry-After: 300`, a node used up the five that a name gets in a week, and held none. Failed checks of the name were tried every 15 minutes for ever, and Let's Encrypt pauses a name after too many in a row.

**Now** `acme/…/NAME.order` holds the order's URL, its private key, the number of refusals and the earliest time to ask again. The order is stored before the certificate is asked for. An attempt reads the order's
state and goes on from there. It places another only if the authority calls the old one invalid, or no longer knows it. Refusals are waited out for 2 minutes, doubling up to 25 hours. A reload still asks at once, since that is how an operator says that the cause is mended.

| choice | why |
|---|---|
| `Retry-After` is read in our HTTP client | `instant-acme` heeds it only in answers to its own polling, and not in an error or the answer to `finalize`. |
| The longest wait is 25 hours, and not 24 | One failure a day is forgiven, so the count then falls. The limits are from Let's Encrypt's documents as the bug report gives them, and we could not try them. |
| A failure to store the order stops nothing | A node with a full disk needs its certificate too. The order is still kept in memory. |
| No wait is longer than a week | A wrong clock or header must not silence the node for good. |

Our first version told an unknown order by the problem document in the answer. Pebble's 404 has no body, so the node took it for silence and asked for that order for ever. An older test, which restarts the authority, caught it. It now goes by the HTTP status.

The tests put a small proxy before Pebble, which fails downloads or keeps an order `processing`. Each kills the node half way, and counts one order and one `finalize`.
