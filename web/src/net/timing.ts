// The pages' timers, as docs/spec-clients.md gives them.

export const TIMING = {
  /** How long a member waits for an answer before the page shows what it has. */
  lookUpMs: 5_000,
  /** A look-up asks further servers after this long. */
  silenceMs: 1_000,
  /** How long a server keeps the connection that the review opens. */
  keepMs: 30_000,
  /** How long the page tries where it has nothing else to show: for the key, or a number in the checker. */
  patienceMs: 10_000,
  /** The time between the two looks at a round that seems to be given up. */
  lookAgainMs: 5_000,

  /** A ballot goes to T+1 servers after a round trip and a third of this. A server that holds it gets this long more. */
  hedgeMs: 300,
  latestHedgeMs: 1_000,
  /** The bounds on the pause before each further request, apart from its random factor. */
  shortestPauseMs: 1_000,
  longestPauseMs: 4_000,
  /** The same for a question that one answer can end. With longer ones, ports idle at the end of a backlog. */
  longestSparingPauseMs: 10_000,

  /** One request is cancelled after this long, which is as long as a browser waits for a handshake. */
  timeoutMs: 30_000,
};

export type Timing = typeof TIMING;

/** For a manifest that has no closing period, or a request that concerns no round. */
export const DEFAULT_CLOSING_MS = 10_000;
