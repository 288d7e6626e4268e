# Bug 682: an outage between members and servers lost timely ballots

2027-01-10. In force. Fixed in part.

**The present fix.** [Presence](../waiting-for-members.md) covers groups. [A longer closing period](../a-longer-closing-period.md) covers everyone who is away for under half of it, however few: two and a half minutes in a vote of an hour or more.
That also mends most of what readers of the known issues had listed beside it: members who return after the wait (1401), a ballot under a code that a lagging server does not know yet (1403), and a tab that is frozen for a while (275).
A holder of proxies now has a presence (1402), and nginx gives a silent member 30 s, as the page does (809).

**Tests.** `the_default_closing_period_…` in `crates/office/src/plan/times.rs`, and `timed/bug_682_lone_members_…` with a real page and `parmix submit`.

**What is left.** A few members alone who stay away for longer still lose their ballots. In a chair's vote that is after 7.5 s. No server can tell them from abstainers.

## The first fixes, which presence replaced

**How it showed.** A tester of the main job dropped members' packets from 3 s before the close until 2 s after the cutoff. The nodes reached each other and sealed on time. 88 of 300 timely ballots were refused.

**Cause.** A server gave its word that members could reach it, with no evidence either way.

**Fix.** The port keeps a sample of members' connections, has the kernel probe them, and reads when each was last heard (`net/roll_call.rs`). If most fall silent at once, it is busy, and gives no word. [The specification](../../docs/spec-closing.md) had the rule.
The case now counts all 300, with a cutoff that is 40 s later.

**Designs that we dropped, on paper.**

- *No requests after many.* That is also a hall in which everybody has voted, so healthy votes would be extended.
- *Members who looked and have not voted.* Abstainers look the same.
- *Letting the probes time out, and counting the errors.* It needs no `unsafe`, but it cuts off a member on a slow link.
- *More silent connections than live ones.* Dead ones stay for minutes and live ones for seconds, so phones that leave one by one would add up to an outage. Hence "at once".

**What went wrong first.** Every connection got a second descriptor while the sample had room, so a tester of the fix stopped the board with 8,464 idle ones. At most 128 have one now. We also kept look-ups' connections open for the sample, which changed how many a page makes. Only those that a page asks to keep are sampled now.

**Tests.** Those in `roll_call.rs`, and `tests/cases/closing/bug_682_…` on real nodes.

**Cost.** Up to 64 members of each server get a packet a second while their connection lasts. The cutoff has one more cause to move than P22 lists. In a quiet vote a stranger can feign an outage with three connections to each server, where an extension took a flood. One more `unsafe` call.

**The second fix.** A server forgot the outage after two minutes, or at a restart. A tester lost 88 and 177 of 300 by the first, and we 86 by the second. It now remembers it until members get through, and marks it on disk (`net/missed.rs`). Both cases now count all 300. The cost is [bug 789](bug-789-three-silent-phones.md).

**What was left then.**

- *Few members.* A member whose packets never arrive gives a server what an abstainer gives it, and one silent phone what a flat battery does. A rule that waited for those would extend nearly every vote. `bug_682_a_lone_ballot_…` shows it.
- *A quorum that is cut off from the members and from three servers.* It sees three dead servers, which must not move the cutoff. `known_issue_682` shows it in the simulation, which has no roll call.
- *A proxy.* We tried nginx on the same machine. As shipped, its sockets show nothing in an outage. With `so_keepalive=1:1:127`, `/proc/net/tcp` counts their unanswered probes. But nginx then probes every connection: 4,000 cost 6,900 packets a second, and each reading took 31 to 61 ms. So a fix is possible there, and is not built.
