// Requests to the console. `npm run schema` writes the types of its answers.

import type { Problem } from "./schema.ts";

/** The half of a session that only this origin can read. The other half is a cookie. */
const KEY = "parmix/console-key";
const NO_ANSWER = "The console does not answer. See that it is running, and try again.";

export const keepKey = (key: string) => localStorage.setItem(KEY, key);
const key = () => localStorage.getItem(KEY) ?? "";

export class Refusal extends Error {
  constructor(
    message: string,
    readonly status?: number,
  ) {
    super(message);
  }
}

/** A file is sent as it is, and any other body as JSON. */
export async function ask<T>(
  method: string,
  path: string,
  body?: unknown,
  withinMs?: number,
): Promise<T> {
  const isFile = body instanceof Blob;
  const response = await fetch(`/api/${path}`, {
    method,
    headers: {
      "Parmix-Key": key(),
      "Content-Type": isFile ? "application/octet-stream" : "application/json",
    },
    body: isFile ? body : JSON.stringify(body),
    signal: withinMs ? AbortSignal.timeout(withinMs) : null,
    // With no referrer, some browsers also send no origin.
    referrerPolicy: "same-origin",
  }).catch(() => Promise.reject(new Refusal(NO_ANSWER)));
  if (response.ok) return response.json();
  if (response.status === 401) dispatchEvent(new Event("signed-out"));
  const isProblem = response.headers.get("Content-Type") === "application/json";
  // A proxy answers with a page of its own while the console is down.
  if (!isProblem && response.status >= 502) throw new Refusal(NO_ANSWER);
  const message = isProblem ? ((await response.json()) as Problem).message : await response.text();
  throw new Refusal(message, response.status);
}

/** Without `withinMs` it waits as long as the browser does, since some answers take minutes. */
export const get = <T>(path: string, withinMs?: number) => ask<T>("GET", path, undefined, withinMs);
export const post = <T>(path: string, body: unknown = {}) => ask<T>("POST", path, body);

/** The address of a download. */
export const linkTo = (path: string) => `/api/${path}?key=${key()}`;

/** The start of every path about one vote. */
export const votePath = (name: string) => `votes/${encodeURIComponent(name)}`;
