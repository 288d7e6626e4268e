# Bug 1403: a ballot under a code that was just issued

2027-01-10. In force. Open.

**Who found it.** A reader of the code and the journal.

**How it shows.** A ballot under a just-issued code may not hold up the seal at a server that lags.

It would be lost only if every other server were unwell too. This was found by reading, and has not been seen.

**Cause.** A server that lacks the change cannot tell that the ballot is authentic.

**Left to try.** A later reading found that `lacks_changes` already withholds the word. Nobody has played it.

**No test shows it.** It has not been reproduced.
