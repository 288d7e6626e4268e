# Bug 138: a thousand light readers kept newcomers from the public page

2027-01-06. In force. Fixed.

**How it showed.** A thousand addresses that share the pages' rate keep the line for it full, and every newcomer is turned away. A tester of the fix of
[bug 51](bug-51-strangers-hide-the-record.md) suspected it, and a test confirmed it.

**The cause.** Half of the line is kept from heavy readers, but a reader was heavy only above a thousandth of the rate. A thousand addresses could take all of it and stay light.

**The fix.** A reader is heavy above a four-thousandth, which is a kilobyte a second by default. Such a flood is heavy after a minute and a half.

**Test.** `a_thousand_addresses_that_share_the_rate_leave_room_for_newcomers` in `server/src/http/crowd.rs` fails without the fix.

**The cost, and the limit.** A reader who keeps reading counts as heavy sooner, which matters only while 64 others wait. Addresses share 4,096 places, so a fifth of the newcomers
count as heavy with the flood, and must ask another node. Several thousand addresses look like a real crowd, and nothing here tells them from one.
