# One list of open bugs, which CI holds against the tests

2027-01-10. In force. It replaces the short list of [a short manual](a-short-manual.md).

**The problem.** The README of 0.6.0 said that the known issues list every open bug. A reader went through the journal, the guides and the tests, and found 81. The list lacked 50 of them. Some stood only in the page on security, some only in the last paragraph of an entry that began "Fixed", and five had lost their expected failure to a passing test that asked less. Testers then found some 150 more faults.

**Why it drifted.** A bug's state stood in four places, and nothing compared them. The manual also had a limit on its words, and bugs were what we cut.

| option | why not |
|---|---|
| Generate the README and the known issues from one file | It ends the drift between two of the four places, and the tests and the journal are the two that drifted most |
| List only bugs that have a test | That is how fifty went missing |
| Keep limits without a fix in the page on security | A user who asks what can go wrong must then read two lists, and nothing checks the second |
| **Write each by hand, and compare the numbers** (chosen) | |

**The check** is `scripts/check-known-issues.py`, in `make structure`. The README and the known issues must have the same bugs in the same order. Each must link an entry that opens with `Open.` or `Fixed in part.`, and no other entry may. Each must have an expected failure, or say in bold why it has none. Every expected failure must be listed.
It cannot see a bug that nobody has written down, or one whose words are too kind.

**Numbers.** Faults that seem to have one cause share a number from 1300 to 1390. The reader's list had 41 rows with no number, K1 to K41. Row K*n* is bug 1400 + *n*.

**What the cases showed.** We wrote 21 expected failures for bugs that had none, and played each with and without its trigger.

- Bug 879 is wider than its entry said. A relay that answers "5.7.1 Relaying denied" sends good addresses to the post too, if it has two domains of its own. We had meant that as the control.
- Our first case for bug 1437 held. A corrected list from an old copy of the folder did not withdraw the round in the 15 s that we watched. `propose --replaces` does.
- Our first case for bug 1433 held, since only a node that names a proxy calls its own address.

**The cost.** The README has over a hundred more lines. CI plays each light case, and most of them wait for their few seconds to pass.
