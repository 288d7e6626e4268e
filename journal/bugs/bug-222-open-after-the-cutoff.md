# Bug 222: the public page called a vote open after its cutoff

2027-01-09. In force.

This was a known issue with no test.

**The cause.** The page stops saying "open" at the close that it knows. But a chair can bring that forward with 5 s of notice, and the page asked only every 10 to 50 s.

**The fix.** In a meeting, an answer shows that voting is open only for the notice plus the closing period. The page asks twice in that time, and otherwise says that it cannot tell.
A node that lacks a round also answered a link to its page with JSON. It now gives the reason as text.

**The tests.** "A meeting's vote is not called open" in `public.test.ts`, and `only_a_missing_page_is_answered_in_plain_text`.

**The cost.** While a meeting's vote is open, its public page asks about every 5 s. The node keeps that answer for a second.
