# Bug 681: a register slept for a minute after its disk had room again

2027-01-09. In force.

## How it showed

A tester of the main job filled four servers' disks just before the close, and made room 68 s later, 36 s before the allowance ended.
Each had just logged "starts again in 60s". They came back too late, and over a third of 600 timely ballots were lost. Killing the same servers for as long lost none, since the service restarts after 2 s.

## The cause

The supervisor doubled its wait at each failure, up to a minute. That is the usual courtesy to a service that may be overloaded, but a register's retry burdens only its own node.

## The fix

The wait is always 2 s, as the service's is. We first meant to shorten it only near a cutoff. But a stopped register cannot know of a chair's call or of an extension, and the free space explains only one of the failures that stop it.

## The test

`tests/cases/closing/bug_681_ballots_outlast_full_disks_that_are_freed_in_time.py` is the tester's case, unchanged.

## The cost

A register that keeps failing logs a line, and reads its checkpoint, every 2 s and not every minute.
