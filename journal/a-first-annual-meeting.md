# A first annual meeting, from the guides alone

2027-01-05. In force.

Constituencies, declared outcomes, paper, the embargo and the five commands were each tested as they were built. This trial used them
all in one vote, independently, from the README, the four guides and `--help`. The source was read only afterwards.

## The meeting

Four servers and a witness ran on loopback. The list had 370 members, semicolons, French headings, and constituencies of 190, 80, 50, 42 and 8.
There were an ordinary motion, a two-thirds motion with a quorum of 50%, a ranked election, a local election in each constituency, a comment, and a two-minute embargo.
Three codes were replaced, one member was added, one revoked, and three voted on paper. 183 ballots came from `parmix submit`, and one from Chromium at 390 by 844.

The ballots were chosen to sit on the edges. The online turnout was 184 where the quorum was 185, one local election was tied 20 to 20, and one
constituency was short. Paper and the room then changed three outcomes: no decision became carried, the tie was broken, and another candidate took the chair.

**Every count, turnout and outcome agreed with the ballots cast,** in the terminal, the CSV file and the printed report, and so did the outcomes on the ballot page,
the public page and the audit page. The audit page found the browser's receipt, and said rightly that its local answer was not counted. The faults were all around the count.

## Mended, worst first

| what happened | now |
|---|---|
| With `totals.toml`, `finish` printed the online outcomes, three of which differed from the report's. One line, 130 lines later, said to announce from the report. It also printed them before refusing a faulty file. | It prints the outcomes with the totals, and repeats them last. It prints none if the totals are faulty, and leaves out the early online-only answers. |
| `finish` read the totals only at its start. The guide says to start it before the meeting, so the room's votes would have been left out in silence. (Found in the source.) | It reads them again after the wait. |
| Any totals at all silenced the warning about uncounted paper, though other questions still lacked theirs. | The warning stays until each question has them, and takes the place of "announce the result". |
| `forget`, run between the cutoff and the meeting, destroyed `issuer.secret`. Nobody could then check whether a member in the room had voted online. | During an embargo it keeps that secret. Otherwise its question names the meeting. |
| With the headings `Nom` and `Adresse`, all 370 letters were printed with no name, and no warning. Nothing said whose each was. So was a letter from `issuer reissue ID --out`. | Such a letter shows the member's id, and a warning names the headings. |
| The ballot page did not say that a motion needed two thirds. | It gives the majority under the question. |
| The report said that `parmix report record` makes it again, which leaves out the totals and so gives other outcomes. | It names `--add`. |
| A list saved as Windows-1252 "has no column" that was plainly there. | The error says to save it as UTF-8, or lists the headings. |
| The guide said that a constituency is refused if fewer than 40 "may vote". One of 80 was refused. | It says 40 ballots at the lowest turnout. |
| A second `approve` failed with "no round here is at that step". | It says that the round is approved, and how to get a new backup key. |
| A receipt spoke of "member 226", who was member 0001 on the list. | "Voter number 226", as on the letter. |
| The terminal, the report and the public page mixed "region" and "constituency". | "Constituency". The CSV file's `scope` is still `region`. |

Smaller ones: `status` gives the turnout as a share while the vote is open; a setting put at the end of `round.toml` is told where it belongs; the examples of totals quote
their options, since a name with an accent is otherwise a syntax error; and errors in the totals say that local questions count from 1.

## Left

- **The pages never show the final outcome** of a vote with paper or a meeting. They say that they hold the online ballots alone. But if nobody voted on paper, only a
  line under the outcomes mentions the meeting, and a member sees "Elected" beside a name that the room has overturned. The manifest does not say whether a meeting will vote.
- **Nothing shows the turnout by constituency while the vote is open,** so a short one comes as a surprise. The guide points to `issuer look-up --list`, which asks about every member.
- Nothing records who has voted in the room, so two desks could each hand the same member a ballot.
- Totals are held against the questions only after the verification. A slip costs a second one.
- A short constituency's local question cannot take votes from the room either.
- The checker tells a member who votes on paper only that the box holds no ballot of theirs.
- The public page's warning about the smallest crowd stands under "Comments", and does not name the constituency that it is about.
- The ballot page does not give a question's quorum. The terminal shows no ballot code, so a receipt there cannot be compared with the one that a member noted.
- The letter's dates are in English whatever its template's language.
