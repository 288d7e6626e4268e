# Bug 691: in a meeting, `extend` calls a cutoff certain that is not the cutoff, and `chair close` then tells a false close

2027-01-09. Replaced by [its fix](bug-691-an-extension-to-an-earlier-time.md). This is the report from when the bug was open.

A tester of the core found it in 0.4.0, and the line numbers are of that release.

- A called vote has five minutes by default, and is usually closed sooner. So the operators can easily name a time that is before its cutoff. No fault is needed.
- **2a. Steps.** `chair call`. Three of four servers run `parmix extend --until T`, with T before the vote's cutoff.
  **Came.** The first signer is told "a majority has agreed to a later one", which is false: that is the call's cutoff. The third gets exit 0: "The cutoff is now T. That is certain. Tell the members to vote by ...". The cutoff has not moved, and a ballot cast 4 s after T gets a receipt.
- **2b. Steps.** The same, with T two minutes ahead. The chair then runs `chair close`.
  **Came.** Exit 0: "Vote 1 closes in 3 s". The held extension then goes on the board, and the vote stays open until T. A ballot cast 9 s after the announced close gets a receipt. This is not bug 634: there the close comes first, and the answer is `AlreadyDone`. Here the board gives the close a receipt, although "the chair must not undo" an extension (`allows_close`).
- **Promise.** P20 ("certain" holds for good), P165, B8 and P16 as told to the operators, P120, P55.
- **Cause.** For a called round `Consent::check` takes any time after the opening (crates/protocol/src/extension.rs). `extension_state` answers `OnBoard` for any time up to the board's cutoff (crates/core/src/ledger/extending.rs). `extend` reads that as a majority's later extension, or as certain (crates/cli/src/operator/extend.rs, `outlook`), and its check against the status does not catch it, since `cutoff_of` (crates/client/src/overview.rs) takes a held extension for the cutoff even if it is earlier. By the code, `parmix status` and the chair's view show that false cutoff too. Nodes hold such an extension and do not post it until the chair's close makes it later. `allows_close` looks only at the board's extensions.
- **How bad.** A wrong answer in plain use. No ballot is lost.

`tests/known-issues/bug_691_…` shows what is open, as an expected failure. No fix of that has been tried.
