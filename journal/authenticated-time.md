# Authenticated time in place of the older clock

2027-01-08. In force.

**The problem.** Whoever holds the network can forge plain NTP, and so seal a board early or end an embargo ([bug 56](bugs/bug-56-forged-time.md)). Version 3 only advised NTS, and defended itself with an *older clock*:
what the time would be had it not jumped. That could not see time that was false from a machine's start, and it could not tell a jump from a correction, so peers and operators had to vouch for jumps
([bug 145](bugs/bug-145-vouching-for-forged-time.md)). And the advice was checked by reading the daemon's files, which [gave wrong answers](bugs/bug-205-time-called-authenticated.md).

**The decision.** `parmix approve` refuses a real round unless the running daemon is synchronised and every source that it uses is authenticated. The package sets that up. The older clock is deleted.
The price is that false time from an authenticated source, or from root, is now an assumption. Version 3 put off the seal after such a step if a running machine saw it.

**What the daemons really say.** We ran chrony 4.3 and ntpsec 1.2.2 against a local NTS server, in a network namespace and without the right to set the clock.

| we expected | we found | so |
|---|---|---|
| `chronyc tracking` says whether it is synchronised | It still said `Normal` 14 s after its only source was stopped, at four polls a second. It says so with no source but `local`, too | The selected source, `*` in `selectdata`, decides. It had gone to `S` |
| any user can ask | `selectdata` and `authdata` get `501 Not authorised` on the UDP port. The commands that are open there say nothing of authentication | See below |
| one NTS source among the others is enough | With `authselectmode ignore`, chrony selected the plain source beside a dead NTS one | Every selected or combined source must be authenticated. The package sets `authselectmode require`, which disables the pool and DHCP's sources |
| `ntpq` is like that too | Any local user sees `auth ok` and `sys.peer` in `associations` | It is asked directly |

An ntpsec that may not steer the clock stays at `leap=11`, so the test takes that report, with `leap=00` put in. [The review](reviewing-events-and-time.md) saw the synchronised state too.
A daemon that knows the clock to be over 250 ms off is still slewing it, and does not pass.

**Asking chrony without being root.**

| option | verdict |
|---|---|
| give the node chrony's control socket | Whoever breaks into the node could then set the time |
| a timer that writes a report to a file | A file again, which can be stale just when the daemon has died |
| require a chrony that can open those commands to all | Debian 12 has none |
| a socket unit that runs one fixed `chronyc` command, and reads nothing from its caller | Chosen: two small unit files, and a live answer |

**What is real.** A round is a trial if every node's board address and URL are on loopback. Nobody outside the machine can reach it, and its nodes share one clock. That is a fact of the manifest, so it cannot be left on by mistake,
as a flag could. One other address makes it real. The lab approves through the library, on any number of machines, and is not asked. `parmix restore` is not asked either: it resumes a round that was approved.

**A source that the node cannot see,** such as PTP, a receiver or a container's host, is named in `node.toml` as `time_source`. It takes words and not `true`, so that `preflight` can show what was vouched for.
A reference clock counted as safe in 0.3.0. Now it needs that line, since the daemon cannot know whether the clock behind it is.

**Losing the source** raises an alarm within a minute and stops nothing. A crystal drifts by seconds a day at worst, the nodes compare clocks, and an attacker who can block NTS must not be able to stop a vote with it.
For the same reason the service waits only three minutes for the first synchronisation after a boot.

**The upgrade.** The package's `preinst` refuses while the node has an approved round of version 3 that has not ended. It asks the program that it is about to replace, whose `status` knows whether the round is given up.

**Types.** [Bug 29](bugs/bug-29-a-clock-put-back.md) and [bug 155](bugs/bug-155-a-mended-clock-leaves-cause.md) were the time of day used for a duration, and all three of the core's clocks were a `u64`. `Now` now holds a `WallTime`, which can be held
against a deadline and has no subtraction, and two `Duration`s. The closing period and its timers take those types. The ledger, the mixer and the board still count in milliseconds, and get the time of day by `unix_ms()`, which is easy to search for.
Two of those uses are still durations: how long a pooled ballot has waited before it is relayed again, and the age of a block. A step of the clock can mistime a relay or the node's readiness, and nothing else.
