# Testing the desk's store

2027-01-10. In force.

An independent test of the help desk, lists, letters and mail, against items 3 and 6 of issue 63. It used real processes (four servers, a witness, a mail server and the console), as the guides describe them.
It was short, and its lists had at most 40 members.

## What did not hold

Each is about a copy, a conflict or a command that was cut short. No void code counted.

| | what happened | cause |
|---|---|---|
| 1 | Two copies had each added one person. A `merge` while the nodes were down wrote the rows, and named `resume`. Neither that nor a second `merge` said that she had **two votes** | Only rows that were not yet on file were compared, and only after the write |
| 2 | A mistaken mailbox was imported, and the members' list was mended back. `mail --again` sent the **code to the mistaken one,** with no warning | The check for an edited list passed over the values that an import keeps |
| 3 | An `amend` of a name settled a conflict about the address. An `import` of the unchanged list settled one without showing the rival | A conflict was settled for the whole row |
| 4 | `resume`, and `add` after a revocation, wrote a letter for a member whose address was in conflict | Only `reissue`, `move` and `paper` asked |
| 5 | An `amend` that was killed after its write left the **old address** on a letter in `letters-by-post/`. `resume` said that nothing was unfinished | The letters follow last, and nothing recorded that they were owed |

Smaller ones:

- Copies that both hold a conflict list it twice when they are merged, and four times at the next merge.
- `resume` of a reissue whose code nobody has seen begins with "NOTHING WAS VOIDED", though the member's letter is void.
- A folder from `--out` keeps a void code after a later reissue, and no message calls it out of date.

## After the fixes

The scenarios and the random kills were played again on the mended build ([bug 932](one-desk-one-store.md)), and none of the five came back. Conflicts are listed once.
What stays: an `import` settles a conflict without showing the rival, and the last two small faults (933). Of those, `resume` has since stopped saying that an old code still works.

## What held

- **Kills.** Runs with one issuer and with two killed several hundred commands at random moments: `reissue`, `revoke`, `add`, `move` and `amend`. No earlier code that had been shown counted afterwards, and every letter of the next `invite` did.
  Every finished `reissue` gave a new code. A `resume` voided no later reissue, and a backup's `resume` did not undo a later addition.
  These rounds ended aborted with too few inputs, as they must once only late slots are left, so their counts were not checked.
- **A stale copy** was refused `reissue`, `add`, `resume`, `invite`, `mail`, reminders, and the console's resends and downloads. A mailing that was under way stopped when another copy took charge.
- **A mailing** followed a change of address, a reissue and a revocation that were made meanwhile. Its links held no secret.
- **After a correction,** downloads and mails had the new deadline, and a copy with the old manifest made no letters.
- **Late members** were shown their lookalike whatever the accents, case or order of the name. So were those of an unfinished addition, a half-made move and one issuer's revocation. Of six additions of one person at once, one succeeded.
- **Second facts.** A wrong `member_count`, `candidate_count` or `--expect` was refused, and so were lists with only ids, swapped names or a total. A later vote refused ten settings that it could not obey.
- **`import`** brought back no replaced address, however it was spelt.
- **Desks of 0.5.0** merged, with late members and clerks' changes. Conflicts were listed, and the other copies were shut out.
- **`forget`** left no member's row in any file but the user's own lists, in a stale copy too.
- **47 variants each** of `members.csv`, a `--list` and an import were read rightly, or refused with the cause. An import shows another encoding of an accent as a change, and an id such as `4.0` is named as one with no vote.

## Not tried

Large lists, power cuts, nodes that fail or lie during a change, paper ballots, workbooks, TLS to the mail server, and the console's pages in a browser.
