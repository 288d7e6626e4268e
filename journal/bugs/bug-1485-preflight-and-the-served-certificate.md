# Bug 1485: `preflight` vouched for a certificate that the node did not serve

2027-01-10. In force. Fixed.

**How it showed.** A tester of the operator's tools renewed the files and did not reload the node. Its certificate had ten minutes left, and `preflight` gave a date 89 days ahead.

**Cause.** It read the files.

**Fix.** It makes a handshake at the node's URL. It judges whichever of the served and the stored certificate ends first, and says to reload if the stored one is later.

My first version judged only the served one. A second tester put an expired file beside a good served certificate, and was told to load it.

**Cost.** One more request.

**Test.** Both testers' cases, in `tests/cases/operators`.

**Left.** Behind a proxy, `preflight` still says nothing of the certificate's dates until it has lapsed.
