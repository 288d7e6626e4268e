# Bug 1350: a holder who takes a paper ballot

2027-01-10. In force. Fixed in part.

**Found** by a tester of suspected losses. The servers refused a proxy's ballot as "voting on paper", since its holder had been marked. `issuer paper` had said nothing.

**Cause.** `is_in_force` applies the signer's own mark to a ballot for someone else.

**Fix.** `issuer paper` refuses a holder while any of their proxies can still be cast, and names those. So no proxy is lost unawares.

**Cost.** A holder must cast their proxies online before they get a paper. Each mark of a holder looks their proxies up.

**Tests.** The case `bug_1350_a_holder_gets_no_paper_while_a_proxy_is_uncast`.

**Left.** The holder should be able to take the paper first. And a mark that a rerun or a correction inherits still voids the proxies there. Both need the board to apply a mark only to the slot that is cast. That changes which boards are valid, so it takes a new protocol version. The other case of this number is expected to fail.
