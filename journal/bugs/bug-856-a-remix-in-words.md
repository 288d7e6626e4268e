# Bug 856: `result` and `verify` did not mention a remix

2027-01-09. In force.

**How it showed.** A tester of the third fixes noticed it. The JSON, the report and `status` named a remix, and the text for a terminal did not, though it names extensions and blame.

**Fix.** That text has a line for each remix, with the report's name for the track and the servers that consented.

**Test.** `result_and_verify_tell_of_a_remix`, which fails without the fix.
