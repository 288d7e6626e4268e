# Bug 75: last year's totals are counted

2027-01-06. In force. Fixed.

**How it showed.** A vote was proposed in a copy of last year's folder. `finish` added last year's meeting, and three for and none against was declared lost. A
reviewer of the plan and the issuers' work found it.

**The cause.** `totals.toml` names no round.

**The fix.** `propose` makes no new round beside `totals.toml`, `record` or `result`. A file that someone copies in later is still taken at its word.

**Tests.** `no_round_is_proposed_beside_an_earlier_one_s_totals_record_or_result` failed before the fix. The script now passes.

**The cost.** A `totals.toml` that was prepared early must be moved aside for a correction.
