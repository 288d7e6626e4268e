// One HTTP request to a host that may be down, slow or lying.

import { concat, ensure } from "../crypto/bytes.ts";
import { lineTo } from "./line.ts";

export interface Request {
  /** Makes it a POST. */
  body?: Uint8Array;
  /** The longest answer that is read. */
  mostBytes: number;
  /** Hears that the answer was longer than `mostBytes`. */
  onTooLong?: () => void;
  /** Hears that the server holds the ballot, and will answer once the board has decided. */
  onHeld?: () => void;
  /** Has the browser send it even if the page is closed meanwhile. */
  outlivesPage?: boolean;
  /** The part of a file that is wanted, if not all of it. */
  range?: { from: number; end?: number | undefined };
  /** Hears that a file, or the part of it, has begun. What it returns hears its bytes, each of which renews the timeout. */
  onFile?: (isPart: boolean) => (bytes: Uint8Array) => void;
}

export interface Answer {
  status: number;
  bytes: Uint8Array;
  /** How long the server asks to be left alone. */
  retryMs?: number;
  /** Its `Date`, which is rounded down to a second. */
  dateMs?: number;
  /** Whether it says that the register's meeting is over. */
  hasAdjourned?: boolean;
}

export const OK = 200;
export const NOT_FOUND = 404;
const [ACCEPTED, PARTIAL] = [202, 206];
/** The answer then follows the head, as a frame: two bytes of 0, its status, its length and its body. */
const TAKES_FRAME = { accept: "application/vnd.parmix.frame" };
const FRAME_HEAD_BYTES = 8;

/**
 * The only way in which the members' pages reach a node. When it asks for a range, Chromium refuses a
 * compressed answer. Otherwise a liar could send one that unpacks for hours and yields no byte, which
 * stops all of that browser's networking, even after the request is cancelled.
 */
export async function fetchUncompressed(
  url: string,
  options: RequestInit & { headers?: Record<string, string> },
  from = 0,
  end?: number,
) {
  // With no content type, and a range of this form, a request to another origin needs no preflight.
  const { status, body, headers } = await fetch(url, {
    ...options,
    headers: { ...options.headers, range: `bytes=${from}-${end === undefined ? "" : end - 1}` },
    credentials: "omit",
    cache: "no-store",
    redirect: "error",
  });
  // A liar can hide that its answer is compressed, but cannot make a compressed one say this.
  const isPlain = headers.get("content-encoding") === "identity";
  // From 0, that range is the whole file.
  const isPart = status === PARTIAL;
  return { status: isPart ? OK : status, isPart, body, isPlain, headers };
}

export const json = <T>({ bytes }: Answer): T => JSON.parse(new TextDecoder().decode(bytes));

/**
 * Firefox unpacks a compressed answer even if it asked for none, and goes on after the request is
 * cancelled. With about 25 that never end, it reads no other answer.
 */
export const MAX_UNFINISHED = 5;
/** An answer that is no longer wanted gets this long to end, so that an honest one does not count. */
const ENDING_MS = 2000;

/** How many of one server's answers may be compressed, and are unfinished or were broken off. */
export interface Unfinished {
  count: number;
}

/** A node answers this at once, if only with 404, while it may hold a ballot's answer back for long. */
const PROBE = { path: "/v1/key?keep", mostBytes: 1 << 20 };

export async function request(
  url: string,
  asked: Request,
  timeoutMs: number,
  cancelled?: AbortSignal,
  unfinished: Unfinished = { count: 0 },
): Promise<Answer> {
  const probed = lineTo(url).probeIfSilent((probeMs) =>
    send(url.replace(/\/v1\/.*/, PROBE.path), PROBE, probeMs, undefined, unfinished),
  );
  return send(url, asked, timeoutMs, cancelled, unfinished, probed);
}

async function send(
  url: string,
  { body, mostBytes, onTooLong, onHeld, outlivesPage, range, onFile }: Request,
  timeoutMs: number,
  cancelled: AbortSignal | undefined,
  unfinished: Unfinished,
  probed?: Promise<unknown>,
): Promise<Answer> {
  const dropped = new AbortController();
  const drop = () => dropped.abort();
  let timer = setTimeout(drop, timeoutMs);
  let mayBePacked = false;
  const cancel = () => (mayBePacked ? setTimeout(drop, ENDING_MS) : drop());
  cancelled?.addEventListener("abort", cancel);
  try {
    if (probed) {
      await new Promise((go, fail) => {
        dropped.signal.onabort = fail;
        probed.then(go, fail);
      });
    }
    ensure(unfinished.count < MAX_UNFINISHED, "too many of its answers never ended");
    const options = {
      ...(body && { method: "POST", body: body.slice() }),
      // Behind a proxy that drops the mark of a plain answer, each that is held would count as unfinished.
      ...(onHeld && !unfinished.count && { headers: TAKES_FRAME }),
      ...(outlivesPage && { keepalive: true }),
      signal: dropped.signal,
    };
    const fetched = fetchUncompressed(url, options, range?.from, range?.end);
    const response = await lineTo(url).carry(fetched, dropped.signal);
    mayBePacked = !response.isPlain;
    if (mayBePacked) unfinished.count++;
    const isFramed = onHeld && response.status === ACCEPTED;
    if (isFramed) onHeld();
    const onBytes = response.status === OK ? onFile?.(response.isPart) : undefined;
    const parts: Uint8Array[] = [];
    const reader = response.body?.getReader();
    for (let part, length = 0; (part = (await reader?.read())?.value); parts.push(part)) {
      length += part.length;
      if (length > mostBytes) {
        drop();
        onTooLong?.();
      }
      ensure(length <= mostBytes, "the answer is too long");
      if (!onBytes) continue;
      onBytes(part);
      clearTimeout(timer);
      timer = setTimeout(drop, timeoutMs);
    }
    const bytes = concat(...parts);
    if (isFramed)
      return { status: bytes[2]! + 256 * bytes[3]!, bytes: bytes.slice(FRAME_HEAD_BYTES) };
    const retryMs = 1000 * Number(response.headers.get("retry-after"));
    const dateMs = Date.parse(response.headers.get("date") ?? "");
    const told = { ...(retryMs > 0 && { retryMs }), ...(dateMs > 0 && { dateMs }) };
    const meeting = response.headers.get("parmix-meeting") === "over" && { hasAdjourned: true };
    return { status: response.status, bytes, ...told, ...meeting };
  } finally {
    if (mayBePacked && !dropped.signal.aborted) unfinished.count--;
    clearTimeout(timer);
    cancelled?.removeEventListener("abort", cancel);
  }
}

/** The longest receipt that is read. It grows once T+1 servers have exceeded it, since one of them is honest. */
export class ReceiptLimit {
  /** A receipt grows by 130 kB for each hour in which liars let no block become final. */
  #bytes = 1 << 20;
  readonly #exceeders = new Set<number>();

  constructor(private readonly threshold: number) {}

  of(server: number): Request {
    const mostBytes = this.#bytes;
    const onTooLong = () => {
      if (mostBytes < this.#bytes || this.#exceeders.add(server).size < this.threshold) return;
      this.#exceeders.clear();
      this.#bytes *= 4;
    };
    return { mostBytes, onTooLong };
  }
}
