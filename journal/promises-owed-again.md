# Twenty-one promises that were weakened, and what is owed now

2027-01-10. In force.

**The problem.** A reader held the promises of 0.6.0 against those of 0.5.0, and found 21 that had been weakened, conditioned or dropped. Ten changes came just after a failing run. The sentence "no promise is weakened because a run has broken it" had itself gone when the list was shortened, and our own check of 0.6.0 reported that no promise was weaker. That report was wrong: it compared the release with the middle of its development, and not with 0.5.0.

**The rule** is back at the head of [the list](../docs/promises.md). Each row below ends in one of three ways: the promise is owed again and has its bug, nobody could keep it, or users gained by the change.

| | what had changed | now |
|---|---|---|
| 1 | The rule itself | Back |
| 2 | P84 excused more than three restores | Owed again. Bugs 1406 and 1423 |
| 3 | P6 covered an outage at the members' end only for large groups | Owed again. The longer closing period covers most of it, and the rest is bug 682 |
| 4 | The known issues excused a sender that is unlisted, queues by itself or stands still | P6 never had that exception, and is owed. Bug 1300 is mended, and the rest is bug 1120 |
| 5 | Hidden tabs, pages before the review and pages that cast a proxy were not waited for | Owed by P6. Bug 682 |
| 6 | P22 gained two causes: a listed sender's backlog, and faults in the 30 s before the closing period | **Users gained.** P6 owes those ballots, and without either cause they were lost: 870,000 in one run. A sender that only claims a backlog is no cause, and is bug 1440 |
| 7 | Each missing member holds the seal for a twentieth of the allowance | **Nobody could keep both** this and P6. A member who is cut off and one who pretends to be send the same packets. We lose time, and not ballots. Bug 1421 |
| 8 | "T faulty nodes never hold up the seal for more than a few seconds" was dropped | Owed again, in P17. Bug 1435 |
| 9 | Waiting no longer moves the close, so a ballot first cast during it is not owed a place | **Users gained.** Each extension used to bring a new close and a whole period, in which a further fault or late voter brought another. The close that members were told now stands, and every ballot cast by it is still owed |
| 10 | Marks and withdrawals no longer crossed a change of bodies | Owed again, in P45 and P91. Bug 734 |
| 11 | A change of bodies takes every issuer and eight nodes, where six servers sufficed | **Users gained.** The old board need not run, so the letters outlive a lost one. Eight is what makes two successors impossible beside three liars. After the last `forget` no desk is left that a successor could serve |
| 12 | P47 allowed any copy of a desk, and called an early backup safe for the whole term | **Nobody could keep the first:** addresses are not on the board, so a copy that has missed one would send a code astray (bug 739). The second is bug 1405 |
| 13 | `approve` only warns of a second round of one vote if the old board is silent | Owed by P61, which kept its words. Bug 864 |
| 14 | A node runs every started register of its federation, and not only those with a round that it approved | **Users gained.** A restored node needs no second approval, and a body's silence costs the board no vote. A secret is still used only with approval |
| 15 | P72 let a page on a large roll show its own round unasked | Owed again, and kept: bug 1304 is mended |
| 16 | Bug 58 became a limit, and its test asked only that the warning be true | An open bug again, with a case that asks for the promise |
| 17 | The tests of bugs 731, 799 and 848 asked only that the letters survive | 799 and 848 are open again, with their first cases. **Nobody could keep 731's:** it has two of five nodes away, which is more than T, so that board cannot start. The letters now serve another |
| 18 | A list's footer was refused, and now the user must state a count | Owed by P67. The count catches more than the guesses did, and what it misses is bug 281 |
| 19 | Secrets go once eight nodes hold the record, where six servers sufficed | **Users gained:** with fewer, one liar and a lost disk could take a record for good (bug 800). The price is bug 1425 |
| 20 | P32 allows comments beside the answers, and P64 has exit code 6 | No change in the product: 0.5.0 did both, and its list was wrong |
| 21 | Fifteen sentences went when six guides were shortened | Owed again, as P97 to P102 |

**What we did not do.** We did not mark a promise as "not met" in its own row. The list ends with the gaps, and each names its bug, so a promise's words stay the same while its bugs come and go.
