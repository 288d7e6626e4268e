# Five commands for a vote, and a turnout in place of two thresholds

2027-01-05. In force. It replaces the commands that [credentials](credentials.md), [changing-the-roll](changing-the-roll.md) and
[hosting-the-pages](hosting-the-pages.md) name; their formats and their reasons stand.

**The problem.** Following the guide as a newcomer, one vote took 13 commands: `roll`, `manifest`, `propose`, `status --until`, `pages`, `credentials`,
`letters`, `shred`, `status --watch`, `fetch`, `verify`, `result` and `issuer retire`. They followed our data flow, and not anything that an officer decides. Those that wrote a file
refused to run twice, so after an interruption the officer had to judge what was safe to delete. Deleting the wrong file gave new codes, or a second round.

## Where the commands divide

A command now ends only where a person must do something: edit a file, wait for the bodies, post letters, announce, or settle disputes.

| division | commands | why not |
|---|---|---|
| one command that does whatever is next | 1 | Sending a proposal and destroying secrets would happen under one name. Nobody could say beforehand what it will do. |
| `new`, `prepare`, `propose`, `invite`, `finish`, with flags for destroying | 5, and 2 flags | The flags are commands in disguise, and are the two steps that people forget. |
| **`new`, `propose`, `invite`, `finish`, `forget`** | 5, with `forget` run twice | Chosen. `propose` shows the vote and asks, as `approve` does, so it needs no `prepare`. |

All settings moved into `round.toml`, so no command needs an option. Only the third was built.

## Running them again

We considered a file that notes which steps are done. It can disagree with the files beside it, so each command derives its output again in place of that.

- **Secrets are drawn once for a folder.** The roll, the codes, the pages and the letters follow from them.
- **`propose` builds the manifest again,** from the one-time keys and the moment that it noted in the federation's folder. The same bytes mean the same round, even with
  `cutoff = "in 2h"`, an edited comment, or a corrected address in the list. Comparing the text of `round.toml` would have missed a changed list of candidates.
- **`manifest.json` is written only after a yes,** so it is always the round that was proposed. That removed the folder of drafts, and `--replaces` for the usual correction.
- **The first letter ends all correction.** A roll's keys do not depend on the round, so old codes would work in a corrected one. `propose` refuses, and says how to begin again.
- **`invite` keeps the first receipt for the key.** Nodes hold different certificates for it, so fetching it again could change the hashes that were published.

Keeping the secrets when the list changes opened a hole, which we saw only while writing it. A roll depended on the number of members alone. So with one member swapped for
another the manifest stayed the same, while two issuers could hold different maps, and would have sent halves that do not fit. The letters' seed is now hashed with
the digest of who is on the roll. Any change of members changes every key, and the existing check of an issuer's own keys catches a mismatch.

The first version kept that note only in the round's folder. A copy of the folder, as a start for the next vote, or a backup from before the letters, would then have given a
second round the same codes. So the federation's folder notes it too, under the issuer's key. That also lets `propose` find the round to replace if `manifest.json` was deleted.

The second issuer still makes its own secrets from its own list, and checks its keys before any letter. It now also checks the constituencies' borders against that list,
and names a late member's constituency itself.

## The turnout

`assumed_known` asks how many members an attacker controls, which no officer knows. `lowest_turnout` asks for something in last year's minutes. From the expected E,
`min_inputs` is E/2 and `assumed_known` is E/4, so a victim is among at least E/4 strangers. The halves are a judgement, close to what the guide advised by hand. Nothing measured them.

There is no default. With 2.4 million members, a guess of 20% needs 240,000 ballots and aborts a vote with a real turnout of 1%. A guess of 1% lets 12,000 be opened where a million were expected.

A crowd under 10 is refused unless `fewest_ballots` is set. At first that setting replaced the turnout. Then silencing one tiny constituency at the top of the file would have lowered
the limit of all 200, so it is a floor: it can only raise what the turnout gives. A constituency that gets no count of its own needs no setting, however small.

## Constituencies and candidates

Constituencies are the values in a column, so 200 need no more lines than two. A slip in a name would make a constituency of one. Names that differ only in case are refused, and
any other slip meets the rule for tiny ones. Candidates come from a file for the same reason. A constituency with no more candidates than seats is refused, and not
silently left out: who is elected unopposed is for the organisation to declare.

The random order of candidates is drawn on the device, and kept with the draft. Our first plan derived it from the member's code, which needs no storage. But rankings are
published, and an issuer knows the codes: it could recognise the ballot of anyone who ticks from top to bottom.

## The page's weight

The pages hold the manifest, so they grow with it. With 99,830 members in 200 constituencies of four candidates each, `manifest.json` has 114 KB:

| the ballot page | bytes | after gzip |
|---|---|---|
| with no round in it | 169,240 | 59,304 |
| the manifest in base64, as before (without the key) | 321,734 | 73,083 |
| **the manifest as compact JSON** | 224,075 | 68,563 |

The page puts the white space back, and checks the hash as before. We had guessed that base64 would double the compressed page, and it adds a quarter. A page that fetched only its
member's constituency would be lighter still, but would cost a connection at the peak, and a hash for each part in the manifest. It was not built.

For that round, on three cores of a busy host and one run each, `propose` took 0.3 s once the roll was made, and `invite` 9 s.
