# Bug 187: white space hid the servers' false result from the audit page

2027-01-07. In force. Fixed.

**How it showed.** A tester of [bug 176's fix](bug-176-a-result-that-breaks-off.md) had more than T servers add white space to a false result, to twenty times its length. The page showed the true count,
but did not say that the servers announce another. `verify --follow` did.

**The cause.** The page dropped an answer that was too long, as if that server had been silent.

**The fix.** Such an answer now counts as a false result.

**Tests.** `white_space_hides_no_false_result` and "a result that is too long is not taken for silence" fail without the fix.

**The cost.** The page also objects if more than T servers pad the right result that much, which no honest one does.
