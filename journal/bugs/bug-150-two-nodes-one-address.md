# Bug 150: `federation` took two nodes with one address

2027-01-06. In force. Fixed.

**How it showed.** A tester of the commands saw it accept two bodies with one URL. One machine then answers for both, and counts twice where a client needs the unsigned word of T+1 servers.

**Cause.** Only the keys had to differ.

**Fix.** `parmix federation` refuses two nodes that give the same URL, or the same address for the board or the blobs. It cannot tell that two names lead to one machine.

**Test.** `two_nodes_with_one_address_make_no_federation` fails without the fix.

**Cost.** None. The format is unchanged.
