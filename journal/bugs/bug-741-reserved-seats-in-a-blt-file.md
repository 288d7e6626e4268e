# Bug 741: a BLT file was silent on reserved seats

2027-01-09. In force.

Found by reading. The format has no place for reserved seats, so another program can find other winners, and only the guide said so.

**The fix.** The file's title says so, since counting programs print that above their winners. We added no comment line, which a strict reader could refuse.

**The test.** `a_blt_file_says_that_it_leaves_out_reserved_seats`. A file with no reserved seats is as it was.
