# Players as browsers

2027-01-10. In force. It adds to [players-and-a-judge](players-and-a-judge.md).

## The problem

A visit cost the lab 5 ms of CPU and about 140 kB while it lasted, on the tree of that day. So 5,000 browsers a second need 25 cores before any network, and far more files than a few processes may open.
Players could only use the library's client, so 2.4 million browsers had never been played.

## What was built

A player encrypts its part, and gives it to the same processes that play browsers on one host. It passes each answer to the judge as it comes, and at the end says how well its processes kept up.
The judge gives no verdict without that last line, and one late player makes the whole run void.

| what could break at full size | what we did |
|---|---|
| Encrypting takes the cores that Cast needs | The whole part is encrypted first. One of 32 players of 2.4 million took 36 s on four cores, and 123 MB. Half of that work is for other parts' ballots that somebody resends or copies |
| An address has 28,000 ports for each server, and a call to a silent server holds one for two minutes | A call ends after 30 s, which was also the page's limit for a request. We used 32 players, and widened the range of ports |
| Servers that collapse make each browser hold many connections | A player starts as many processes as an overload needs, up to the files for all its ports |
| The door takes a player for a hall | The nodes count each address as 100,000, as they did for one attached machine |

**That flatters an overload a little.** Every browser stands as a new member does, where a real one who had tried many times would wait behind newcomers. In a healthy vote real members stand so too.
An address for each browser would be better, but rented networks drop packets from addresses that they did not give out.

We did not stream a player's ballots, as the library's players do. With tens of players a part is small, and a worker's job would have needed a second kind of message.

[A patch](patches/players-as-browsers-on-0.6.0.patch) gives release 0.6.0 the same players, since its page differs and must be played by its own lab.
