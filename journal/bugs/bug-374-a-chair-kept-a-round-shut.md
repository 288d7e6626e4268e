# Bug 374: a chair could keep the organiser's round from opening

2027-01-08. In force. Fixed before any release.

**How it showed.** A register had a round that was due in 20 s, and a series. `parmix chair call --for 5m` opened a vote, and the organiser's round aborted without ever opening.

This was known, and taken for a delay. It is worse: one round takes ballots at a time, and a waiting round's close does not move. A chair who closes a vote a few seconds before that close chooses who can vote in the other round.
That round has neither the least window nor the large crowd that guard a series.

**Fix.** A called round does not open while an approved round of the organiser's is due before its cutoff. `chair call` says so beforehand.

| also considered | why not |
|---|---|
| Refuse the call | The chair can call first, for a later hour. A withdrawal would also make a refused call valid, and refusals are final. |
| No round within a series' hours | A congress may well hold one election with an embargo. |
| Move the waiting round's close | Its letters and its embargo name that time. |

**What is left.** A vote that is open before the organiser's round is approved runs on, and the bodies can abort it. An extension after an outage can also run into the next round.
