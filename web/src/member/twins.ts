/** One wording of a string that `scripts/wordings.ts` has merged. One about messages is empty where the usual one will do. */
export const wordingOf = (merged: string, isForMessages: boolean): string =>
  isForMessages && !merged.includes("[")
    ? ""
    : merged.replace(/\[(.*?)~(.*?)]/g, isForMessages ? "$2" : "$1");
