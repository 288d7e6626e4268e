# Room on the ballot page

2027-01-10. In force.

The ballot page may take 66,000 bytes compressed, and had about 1 kB left. Weights, electorates, the chair's close and proxies needed more. Many of its sentences have a twin for a round of messages, which differs in a word or two.

| how the words are packed | compressed bytes |
|---|---|
| As they were, with the twins last | 64,844 |
| Each twin next to its sentence | 63,806 |
| With no list of keys | 63,691 |
| **Each twin merged into its sentence, with the differing words marked** | 63,132 |
| With no twins at all, which is the bound | 61,291 |

With the features, the page was still 66,642 bytes, by Node's zlib. Two more steps brought it under:

| step | bytes saved |
|---|---|
| **The words after the code,** and no longer in the middle of it | 950 |
| **No square root for any field,** which the curve library has and never calls for this curve | 517 |
| Not taken: dropping methods that nothing names; one prefix for each group of keys; `pure_getters` | 180; 140; 100 |

The first try removed the square root's method, and the page then failed as it loaded, since the library checks that it is there. No unit test ran a built script. One does now.

With the assurances too, the page has about 110 bytes left. The next lever is the list of keys, at 1,100 bytes.

gzip's window is 32 kB, so twins that stood far from their sentences were stored in full. The build merges them (`web/scripts/wordings.ts`), and the page picks one side (`member/twins.ts`). The files of words that translators edit are unchanged.
