# A review of the rulebook, long lists, mail and the desk

2027-01-08. In force.

An independent reader used the commands against five real nodes on loopback, and a mock mail server.

## What held

- **Counts.** A third counter, with exact fractions for the Scottish rules and floating point for Meek's, finds reserved seats by listing every lawful committee. Its author had read the other two first.
  Of 30,000 random elections, 2,794 with an exclusion by lot, it agreed on all 17,999 Scottish ones and on 11,547 of Meek's. The other 454 were too close for floating point. The second verifier agreed on all 30,000.
- **Withdrawals:** twice, of everybody, of a whole category, of a name in two elections, in a constituency, with paper totals, across a kill of every node, and after the seal. Both verifiers named the same winners.
- **A list of 150,000** with quoted line ends, over several chunks. Seven kinds of bad row, at the chunk's border or the end, were refused with their lines. Two issuers had it in different orders and encodings.
  After repeated kills and failed writes of `propose`, `issuer second` and `invite`, every member had one code from each for the same slot, and `look-up --list` named just the twelve who had voted.
- **136 variants** of `round.toml`, the list, `mail.toml` and `mail.txt`: each was read, or refused with its cause. The first two files fare no worse than in 0.3.0.
- **Mail:** three kills cost three double mails and missed nobody. Nineteen odd names and addresses added no header or recipient. A reminder left out those who had voted or had paper.
- **The log and `forget`.** The report named a reissue from a desk whose log it lacked. The last `forget` left no file of the commands' own with an address in it, and no letters.

## What broke

- Bugs [480](bugs/bug-480-a-correction-undid-a-withdrawal.md), [481](bugs/bug-481-a-lot-that-was-not-told.md) and [482](bugs/bug-482-a-mended-address-was-ignored.md). [392](bugs/bug-392-a-code-that-two-desks-gave.md) was known.
- 483: one address that got Postfix's "5.1.1 User unknown in relay recipient table" stopped every mailing, for the word "relay". That code now blames the address.
- 484, found by reading: fifty refused texts anywhere in a chunk stopped every run, since a retry meets them all in a row. They are now counted only in the list's order.
- The guide allowed a withdrawal from the approval on, but the board takes none before `approve_by`. `parmix status` did not say in which constituency a candidate had withdrawn.

## Left as it is

- A member whose row has gone from the list gets no mail. The run counts them in a warning, does not name them, and exits with 0.
- `mail --again` sends a member who is marked for paper a code that is void for that round.

## Not tried

A list long enough for several sort runs (six million), a disk that is really full, printed letters at size, lying nodes, withdrawals under load, and mail after a correction.
