// The ballot page's timers. Section 3.6 of the specification gives the same, and the lab's browsers copy them.

export const TIMING = {
  /** How long a look-up lasts at most. */
  lookUpMs: 5_000,
  /** A look-up asks further servers after this long. */
  silenceMs: 1_000,
  /** How long a server keeps the connection that the review opens. */
  keepMs: 30_000,
  /** How long the page tries to get the key, if it was built without. */
  keyMs: 10_000,
  /** The time between the two looks at a round that seems to be given up. */
  lookAgainMs: 5_000,

  /** A ballot goes to T+1 servers after this long, plus half the time of the last look-up's answer. */
  hedgeMs: 500,
  latestHedgeMs: 1_000,
  /** This near the cutoff, a new ballot goes to T+1 servers at once. */
  closingMs: 1_500,

  /** The bounds on the pause before each further request, apart from its random factor. */
  shortestPauseMs: 1_000,
  longestPauseMs: 4_000,
  /** The pause instead, while T+1 requests are open. */
  waitingPauseMs: 16_000,
  /** For this long before the cutoff, pauses are divided by `lastCallDivisor`. */
  lastCallMs: 5_000,
  lastCallDivisor: 8,

  /** One request is cancelled after this long, which is as long as a browser waits for a handshake. */
  timeoutMs: 30_000,
};

export type Timing = typeof TIMING;
