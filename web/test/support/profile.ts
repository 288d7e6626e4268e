// Searching all that a browser has left in its profile.

import { readFileSync, readdirSync, statSync } from "node:fs";
import { join } from "node:path";

/** How Firefox's saved sessions begin. A length and one block of LZ4 follow. */
const MOZ_LZ4 = "mozLz40\0";

/** The text of each file, by its path within the profile. Text in UTF-16 reads like any other. */
export function filesOf(profile: string): Map<string, string> {
  const files = new Map<string, string>();
  for (const name of readdirSync(profile, { recursive: true, encoding: "utf8" })) {
    const path = join(profile, name);
    if (!statSync(path, { throwIfNoEntry: false })?.isFile()) continue;
    const bytes = readFileSync(path);
    const isPacked = bytes.toString("latin1", 0, MOZ_LZ4.length) === MOZ_LZ4;
    files.set(name, (isPacked ? unpacked(bytes) : bytes).toString("latin1").replaceAll("\0", ""));
  }
  return files;
}

function unpacked(packed: Buffer): Buffer {
  const plain = Buffer.alloc(packed.readUInt32LE(MOZ_LZ4.length));
  let [from, to] = [MOZ_LZ4.length + 4, 0];
  const lengthOf = (nibble: number) => {
    let length = nibble;
    if (nibble === 15) {
      do length += packed[from]!;
      while (packed[from++] === 255);
    }
    return length;
  };
  while (from < packed.length) {
    const token = packed[from++]!;
    const literals = lengthOf(token >> 4);
    to += packed.copy(plain, to, from, (from += literals));
    if (from === packed.length) break;
    const back = packed.readUInt16LE(from);
    from += 2;
    for (let left = lengthOf(token & 15) + 4; left > 0; left--, to++) plain[to] = plain[to - back]!;
  }
  return plain;
}
