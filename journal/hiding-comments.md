# Comments that a node's page does not show

2027-01-05. In force.

**The problem.** In a trial, an accusation with a name and a phone number could be searched on every node's page the moment the
result was out. It cannot be taken out of the record, which would then fail to verify.

**The choice,** made on paper. Each operator decides for their own page, since each answers for it. By default it shows none.

| where the choice is kept | why not |
|---|---|
| on the board | a majority would decide what another body publishes, and the list would stay in the record for good |
| in `node.toml` | it needs a restart, after which the node verifies the record again |
| in a file that the node reads at each request | chosen |

The file holds hashes, so it does not repeat what it hides. An operator lists a comment by its row in the CSV export. That row can
differ from the exact text, since exports defuse formulas, so both are hashed in their exported form. `parmix comments` refuses a
row that matches nothing in the record: a slip in a spreadsheet would otherwise leave the comment in view, with no sign.

A search reports how many comments are hidden in all. Reporting how many of them *match* would let anyone spell one out.

**What it does not do.** Nodes still serve the record, with every comment. That keeps a comment from casual readers and from search
engines, and from nobody who runs `parmix result record --comments`.
