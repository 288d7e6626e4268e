# Bug 377: a chair's vote on healthy nodes would not close

2027-01-08. In force. Fixed before any release.

**How it showed.** A test of the meeting's guide waited for minutes. Its round had one ballot, and extended itself eight times: "too few servers were well in the closing period".
The host's load was above 200, and we nearly blamed that. But each consent came exactly two seconds after its cutoff, and had its majority milliseconds later. We then suspected the chair's polling, and it happened without that too.
A log of the readings showed 5.8 s of silence at each close. That was the age of the register when the round began.

**Cause.** A round's steady clock counts from that round's start. The register passed its own, older one to every round with each block. A round keeps the latest time that it has seen, so its view of its peers
jumped ahead at each block and stood still in between. The block at the close then showed every peer as silent. By the code, a server that lost its quorum between blocks would also not have noticed.
The simulation gives a register and its rounds one clock, and a register's first round begins with it, so neither showed this.

**Fix.** `RegisterCore::finalize` asks for each round's own clocks. One clock for all would also do, but a round's timeouts take zero for its start.
`a_meeting_after_a_vote_needs_no_new_letters_and_keeps_its_changes` is the test that hung.
