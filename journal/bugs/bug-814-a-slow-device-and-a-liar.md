# Bug 814: a slow device that only a liar had answered did not hurry at the close

2027-01-09. In force.

This is K9. [A reader of the pages](../checking-the-members-pages.md) reasoned it. A look-up ends at one answer that bears out the device's clock. The ballot then went to only T + 1 servers in a period, and was lost if the honest one among them was down.

**The page.** Asking T + 1 servers for the time had been turned down for its handshakes. But since then every page asks T + 1 for the opening, and each answer has a `Date`. The ballot now hurries by the latest of those, plus the second that it is rounded by. What the member sees still takes T + 1 that agree.

**The library** hears one server before it signs, and must not wait for more. Until T + 1 have told the time, it hurries from the hedge on. One ballot that has waited a second asks them, so that a gateway does not hurry all through an overload.

**The tests.** "A slow device hurries at the close" in `following.test.ts`, and `a_slow_clock_that_only_a_liar_has_borne_out_keeps_a_ballot_from_no_server`.

**The cost.** A page hurries up to a second early. A liar can hurry every page that asks it for the opening, and no longer only those whose first server it is. That matters only for ballots that have no receipt after the hedge.
