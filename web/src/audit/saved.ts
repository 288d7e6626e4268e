// A saved record, as a folder or as the `record.tar` that nodes serve. Nothing is read into memory here.

import { attempt, ensure, toHex } from "../crypto/bytes.ts";
import type { Manifest } from "../protocol/api.ts";
import { MOST_MANIFEST_BYTES, type Register, roundOf } from "../protocol/register.ts";
import type { Round } from "../protocol/round.ts";
import type { SavedFiles } from "./messages.ts";

const SECTOR = 512;
const NEWLINE = 0x0a;
const MOST_NAME_BYTES = 8192;
const MOST_READ_BYTES = 1 << 20;
const BOARD = "board.log";
const RECORD_FILE =
  /^((manifest|register|series)\.json|roll\.bin|board\.log|result\.json|(blobs|index)\/[^/]+)$/;
/** What file managers leave in a folder by themselves. Nobody reads a result from those. */
const LITTER = /(^|\/)(\.DS_Store|\._[^/]*|Thumbs\.db|desktop\.ini|\.directory)$/i;
const HARMLESS_KEYS =
  /^(path|[acm]time|[ug](id|name)|LIBARCHIVE\..+|SCHILY\.(xattr\..+|dev|ino|nlink))$/;

const bytesOf = async (blob: Blob) => new Uint8Array(await blob.arrayBuffer());

const isZero = (byte: number) => byte === 0;

const untilZero = (bytes: Uint8Array) =>
  new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes).split("\0")[0]!;

const textOf = async (blob: Blob | undefined, length: number) =>
  (await blob?.slice(0, length).text()) ?? "";

/** Why the chosen files cannot be checked. That says nothing against the record. */
export interface Mischoice {
  cause: "notARecord" | "noRecordHere" | "severalRecords" | "otherRegister";
  names: string[];
}

/** The record in the chosen folder, or in one below it. */
export function fromFolder(chosen: Iterable<File>): SavedFiles | Mischoice {
  const files = [...chosen].filter((file) => !LITTER.test(file.webkitRelativePath));
  const paths = files.map((file) => file.webkitRelativePath);
  const logs = paths.filter((path) => path.endsWith(`/${BOARD}`));
  const roots = logs.map((path) => path.slice(0, -BOARD.length));
  if (roots.length > 1) return { cause: "severalRecords", names: roots };
  const [root] = roots;
  if (root === undefined) return { cause: "noRecordHere", names: [] };
  const own = files.filter((file) => file.webkitRelativePath.startsWith(root));
  return own.map((file) => [file.webkitRelativePath.slice(root.length), file]);
}

/** The files, unless they are of a folder above the record. A file too many is the verifier's to judge. */
export function asRecord(files: SavedFiles | Mischoice | undefined): SavedFiles | Mischoice {
  if (!Array.isArray(files)) return files ?? { cause: "notARecord", names: [] };
  const names = files.map(([name]) => name);
  const isRecord = names.includes(BOARD) || names.every((name) => RECORD_FILE.test(name));
  return isRecord ? files : { cause: "notARecord", names: [] };
}

/** The round of a saved record, if its manifest fits the register. Only that register's board can certify it. */
export async function roundIn(register: Register, files: SavedFiles): Promise<Round | undefined> {
  const manifest = new Map(files).get("manifest.json");
  const bytes = manifest && (await bytesOf(manifest.slice(0, MOST_MANIFEST_BYTES)));
  return bytes && attempt(() => roundOf(register, bytes));
}

/** Whether a saved record claims another register, which may have been one of this one's predecessors. */
export async function mayBeEarlier(register: Register, files: SavedFiles): Promise<boolean> {
  const text = await textOf(new Map(files).get("manifest.json"), MOST_MANIFEST_BYTES);
  const claims = attempt(() => JSON.parse(text) as Manifest | null);
  const { previous, roll } = register.file;
  return !!previous && claims?.roll === roll && claims.register !== toHex(register.id);
}

/** `undefined` unless it is a tar file that has files, and that unpacks to exactly those. */
export async function fromArchive(archive: Blob): Promise<SavedFiles | undefined> {
  const files = await filesIn(archive).catch(() => new Map<string, Blob>());
  for (const name of files.keys()) if (LITTER.test(name)) files.delete(name);
  const names = [...files.keys()];
  if (names.length === 0) return;
  // The record's folder is the deepest that holds every file.
  let root = names[0]!.replace(/[^/]*$/, "");
  while (!names.every((name) => name.startsWith(root))) root = root.replace(/[^/]*\/$/, "");
  return [...files].map(([name, file]) => [name.slice(root.length), file]);
}

/** Throws at anything that `tar` might unpack to other bytes than those that are verified here. */
async function filesIn(archive: Blob): Promise<Map<string, Blob>> {
  const [files, taken] = [new Map<string, Blob>(), new Set<string>()];
  let at = 0;
  const next = async () => {
    const header = readHeader(await bytesOf(archive.slice(at, at + SECTOR)));
    if (!header) return;
    const content = archive.slice(at + SECTOR, at + SECTOR + header.size);
    at += SECTOR + Math.ceil(header.size / SECTOR) * SECTOR;
    return { ...header, content };
  };
  for (let entry; (entry = await next());) {
    // GNU and POSIX each have an entry that names the next.
    if (entry.kind === "L" || entry.kind === "x") {
      ensure(entry.size <= MOST_NAME_BYTES, "the name is too long");
      const bytes = await bytesOf(entry.content);
      const longName = entry.kind === "L" ? untilZero(bytes) : paxPath(bytes);
      entry = await next();
      ensure(entry, "the name is of nothing");
      entry.name = longName ?? entry.name;
    }
    // `tar` reads what follows a folder as the next entry, whatever size the folder has.
    const isFolder = entry.kind === "5" && entry.size === 0;
    ensure(isFolder || entry.kind === "0" || entry.kind === "", "neither a file nor a folder");
    const parts = entry.name.split("/").filter((part) => part !== "" && part !== ".");
    ensure(isFolder || !entry.name.endsWith("/"), "a file that `tar` takes for a folder");
    // Some file systems ignore case.
    const place = parts.join("/").toLowerCase();
    ensure(!parts.includes("..") && !taken.has(place), "it may replace another entry");
    taken.add(place);
    if (!isFolder) files.set(parts.join("/"), entry.content);
  }
  for (; at < archive.size; at += MOST_READ_BYTES) {
    const rest = await bytesOf(archive.slice(at, at + MOST_READ_BYTES));
    ensure(rest.every(isZero), "something follows the end");
  }
  return files;
}

/** `undefined` at the archive's end. */
function readHeader(header: Uint8Array) {
  if (header.every(isZero)) return;
  const field = (start: number, length: number) =>
    untilZero(header.subarray(start, start + length));
  const octal = (start: number, length: number) => {
    ensure(/^ *[0-7]+ *$/.test(field(start, length)), "not a number");
    return parseInt(field(start, length), 8);
  };
  // `tar` skips a header whose sum is wrong, and looks for others within its content.
  const sum = header
    .slice()
    .fill(0x20, 148, 156)
    .reduce((sum, byte) => sum + byte, 0);
  ensure(header.length === SECTOR && octal(148, 8) === sum, "not a header");
  const prefix = field(257, 6) === "ustar" ? field(345, 155) : "";
  const name = prefix ? `${prefix}/${field(0, 100)}` : field(0, 100);
  return { name, size: octal(124, 12), kind: field(156, 1) };
}

/** The path in an extended header, whose records are each `length key=value` and a newline. */
function paxPath(bytes: Uint8Array): string | undefined {
  let path;
  for (let rest = bytes; rest.length > 0;) {
    const [head = "", length, key = ""] = /^(\d+) ([\w.:-]+)=/.exec(untilZero(rest)) ?? [];
    const record = rest.subarray(0, Number(length));
    ensure(HARMLESS_KEYS.test(key) && record.length > head.length, "it may change the content");
    ensure(rest[Number(length) - 1] === NEWLINE, "`tar` would drop this header");
    if (key === "path") path = untilZero(record.subarray(head.length, -1));
    rest = rest.subarray(record.length);
  }
  return path;
}

/** What the record says of itself. It serves only to tell how long its check will take. */
export async function claimsOf(files: SavedFiles) {
  const named = new Map(files);
  const inputs = /"inputs":\s*(\d{1,8})/.exec(await textOf(named.get("result.json"), 1000))?.[1];
  return {
    inputs: Number(inputs ?? 0),
    answersOnly: (await textOf(named.get("board.log"), 16)).includes("short"),
    bytes: files.reduce((sum, [, { size }]) => sum + size, 0),
  };
}
