# Bugs 1150, 1220, 1221 and 1250, and two wordings

2027-01-10. In force. All are fixed. Testers found them, and none lost a ballot or changed a count.

| bug | cause | mend | test |
|---|---|---|---|
| 1150: the console's form for a withdrawal listed a draft's elections | It read `round.toml`, and sent a number in that file | The turnout's answer has the titles in force, and the form sends a title. The translation of numbers, where bugs 664 and 1065 were, is deleted | its case |
| 1220: a retired round's unreadable manifest stopped its register | The checkpoint was taken for unsound, and the replay failed at that file | Only a lost or damaged manifest calls for a replay, which can write it again. `/readyz` names an unreadable one | its case, which fails on the build before |
| 1221: a holder read that their own code was revoked, when the giver's was | The servers' reason does not say whom it concerns | A proxy's screen says "This proxy no longer works" | its case, which was not run on the old page |
| 1250: one node went on serving a replaced round | A peer withdrew it between `approve`'s question to the board and its look at the folder | A withdrawn round is declined on either path | **none.** The independent check met the race once, and we found its cause by reading |
| A refused permission was worded as a full disk | Three errors had fixed advice | One function chooses it by the error's kind. One of the three still names no file | a unit test |
| `preflight`'s capacity was for one connection a member | Small rolls and later votes take T + 2 | It says so. The factor is a bound, and not a measurement | the guides' test |

**A wrong guess.** We took the ballot page to have 8 KB to spare, by its plain size. Compressed it had 74 bytes. A title with a sentence of advice in two languages took 132, and a shorter one 83. The title alone takes 65, **which leaves 9.**

**Looked at, and left.** [728](bug-728-a-dead-round-keeps-its-files.md) needs a change to how a register votes, and [644](bug-644-a-reload-dropped-the-code.md) a service worker. Neither is small or safe.

**Open bugs and their tests.** [918](bug-918-small-falsehoods-of-the-pages.md) now has an expected failure for the audit page's title, and none for its four other faults. These have none:

- 911 is a rate under overload, which needs an idle machine and thousands of browsers.
- 913 is mended, and simulated. Only its timing on the slow machine is missing.
- 921 is advice that programs of 0.5.0 give, which no change here can mend.
- 223 needs Safari on an iPhone.
