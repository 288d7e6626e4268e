# What testers found in the third fixes' code, and in the last fixes

2027-01-09. In force.

**The finds have not dried up.** Each pass of new testers found about as many as the one before, and every batch of fixes bred more.

| code | bugs that new testers found | faults that testers then found in the fixes |
|---|---|---|
| [0.4.0](testing-the-first-fixes.md) | 34 | some in every batch |
| [after the first fixes](testing-the-second-fixes.md) | 29 | 21 |
| [after the second](testing-the-third-fixes.md) | 25 | 13 |
| after the third, `eb006f7a` | 24 | 13 |

**On `eb006f7a`,** four testers made 26 finds, with two pairs alike: 864 to 887, of which 868 is 854. The worst were a second result (864), a second vote (865), ballots lost to a pause in an outage (875), and a member left with no code (872).
The tester of the core recorded 123 rounds with 48,321 receipts. None was lost, and no tally was wrong. The host was too busy to judge times.

**On the last fixes,** four more testers found 13 faults, nine of them regressions. Eleven are repaired, and bugs 891 and 892 are the others. Three rules each took three or more tries:

- **Whom a mail server's 530 blames** ([879](bugs/bug-879-a-server-that-asks-for-a-login.md)). Each try was right for the server in front of us.
- **Whether a vote was held before a change of bodies** ([864](bugs/bug-864-a-backup-held-a-vote-again.md)). The office pieces that together from old boards, since a handover does not carry it.
- **When a restored node is ready during a change of bodies** (867, 881, 889, 890, [891](bugs/bug-891-a-vote-far-ahead.md)). A node stores no order of its federations.

The last two need a change of format to end. No independent tester has tried the last repair of 879, which is the cure that its finder proposed.

**Changed tests** were read by testers who had not written them, and found as strict. One assertion of `successors.rs` went with the needless refusal that it pinned. An earlier change had given `desk_list.rs` an easier list, which is back as the expected failure of 883.

**An unsteady test.** `a_node_that_wakes_on_a_quiet_board_…` failed once, 3 s into a run that is meant to pause a node for 6 s. It had read its first time from a node that had not yet set its clock an hour forward, so that jump ended the wait. It now waits for the jump first, and a reader found it as strict.
A case of bug 652 once printed the console's reminders before they were drawn, and broke there. The rig had waited for any heading, and the page has one from the start. It now waits for a screen's own, which also steadies the other cases that read a screen at once.
On the overloaded host, `generator.test.ts` once saw Chromium call one server more than the lab's browser did. It then passed four times, and we did not trace it.

## The cost

`parmix-lab demo --submissions 200000`, in turn on an otherwise idle 32-core AMD EPYC. Other tenants withheld 199 and 113 s of CPU from the first pair, and under 45 s from each of the others.

| | 0.4.0, `4c7c8802` | `ed3565e9` |
|---|---|---|
| from the cutoff until verified | 56.7, 48.7, 49.4 s | 52.7, 48.8, 49.9 s |
| receipts at p99 | 207, 178, 179 ms | 187, 181, 183 ms |
| the slowest receipt | 498, 395, 353 ms | 501, 486, 308 ms |
| the largest server | 726, 709, 705 MiB | 693, 695, 703 MiB |
| CPU in all | 2,554, 2,386, 2,380 s | 2,508, 2,376, 2,389 s |

Three runs show no cost, and cannot rule out a small one. The demo has no browsers, so it does not show what the fixes of the members' port cost under many connections.

## Leads

That could give a second vote or a second result:

- A later namesake's slot can be reissued while the earlier one is revoked. Adding the earlier one again would then give two votes.
- `add --list` at another desk may file a row for a slot that is there already, and so vouch for it.
- `propose` does not warn of a silent board in the middle of a line, if another board lists the vote.
- The console's editor numbers all questions in one run, and `totals.toml` only the common ones. The guide now says so.

Others:

- One liar's 255 MiB of unsigned changes took a node to 857 MiB. Several at once would probably pass 1 GiB.
- Commands panic, and give no plain error, when no thread can start.
- A node that was restored from an old round's backup after a change of bodies could once not `join`. A liar that alone holds an old register may keep a restored node unready.
- After a rerun with other bodies is corrected or aborted again, an unrelated proposal is wrongly told to give `--replaces`.
- `/readyz` once said "Waiting will not help" when it did. An approved round of 0.3.0 that never opened stays "ready".
- The console's outcome of a mailing does not count the later namesakes that it leaves out.
