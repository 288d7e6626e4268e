# Bug 591: under `strict_secrecy` a vote could neither decrypt nor abort

2027-01-09. In force, but for its rule at the opening, which [bug 778](bug-778-a-strict-vote-that-never-opened.md) took out. [Bug 690](bug-690-a-restored-server-confirms.md)'s fix mends this bug too.

**How it showed.** A tester of a round's life called a vote while a server was down. With every node back, it stayed at "decrypting", and it was too late to abort.

**Cause.** A call needed M − T prekeys, and decryption needs more than (M + T) / 2 confirmations: six against seven, of nine. A reader of the code saw the same gap in approvals. Six start a round, a server that has not approved does no work, and it still posts prekeys.

**Fix.** A round's workers are the servers that have a key of their own in it, and whose approval is on the board. Voters allow no opening with too few of them to confirm, and no call either. So such a round takes no ballot, and aborts at its cutoff if they never come.
`status` names the servers that it waits for, `propose` gives the right number, and `chair call` says why it refuses.

The rule sits at the opening because the sixth approval starts a round on replay too. Moving that would change stored boards.

**Tests.** `a_strict_call_needs_seven_servers_that_each_have_a_prekey_and_have_approved`, `a_strict_round_opens_only_once_seven_servers_have_approved_it` and `a_strict_round_that_too_few_approve_aborts_by_itself`.

**Cost.** With `strict_secrecy`, three servers that are down from before the approval now delay the opening, and not only the result.

**What is left.** Three workers that later lie, or stay away, still withhold the result. That is the stated price of `strict_secrecy`. A vote that is stuck already stays so.
