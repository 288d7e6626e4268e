# Bug 1610: the notes of who was served went in the clear

2027-01-10. In force. Fixed.

**Who found it.** A review of [the change that brought the notes](../callers-who-have-gone.md), before any release had it.

**How it showed.** By reading. Overloaded servers tell each other 22 bits of an unkeyed hash of each address that they serve, and whether it has cast. Whoever watched a link between servers could confirm that an address had just voted.

**Cause.** The port for blobs is plain HTTP, and had carried only what is public or signed. Its pass is the same in every request, so a watcher could also have copied one and asked.

**Fix.** The asker draws an X25519 key for each question, and signs it with both nodes' numbers. The answer is encrypted to that key with ChaCha20-Poly1305, from the library that backups use (`exchange/sealed.rs`).
A keyed hash would have needed a secret that all servers share, and the board's encrypted links belong to one register.

**Cost.** 48 bytes, a signature and a key exchange for each question. An overloaded server asks 40 a second and answers as many, which we put at about 1% of a core. That was not measured.

**Test.** `whoever_watches_the_link_sees_no_note_and_gets_none_with_a_copied_pass`, in `server/folder/tests/served.rs`. No overload of real nodes was played with the fix.

**What is left.** The other servers learn the notes, as they must. A watcher sees how many there are, and when. Answers are not signed, so whoever can change the link's bytes can forge notes, as a lying server can. A false note refuses nobody.
