// A string and its twin about messages differ in a few words, so a page holds only those twice.

/** Both wordings as one, with `[usual~twin]` where they differ. `member/text.ts` takes it apart. */
export function merged(usual: string, twin: string | undefined): string {
  if (twin === undefined) return usual;
  const [one, other] = [usual, twin].map((text) => text.match(/\S+\s*/g) ?? []);
  const text = joined(one!, other!);
  return usual === twin ? `${text}[~]` : text;
}

/** Keeps the longest run of words that both have, and does the same on either side of it. */
function joined(one: string[], other: string[]): string {
  let [length, from, to] = [0, 0, 0];
  for (const i of one.keys()) {
    for (const j of other.keys()) {
      let run = 0;
      while (i + run < one.length && one[i + run] === other[j + run]) run++;
      if (run > length) [length, from, to] = [run, i, j];
    }
  }
  if (length === 0)
    return one.length + other.length > 0 ? `[${one.join("")}~${other.join("")}]` : "";
  return (
    joined(one.slice(0, from), other.slice(0, to)) +
    one.slice(from, from + length).join("") +
    joined(one.slice(from + length), other.slice(to + length))
  );
}
