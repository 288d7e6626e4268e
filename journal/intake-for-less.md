# More ballots for each machine

2027-01-05. In force, but [the-door](the-door.md) replaces the check together of single submissions.

**The problem.** Intake cost 1.4 to 1.7 ms of processor time a ballot over eleven nodes, which is more than the mix. By arithmetic, links
of 100 Mbit/s carried only 3,500 ballots a second. The targets were 0.8 ms at 10,000 a second, and 25,000 a second on one host.

## What was weighed

| work | option | decision |
|---|---|---|
| every node checks every ballot | Let only some nodes check it. A quorum must hold an honest checker, so 7 of 11 must, or 9 if the witnesses are not trusted. | Not built: it saves 2 to 4 checks of 11, and a pool would hold unchecked ballots. |
| | Make the check cheap: decode points and sum them with the SIMD backends, for Ed25519 too. | Built. |
| the first server checks it alone, for 0.1 ms | Check concurrent requests together, and alone only if that fails. | Built. [We had refused this](overload.md) because one forgery spoils a batch. A spoiled batch now costs a fraction of the checks that follow it. |
| a view costs each node about 7 ms, whatever it carries | After a block of 64 entries, wait 50 ms and not 20. | Built. The mix's statements are too few to set it off. |
| a block carries each ballot a second time, through one leader's link | Compact blocks (BIP 152): digests, and a request for what is missing. | Built, for blocks over 32 KB. Whole digests cost 33 bytes for 330, and need no rule for collisions between a member's rival ballots. |
| | Order batches that a quorum has signed for, as Narwhal does. | Not built: a round trip more, and other receipts and records. |
| receipts are built one by one | | Left: they share their block's tree and certificate already, and do not show in the profile. |

## Results

One run each, on a quiet host of 32 threads with AVX2 and **no IFMA**, which played the clients too. The raw figures are in
[`bench/results/intake.csv`](../bench/results/intake.csv). The changes were measured together, and not one by one.
The runs of `61cc012` were made just before that change was rebased.

| | before (`1c2db67`) | after (`a8c99b1`) |
|---|---|---|
| 10,000 a second for 15 s: ms of CPU a ballot | 1.76 | 1.04 |
| its receipts, p50 / p99 in ms | 48 / 78 | 93 / 149 |
| 25,000 a second offered for 20 s: taken in | not run | 23,400 a second |
| its receipts, p99 | | 0.4 s at first, and 3 s at the end |
| 100 Mbit/s and 40 ms, 4,000 a second: taken in, and p99 | 78%, 2,675 ms | all, 275 ms |
| the same links, 8,000 a second | | 98%, 646 ms |

    parmix-lab workload vote -n 150000 --steady --window-s 15.5 --full-comments --seed 10
    parmix-lab rehearse vote --out out --no-mirror --no-receipts --no-auditor
    bench/thin_links.py new+lean --from-start --mbit 100 --mtu 9000 --queue-ms 100 -n 40000 --rate 4000 --after-s 12 --lead-s 14

The rounds on thin links were stopped 12 s after the cutoff, before their result. At 8,000 a second the clients' machine ran up to 157 ms
late, and no ballot that it began more than 50 ms before the cutoff was refused.

**Both targets are missed on that host.** A host with IFMA was to hand only while other work starved it. There `61cc012` used 0.77 and
0.90 ms a ballot in two runs, both of which fell behind, so that target is not shown either. **Receipts under load are twice as slow**,
which is the price of larger batches and blocks. With AVX2, about two fifths of the nodes' time is still the curve's arithmetic. A fifth is
the kernel and a tenth the C library, mostly its allocator; [a later profile](bundles.md#what-else-the-profile-showed) found far less there.

## What went wrong on the way

**The client's rule for the cutoff doubled the load at the peak.** With T+1 requests for the last 2 s, p99 at 10,000 a second rose from
137 to 650 ms in those seconds, and the one process that plays the clients fell 350 ms behind. Shortening the time for everyone would have
given up on clocks that are 1 s slow. Instead a client shortens it to 0.67 s once its receipts' dates have confirmed its clock. With that
and the batched check, p99 there was 179 ms. **This flatters rehearsals:** a real member's client has no earlier receipts, so real servers see
four requests a ballot for the whole 2 s.

**Past capacity, 71,000 requests had no answer within a minute,** since refusals were dear and the mix had the processors. A refusal took
nine requests, each with a check of its own, and one more check by the client. It now takes four requests, checked in batches. In the
run above, 40,000 requests were refused and none went unanswered. The clients also had ten threads in that run, and six before.
