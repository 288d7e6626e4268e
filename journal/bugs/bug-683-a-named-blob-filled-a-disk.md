# Bug 683: one liar stopped a server that had no room for the record

2027-01-09. In force.

**How it showed.** A tester under stress had a liar name a proof as lost. An honest server with 200 KiB free fetched it, and its register stopped.

**Cause.** A named blob went into the list that the mix needs, where a failed write is fatal.

**Fix.** A blob that is fetched only because it was named is a *probe*. It is kept only if the disk has room for the record, and a failed write stops nothing. Either way the mixer learns that it has arrived, and does not consent to a remix.
That knowledge is used once, since the blob may be lost later.

**Rejected.** If such a server did not fetch at all, it would have either to consent to every remix or to none. With the first, three liars and two small disks force a remix. With the second, small disks block a true one.

**Tests.** `tests/cases/records/bug_683_…`, `a_probe_takes_no_room_and_its_failed_write_stops_nothing` and `a_server_with_no_room_for_a_named_blob_consents_only_if_nobody_serves_it`.

**Cost.** A liar can have such a server download one blob again and again, within the limits on names.
