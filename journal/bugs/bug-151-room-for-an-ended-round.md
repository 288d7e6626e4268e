# Bug 151: `preflight` kept room for a full turnout in a round that had ended

2027-01-06. In force. Fixed.

**How it showed.** A tester of the commands suspected it. Until an ended round was retired, `preflight` could fail a disk that had room for the next one.

**Cause.** A node may still be copying an ended round's record, and that was sized by the roll.

**Fix.** It is sized by the number of inputs that T+1 servers give. Without their word it is sized as before.

**Test.** `preflight_keeps_no_room_for_members_who_did_not_vote_in_a_round_that_has_ended` fails without the fix.

**Cost.** `preflight` asks the servers for the status of each ended round.
