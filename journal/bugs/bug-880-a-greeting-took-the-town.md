# Bug 880: a greeting took the town out of every address

2027-01-09. In force.

A tester of the clients added "member in {{ letter.town }}" and a condition on `letter.country` to `letter.html`. Every printed address then lacked its town and country, with no warning. 0.4.0 has it too.

**The cause.** A line that the template prints by itself is left out of `letter.address`, so that it does not stand twice. The search for such a use took in the whole template, with its conditions and comments.

**The fix.** Only an expression inside `<address>` counts.

**The cost.** A template that prints the town beside the address in some other element now has it twice. Such a letter still arrives, and `address_columns` ends the repetition.

**The test** is `a_line_leaves_the_address_only_if_the_template_prints_it_there`, which fails without the fix.
