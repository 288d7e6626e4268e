# Bug 1670: the console took "Against the motion" as the option for

2027-01-10. In force. Fixed.

**Found** by a tester of outcomes, as a lead. An officer lists "Against the motion" first, and ticks that they have checked the order. The motion is then carried by those who oppose it. Release 0.6.0 does the same.

**Cause.** The box turns the order into roles by title. Those are refused if a whole title states another role, as "Against" does. Three more words hid that.

**Fix.** For a refusal, a title is read without a leading number, and without words that only point at the voter or the motion. So "1. No", "I vote against this resolution" and "Contre la résolution" cannot be the option for, in the console or in a file. That reading never gives an option a role.

"Against staying" may rightly carry a motion to merge, so a first word alone decides nothing. Such titles still rest on a person's word.

**Cost.** None: a vote that was proposed with such roles is still read. **Test.** `no_new_vote_gives_an_option_a_role_that_its_title_contradicts`.
