# A seal on the desk's store

2027-01-10. In force. It adds to [one desk, one store](one-desk-one-store.md), and ends bug 1323.

**The problem.** SQLite checks no value, so one flipped bit sent a code to another member. It also plays a crash's journal into whatever file has the store's name. A backup that was put back then had the newest token and the old rows, and passed for the desk in charge.

| option | why not |
|---|---|
| a checksum on each row | each row of that backup is sound |
| holding the journal's change counter against the file | it reads SQLite's format by hand, and covers that one accident |
| a checksum on each page, by SQLite's extension | each page of the mixture is sound too |
| a hash of all rows in the board's token | rows also change with no token, as when a change is copied from the board |
| **checksums, and one sum over every row of every table** | |

The sum, which we call the seal, is kept up by triggers, so no statement can forget it. It covers the tokens with the rows. A store whose seal holds is whole as some transaction left it, and a token that it knows therefore vouches for its rows.
A command checks the seal once, before it trusts a token. The long values are covered by their checksums, which are checked at each read, so a mailing of hours notices later damage too. It guards against accidents only: whoever can write the file has the issuer's key beside it.

A query may be answered from an index alone, so the indexes are checked as well. `store/tests.rs` changes a bit in every used byte but the schema's, and tries every mixture of a backup's pages with later ones.

## What it costs

2.4 million members with five columns, in the test profile with less optimisation than CI's, on four cores that also ran five nodes and other tests. The host's load was about 100. Each figure is from one to three runs, and 0.6.0 was not timed beside them.

| | seconds | MiB |
|---|---|---|
| `invite`, with no printed letters | 29.5 | 211 |
| `reissue`, with few changed rows | 0.1 to 0.5 | 45 |
| `mail --again` for the last row | 3.6 to 5.1 | 86 |
| an import that changes every mailbox, street and town | 135 | 1,075 |
| `reissue` after that | 2.6 to 3.1 | 47 |
| an import that changes the names too, so that every row is in conflict | 278 | 2,782 |

So once every row has been changed, the check adds about 2.5 s to each command that changes the roll or sends a code. The store then takes 649 MiB. A `mail --again` after the last import took 1,712 MiB, since the reason for each conflict was held in words, and that import did the same to remake a waiting letter. Now only the first 10,000 reasons are held. That has not been measured again, so the aim of 2 GiB is not shown for this case.

A tester compared CPU seconds on 200,000 members, once each, with the release build of 0.6.0 first: `invite` 35 and 36, an import of every mailbox 2.4 and 4.0, `mail --again` 0.3 and 0.5, and `reissue` after that import 0.02 and 0.14.
