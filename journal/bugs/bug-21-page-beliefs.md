# Bug 21: the ballot page told a wrong time left, "not confirmed" of a counted ballot, and "has not opened" during the vote

2027-01-06. In force. Fixed.

A reviewer of the casting found three statements that rested on one server, or on the device's clock alone.

| it showed | cause | now |
|---|---|---|
| "64 minutes left", with five to go | One liar agreed with a device that was an hour slow | Until T + 1 servers agree on the time, the bar adds "by this device's clock" |
| "Your earlier ballot is not confirmed", of one in the box | The look-up took one liar's "no ballot" | It is a full look-up if a ballot was sent from this browser |
| "Voting has not opened", during the vote | No server answered, and the device was slow | The page says that the servers could not be asked, and offers to try again |

The page does not ask T + 1 servers for the time at every visit. That would take five handshakes for each member in place of two, when handshakes are what overloads the servers
at the cutoff. So a member whose clock is wrong can still be shown that clock's figure, though not as the servers'.

**Tests.** `web/test/browser/beliefs.test.ts` has all three. Run again, the reviewer's first case shows "64 minutes left by this device's clock". As written it accepts only the right time or none.

**Cost.** T more requests when a member returns to a ballot with no receipt.
