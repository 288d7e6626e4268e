# Bug 863: a machine that was set up from the tarball could not restore a round

2027-01-09. In force.

**Found** by `make check-dist`, in its first run since [`restore` checks the time](bug-732-a-restore-without-authenticated-time.md). That fix caused it, so no release had it.

**How it showed.** After the guide's steps for the tarball, with chrony synchronised by NTS, `restore` said "the round is NOT restored yet" and "neither chrony nor ntpsec answers". Nothing was lost, and the message names the socket to start.

**Cause.** The user `parmix` asks chrony through `parmix-time.socket`. The guide only enabled that, and left it to the service to start. That was enough for `approve`, which follows the start. `restore` comes before it. The package starts the socket when it is installed.

**Fix.** The guide's steps start the socket.

**Test.** The part `round` of `make check-dist`, which failed with the old steps. It had its own copy of them, and now runs those of the packaged `install.md`. It needs root and a Debian mirror, so CI does not run it.

**Cost.** One more command.
