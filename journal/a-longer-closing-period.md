# A longer closing period

2027-01-10. In force.

**The problem.** A member alone whose network fails at the close gives a server what an abstainer gives it: nothing. [Presence](waiting-for-members.md) covers groups of more than three, with their pages in view.
It cannot cover one member, a hidden tab, `parmix submit` or a sender that no server lists. With a period of 10 s, a rehearsal of 4,000 browsers with a few cut off for two minutes lost four timely ballots. With 5 minutes it lost none.

We had kept 10 s for the sake of a seal within 2 s of the cutoff, in a vote of hours. No user had asked for that.

| option | why or why not |
|---|---|
| Wait for every silent page | Pages are abandoned in every vote, so every cutoff would move |
| Wait until the board is quiet | Any late voter would move the cutoff |
| More signals, from the page's opening or from hidden tabs | Each covers one more kind of member, and none covers all |
| **A longer period** | It needs no signal, and saves whoever is away for under half of it |

**The rule.** The default is a twelfth of the window, from 10 s to 5 minutes, in whole seconds. Wherever a chair closes it is 15 s, since a hall waits. With the default allowance, 25 minutes of two hours are left for the mix.

- It shrinks so that no plan is refused that fitted a period of 10 s: to a seventh of the time until `latest_cutoff`, a thirteenth of an embargo, and a sixth of `auto_extend`. The default `latest_cutoff` has not moved, since it must fit in a register's term.
- A plan that gives `cutoff` keeps the brief period. Otherwise its close would come minutes sooner than its organiser has announced. `propose` says that the period is short, and what to write.
- A page shows no new ballot after the close, or the period would only be a later close.

**What it costs.** The result of a vote of an hour or more comes 4 minutes 50 s later, and that of a chair's vote 5 or 10 s later. Trouble costs a further period: a pause of over a second at six of nine servers, at any time in those five minutes, starts them again.
A server states its speed as the period begins, so one that dies in it is stood in for, where it would have had no turns.

**A wrong guess.** We first moved that statement to 10 s before the cutoff. The test of a takeover needs a server that states its speed and then dies, and the gain was one timeout, so we took it back.
