# Bug 690: restores during a meeting's vote left it stuck under `strict_secrecy`

2027-01-09. In force.

**How it showed.** A tester of the core restored T servers while a chair's vote was open. The others mixed it, and it then stayed at "decrypting", too late to abort.

**Cause.** No backup holds a called round's secret, and only a server with the secret confirmed. [Bug 591](bug-591-too-few-to-confirm.md)'s rule does not help, since all were there at the opening.

**Fix.** A confirmation is a signature by the node's key, so every server that runs the round gives it, with or without the secret. It goes through the same journal as any other, and never after a known fork.

At first only a server that had approved did so. A tester then had a body approve a series and decline it afterwards, and the vote stuck in the same way.

**Test.** `a_strict_round_ends_though_a_server_has_lost_its_secret`.

**Cost.** A server that has lost its journal and is shown a fork could confirm twice. `docs/security.md` states that limit, and it now holds for a chair's rounds as it did for the organiser's.
