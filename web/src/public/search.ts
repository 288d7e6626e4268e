// Finding a name as people type it.

/** Unicode does not take these apart. The node's search of the comments has the same letters. */
const SPELLED: Record<string, string> = {
  æ: "ae",
  œ: "oe",
  ß: "ss",
  þ: "th",
  đ: "d",
  ð: "d",
  ħ: "h",
  ı: "i",
  ł: "l",
  ø: "o",
  ς: "σ",
};

/** Without case, accents, ligatures, spaces or punctuation. */
export const plain = (text: string) =>
  text
    .normalize("NFKD")
    .toLowerCase()
    .replace(
      /./gsu,
      (part) => SPELLED[part] ?? (/[\p{L}\p{N}]/u.test(part) && part !== "ʼ" ? part : ""),
    );
