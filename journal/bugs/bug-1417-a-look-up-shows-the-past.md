# Bug 1417: a look-up can show the desk the past

2027-01-10. In force. Open.

**Found** by reading, and [noted as a loose end](../loose-ends-of-0-6-0.md). It now has a case. A member has a receipt. Of four servers, one is behind and one lies, and both answer sooner than the others. The desk is told "has not voted".

**Cause.** A look-up believes the first T + 1 servers that say that a slot is unused. One of those is honest, but nothing says how old its word is.

No second vote follows: the board refuses a reissue or a mark for a slot that has a ballot. But a clerk who takes votes in the room by a look-up could count that member twice.

**No fix was tried.** The first to try is to wait for M − T answers where a wrong "no" matters, as the list of changes does. A receipt is its own proof, so one answer that has it is enough. That costs a look-up the time of the slower servers.

**Test.** `bug_1417_a_look_up_does_not_show_the_desk_the_past` is expected to fail.
