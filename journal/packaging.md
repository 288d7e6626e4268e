# A package that anyone can build again

2027-01-05. In force.

**The problem.** A volunteer had to install Rust, compile for minutes and run four more commands as root. Handing out a built program mends that and makes a
new danger: whoever builds it for all eleven bodies could take every secret. So the build must be one that a second body can repeat to the byte.

**Options.**

| | why, or why not |
|---|---|
| A container image | Volunteers would have to learn containers, ports and volumes, and a runtime may hide members' addresses. |
| `cargo-deb` | One more Rust program to compile, which imitates what debhelper does. |
| A true Debian source package | Debian 12 has neither our Rust nor most of our crates. |
| **cargo builds, debhelper packs**, chosen | The scripts that make the user and manage the service are Debian's own, and `dpkg-shlibdeps` finds the libraries. The tarball is the same tree. |

**What reproducing takes.** `scripts/dist.sh` maps four paths to fixed names, for rustc and for the C compiler: the checkout, the target folder, the crates'
sources and Rust's own. It passes them with `--config`, because `RUSTFLAGS` would silently drop the flag in `.cargo/config.toml` that builds dalek's AVX-512
backend. Every date is the commit's. The versions of Rust and of Debian's tools are not pinned, and must be the same.

`make check-dist` builds a second time from nothing, with another folder, `CARGO_HOME`, umask and time zone, and compares. Both builds ran on one machine; two machines have not
been tried. Its first run failed, rightly: the tarballs were equal, but a dependency had been added to the package's control file, uncommitted, during the
first build. Such a package now has `+modified` in its version. At `815947d` both builds gave a package with SHA-256 `5559aab8…` and a tarball with `f3d4a05a…`,
and lintian had no warning.

**The clean Debian is booted,** with `systemd-nspawn` and no network, since a chroot would not run the service. So the vote there tests what is
easy to get wrong: the unit's restrictions, port 443 without root, ACME, reloading, and the user's folder. North's machine is then lost, and comes back from the tarball and its
backup. Two other servers destroy their secrets, so the count needs the restored share. On a busy machine the script once voted before the key
was made, since it lacked the guide's `status --until ready`; `submit` does not wait for a key.

`make test` only packs the release build twice and looks inside, which takes about 20 s.

**Left out.** A signature and an apt repository, which need someone to hold a key for the project. Packages for ARM, which build on ARM but are untried.

## For release 0.4.0

**The time units now run as they ship.** The script had started `chronyd` by hand, as root. But the unit that asks chrony has one capability, just so that it can reach the socket of a
chrony that is *not* root. So the clean Debian now runs Debian's own service, with a drop-in that keeps it from setting the host's clock. The units worked at once. The first run failed all the same, and rightly:
it approved a round two seconds after the package had restarted chrony, and `approve` refused. A node that starts in those seconds shows the alarm until it asks again, a minute later.
The log also showed that the package started the node first and chrony second, so an upgraded node could have found chrony still on plain NTP. chrony now goes first.

**An upgrade is a part of `make check-dist`.** Before, only a stub had played the old program. Now 0.3.0 is installed beside `systemd-timesyncd`, as its users have it, and opens a vote. The new package is refused during
that vote, which then ends. The upgrade brings chrony. The old round's result and record are fetched again from the upgraded nodes, its three receipts verify, its backup opens, and the same nodes hold a new vote.
Both failures on the way were the script's: it guessed a round's address from its id, and its Debian lacked `systemd-sysv`, without which Debian starts no service that it installs.

**Not tried:** a reboot, which is when the service waits for chrony; ntpsec under systemd; and the public NTS servers.

## For release 0.6.0

The check had still upgraded from 0.4.0. It now upgrades from 0.5.0, by the steps of the guide. Two things in its script were stale: it expected an approved round of version 4 to open, and it gave 0.3.0 a setting that is newer. `preinst` needed no change.

| part, each in a clean Debian with no network | verdict |
|---|---|
| `round`: a vote, a lost machine, and a restore from the tarball | passed |
| `upgrade`: the package is refused during a vote of 0.5.0. That desk then replaces a code and revokes a member, and a later vote is approved. After the upgrade the old record verifies, the desk resumes, the approved vote is proposed again, and it and a third are held with the old letters. Both void codes stay void | passed |
| `upgrade-0.3` | passed |

Each package was packed by `scripts/package.sh` from a program that was built already. That of 0.6.0 was a release build of the whole workspace, from before [bug 1251](bugs/bug-1251-a-restart-forgets-a-backlog.md) was mended.
`scripts/dist.sh` built its own in a fresh clone, in 44 minutes of CPU, and found nothing of the lab in it. **That package was not installed, and `again` and `lint` were not run.** Nor did the upgrade merge a second desk, which case 892 does.

**`make demo` in a fresh clone took 20 min 9 s of CPU, where 20 minutes is the target.** The crates were downloaded already. It ran once, at idle priority on 32 cores with a load of 300 to 600, and every promise held.
It was so starved that it began its key generation four times, and such a host inflates CPU time. We did not measure it on an idle one.
