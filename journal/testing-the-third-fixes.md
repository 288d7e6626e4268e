# What testers found in the second fixes' code, and in the third fixes

2027-01-09. In force.

**On a444eeba,** three testers reported 20 finds, of which two were alike. A fourth tried the late repairs that nobody had tried, and found six, two of them second votes. One of the six came from a repair.

The tester of the core recorded 95 rounds on nine servers, with 51,288 receipts and 1,675 faults. No receipt was lost, and no result was wrong. The host was overloaded throughout, partly by our own run of the mutations.

| the outside check | passed at once | failed, and passed one replay with less load |
|---|---|---|
| `within` | 26 of 28 | P8 |
| `beyond` | 19 of 20 | P8 |
| `register` | 5 of 10 | P8, P17; and P64, since the harness lacked `--manifest` |
| `pending-removed`, seed 876043 | no | the same three |

A replay does not show the cause, so P8 and P17 need an idle host. That check needs libfaketime, `--round` or `--manifest` for the desk, `--unusual-id`, and the change with action 6.

**On the third fixes,** three more testers found 13 faults, seven of them regressions. The worst:

- The page's fix of 721 passed its simulation, and lost a ballot in a real Chromium. It is undone.
- The fix of 818 let a restored node be ready without its record, so restores in turn lost the last copies.
- The fixes of 722 and 840 still allowed second votes, after a repeated command and when servers were silent.

Of the twelve others than 721, eleven are repaired, and bug 768 has the last. **No independent tester has tried those repairs, nor the fixes of 682, 826, 827, 849 to 851 and the servers' half of 721.** They only read 809, 812, 814, 834, 835, 839 and 845.

**A reader** compared 75 changed files of tests with their old forms, and found eight weaker. Five are put right, though the timed case of 27 has not run since. These are left:

- Bug 55 is open again. Its case had been filed as mended, and fails. It is now an expected failure with a ceiling on the loss.
- One starved process of the lab's browsers makes a run void, where a ballot that another process lost should make it broken. Tests fail either way. It is now [mended](bugs/bug-861-pooled-starvation.md).
- An idle page makes 19 requests in its first minute, where 16 were allowed. That is the cost of 743's fix.

After that reading, two tests of the guides gave their later votes titles of their own, since `propose` now refuses the old ones (594, 840).

Another reader found three older tests looser than in 0.3.0. Two have their assertions back. No test yet takes eleven real nodes that were all restored to a result, and bug 848 has the window that was given up.

**Mutations.** About 155 of 353 ran on the code before these fixes. All were caught but the two about takeovers, which [now are](mutations-of-0-4-0.md). They took an hour at the lowest priority, so a whole run needs most of a machine.

**The cost.** 200,000 ballots, three runs each in turn on 32 cores, d6e93643 against 4c7c8802: verified 46.4-50.2 s after the cutoff against 49.1-51.1; p99 178-184 ms against 178-191; 700-703 MiB against 692-709.

## Leads

That could give a second vote or lose a ballot:

- A door holds back up to 512 callers, and a short backlog has room for 128 (now [859](bugs/bug-859-a-full-short-backlog.md)). With TLS, an eviction after 10 s of silence that follows the handshake goes unnoticed (now [860](bugs/bug-860-evicted-after-the-handshake.md)).

Others:

- A liar might offer a used one-time key after a change of bodies, so that proposals are refused. `/readyz` seems to ignore an approved successor that awaits its succession.
- Answering no to `approve` for a register still undoes its removal. `retire --remove` once failed with "Directory not empty".
- A member who is revoked at the close and added again is looked up as "did not vote". A run showed no bug: that is true, and any member who is added after the close gets it. One who voted before the revocation still "has voted".
- `result` and `verify` seemed not to mention a remix. The verifier of 0.4.0 calls a record with a return WRONG.
- Under heavy load, a node in `attacks.test.ts` once refused connections. Nobody traced it.
