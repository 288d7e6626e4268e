# Bug 1424: proxies that nobody gave

2027-01-10. In force. Open.

**Who found it.** A reader of the code and the journal.

**How it shows.** The organiser can list proxies that nobody gave.

Only the member's own page can show that one is false. A card vote also has ten places for late members by default, each with full weight.

**Cause.** A proxy is a row of the manifest, and bears no signature of its member.

**Left to try.** Signed proxies, and a lower default.

Expected to fail: `bug_1424_*`.
