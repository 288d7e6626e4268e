# One rule for the desk's rows

2027-01-10. In force. It replaces the former values of [one desk, one store](one-desk-one-store.md), and ends bug 1321. [One way to change a row](one-way-to-change-a-row.md) amends it.

**The problem.** A record kept every value that it had had. A list's cell that matched one, in any spelling, was taken for an old list, and a merge called a cell the later if its copy had replaced the other's.
That cannot tell an old list from a member who moves back, nor a mistaken import from its mend. Testers sent codes astray in eight ways, and in one of them 20 of 20.

**The decision.** Every row from elsewhere is merged three ways, field by field. What one side has changed is taken. What both have changed is a conflict, and the member gets no code until a person settles it. A postal address is one field.

## What both sides shared

| the other side | the shared row |
|---|---|
| the members' list | what it had at its last import. A record keeps that only where it differs from the cells |
| `add --list` | the last row that `add` was given. A row that it was given before is a repeat, and changes nothing |
| `import --list` | the row on file: a person has picked these rows out, so this also settles conflicts |
| another copy | none is stored: see below |

A list's value in conflict is kept apart from the shared row. So the next import can take it back, and a mistaken import that only raised conflicts is undone too.

**Copies.** Three ways to find what two copies shared were weighed.

| option | why not |
|---|---|
| the frozen row | any member who was amended before the copy was made, and again afterwards, would be a conflict |
| a log of every row's versions, by token | a history again, and a take-over adopts a token without having its write |
| **each column names its last *edit*, and each store lists the edits that it holds** | |

A copy has changed a field since the two parted exactly if the other lacks one of its edits. Values are compared only to see whether there is a conflict. Raising or settling one is an edit too, so both travel with the field.
If both copies have made the same change, the merge is a further edit. Without that, a third copy that had replaced one of the two would win over the other unasked.

## What is still remembered

We set out to keep no earlier value, and kept two kinds. Neither ever decides for a value: they raise a conflict, or mark a repeat.

- **What an amendment has overruled.** Once the list has caught up with the desk, a three-way merge takes its next change, even back to the address that the member called to replace. The simpler rule, that no list may ever change an amended field, makes every later move a conflict.
- **The rows that `add` was given,** since it asks no question, and officers run old late lists again.

The search for second votes compares these too, with the frozen row and each row that an import has replaced. Doing without those gave a second vote (bug 1536).

A row with another name and another change used to be passed over, and its code went to the row on file. That was a guess as well, so it is now a conflict.

## Wrong guesses

- We let a returning member's row win unless it undid an amendment. The seeded test showed an old list undoing an `import --list` at its first seed.
- We let a merge leave the list's shared row alone, so that this folder's old export would do no harm. Then the right export could not undo the other copy's mistaken one (bug 1532).
- We kept a flag for "the list still names the last holder". The list's own name shows that, also where no flag was set (bugs 1528 and 1529).
- We thought that the digests of imported cells were enough to convert a store of 0.6.0. They do not say whether the list had caught up with an amendment (bug 1531).

## A store of 0.6.0

It is converted in one transaction when it is first opened. Another copy's is converted in a draft, since a merge only reads it. Former values count as overruled, unless an import had the last word. A record's edit is the hash of its text, so two copies that have one record share its edit, and any other difference between their records is a conflict.
That release kept requests that later ones had overtaken. Only `acts.log` has their order, so the conversion reads it, and names what it drops.

## The tests

`record/tests.rs` holds three copies against a model of which amendment has replaced which. `guides/desk_faults/rows.rs` plays seeded imports, amendments, additions, merges, take-overs, an outage and `forget` on real nodes, with one and two issuers, and kills commands at a random sync.
Its letters go by post, so it sends no real mail. It was not run against 0.6.0, whose failures the single cases show.
