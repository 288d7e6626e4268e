# What members read

2027-01-05. In force.

Used as a federation would use it, the ballot had titles in one language and nothing else: no text of the agreement, no word about a
candidate, nobody to ask. The page counted bytes, lost the answers on Back, refused a link that ended a sentence, and spoke of votes in a
round that had none.

## Languages

| option | verdict |
|---|---|
| A second file of translations, outside the round's id | No. Whoever builds the page could swap "Yes" and "No" in one language, and no body would have approved that. |
| A whole copy of the form for each language | No. A swap is two lines that are pages apart, and the copies can differ in length. |
| Each text is a string, or an object with every language | Chosen. The translations of an option stand together in `round.toml`, in the manifest and in `parmix explain`. |

A missing translation makes the manifest invalid, so that nothing falls back unseen. Optional fields are left out, so a simple vote's manifest and
the test vectors did not change by a byte.

Controls and the bidirectional overrides are refused, as in *Trojan Source* (Boucher and Anderson, 2021): with one, an option can read "No" on the
page and "oN" in the count. Direction marks and joiners stay, since Arabic and Persian need them, and `explain` spells them out. The function that
`explain` had used for foreign text cuts at 500 characters, which would have hidden the end of a description from those who approve it.

No program can tell that a translation is wrong. `explain` warns of the one case that it can see, a title that names two options.

## Links

Markdown would need a parser in the page that sees the ballot, and a link's label could differ from its target. Descriptions are plain text
instead, in which only a written-out `https://` or email address becomes a link. The price is that long addresses are ugly.

## The time left

A device's clock can be days out, and any one server can lie. The page already asks T+1 servers whether the member has voted, and each answer has
its clock. If those agree within 10 s the page takes the latest, at no cost. Otherwise it asks all servers, and shows no countdown until T+1 agree.
A median of T+1 answers would not do, since T of them may be false.

The countdown never disables the button. At zero, an open page asks for an extension after 10 to 20 s, and then at doubling intervals, so that it adds
nothing to the last seconds before the cutoff. Until then it shows too little time, never too much.

## Messages

Replacing "ballot" by a placeholder fails in French, where *urne*, *scrutin* and *déposer* all change, with their genders. So some 150 strings have a
twin. That made the ballot page 150 KB where it had been 123, and the test's limit of 150 KB a page became one of 175 KB, or 62 KB compressed.

## Compression

The ballot page of a round with four questions is 154 KB, 53 KB with gzip and 46 KB with Brotli. Debian's nginx serves gzip files as it comes and needs a
module for Brotli, so only gzip is written. A node compresses its own page once, from 54 KB to 18 KB. Ten thousand requests on 32 connections took it
670, 740 and 800 ms of CPU, against 760, 930 and 840 ms uncompressed (alternately, in a debug build on a busy machine), and none failed.

## Firefox

Playwright, which drives Chromium here, needs its own build of Firefox. Its experimental channel for ordinary builds sends a command that Debian's
Firefox ESR does not know. Puppeteer drives that one, so it is a second library, for one test file. Safari is not tested.

## Defaults

Key generation waited for an absent server until an hour before the opening, and letters wait for the key. It now waits three days, or a quarter of the time
to the opening if that is less. Waiting longer buys nothing for secrecy: M − T deals already include an honest one.
