# The help desk's log

2027-01-08. In force.

**The problem.** Every clerk needed the key that can vote for anybody, and nothing showed who had made a change ([bug 207](bugs/bug-207-one-desk-undoes-another.md)). A log answers the second, and brings two dangers.
It can become [the notebook that was just removed](a-desk-with-no-memory.md). And a line with a member's id and a request's id links that person to a slot for ever, since the board is public.

**Nothing is decided from it.** Only the report and the console's view read it. A request that waits for a second person is a file of its own, whose ticket names the change on the board, so confirming it twice makes one change.
Changed addresses are in `amendments.json`, which says only where letters go.

## Whom a line names

| option | after `forget` | for the scrutineer | for the officer |
|---|---|---|---|
| the id, and `forget` destroys the log | backups still link, and the evidence is gone | sees who has which slot | readable |
| a keyed hash | unlinked | sees which lines are about one person | must hash the whole list to read it, and gets no address |
| **encrypted under the key for pseudonyms** | unlinked in every copy | sees nothing | readable |

Each line has its own ChaCha20-Poly1305 key, from a salt, and its text is padded to a multiple of 96 bytes. The officer's view leaves out the request's id, for the same reason.

## Crashes

A change is logged and synced before it is sent, with one sync for a whole list. So a change on the board with no line was made some other way. Its outcome is logged afterwards, and a failure there is only a warning,
since the member must still get the code. An outcome is *done* only if this run got the receipt. Otherwise revoking a revoked member, which succeeds and sends nothing, would count as a change that the board has lost.
The next writer ends a torn line with a newline, and the report counts such lines.

There is no hash chain. Whoever can edit the log has the folder's keys, and could make the chain again. The board is the check.

**Its limits.** Resends and changes of address leave nothing on the board, so a deleted line for one goes unseen. The rule of two people binds the console only: a command's user holds the key, and the report counts those changes apart.

## The search

A prefix index would miss "brien" in "O'Brien", and one of trigrams would be larger than the text. Neither was built. The folded text of 2.4 million rows is about 200 MB, which `memmem` scans faster than a person notices.

These are three runs of `search_costs` on a made-up list of 2.4 million rows and 215 MB. It had four cores of a heavily loaded AMD EPYC, in the optimised test profile.

| | |
|---|---|
| loading, with every check of the list | 5.3 to 6.7 s, 571 MiB at most |
| an id, or an email address | 5 to 11 ms |
| a rare name and a town | 7 to 20 ms |
| the commonest name | 92 to 187 ms |
| ten single letters, which nearly every row has | 167 to 318 ms |

The first ranking preferred rows with the whole query in one cell. In these runs "212 odegard street tromso" then put first a member at number 267, whose id held 212.
Rows now rank by how many of the words stand next to each other.

The list is held in memory, at about 2.7 times its file's size. That does not reach to tens of millions of members.
