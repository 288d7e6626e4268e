# The board says when a round secret goes

2027-01-08. In force.

**The problem.** A round secret must last while the record may need a remix, and no longer, since T + 1 of them open every ballot for ever. Version 3 kept it for a week.
A date can be forged, so the week gathered defences: the time of the ending in a file, a doubt about that time, an older clock, four servers' vote on the date, a signature on that vote,
a week counted by the process itself, and a day after which a lone node believed its own clock. [Bug 52](bugs/bug-52-a-secret-that-stays.md) kept secrets too long and
[bug 144](bugs/bug-144-retired-by-a-jump.md) destroyed them too soon. Each fix to one made the other worse, and both were still open in 0.3.0. Even a right week proved nothing: it did not say that anybody had the record.

**The decision.** Ask the question itself. A server posts `Archived` once it holds and has verified the whole record. M − T of those, or an abort, retire the key ([spec 3.18](../docs/spec.md#318-retiring-the-key)).

| how many must say it | T liars who never do | T liars who do so falsely | verdict |
|---|---|---|---|
| T + 1 | no harm | one true copy | one lost disk loses the record, which is the case that remixes exist for |
| M − T | no harm | M − 2T true copies: three of nine | chosen |
| M | secrets stay for ever | M − T true copies | one liar or one dead server makes it a job for every operator |

With M = 2T + 1 only one copy is certain. Such a federation has no server to spare in any other respect either.

**What had to be thought through.**

- *The record's bytes.* The statement comes after the ending, and does not move it, so no record or `result.json` changes. It is not valid in the block of the result, which is in the record.
  The state machine recomputes the ending after every statement, and would have dated it anew, so this one returns before that. A verifier meets it only between an ending and a remix.
- *Which record.* It names the ending's height. A remix empties the count, and a statement that was still on its way is then invalid.
- *An embargo, and comments that are pending,* need no rule: there is no ending yet. A record of the answers alone cannot be archived.
- *No restart.* A node used to start the round again to forget its secret, which was harmless a week later. Now all servers retire on one block, minutes after the result, while
  members and auditors are reading. A restart would drop them all at once, replay the board (11.5 s for 2.4 million) and verify the record again. So the node drops only its worker, which owns the secret.
  It goes on fetching blobs that it finds damaged. Copies of the secret that were left on a thread's stack are not wiped, nor were they before.
- *A node that was away, or is restored from a backup,* catches up with the board, which retired nodes go on serving, and destroys its secret then.
- *A node that has no board.* A server takes its one-time key when it hears of a proposal, and others encrypt shares to it. If its operator never approves, it never sees the board, and the date
  used to clear that secret away. So does a node whose peers have removed the round. Both now follow T + 1 servers' signed news that the board has retired the key. That is a report of a fact on the board,
  and T liars cannot make it. The mark that a node reports is not the one that `parmix retire` leaves, since an operator may retire a round that goes on.
- *`mirror` or `verify` off.* Such a server says nothing. With more than T of them the key is never retired, and the warning below fires.
- *A server that was retired by hand* still posts, since that takes only its signing key. So the statement is made by the host (`server/host/retiring.rs`), and not by the mixer, which such a server lacks.
- *A fork.* Too few inputs let one server abort a branch, so a node that knows of a fork keeps its secret and leaves it to the operator.

**Considered and dropped: a wait before the statement.** Ten minutes would have left every test that reads a secret after the result as it was. But it protects nothing that the three copies do not,
and it would be one more timer. The rehearsals that lose a blob after the result turned out to run with no mirrors already, so they needed no hook.

**What a date still does.** It warns: a secret that is there a day after the round should have ended is *overdue* in the status, the metrics and `parmix rounds`. That covers a round that never ends,
and every round of version 3, whose board has no such statement. A date also expires unused one-time keys, [if it is authenticated](bugs/bug-295-secrets-that-the-board-did-not-decide.md), and clears away an old proposal for which the node holds no secret.

**The price.** A blob that is lost from all of at least three honest disks after the key is retired cannot be mended, where version 3 had a week. A round that never ends needs its operators, as before.

**Tests.** `rules/retiring.rs` and `corpus/archived.rs` in `conformance`, through both verifiers; `attacks/retiring.rs` with real nodes; `folder/tests/news.rs` for the peers' word.
