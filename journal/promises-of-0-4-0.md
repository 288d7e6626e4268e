# What users gain and lose in the promises of 0.4.0

2027-01-08. In force.

The brief's promises, B1 to B15, keep their words. Most others of [the list](../docs/promises.md) that changed since 0.3.0 did so with
[the closing period](promises-of-version-4.md) or with [registers](promises-on-a-register.md). These are the rest, and those that changed again.

| id | users gain | users lose |
|---|---|---|
| P17 | With faults the seal takes a few seconds, where 15 were allowed | It is counted from the final cutoff, which can move |
| P22 | It now says what the specification always assumed | A board that needs over half a period for a receipt extends the vote, even with no fault ([the evidence](checking-0-4-0.md)) |
| P42 | The Scottish count, reserved seats and withdrawals | A BLT file cannot say which seats are reserved, so another program may find other winners |
| P45 | A correction that takes paper inherits the marks, so a member cannot have a paper and an online ballot | Such a correction can hold more marks than its `paper_ballots` |
| P47 | A change lasts for the register's term. A second lost letter needs no request's name | Running a finished reissue again voids its code, unless it has a `--request` |
| P49 | A member who has voted can be reissued or revoked for later rounds | Their code can then be voided after they have used it once |
| P53, P56 | The restart after a failed write is promised. A node that keeps stalling, or waits for an overdue seal, says so | More causes of an alarm |
| P57 | A node with a small disk still mixes and serves the result | It neither serves nor verifies the record, and the key lives until six servers have |
| P63 | 12 million ballots in 2 GiB | Memory grows by about 25 bytes an input, where it was said not to grow |
| P67 | A list is read as it was meant, or the cause is named | A row that only looks like a member shows in nothing but the count |
| P82, P92 | One approval for a whole meeting, with limits on the chair, and a majority can end it | The bodies do not see the questions. A vote needs a high turnout or a minute's notice. No backup holds its secret |
| P83, P91 | A withdrawal is in the record, and no correction undoes it | The organiser's key alone signs it. That election can then take no new or respelt name |
| P84 | Bodies change, and members keep their codes | It takes a running board and six old servers, and cannot be undone |
| P85 | A key that is used elsewhere shows in the report | A desk that cannot write its log sends nothing. Whoever can write the folder can write the log |
| P86 | The turnout of a list, which no server learns | Nothing |
| P87 | Codes by mail, with nobody missed after a crash | One mail for each connection may go twice. Whoever reads a mail can vote with it |
| P88 | Clerks work without seeing a code | An officer can make a second account, and the commands ask for no second person |
| P89, P90, P93 | Any web server can mirror a record, several machines can share its check, and each round stands alone | Whoever joins shares trusts the machines that made them |

Several votes for one member are not in this release, so nothing is promised of them.

The list was held against the brief, the README, the threat model's promises, the specification's parts on closing, clients and registers, and the guides to meetings, the help desk, elections, changing the bodies, mail and the console.
Rows that rest only on the operator's, organiser's, member's or auditor's guide were kept without a new reading.
