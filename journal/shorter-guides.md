# Shorter guides

2027-01-10. In force.

**The problem.** The fourteen guides for members, organisers, operators and auditors had 28,800 words. Each mended bug had added a sentence, mostly about what a command does in a rare case. A returning officer could not tell those from the steps that they must take.

## What we tried

| option | words | why, or why not |
|---|---|---|
| Move the rare cases to a reference page | 28,800 | It shortens nothing. We did not do it. |
| Keep a sentence only if it changes what its reader does, or warns of a loss | 17,300 | The first draft. It lacked things that a reader needs and no message tells them, such as that a hidden comment goes at once. |
| The same, and then compare each old page with the new one | 18,100 | The second pass brought about fifty sentences back. |
| Then cut what another page, `--help` or the commented `round.toml` also says | 17,400 | Chosen. The tables of exit codes, of `extend`'s answers and of a series' settings went. |

What went was mostly of three kinds: what a refusal already explains when it happens, options that `--help` describes, and how a rule works inside, which the specification or a journal entry has. The limits that users need came in from the known issues, each at the step where it matters.

Every block that a test runs is unchanged, and so is every heading that is linked. Tests also read some prose: the paragraph of `operator.md` with "restored at once", the nginx advice in `console.md`, the `sudo` lines under "Any other Linux" in `install.md`, and the commands in the tables of `organiser.md`. Some cases quote a guide in their docstrings. Those quotations are of the wording when the case was written.

## What the comparison found

- The auditor's guide said that only protocol versions 3 and 4 verify. Version 5 does too.
- The organiser's table said that a board which is lost after the letters costs a new vote with new letters. The roll now passes to a successor.
- The upgrade steps left out the new pages, `mail.txt`, `nginx.conf`, and `mirror` and `verify` at witnesses. Those stood only in the changelog.
- The meeting's guide did not say that a call without `--carried-by` declares no outcome.

## Figures and small limits that stood only in the guides

One of nine servers, with 2.4 million ballots in six hours and comments apart. These are from before 0.6.0, and were not taken again.

| | | how |
|---|---|---|
| disk | 6.7 to 7 GB of record, 2 GB for the board and indexes, 0.4 GB to show comments | from sizes |
| traffic in the mix | 2.4 GB each way | measured once |
| other traffic | 4 GB in for the rest of the record, 1 GB of ballots, 3 GB out to members (mostly certificates), 0.8 GB to each auditor, and at most 14 GB an hour for the public page | from sizes |
| CPU in the mix | 4 minutes of one core with IFMA; 8 minutes of wall time on two AVX2 cores at 100 Mbit/s | measured once |
| CPU in the window | a tenth of a core at 111 ballots a second, a third at 1,000, and an eighth for a crowd at the result | short runs |

- A slow server that keeps no record needs 12 GB for 12 million ballots. A long window adds up to 64 bytes of memory a ballot.
- After the close a node takes 300 new connections a second from readers. The first reader of a large finished round waits while the node reads it from disk.
- Letters for 2.4 million members took eight CPU minutes and 5 GB. `issuer import` holds about 100 bytes a row.
- A follower keeps a mirror that is never 0.7 s late with a piece, however slow it is.
- A search in the console shows 20 matches.
- A page with an uncast ballot learns of an extension 10 to 20 s after the old cutoff, and meanwhile offers to try.
