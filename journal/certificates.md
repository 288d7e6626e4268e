# Certificates by ACME, inside the node

2027-01-05. In force.

**The problem.** The guide said "get a TLS certificate, from Let's Encrypt for example". For a volunteer that meant certbot, port 80, a copy of the key
that the service can read, and a renewal hook. A node now lives for years, so a forgotten hook would show as a dead server some 90 days later.

**Options.**

| | for | against |
|---|---|---|
| Depend on Caddy or certbot | no code | A proxy hides members' addresses, which the node needs to share itself out. certbot is a second thing to set up. |
| `rustls-acme` 0.15 | does everything, in some 20 lines of ours | Its backoff doubles from 1 s to 18 hours whatever the cause. That makes 12 attempts in the first hour, against a limit of five failed checks, and none for hours after the operator has opened the firewall. It brings a second async reactor and a second HTTP client. |
| `instant-acme` 0.8, chosen | the protocol only, by a maintainer of rustls; runs on the HTTP client that we have | About 300 lines of ours: the order of the calls, the schedule and the cache. |

**TLS-ALPN-01**, because it needs only the port that is open anyway.

**The schedule** tells silence from refusal. After silence it pauses 1 s, after a refusal 2 minutes, and it doubles either up to 15 minutes. A unit
test holds that against the limit of Let's Encrypt. SIGHUP ends a pause. After a success it waits a third of the lifetime by the monotonic clock, or a
wall clock that is a year ahead would use up the five certificates of a week in seconds. For the same reason a certificate that cannot be saved is still used.

**It is the default** only where it can work: an https URL with a host name and port 443. Elsewhere `init` refuses and names the other two ways. Before, a
node with an https URL and no certificate spoke plain HTTP on port 443, and only `preflight` warned. The price of a default is that it accepts the
authority's terms, so `init` says that.

**The authority is not trusted with ballots.** They are encrypted to the round's key and receipts are signed by nodes, so a false certificate makes its
holder no stronger than that one server's public port.

**Tested** with real processes against Pebble, in 6 s: an authority that is down at first, a crash, a renewal that is put off and then made while four
clients connect without pause, and a refusal. `make check-dist` does it on port 443 under the service's restrictions. With certificates that lived 12 s, 32 clients made 38,702 verified
connections across six renewals, and none failed. It has never met Let's Encrypt itself.

**Left out.** Renewal information (RFC 9773), by which an authority asks for an early renewal before it revokes: Debian's Pebble 2.4 cannot test it. After a revocation,
delete `node/acme` and restart. External account binding, which commercial authorities need.
