# Bug 1413: two desks of one name

2027-01-10. In force. Open.

**Who found it.** A reader of the code and the journal.

**How it shows.** Two desks with the same `--desk` name and stub both hear HAND OUT for one member.

The board cannot tell the two requests apart.

**Cause.** A mark names only the desk's name and the stub.

**Left to try.** A random part for each copy of the desk.

Expected to fail: `bug_1413_*`.
