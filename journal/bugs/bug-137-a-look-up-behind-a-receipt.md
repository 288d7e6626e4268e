# Bug 137: an issuer's command went by a look-up from before its last change

2027-01-06. Replaced by [a desk with no memory](../a-desk-with-no-memory.md).

**How it showed.** `a_revocation_outlasts_the_loss_of_every_journal_before_the_opening` failed once in CI: `look-up` put a revocation back, and then said "has not voted".
The same fault was worse elsewhere. After `add`, `revoke` and `add` of one member, the second `add` confirmed the revoked slot again, and gave its void code as a new one.

**Cause.** A receipt comes from the first server to see its block final. A look-up takes the first T+1 answers that agree, and those servers may be a block behind.
T liars and one slow honest server can do that at will.

With five honest nodes on crowded cores, 12 of 200 look-ups straight after a receipt lacked its change. In 2 of 200, a look-up lacked it although the one before had shown it.
The failed run fits: it took the three seconds that come before a change is sent again, and each node had begun its board anew.

**The wrong turn.** The first repair waited until one look-up showed the change. The command's next look-up could hear other servers, and it gave up after 5 s in silence.

**Fix.** Each look-up of an issuer is held against the changes that were confirmed to its folder for that slot (`look_up` in `cli/issuer/restore.rs`). If it lacks one, that is sent again, which tells a lag from a loss.
Answers then count only if they show it. If T+1 servers give none in time, the member is UNCERTAIN.

**Its limit.** A folder cannot know of a ballot, of the other issuer's change or of an abort in the last moment. A look-up may then be that moment old. The board refuses a change that relies on such a ballot's or change's absence.

**Tests.** `cli/tests/guides/lagging.rs` holds two of four servers at an old answer, and slows the others. `a_look_up_shows_a_revocation_that_has_just_been_put_back` and
`no_command_goes_by_what_was_before_a_change_that_was_confirmed` both fail with the first repair.

**Cost.** Two more requests when a look-up is behind, and a second copy of the confirmed changes in the command's memory.
