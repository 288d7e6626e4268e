// Servers that say whatever a test wants, in place of the network.

import { setMaxListeners } from "node:events";
import type { TestContext } from "node:test";
import { concat, u16, u32 } from "../../src/crypto/bytes.ts";
import { lines } from "../../src/net/line.ts";
import type { Known } from "../../src/net/lookup.ts";

// Node.js would take one listener for each request for a leak.
setMaxListeners(1000);

export type Reply = Response | "down" | "silent";

export const ok = (bytes: Uint8Array) => new Response(bytes.slice());
export const busy = () => new Response("{}", { status: 503 });
export const no = (body: unknown) => Response.json(body, { status: 422 });

/** Says at once that it holds the ballot. The answer follows as a frame, once there is one. */
export function held(
  answer: Promise<[status: number, body: Uint8Array]>,
  isMarked = true,
): Response {
  const start = (stream: ReadableStreamDefaultController) => {
    stream.enqueue(u16(0));
    void answer.then(([status, body]) => {
      stream.enqueue(concat(u16(status), u32(body.length), body));
      stream.close();
    });
  };
  return new Response(new ReadableStream({ start }), {
    status: 202,
    headers: isMarked ? { "content-encoding": "identity" } : {},
  });
}

/** What a look-up found, in one word. */
export const wordOf = (known: Known) => (known.is === "void" ? known.changed : known.is);

/** Returns the numbers of the servers that were asked, in order. */
export function serve(
  t: TestContext,
  reply: (server: number, lap: number, url: string, takesFrame: boolean) => Reply | Promise<Reply>,
): number[] {
  const asked: number[] = [];
  lines.clear();
  t.mock.method(globalThis, "fetch", async (url: string, { signal, headers }: RequestInit) => {
    const server = Number(/node(\d+)/.exec(url)![1]);
    const lap = asked.filter((earlier) => earlier === server).length;
    asked.push(server);
    const cancelled = new Promise((end) => signal!.addEventListener("abort", end));
    const answer = await reply(server, lap, url, "accept" in headers!);
    if (answer === "silent") await cancelled;
    if (typeof answer === "string") throw new TypeError("fetch failed");
    return answer;
  });
  return asked;
}
