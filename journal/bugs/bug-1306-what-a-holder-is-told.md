# Bug 1306: holders of proxies were told what was false, and counted as missing

2027-01-10. In force. Fixed in part.

**Found** by testers of the clients and the console.

| how it showed | cause | fix |
|---|---|---|
| "Your ballot was cast and confirmed", of a proxy's | The page kept only the last slot's visit | It lists each slot, with its fate |
| "Your link has already been used", when the other of the two had cast | One text for every second ballot | It looks the ballot up, and names the number that it came from. The proxy is then ticked off |
| Holders who turned to a proxy held the seal for minutes | Their presence stopped with no `left` | A presence that ends with no ballot of the member's own says so |
| Nobody waited for a holder who was casting a proxy's ballot (1402) | Such a visit had no presence | It signs with the holder's number, and servers count that until all the holder's slots have ballots |

**Cost.** A holder's page of an earlier release says no `left` after its own ballot, so several such holders can count as missing. Put up new pages.

**Tests.** The three cases of this number, and `web/test/unit/presence.test.ts`.

**Left.** The page names a proxy only by its voter number, and the desk cannot look that up.
A holder whose network fails between two ballots has no presence, and may be unable to open the next.
