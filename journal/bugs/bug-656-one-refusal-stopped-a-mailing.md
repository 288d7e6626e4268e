# Bug 656: one member's refusal stopped a mailing for good

2027-01-09. In force.

**How it showed.** A tester of the mail found five ways, four of them with Exim: a dead domain that says "relay", a refusal that hangs up, one in Latin-1, a resumed run from `noreply@`, and one that meets many bad addresses in a row.

**Cause.** Each was taken for a fault of the sender or the server: by its words, by a probe of the sender's own address, or by what a worn-out connection said next.

**Fix.** By [the new rule](../whose-fault-a-refusal-is.md), only other members' addresses on a sound connection decide. Those that earlier runs reached count too.

**Cost.** See that entry.

**Tests.** The cases `bug_656_*`, and `no_number_or_kind_of_bad_addresses_at_the_top_of_a_list_stops_a_run`.
