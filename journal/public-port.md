# The public port: its description, its metrics, and searching 2.4 million comments

2027-01-04. In force, but metrics are no longer public: see [the-door](the-door.md).

**Search needs no index.** The worry was that a scan would be too slow, and an index too large for a server's 4 GiB. A scan was
tried first: a case-insensitive literal from the `regex` crate, over 2.4 million made-up comments of about 133 bytes, on 8 threads
of one busy 32-core host. It was good enough, so no index was built.

| search | matches | CPU |
|---|---|---|
| nothing, to turn pages | 2,400,000 | 0.23 s |
| `e` | 2,400,000 | 0.18 s |
| an absent word | 0 | 0.11 s |
| three common words, one not ASCII | 84,841 | 0.56 s |
| a common word 30 times | 0 | 0.50 s |

That process peaked at 660 MB. A node decodes the comments at the first request, so the result does not wait for it. Searches run
one at a time on the low-priority threads, and others wait 5 s and then get "busy". A search keeps its turn if its client hangs up,
or hanging up would start any number of them. One client that keeps the queue full can crowd out other searches, though nothing else.

**CSV is written by hand**, though the `csv` crate reads the organiser's list. Quoting is one line, and the part that matters, no
library does: a comment that starts like a formula gets an apostrophe, also behind spaces and control characters and in the
full-width forms. So the CSV is not the exact text. The record is.

**A route and its description are one annotation.** With a separate list of routes, a test could only say that the document was made
from the annotations, not that they were true. The price is a derive on the types that JSON shows, and an optional feature in the
cryptography crate for its ids and keys.

**Metrics are on the public port.** A fourth port would be one more thing to set up wrongly. The price is that anyone can see a
node's load and free disk. Labels are route patterns and status codes, never a path or an address. The example alerts pass
`promtool check rules`, and a test checks that each metric they use is served; they have not been run against a live Prometheus.
