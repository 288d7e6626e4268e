// The node that served this page. The page shows that node's word, and checks none of it.

const TIMEOUT_MS = 20_000;

/** An answer's date is rounded down to the second. */
const DATE_MS = 1_000;

let aheadMs = 0;

/** The latest that it can be by the node's clock, or the device's time until the node has told its own. */
export const nodeNowMs = () => Date.now() + aheadMs;

export const apiUrl = (path: string) => `v1/${path}`;

/** The node's JSON, or the HTTP status in its place, which is 0 if there was no answer. */
export async function fetchJson<T extends object>(path: string): Promise<T | number> {
  try {
    // The browser then always asks whether its copy is still good, which costs the node little.
    const options = { cache: "no-cache", signal: AbortSignal.timeout(TIMEOUT_MS) } as const;
    const response = await fetch(apiUrl(path), options);
    const dateMs = Date.parse(response.headers.get("date") ?? "");
    if (dateMs) aheadMs = dateMs + DATE_MS - Date.now();
    return response.ok ? await response.json() : response.status;
  } catch {
    return 0;
  }
}

/** Nothing if the node is away, busy, or does not have it yet. */
export async function ask<T extends object>(path: string): Promise<T | undefined> {
  const answer = await fetchJson<T>(path);
  return typeof answer === "number" ? undefined : answer;
}
