# Bug 1464: a projector whose network fell silent counted on

2027-01-10. In force. Fixed.

**Found** by a tester of the clients, who dropped the packets between the projector and the console, and closed the vote by command. After 40 s the hall still read "Closes in 4:18".

**Cause.** The console's pages set no time limit on a request. One that never ended was never a failure, so the countdown ran on from the last answer.

**Fix.** The projector and the chair's screen give up on an answer after 20 s, which shows the warning that a lost console does. The first try stopped there, and the countdown ran on below the warning. It is now hidden after any failure. Other screens keep no limit, since the turnout of a large roll can take minutes.

**Cost.** A shorter limit would blame the console when it is only waiting for silent servers, 5 s for each of up to three questions. So the countdown can be false for 20 s.

**Test.** `bug_1464_a_projector_that_hears_nothing_shows_no_false_countdown`.
