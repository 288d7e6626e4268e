# Bug 753: an open vote keeps the next round shut

2027-01-10. In force. Fixed in part. The first part is history: [waiting-for-members](../waiting-for-members.md) replaced it, and the last part has the present rule.

It is mended within the waiting round's allowance, and open beyond it.

**How it showed.** It is what [bug 374](bug-374-a-chair-kept-a-round-shut.md) left: a vote that every body had approved aborted unopened behind a chair's. No ballot is lost, since none is taken.

**Fix.** We had thought that this needs a rule of the board. It does not, since an extension is valid before the opening. While a round is due and another is open, each server [consents](../../docs/spec-closing.md) to the first rung that gives the whole window back.

| choice | why |
|---|---|
| The wait is taken from the open round's cutoff, and not from the time of the late opening | A leader dates its block as it likes, and one liar could double a window. The close may also pass before any opening. |
| A rung, and not the exact time | Any other time counts as by hand. It would renew the allowance, and make its signers hold back the seal. |
| No consent unless the whole wait is made up | A round that opened for a period or two could have a result from a few friends. An abort is better. |
| The last quarter of the allowance is not used | At the top, the seal needs no words, and an outage would lose ballots. |
| A wait of under a tenth of the window moves nothing | Letters name the close, and votes are often planned back to back. |
| A chair's round is not extended | The chair could no longer close it, and can call it again. |

`parmix extend` also names each later round that its extension keeps shut, with the command for it.

**Tests.** `core/tests/register/waiting.rs`, and `tests/cases/closing/bug_753_…`.

**Cost.** P22 did not list this among the causes for which a cutoff moves by itself. Its bounds hold: never past the allowance, and never without one. If the chair closes the open vote early, the waiting one keeps the longer window.

**What is left.** With `auto_extend` off, or a wait of over 21 minutes by default, P22 forbids the servers to make it up, and only the operators can. `bug_753_a_chairs_open_vote_…` shows that, as an expected failure.
A tester had two rounds wait together, and the second opened for seconds. So a round is not extended while another approved one is due before its allowance ends. A wait that grows past the allowance later can still leave a short window, as any wait could before.

**Not built.** If a waiting server merely called itself unwell, the round would open for a period or two. If `approve` refused such a round, a chair could keep every vote of the organiser's out.

## The present rule

A reader of the promises found that a vote of ten hours which opened 50 minutes late still closed as planned, since that is under a tenth of its window. The tenth was meant for votes that are planned back to back, and [the longer closing period](bug-1500-the-next-vote-waits-for-the-period.md) made it cost members minutes.

A wait is now given back from a minute on, or from a tenth of the window if that is less. **Cost.** A long vote's close can move by a few minutes, though letters name it. It only ever moves later. **Test.** `bug_753_a_vote_that_opens_a_little_late_gets_its_time_back`.

Three things stay:

- Under a minute is not given back, since a leader may misdate an opening by half of that.
- A round that is approved after its opening was due keeps its close. The bodies approved that close, knowing the time.
- A leader who backdates a late opening can keep the time from being given back. A server cannot go by its own clock, since all must sign the same time. The operators can extend by hand.
