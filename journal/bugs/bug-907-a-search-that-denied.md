# Bug 907: the search denied comments that were there

2027-01-10. In force. Fixed.

**The problem.** "coeur" did not find "cœur", "oui !" missed a no-break space, and no phrase was found across a line break. Bug 645 had mended accents by canonical decomposition, which leaves ligatures, spaces and signs alone.

**The fix.** Both texts take the compatibility decomposition, which covers every kind of space, the ellipsis, ligatures of type and wide letters. They lose accents, the vowel marks of Hebrew and Arabic, and what is invisible. Nine letters that Unicode does not take apart are spelt out, and dashes and quotes become the keyboard's.
Spacing is in the pattern: between two words any white space will do, and beside a sign it is optional.

| option | why not |
|---|---|
| Drop all spaces and signs, as the search of regions does | "apart" would find "a part", and "4%" would find "45" |
| Fold the spaces in each comment | Comments in ASCII are now searched where they lie. Each would need a copy |
| A collator's search | The regions used one on slices of equal length, which is why "ss" missed "ß" |

"Muenchen" still does not find "München", though "Munchen" does. A search of over 200 bytes now says that it is too long.

**Tests.** `a_search_finds_what_a_plain_keyboard_cannot_type_and_the_other_way_round`, and `search.test.ts` for regions.
