# Bug 103: after a bad minute the board stays slow

2027-01-06. In force. Open.

A tester of the core made views time out for 70 s, and then left one to three nodes down. Members waited 14 to 31 s more for a receipt, where 10 s are promised, and new stalls came for a minute or two.

Each slow view lengthens the timeout by half, up to a minute, and only a view with a block shortens it, by a fifth. Each dead leader then costs a third of that timeout or more.
`known_issue_103_entries_are_final_within_ten_seconds_of_a_bad_spell_with_three_nodes_down` shows it in the board's simulation. No fix has been tried.
