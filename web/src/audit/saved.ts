// A saved record, as a folder or as the `record.tar` that nodes serve. Nothing is read into memory here.

import type { SavedFiles } from "./messages.ts";

const SECTOR = 512;
const MOST_NAME_BYTES = 8192;

const textOf = async (blob: Blob | undefined, length: number) =>
  (await blob?.slice(0, length).text()) ?? "";

export function fromFolder(chosen: FileList): SavedFiles {
  return [...chosen].map((file) => [file.webkitRelativePath.replace(/^[^/]*\//, ""), file]);
}

/** `undefined` unless it is a tar file that has files, and no name twice. */
export async function fromArchive(archive: Blob): Promise<SavedFiles | undefined> {
  const files = new Map<string, Blob>();
  let longName: string | undefined;
  for (let at = 0; at + SECTOR <= archive.size;) {
    const header = new Uint8Array(await archive.slice(at, at + SECTOR).arrayBuffer());
    const field = (start: number, length: number) =>
      new TextDecoder().decode(header.subarray(start, start + length)).split("\0")[0]!;
    if (header[0] === 0) break;
    const [size, kind] = [parseInt(field(124, 12), 8), field(156, 1)];
    const prefix = field(257, 6) === "ustar" ? field(345, 155) : "";
    const name = longName ?? (prefix ? `${prefix}/${field(0, 100)}` : field(0, 100));
    // Unpacking could give other bytes than those that are verified here.
    if (!(size >= 0) || files.has(name)) return;
    at += SECTOR;
    const content = archive.slice(at, at + size);
    if (kind === "0" || kind === "") files.set(name, content);
    // GNU and POSIX each have an entry that names the next.
    const naming = { L: /^([^\0]*)/, x: /^\d+ path=(.*)$/m }[kind];
    longName = naming?.exec(await textOf(content, MOST_NAME_BYTES))?.[1];
    at += Math.ceil(size / SECTOR) * SECTOR;
  }
  const names = [...files.keys()];
  if (names.length === 0) return;
  // The record's folder is the deepest that holds every file.
  let root = names[0]!.replace(/[^/]*$/, "");
  while (!names.every((name) => name.startsWith(root))) root = root.replace(/[^/]*\/$/, "");
  return [...files].map(([name, file]) => [name.slice(root.length), file]);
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
