# An officer tries registers

2027-01-08. In force.

We read the register's rules, the desk and the officers' commands against the design, and then ran the guides on four servers and a witness.

**What broke.** One vote got [two results](bugs/bug-373-two-results-on-one-register.md). A chair [kept a round shut](bugs/bug-374-a-chair-kept-a-round-shut.md). A desk [looked in the old round](bugs/bug-375-a-desk-looked-in-the-old-round.md). A meeting's vote [would not close](bugs/bug-377-a-round-read-two-clocks.md).
And after a meeting, `forget` never offered to destroy the key for pseudonyms (bug 376): a series stays approved after its hours, so a vote seemed still to come. A register's status now gives each item's end.
In a later vote's folder, `forget` said that nothing was left to destroy. It now names the folder that has the secrets.
Each took two features that had been tested apart.

**What held.** Three desks reissued 30 members and added 30 across an opening, with a run of each command under a kill timer before the real one. The board had 60 changes, and each member one code. After an abort and a correction all 60 codes voted,
and the two replaced ones that we tried did not. A held vote took no correction from an old copy. A revocation lasted into a later vote. A finished folder of 0.3.0 gave the right look-ups, and could be finished and forgotten.
By reading only: a refused change cannot be replayed, since the stage moves whenever a round stops being pending. Acts are bounded for each author, on the board and in the pools. Prekeys are drawn afresh, and no backup has them.

**What stays weak.**

- A plain second `reissue` voids nothing, where 0.3.0 voided the code. It now says so first, but exits with 0. A desk with no memory cannot tell a second loss from a repeat.
- A chair chooses a question's kind and rule, within the series' width. The design allows only wording, options and times.
- A copy from before the letters can withdraw their round, after a warning. Proposing from the folder with the letters brings the vote back.
- A desk can mark paper in a round whose correction is waiting for approval. Only the round's id on that paper keeps it from being counted.
- No test of the commands still has T + 1 servers that show the past and a right answer. Those now expect no answer.

We did not try successors, which have no commands, or more than 70 members.
