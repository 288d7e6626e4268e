# Bug 708: a change of bodies that was called off still passed the roll on

2027-01-09. In force.

A tester of the operator's tools found it.

**How it showed.** The old board lacked its quorum. Each body stopped its node, removed the successor's vote, and went back to the old federation. When the board ran again, it passed the roll to the successor that nobody ran.

**Cause.** A server's agreement was posted while the successor was merely not removed. Only a running node took back the successor's approval, and never for a series.

**Fix.** The agreement is posted only while the successor is approved. `retire` itself takes that approval back, and deletes the agreement, once all that was approved on the successor is called off. Series count like rounds.

**Test.** `an_agreement_to_pass_the_roll_on_lapses_as_soon_as_the_successors_vote_is_called_off`.

**Cost.** None known. An agreement that a peer has already heard is signed, and that peer can still post it.
