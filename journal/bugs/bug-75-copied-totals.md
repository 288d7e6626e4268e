# Bug 75: last year's totals are counted

2027-01-06. In force. Fixed.

**How it showed.** A vote was proposed in a copy of last year's folder. `finish` added last year's meeting, and three for and none against was declared lost. A
reviewer of the plan and the issuers' work found it.

**The cause.** `totals.toml` names no round.

**The fix.** A file of totals must name its round, and `finish`, `result` and `report` refuse any other. Also, `propose` makes no new round beside `totals.toml`, `record`
or `result`. That alone was the first fix, which left a file that is copied in later.

**Tests.** `totals_count_only_in_the_round_that_they_name` and `no_round_is_proposed_beside_an_earlier_one_s_totals_record_or_result` failed before their fixes. The script
now passes.

**The cost.** The file has one more line, which the error gives. A `totals.toml` that was prepared early must be moved aside for a correction.
