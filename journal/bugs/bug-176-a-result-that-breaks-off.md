# Bug 176: the audit page called a right count wrong when a download broke off

2027-01-07. In force. Fixed.

**How it showed.** A tester of the clients closed Firefox's connections once while it read the result from nine honest servers. The page said "The count fails the check", in 3 runs of 3.
A tester of [bug 140's fix](bug-140-an-audit-starts-each-file-again.md) found the same, and that T liars need only one such cut.

**The cause** was our own last change to that fix. Firefox reports no error for an answer that is cut short, so the page compares its length with the announced one. A browser test failed with that rule, and we
exempted the result from it. But the test was at fault: its false result came with the true one's length. And beneath that, any text that could not be parsed counted as a server's false word.

**The fix.** The exemption is gone. And a served result that ends before its JSON does is no server's word, on the audit page and in `verify --follow` and `finish`. That also covers a proxy that announces no length.
A `result.json` in a saved record must still be whole.

**Tests.** `a_right_result_that_breaks_off_anywhere_is_not_called_false` and "a result that ends with no error, short of its length, is no server's word" fail without the fix.
The browser test now serves its false result with true headers, and asserts what it did. The second tester had checked that change.

A tester of this fix hid a whole false result behind it, with a bracket in a string among the rankings, which kept that list open to the end. A string there is now an error.
`a_whole_text_cannot_pass_for_one_that_broke_off` fails without that. The first tester's case passed 12 times of 12.

**The cost.** Servers that cut a false result short are not reported for it, just as if they were silent. No reader can parse such a result.
