# Bug 629: a right record was called wrong

2027-01-09. In force.

**How it showed.** A tester of the results got "The record is WRONG" from `finish` for a `.DS_Store`, from `report` for the folder above a record and for its own `report.html`, and from `verify --follow` when a web page answered at two old addresses of nodes.

**Cause.** Each front sorted flaws for itself. Only the offline `verify` knew of litter and of parent folders, and the audit page had a rule of its own. Any text at `/v1/result` counted as a claimed result.

**Fix.** The check of a record's names passes over litter, so every front, and the second verifier, gives one verdict with and without it. The commands judge a folder in one function, which knows a parent folder.
A follower has checked each file as it came, so a flaw in its folder's files is no verdict. A served text is a claim only if it is a JSON object with a result's fields. `report` refuses to write into its record.

Naming the litter and giving no verdict was the old rule of `verify`. We dropped it: a file manager puts the file back, and a console's user cannot remove it. Any other added file is still a flaw offline, since it may mislead a reader.

**Tests.** `verify_and_report_name_a_parent_folder_and_pass_over_a_file_managers_litter`, `a_report_is_never_written_into_its_record`, `another_services_answer_at_a_nodes_address_is_no_false_result`, and `tests/cases/pages/bug_629_*`.

**Cost.** None.
