// One HTTP request to a host that may be down, slow or lying.

import { concat, ensure } from "../crypto/bytes.ts";

export interface Request {
  /** Makes it a POST. */
  body?: Uint8Array;
  /** The longest answer that is read. */
  mostBytes: number;
}

export interface Answer {
  status: number;
  bytes: Uint8Array;
}

export const json = <T>({ bytes }: Answer): T => JSON.parse(new TextDecoder().decode(bytes));

export async function request(
  url: string,
  { body, mostBytes }: Request,
  timeoutMs: number,
  cancelled?: AbortSignal,
): Promise<Answer> {
  const dropped = new AbortController();
  const drop = () => dropped.abort();
  const timer = setTimeout(drop, timeoutMs);
  cancelled?.addEventListener("abort", drop);
  try {
    // With no content type, a POST to another origin needs no preflight.
    const response = await fetch(url, {
      ...(body && { method: "POST", body: body.slice() }),
      signal: dropped.signal,
      credentials: "omit",
      cache: "no-store",
      redirect: "error",
    });
    const parts: Uint8Array[] = [];
    const reader = response.body?.getReader();
    for (let part, length = 0; (part = (await reader?.read())?.value); parts.push(part)) {
      length += part.length;
      if (length > mostBytes) drop();
      ensure(length <= mostBytes, "the answer is too long");
    }
    return { status: response.status, bytes: concat(...parts) };
  } finally {
    clearTimeout(timer);
    cancelled?.removeEventListener("abort", drop);
  }
}
