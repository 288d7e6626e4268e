# Bug 1341: a delegate whom two issuers had moved was left out of the electorate

2027-01-10. In force. Fixed.

**Found** by a tester of the organiser's commands. Both issuers moved a member, and a later vote listed her. She was told that she was not listed, and a motion that should have been lost 2 to 2 was carried 2 to 1.

**Cause.** A move gives a member another slot. `propose` turned ids into slots by the desk's own copy of the changes, and asked no node. The second issuer acts last, so that copy always lacked its half.

**Fix.** `propose` reads the lists once, from the board's changes, and hands them to all that builds or compares the manifest. The desk's copy adds only what an earlier register took and this one has yet to. A register that is being founded, or has not started, has the list that it inherits. If too few nodes answer, nothing is sent.
A listed member whom only one issuer has moved is refused by name: the other's move would take them out a moment later.

**Options.** The tester proposed to have the desk catch up, and to refuse in a stale copy. But catching up writes to the desk's store and to the board, and a proposal needs neither. Slots follow from the map and the board alone, so a stale copy now gives the right answer too.

**Cost.** A proposal with an electorate or proxies fetches all changes to the roll, and needs the nodes even to be sent again. The console's preview still goes by the desk's copy, and binds nothing.

**Tests.** `bug_1341_a_member_whom_both_issuers_have_moved_is_in_a_later_electorate` and `bug_1341_a_half_moved_member_is_named_before_a_proposal`.

**Left.** As documented, a member who is moved after the proposal is left out until it is corrected.
