# A shared phone, and the way to the result

2027-01-05. In force. It adds to [web-pages](web-pages.md).

## The problem

The page kept a member's link in the tab, so that a reload worked. A voted; B entered the letter's address in the same tab, saw a green "Your ballot is cast", and went away. If A had only
opened the link, B was given A's ballot. Members also lost their answers on every reload, and the obvious cure for that would have shown them to B.

## Options

| option | verdict |
|---|---|
| Keep nothing | Safe, but a phone that reloads a hidden tab sends the member back to the letter. |
| Keep the link only across a reload | A browser may treat entering the same address as a reload, and that is exactly what B does. |
| Only name the voter number on each screen | B sees green, and reads no further. |
| Ask whose ballot it is, whenever the link comes from storage (chosen) | One more press after a reload. Neither button is the highlighted one. |

Besides, every screen names the voter number and offers to start afresh, except while a ballot is on its way. Arriving from another page erases the link and the answers. Back keeps the link behind the question, and
erases the answers, also from a page that the browser had kept alive.

So answers survive only a reload, when they were on the screen a moment before. They are kept in the tab's storage under a hash of the code, and erased on casting, testing or starting afresh. Someone who picks up a phone with
a half-filled ballot on it can still read that, and can say yes to a number that is not theirs. No page can prevent either.

## What a share is of

97 for, 45 against and 11 blank showed as 63.4%, so a two-thirds motion that had passed looked lost. Shares are now of those who chose (68.3%), blanks stand apart, and both say so. Showing two
percentages on each row was the other way; a reader would take whichever they liked. Turnout is of the roll with its additions, and without the members revoked.

## The way to the result

No letter or member's page may link to a node, which could answer with a false ballot page. So the ballot page and the checker draw the counts themselves, once T + 1 servers give the same, and the letter sends members
to the checker. That is the word of an honest server, and not a verification. A round of messages shows only that they are published.

The checker was within 3 kB of its limit of 175 kB. Each page now carries only the groups of strings that its code names, which left it at 159 kB with the charts. An organiser's translation goes into both pages, so the
scrutineer who hosts the checker should have it read; `parmix pages --like` says so. The nodes' public page has only the built-in languages.
