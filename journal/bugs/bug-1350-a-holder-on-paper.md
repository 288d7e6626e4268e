# Bug 1350: a holder who takes a paper ballot

2027-01-10. In force. Open.

**Who found it.** A tester of suspected losses.

**How it shows.** A holder who takes a paper ballot can no longer cast their proxies, and nobody is warned.

The servers refuse the proxy's ballot as "voting on paper". `issuer paper` gives no warning, and `look-up` still says that they hold the proxy.

**Cause.** `is_in_force` applies the signer's own mark to a ballot for someone else.

**Left to try.** Apply a mark only to the slot that is cast. That changes which boards are valid, so it needs a new protocol version.

Expected to fail: `bug_1350_*`.
