# A review of corrections, desks and exports

2027-01-08. In force.

A second reader tried [the rule of letters or a correction](nothing-between-boards.md), [the board that never begins again](a-board-with-a-change-never-begins-again.md) and [the stubs](marks-with-stubs.md), with the real commands on five nodes.

| what broke | now |
|---|---|
| Two desks gave a late member two votes | [bug 285](bugs/bug-285-two-desks-add-one-member.md) |
| An export dropped a member in the middle of a move, kept one whose move was given up, and was impossible once the board was lost | [bug 286](bugs/bug-286-an-export-drops-a-moved-member.md) |
| After `issuer.secret` was restored, a second member got stub 1. The line said to hand out no paper against a stub that is signed off, so that member had a void code and no paper | A stub is signed off *for a member*. The board takes one mark for each, so that is still one paper |
| With only the federation's folder restored, `--replaces` or an old copy corrected a round that had letters | The round's own folder is asked too, where it was |
| With every journal lost within five minutes of `approve_by`, `invite` waited for approvals and `propose` said that all had approved. Only `status` gave the cure | `invite` gives it |
| In a round of 0.3.0, `paper` failed with "not a submission of the size that this round takes", and `add` wrote notes that 0.3.0 does not know | Changes to such a round are refused, and name the version |
| A revocation that 0.3.0 still owed to a correction was dropped in silence, by a further correction or an export | The first is refused, and the second warns |

**What held.** A paper desk asked again after an abort, on nodes that had retired the round. Look-ups and an export from those nodes were right, and so was an export of a running round of 0.3.0. One issuer alone could not mark a late member.
Two of five nodes that were restored before a round ten minutes away had started did not stop it. In the run of bug 285, with commands and nodes killed, no member had two stubs, or a stub and a ballot, and no revoked member voted.
Twelve mutations of these rules were played, and each was caught.

**Both folders from before the letters.** That stays open, as [bug 300](bugs/bug-300-two-restored-folders.md). It takes both to be put back, the original to be out of reach, the organiser to say yes against the warning, and the bodies to approve again before any ballot or change.
Until five minutes before `approve_by` the first round is then removed: its letters are dead, and members need new ones. Later both rounds run, and the vote can have two results. The simple cure would be to correct no round that has its key.
It was not taken: it misses `invite --unapproved` and nodes that are silent, and makes every slip that is found after the approvals cost an abort.

**Not tried.** Servers that lie to an export, thousands of late members from another desk, nodes whose clocks are five minutes slow, and two real machines: a copy at another path stood in for one.
