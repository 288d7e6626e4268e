# One way to change a row

2027-01-10. In force. It amends [one rule for the desk's rows](one-rule-for-rows.md).

**The problem.** A third tester of the desk found twelve bugs, six of them new since 0.6.0. Four had one shape. A record remembers earlier rows and names, and `amend`, `add`, a mended late list and the two kinds of import each kept that memory by hand, or forgot to.

**The decision.** `Record::change` wraps every change that a person or a list makes. It alone notes the row that is replaced and any change of name. Work that gives the id to another person empties both, since they are noted before it runs. A merge only joins what two copies have noted.

Three exceptions are deleted, since each was a guess that a tester got through:

| exception | bug |
|---|---|
| Any news in a list's row vouches for an id that a lost copy has added again, and the whole row is taken | 1697 |
| The members' list settles a conflict between copies, if it has either side | 1700 |
| A frozen row with another name is a leaver's | 1691 |

**Options for an id that passes on by a list.** Nothing tells a marriage from a newcomer.

| option | why not |
|---|---|
| Empty the old addresses at any quite different name | A member who marries loses hers |
| Make every differing field of a stranger's row a conflict | `import --list` of that row would then undo the desk's amendment for a married member |
| **Wait for the addition, and make a conflict of what it leaves over** | |

**A wrong guess.** We first kept only the row of the first former name. With three holders in turn, the second's mailbox passed to the third. We then disputed only the addresses from before the last renaming, and the property test had a leaver's late row mended after it. Now any address that the addition leaves empty is disputed.

**Cost.** Each amendment after a record's first change makes it a row longer. That was not measured.

**The test.** `an_id_that_passes_in_any_way_takes_no_mailbox_along_and_forgets_no_row` plays 2,000 random orders of the six kinds of change, by three people. After an addition no code may go to another's mailbox, and no row that the holder has had may be missing from the search for second votes.
On real nodes, `no_newcomers_code_goes_to_the_address_of_their_ids_last_holder` adds such newcomers to the seeded game of imports, merges, take-overs, an outage and killed commands.
