# Bug 205: `preflight` called plain NTP authenticated

2027-01-08. In force.

**How it showed.** `preflight` said that the time was authenticated when Debian's DHCP hook had replaced ntpsec's sources, and when chrony ignored a file with the wrong ending. The package recommended
`systemd-timesyncd`, which has no NTS, and its service did not wait for a synchronisation.

**The cause.** The check read the daemons' files, because only root may ask chrony. So it was a second, partial reader of their settings, and said what should be happening.

**The fix.** [Ask the daemon](../authenticated-time.md), through a socket unit where that takes root. The reader of files is deleted.

**Tests.** Those in `server/time_source.rs`, on the daemons' own reports, and `tests/cases/proposals/bug_56_no_real_round_is_approved_without_authenticated_time.py`.
