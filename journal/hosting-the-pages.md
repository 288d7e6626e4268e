# Taking the ballot page away from the servers

2027-01-05. In force. [five-commands](five-commands.md) replaces its commands.

**The problem.** Version 1 spread members' links over the servers' own pages, so three tolerated servers held the credentials and
answers of a third of the members. Five attacks were written as tests in Chromium, and all five worked against `1c2db67`:

| attack | why it worked | now |
|---|---|---|
| A server's page reads the credential | The link led there | No node serves such a page, and `parmix pages` refuses a node's host |
| An invented round passes a test | The checking page took the round from the opening, and its manifest from `?via=` | Each page has one manifest built in, and fetches none |
| A test tells a server the vote | The QR code was a link to a server | It is data, scanned from within a checker on another host |
| Reopening a link casts a ballot | A stored submission was sent on load | Nothing is sent without a press, and nothing is signed before the opening |
| A second device says "Not cast yet" | It never asked | It asks T + 1 servers for the member's receipt |

They are in `web/test/browser/attacks.test.ts`, in the form that the new pages need.

**The whole manifest is built in,** and not only its id. A page that knows only the id must ask someone for the manifest, and from
disk it knows no address. With the manifest inside, its content security policy can also name the servers. The price is a hash
for each round. The hosts' addresses are not built in, so anyone who has the manifest gets the same bytes.

**The checker never takes a credential,** or its host could vote too. But a cheating ballot page knows the randomness of every
ballot that it made. It could show a member the code of someone who voted alike, and open that ballot when tested (the clash
attack of Küsters, Truderung and Vogt, 2012). So the letter prints the member's place on the roll as a *voter number*, and the
checker shows it. That number also lets a member look up their receipt with no file to carry between devices.

**Neither page links to a server.** The receipt used to link to each server's public page, where a dishonest one could have
asked the member to "vote again".

**Before the opening.** Our first plan was to send the ballot, and unlock the answers when servers said "not open". But a
dishonest server could keep those bytes and cast them later. So the page asks first, and believes T + 1 servers over its own
clock. The question rides on the look-up of the member's receipt. Opening a link now takes T + 2 small requests in place of 2.

**The device's clock.** A page asks T + 1 servers at once from 2 s before the cutoff, but phones' clocks can be wrong by more. The
same look-up returns each server's clock, and the page goes by the latest: a liar can only make it hurry. `npm run bench:cutoff` has
four browsers, with clocks two hours slow, cast 250 ms before the cutoff while their first three servers are paused. On a very busy
host all 12 ballots of three runs were counted, with receipts after 105 to 906 ms. With the servers' clocks hidden from the page, all
4 of one run were refused.

**Reading the QR code.** Both libraries were given 50 synthetic camera frames of 640 × 480 for each row, with a real opening's
437 characters, blur and noise. The table counts the frames read, and gives the mean time for one.

| frames | jsQR 1.4.0, 131 KB | qr 0.7.2, 40 KB |
|---|---|---|
| square on | 50, 23 ms | 50, 2 ms |
| turned and tilted | 0, 299 ms | 46, 2 ms |
| the same, and small | 0, 408 ms | 40, 3 ms |
| steeply tilted, and noisy | 0, 321 ms | 34, 4 ms |

We took `qr`, which also writes the codes. The browser test films one with Chromium's fake camera. No real camera has been tried.

**Credentials follow a member's id.** `parmix credentials` used to check only the number of rows, so a sorted list gave members
each other's links. A member's place is now the rank of a keyed hash of their id, and the issuer's secret keeps those hashes: 38 MB
for 2.4 million. Deriving each key from the id would need no table, but could say only that the list had changed, and not on which line.
With 2.4 million members, on a very busy 32-core host, `parmix roll` took 5 s and `parmix credentials` 10 s, each in about 400 MB.

**What remains.** The ballot page's host is trusted. Published hashes catch a host that serves everyone a false page, but not one
that picks its victims; a member who minds can check a saved copy, and open that. `parmix pages` compares host names, and cannot
know who controls them.
