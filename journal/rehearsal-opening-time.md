# When a rehearsal's window opens

2027-01-04. In force.

**The problem.** Submissions must be encrypted before the window opens, or the rehearsal measures its own encryption. But
each proof binds the round's id, the id is the hash of the manifest, and the manifest holds the open time. The key comes
later still, from the running nodes. So the open time is fixed before any of the work that must precede it, and that work
ranges from nothing to, at about 380 µs a request on a busy host (77 s of CPU for 207,000), an hour of CPU.

**Options.**

- *A fixed generous lead.* Every small test would pay for the largest workload.
- *Moving the nodes' clocks.* They already reread an offset for the `skew` fault, so the rehearsal could hold them in the past
  and jump them to just before open when it is ready. That needs no estimate and is never late. We did not build it: every
  rehearsal would then run on false clocks, a browser in the demo would disagree with them, and it cannot work on machines
  that the rehearsal does not control.
- *An estimate, and a fresh start if it was wrong.* Chosen. The rehearsal times its first reading of the requests and the
  encryption of one in forty under a stand-in key, on the machine as loaded as it then is, allows 1.4 times that, and adds a
  guess for starting the nodes. If the window opens early all the same, it throws the cluster away and doubles everything,
  up to four times. Nothing has been sent by then, so no promise is involved.

**A wrong guess.** We allowed 2.0 s for eleven nodes to start and make the key. On the very first run, at a load of 60 on 32
cores, that was too little, and the fresh start is what saved it; the second attempt showed 1.85 s from the first log line to
the key. The allowance is now 3.0 s. With it, 207,000 requests were ready 8 s after the nodes started, at a load of 120, on
the first attempt.

**Size.** Requests are read twice in chunks and never held whole; only their bytes and a fingerprint of the expected output
stay. On one loaded 32-core host, generating ten million lines (2.6 GB) took 14 s of user time and 146 MB, and checking them
took 32 s and 165 MB.
