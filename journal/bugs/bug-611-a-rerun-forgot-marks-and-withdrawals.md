# Bug 611: a vote that was held again forgot marks and withdrawals

2027-01-09. In force. Since [version 5](../changing-bodies-in-the-office.md), no vote crosses registers.

**Found** by a tester of the operator's tools. After an abort and a change of bodies, a member who held a paper voted online. A correction that swapped two elections' titles brought back a candidate who had withdrawn.

## A change of bodies

**Cause.** A handover had the roll's changes and nothing else, and a round could follow only one of its own register.

**Fix.** The handover and its digest now hold every vote that has a mark or a shortlist. `propose` has the rerun follow the folder's old round, with a new subject that does not wait for that round to be listed. From there the rules for any correction apply.

We first meant to carry only aborted votes. A sealed round can still abort after the handover, so it must be carried too. Its retirement would then have changed the digest while the bodies were agreeing to it. So a retired vote's marks now stay until the next opening, which changes the digest anyway.

**A tester of the fix** corrected the change of bodies, and then had to propose it again. The third proposal followed the first, which no board had listed, and so inherited nothing. It now follows what the first one followed.

**A lost board** cannot hand anything over. Its vote needs a new register and new letters, and `propose` has the organiser confirm that no earlier paper is counted. A reader saw that a silent board suppressed this very question. Silence now counts as "may have papers".

## Titles and constituencies

**Cause.** An election was known by its title and its constituency's number. Two titles can be swapped. A corrected list that adds or drops a constituency shifts the numbers, which refused true corrections and passed false ones.

**Fix.** A shortlist also binds an election that has taken over its description or all its candidates, and a constituency is known by its name. Which proposals are void cannot change, since stored boards rest on it. So `propose` applies the wider rule, and voters refuse the approvals.

Holding every election to its old names would be simpler. It would also forbid mending a name in an election from which nobody has withdrawn, which the guide allows.

**Tests.** `marks_and_withdrawals_bind_a_rerun_two_handovers_later`, `a_handover_that_drops_the_marks_gets_no_vote_but_a_stored_one_replays`, `no_correction_is_approved_that_gives_the_candidates_election_anothers_title`,
`a_shortlist_stays_with_its_constituency_when_the_numbers_shift`, and the tester's three cases.

**Cost.** Two [formats](../which-formats-changed.md) grew. A mark takes 33 bytes in a succession. A handover that 0.4.0 completed carried nothing, and cannot be mended afterwards. `propose` knows one by its digest, and asks its question about papers.
An organiser who swaps the titles, rewrites the descriptions and respells the candidate has put a new name into another election, and only the bodies' reading can catch that.
