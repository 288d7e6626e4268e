# Bug 127: white space made a right result wrong

2027-01-06. In force. Fixed.

**How it showed.** `parmix verify` called a record wrong whose `result.json` was indented very deeply, and the second verifier called it right. A tester of the clients found it.

**The cause.** The file could be at most 16 times as long as the computed one, which the specification does not say.

**The fix.** The limit is gone. Since [bug 35](bug-35-the-auditors-memory.md) the file is read in pieces, and white space is not kept.

**Test.** `no_amount_of_white_space_makes_a_result_wrong` in `crates/conformance/tests/record.rs`.

**The cost.** None.
