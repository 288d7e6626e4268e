// A long file comes as gzip, which the page unpacks itself. A browser would unpack a liar's answer without a bound.

import { concat, ensure } from "../crypto/bytes.ts";

/** The query that asks for it. Safari before 16.4 cannot unpack. */
export const PACKED = "DecompressionStream" in globalThis ? "?packed" : "";

const MAGIC = [0x1f, 0x8b];
/** A browser unpacks all that it is given at once, and gzip can grow a thousandfold. */
const STEP_BYTES = 4 << 10;

/** Throws beyond `mostBytes`. A node of 0.6.0 knows no such query, and sends the file as it is. */
export async function unpack(bytes: Uint8Array, mostBytes: number): Promise<Uint8Array> {
  if (!MAGIC.every((byte, at) => bytes[at] === byte)) return bytes;
  let given = 0;
  const pull = (stream: ReadableStreamDefaultController) =>
    given < bytes.length
      ? stream.enqueue(bytes.slice(given, (given += STEP_BYTES)))
      : stream.close();
  const reader = new ReadableStream({ pull })
    .pipeThrough(new DecompressionStream("gzip"))
    .getReader();
  const parts: Uint8Array[] = [];
  for (let part, length = 0; (part = (await reader.read()).value); parts.push(part)) {
    length += part.length;
    if (length > mostBytes) void reader.cancel().catch(() => {});
    ensure(length <= mostBytes, "the file is too long");
  }
  return concat(...parts);
}
