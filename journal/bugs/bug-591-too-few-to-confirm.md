# Bug 591: under `strict_secrecy` a vote could neither decrypt nor abort

2027-01-09. In force, but for its rule at the opening, which [bug 778](bug-778-a-strict-vote-that-never-opened.md) took out. [Bug 690](bug-690-a-restored-server-confirms.md)'s fix mends this bug too. Fixed in part.

**How it showed.** A tester of a round's life called a vote while a server was down. With every node back, it stayed at "decrypting", and it was too late to abort.

**Cause.** A call needed M − T prekeys, and decryption needs more than (M + T) / 2 confirmations: six against seven, of nine. A reader of the code saw the same gap in approvals. Six start a round, a server that has not approved does no work, and it still posts prekeys.

**Fix.** A round's workers are the servers that have a key of their own in it, and whose approval is on the board. Voters allow no opening with too few of them to confirm, and no call either. So such a round takes no ballot, and aborts at its cutoff if they never come.
`status` names the servers that it waits for, `propose` gives the right number, and `chair call` says why it refuses.

The rule sits at the opening because the sixth approval starts a round on replay too. Moving that would change stored boards.

**Tests.** `a_strict_call_needs_seven_servers_that_each_have_a_prekey_and_have_approved`, `a_strict_round_opens_only_once_seven_servers_have_approved_it` and `a_strict_round_that_too_few_approve_aborts_by_itself`.

**Cost.** With `strict_secrecy`, three servers that are down from before the approval now delay the opening, and not only the result.

**What is left.** Three workers that later lie, or stay away, still withhold the result. That is the stated price of `strict_secrecy`. A vote that is stuck already stays so.

**A body that relents.** A tester of 778's fix had T bodies remove a strict first vote and its register. `approve` then refused them, so the vote never ended. Given the register's id, it now takes the removal back, waits up to 30 s for the files, and asks as usual. Given the round's id, it names that command, and so does `status`. No rule at the opening came back.
Taking the removal back was not enough. A body that had approved the round before it removed it had "called off" all that it had approved there, so the node stopped the register again at the next tidying. An approval by the register's own id now leaves the mark `named`, which outweighs earlier removals and goes with the next.
`tests/cases/operators/bug_591_a_body_that_declined_…` and `a_body_that_has_removed_a_round_and_its_register_can_run_the_board_again` show these.

**Still open on 2027-01-10.** With `strict_secrecy`, three servers that stay away withhold the result for good. No fix is possible. Expected to fail: `bug_591_*`.
