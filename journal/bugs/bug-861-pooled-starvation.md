# Bug 861: one starved process of browsers excused every lost ballot

2027-01-09. In force.

**Found** by a reader who compared changed tests with their old forms.

**Cause.** The lab pooled the spells in which any process of browsers was starved. A second of those in the first half of the period made every lost ballot "held up", so a run that broke promise 7 was only void. Short spells of different processes also added up.

**Fix.** Each answer knows its process, and only that process's spells excuse it. `summary.json` keeps `starved`, and gains `starved_by_process`.

**Test.** `one_starved_process_of_browsers_excuses_no_ballot_that_another_has_lost` stops the servers and one process. It adds a rehearsal of about 25 s.
