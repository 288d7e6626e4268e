# The promises that version 4 changes

2027-01-08. In force.

The brief's promises keep their words. These others in [the list](../docs/promises.md) changed with the closing period, retiring on the board, and the end of carried changes.

| id | users gain | users lose |
|---|---|---|
| P6 | No margin, and it holds through outages, overload and floods. It asked for 250 ms, or 500 in a browser, and a working board | The result comes a closing period after the time on the letter. The client must keep running until its receipt, since a node no longer saves what waits |
| P8 | Browsers get the same 1 s as programs, where they had 1.5 | Nothing bounds a ballot that is sent after a cutoff which then moves |
| P11 | Floods from members' own addresses are covered, and ballots of the last five seconds | Such a flood can make the vote up to half an hour longer |
| P16, B8 | | Members are told the close, and a ballot can get in for a period and the tolerance after it. A change can get in for the whole tolerance, where it had half |
| P21, P22 | Extensions of seconds where they were minutes, and a fresh allowance after one by hand | An outage in the last minute that ends before the close no longer extends the vote. A member who gave up during it gets no more time |
| P27, P59 | The secret goes minutes after the result, and no wrong date destroys it | No remix after that: six verified copies take its place. With too few servers that verify, it stays until an operator retires it |
| P28 | A confirmed change is never undone | Restoring every node works only until shortly before `approve_by`, and no longer until the opening |
| P45, P47 | A desk can always ask again, and is told what another did | A second `add` does not show the code again |
| P61 | No way to two results of one vote through a correction | No correction after the letters, and no change before them. An operator must have authenticated time |
| P15, P43 | A node with plain NTP cannot take part at all | A step of all nodes' authenticated clocks is no longer noticed, and ends an embargo |
| P67, P72, P76 | Lists as people save them; nothing signed early; pages that say only what they know | `submit` can run for as long as the vote could be extended |
