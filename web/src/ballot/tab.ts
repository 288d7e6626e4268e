// What one tab keeps across a reload, and leaves on no disk.
//
// Chromium appends every change of `sessionStorage` to a file, and removing a value does not erase it.
// So only a random key is stored there. The values are in the window's name, which stays in memory.
// They are encrypted, since the next site that the tab visits may read the name.

import { attempt, concat, equalBytes, fromBase64Url, toBase64Url, utf8 } from "../crypto/bytes.ts";
import { tagged, xof } from "../crypto/hash.ts";

const KEY = "parmix/key";
const [KEY_LEN, TAG_LEN] = [32, 32];
/** The name is padded to a multiple of this, so that its length says nothing of the answers. */
const BLOCK_LEN = 8192;

const storedKey = () => fromBase64Url(sessionStorage.getItem(KEY) ?? "");

const tagOf = (key: Uint8Array, plain: Uint8Array) => tagged("parmix tab tag", key, plain);

/** Encrypts or decrypts. The tag is the nonce. */
function masked(key: Uint8Array, tag: Uint8Array, bytes: Uint8Array): Uint8Array {
  return xof("parmix tab mask", bytes.length, key, tag).map((mask, at) => mask ^ bytes[at]!);
}

/** What was last kept, unless the name or the key is gone, or another site has changed the name. */
export function keptInTab<T>(): T | undefined {
  return attempt(() => {
    const [key, name] = [storedKey(), fromBase64Url(window.name)];
    const tag = name.subarray(0, TAG_LEN);
    const plain = masked(key, tag, name.subarray(TAG_LEN));
    const isOurs = key.length === KEY_LEN && equalBytes(tag, tagOf(key, plain));
    return isOurs ? JSON.parse(new TextDecoder().decode(plain)) : undefined;
  });
}

/** Returns whether it was kept. */
export function keepInTab(value: object): boolean {
  const text = utf8(JSON.stringify(value));
  const plain = new Uint8Array(Math.ceil(text.length / BLOCK_LEN) * BLOCK_LEN).fill(0x20);
  plain.set(text);
  const keep = () => {
    if (storedKey().length !== KEY_LEN) {
      sessionStorage.setItem(KEY, toBase64Url(crypto.getRandomValues(new Uint8Array(KEY_LEN))));
    }
    const key = storedKey();
    const tag = tagOf(key, plain);
    window.name = toBase64Url(concat(tag, masked(key, tag, plain)));
    return true;
  };
  return attempt(keep) ?? false;
}

/** Forgets the key too, in case the browser has a copy of an earlier name. */
export function eraseTab(): void {
  window.name = "";
  attempt(() => sessionStorage.removeItem(KEY));
}
