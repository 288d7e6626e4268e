# Bug 1455: restarted servers waited for members who had left

2027-01-10. In force. Fixed.

**Found** by a tester of the core. Two servers at a time restarted, long before the close. Each brought back members who had left meanwhile, and four such claims made every server wait.

**Cause.** A server saves who is present, and a `left` was relayed only once.

**Fix.** A server keeps the latest 1,024 `left` until the seal. While another claims to miss more members than it does, it relays them again every 10 s.
We did not have a restarted server drop what it saved. Restarts in turn during a real outage would then forget the hall.

**Cost.** A liar can draw about 80 kB from each server to each other every 10 s. **Tests.** The timed case of this number, and `servers_that_were_down_when_members_left_…`.

**Left.** In a vote so busy that the `left` is gone, the ghosts go as later ballots come in, 16 for each.
