# Reviewing the retiring of keys, the upgrade and authenticated time

2027-01-08. In force.

A check of [events in place of clocks](events-in-place-of-clocks.md) and [authenticated time](authenticated-time.md) by someone who wrote neither. Unless it says otherwise, each trial had four servers and a witness as real processes.

**What broke.** A secret went after a fork, and a wrong date expired a key that a proposal had taken ([bug 295](bugs/bug-295-secrets-that-the-board-did-not-decide.md)).
And a proposal that nobody approved kept its secret with no alarm: thirty days on, the node was ready and its metrics said nothing, since only a running round had any. Version 3 removed it after a week.
`parmix_secret_overdue` now covers the rounds that do not run.

**What held.**

| trial | outcome |
|---|---|
| the secret's bytes, looked for in every file and in the process's writable memory | once in memory before retiring, and nowhere after; the node's backup went too. Keys derived from it were not looked for |
| a server that is down until all the others have removed the round and restarted | destroys its secret on their news |
| a backup restored on an empty disk then, or on a retired node | destroyed again; refused |
| the folder as a kill leaves it: marked, the secret zeroed, the secret gone but not its backup | finished at the next start. The first also with no peer running. A real kill came too late to land inside |
| three of nine servers say falsely that they hold the record, and a blob is lost after the result | one remix, and the record verifies, with and without mirrors |
| 0.3.0's folders and backups under the new program | the finished record is the same, byte for byte. The running round took a ballot and ended with the right count, and both programs verify it. A waiting proposal is refused, with the way out. A new round runs and retires itself |
| chrony 4.3: NTS, plain, only `local`, source stopped, daemon paused or stopped | only the first is approved. A paused daemon costs about 30 s. An unprivileged user needs the socket, which we played with the unit's capabilities |
| ntpsec 1.2.2: NTS, plain, no source, stopped | only the first is approved, as any user. It synchronises without the right to set the clock if `adjtimex` is stubbed |
| the eight mutations of the change, and two new ones | each is caught. Seven were applied together, and told apart by the tests that failed |

**A wrong guess.** Some rehearsals seemed to stall for most of a minute after the close. They were waiting for their turn to start a cluster.
The rehearsals also build `parmix` from the tree as they start, so one run, made while mutations were applied, was thrown away.

**Not tried.** The units have still never run under systemd: `systemd-analyze verify` has no complaint about their settings, and `make check-dist` lacked its tools. Honest servers of the simulator do not post `Archived`, since they have no mirror. Its liars do.
No test has a server lose a blob between verifying the record and saying so.

**What stays.** No date clears away a proposal that a node could still join. A node with 64 abandoned ones takes no more until its operator removes some, and a witness, which has no secret, gets no alarm first.
