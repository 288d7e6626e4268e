# Bug 682: an outage between members and servers lost timely ballots

2027-01-09. In force. The bug is fixed in part.

**How it showed.** A tester of the main job dropped members' packets from 3 s before the close until 2 s after the cutoff. The nodes reached each other and sealed on time. 88 of 300 timely ballots were refused.

**Cause.** A server gave its word that members could reach it, with no evidence either way.

**Fix.** The port keeps a sample of members' connections, has the kernel probe them, and reads when each was last heard (`net/roll_call.rs`). If most fall silent at once, it is busy, and gives no word. [The specification](../docs/spec-closing.md#members-who-fall-silent) has the rule.
The case now counts all 300, with a cutoff that is 40 s later.

**Designs that we dropped, on paper.**

- *No requests after many.* That is also a hall in which everybody has voted, so healthy votes would be extended.
- *Members who looked and have not voted.* Abstainers look the same.
- *Letting the probes time out, and counting the errors.* It needs no `unsafe`, but it cuts off a member on a slow link.
- *More silent connections than live ones.* Dead ones stay for minutes and live ones for seconds, so phones that leave one by one would add up to an outage. Hence "at once".

**What went wrong first.** Every connection got a second descriptor while the sample had room, so a tester of the fix stopped the board with 8,464 idle ones. At most 128 have one now. We also kept look-ups' connections open for the sample, which changed how many a page makes. Only those that a page asks to keep are sampled now.

**Tests.** Those in `roll_call.rs`, and `mended/bug_682_…` on real nodes.

**Cost.** Up to 64 members of each server get a packet a second while their connection lasts. The cutoff has one more cause to move than P22 lists. In a quiet vote a stranger can feign an outage with three connections to each server, where an extension took a flood. One more `unsafe` call.

**What is left.** Servers behind a proxy, fewer than three connections, a minority that is cut off, and an outage of over two minutes, in which a tester of the fix lost 88 and 177 of 300. Two cases `bug_682_…` show it. Not tried: reading a local proxy's sockets through `sock_diag`.
