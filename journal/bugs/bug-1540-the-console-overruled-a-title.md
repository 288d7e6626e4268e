# Bug 1540: the console let "Against" count as for

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of bug 920. A chair typed the options Against and For, in that order, and ticked "I have checked". Three voted Against and one For, and the projector said "Carried". Release 0.6.0 refused that call.

**Cause.** That fix made the console send roles by title, which it makes from the options' order. Roles by title could overrule what a title states, since only a person was thought to write them.

**Fix.** In a new proposal or call, no role may contradict a whole title, however it is given. A flag for roles that the console made would have kept the overruling for files, but a ballot on which "Reject" counts as for misleads members too.

**Cost.** A motion that a bare "Reject" carries needs a fuller title, such as "Reject the offer".

**Tests.** `bug_1540_the_console_refuses_a_motion_whose_against_counts_as_for` and `no_new_vote_gives_an_option_a_role_that_its_title_contradicts`.
