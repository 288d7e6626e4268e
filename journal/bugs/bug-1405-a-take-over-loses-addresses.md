# Bug 1405: a take-over loses confirmed addresses

2027-01-10. In force. Fixed in part.

**Found** when the store was designed, and shown by a tester: a backup took over and imported the newest list, and a code went to a mailbox that a clerk had replaced.

**Cause.** The change was only on the lost disk. The board keeps one token, which does not say whose row a write changed.

**Fix.** A copy that takes over without some write mails no code and holds no letter until a person has imported a list, and has confirmed that it has the lost changes. A merge with the lost copy lifts that too. Before, it only gave advice.

We looked for a way to name the members within the token's 16 bytes. A running sum of their tags would name one or two, and a day's loss may be dozens. Counters for 22 groups would withhold a twentieth of the roll for each lost amendment. Neither was built.

**Cost.** One import after each such take-over.

**Tests.** `bug_1405_a_backup_that_takes_over…` holds. `bug_1405_a_take_over_loses_no_confirmed_address` is expected to fail.

**Left.** A yes to a list that lacks a clerk's change still sends that code astray, and an import of a single row lifts the hold for all. The cure is that the board keeps a note of each write, which names its member to the desk alone. That changes signed bytes. A late member's row that is only on the lost disk has no cure.
