# An independent reading of 0.6.0

2027-01-10. In force. A record of a reading, by a model that wrote none of the code. Nothing was compiled or played for it.

## The map

The reader answered three questions from the README and [the map](../docs/architecture.md) alone, and then looked at the code. Every file and function that the answers named was where the map said.

| question | verdict | what the map had left out |
|---|---|---|
| Where is a ballot checked? | Right, with one of four callers missing | Relayed ballots are checked in `core/ledger/peers.rs` |
| Where does a node decide to delete something? | Partly right. The reader took the map's list for complete | `folder/proposals.rs` deletes an old unapproved proposal by the clock. `board/join.rs` discards a corrupt vote journal, and `folder/backup.rs` a stale one |
| How is a kind of question added? | Right, as far as reading shows. None was added | The compiler does not list two uses of `matches!`, in `tally.rs` and `organiser/finish.rs` |

The map now says these, in as many words as before.

## The last changes to the product

Most of the time went on [the backlog](bugs/bug-1120-a-senders-own-backlog.md).

| question | finding |
|---|---|
| Can a timely ballot be lost? | Yes, in two ways that the documents lacked. One honest server that does not list the sender gives its word, and three liars complete the seal. And a notice is ignored if the board has had no input for a twentieth of the allowance, so in a quiet vote a backlog counts only from its first ballot on the board. Both are now documented, and neither is mended or tested |
| Can a stranger hold the seal? | No. Only a listed address reaches the handler |
| Can it be held for ever? | No. A listed sender that lies can use the whole allowance, if anybody's ballot arrives in each twentieth of it |
| Can a late ballot count? | Only through a public extension, as before |
| Can a healthy vote be delayed? | By a twentieth of the allowance, if a sender dies with a backlog. A dead server also adds 0.5 s to a backlog's last receipt |
| Can a task leak or panic? | None was found. Each ends with its backlog, its patience or a 403 |

**The reading missed [bug 1251](bugs/bug-1251-a-restart-forgets-a-backlog.md).** The reader saw that a restart forgets a backlog, took the sender's repeats for enough, and reported nothing. The outside check then lost 112 ballots that way. Its mend was read, with no finding.

The backlog's lapse is decided in `server/node/backlogs.rs`, though the map puts a round's rules in `core`. So the simulation does not play it.
A void proxy's screen has only a title, and does not say whom to tell: the ballot page was at its limit of size.

## Changed tests

| test | verdict |
|---|---|
| the waits in the guides' tests, `Nodes::open`, the reserved ports | As strict |
| the backlog's tests in `client`, `core` and the rehearsals; case 1150; the package's upgrade | Stricter |
| cases 789 (two) and 922 | **Weaker at first.** They excused a stall on the servers' own word, so a fault that blocked every server would have excused itself. Now a thread of the case must see the stall too. They are as strict on a host that does not stall |
| case 884 | **Weaker at first:** ten seconds to be ready. It has its single look back |
| `generator.test.ts` | **Weaker, and left so.** It no longer catches a hedge that is too short but over 300 ms. `timing.test.ts` has the exact times |
| case 680 | The ballot is cast 5 s before the close, where it was 1 s. The outage is as long |
| cases 625, 634, 644, 682 and 778, `taps.test.ts`, `connections.test.ts`, `within`, `skip` | As strict |
| the three rewritten mutations | Each breaks the rule that it names. They were read, and not run |
| the commands in the organiser's guide | It checks more commands, with the same floor of ten. **The reader's own cuts had broken it,** by taking three commands out of the guide's tables, so this is no independent verdict |

These are older, and had had no second reader:

| test | verdict |
|---|---|
| case 933 | Stricter: the void code must be gone, where a message would have done |
| `simd/digits.rs` | Stricter: more shapes, repeated weights, and the ends of each lane |
| `unwritten_blobs.rs` | New. Each test has a control, and demands the exact error |
| `vectors/old-versions` | All twelve records keep their check, message and signer. They can no longer be made again |
| the simulation's `lies.rs` and `remix.rs` | **Weaker.** Both plays are back: two offers that are 2 s late, with slower shuffles, and a loss at the third step, with several batches. The first still does not assert that the offers missed the board |

## The documents

All of `docs/` but the benchmarks was read. Its links, paths, tests' names and options were checked by a script, and its numbers only by sample.
One statement was false: seven servers tolerate three only with a witness. About 750 words of repetition went.
