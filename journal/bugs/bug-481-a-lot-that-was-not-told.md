# Bug 481: the lot chose a winner, and the result said that no lot was needed

2027-01-08. In force.

**How it showed.** We counted 17,999 random Scottish elections twice, the second time with the lot reversed. In 21 the winners differed although `tied` was false. The winners were right by the rules.

**Cause.** The lot also orders two equal surpluses. The first can elect somebody whom the second then passes by. Only the count sheet showed that draw, since `tied` looked only at exclusions.

**Fix.** `tied` covers both, and the report says which kind of tie it was. The pages' sentence no longer says "for last place".

**Test.** `a_lot_between_equal_surpluses_is_told_since_it_can_change_a_winner`.
