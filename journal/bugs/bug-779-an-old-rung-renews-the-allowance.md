# Bug 779: liars could renew the allowance with a rung of an earlier ladder

2027-01-09. In force.

**How it showed.** The author of [bug 192's fix](bug-192-an-extension-by-hand-ends-the-allowance.md) noted it as a cost. Honest servers sign a rung that gets no majority, and operators then extend by hand. Liars complete the old rung later, and it passes for an extension by hand.

**Cause and fix.** Only the latest ladder's rungs counted as automatic. Now those of every ladder that the board has had do. No verifier reads the ladder, so no format changes.

**Test.** `liars_that_complete_a_rung_of_an_earlier_ladder_do_not_renew_the_allowance`.

**Cost.** Operators who sign an old rung's very millisecond do not renew the allowance.
