//! Whether the machine takes its time from a source that the network cannot forge.
//!
//! Only the running daemon knows. Its files may be misnamed, unread, or overridden by what DHCP has supplied.

use std::{
    io::Read,
    net::SocketAddr,
    os::unix::net::UnixStream,
    process::{Command, Stdio},
    time::Duration,
};

use parmix_protocol::Round;

use crate::folder::Settings;

/// `deploy/parmix-time.socket`, which answers with the output of [`ASK_CHRONY`].
const CHRONY_REPORT: &str = "/run/parmix-time.sock";
const ASK_CHRONY: &str = "chronyc -c -n -m tracking selectdata";
const ASK_NTPD: &str = "ntpq -n -c associations -c readvar 127.0.0.1";
const PATIENCE: Duration = Duration::from_secs(15);
/// A daemon that knows its clock to be further off is still correcting it. This is half the default tolerance.
const MAX_OFFSET_S: f64 = 0.25;

/// Why the time of day cannot be trusted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimeFault {
    /// Neither daemon can be asked.
    #[error(
        "the time is not authenticated: neither chrony nor ntpsec answers. Run chrony with NTS, and start \
         parmix-time.socket. If this machine has a trusted source that the node cannot see, name it as `time_source` in node.toml"
    )]
    NoDaemon,
    /// The daemon has selected no source, or has yet to bring the clock to it.
    #[error(
        "the time is not authenticated: {0} is not synchronised. If that lasts, check that this machine can call \
         its time servers on TCP port 4460 and UDP port 123"
    )]
    NotSynchronised(&'static str),
    /// A source that steers the clock has no authentication.
    #[error(
        "the time is not authenticated: {0} uses a source without NTS, so whoever holds the network can move the clock. Put \
         `nts` after each server. If that source is a clock of this machine's own, name it as `time_source` in node.toml"
    )]
    PlainSource(&'static str),
}

/// Says why the time of day can be trusted, or why not. This may block for some seconds.
pub fn check_time(settings: &Settings) -> Result<String, TimeFault> {
    if let Some(source) = settings.time_source.as_deref().filter(|it| !it.trim().is_empty()) {
        return Ok(format!("node.toml vouches for the time, from {source:?}"));
    }
    let daemon = if let Some(report) = read_chrony_report().or_else(|| output_of(ASK_CHRONY)) {
        judge_chrony(&report)?
    } else {
        judge_ntpd(&output_of(ASK_NTPD).ok_or(TimeFault::NoDaemon)?)?
    };
    Ok(format!("{daemon} is synchronised, and uses only authenticated sources"))
}

/// Whether nodes with these board addresses and URLs are out of reach of other machines. They then share a clock, and
/// hold only trials.
pub fn is_trial<'a>(mut nodes: impl Iterator<Item = (&'a str, &'a str)>) -> bool {
    nodes.all(|(board, url)| {
        let url = reqwest::Url::parse(url);
        let public = url.ok().and_then(|url| Some(format!("{}:0", url.host_str()?)));
        is_loopback(board) && public.is_some_and(|address| is_loopback(&address))
    })
}

/// Whether a round is no such trial, and so needs authenticated time.
pub fn is_real(round: &Round) -> bool {
    !is_trial(round.manifest().nodes().map(|node| (&*node.board, &*node.url)))
}

fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
}

fn read_chrony_report() -> Option<String> {
    let (mut socket, mut report) = (UnixStream::connect(CHRONY_REPORT).ok()?, String::new());
    socket
        .set_read_timeout(Some(PATIENCE))
        .and_then(|()| socket.read_to_string(&mut report))
        .ok()?;
    // Without chrony the report is empty, or an error's number and words.
    report.contains(',').then_some(report)
}

/// Both programs give up by themselves on a daemon that does not answer.
fn output_of(command: &str) -> Option<String> {
    let mut words = command.split(' ');
    let output = Command::new(words.next()?).args(words).stdin(Stdio::null()).output().ok()?;
    String::from_utf8(output.stdout).ok().filter(|_| output.status.success())
}

/// The first row is that of `tracking`, and each further one is a source.
///
/// `tracking` alone will not do: it still says "Normal" after the last source is lost, and with no source but `local`.
fn judge_chrony(report: &str) -> Result<&'static str, TimeFault> {
    const DAEMON: &str = "chrony";
    let mut rows = report.lines().map(|row| Vec::from_iter(row.split(',')));
    let offset_s = rows.next().and_then(|tracking| tracking.get(4)?.parse::<f64>().ok());
    let mut has_selected = false;
    for row in rows {
        // `*` is the selected source, and those with `+` are combined with it.
        if let [state @ ("*" | "+"), _address, is_authenticated, ..] = row[..] {
            if is_authenticated != "Y" {
                return Err(TimeFault::PlainSource(DAEMON));
            }
            has_selected |= state == "*";
        }
    }
    let is_synchronised = has_selected && offset_s.is_some_and(|it| it.abs() <= MAX_OFFSET_S);
    is_synchronised.then_some(DAEMON).ok_or(TimeFault::NotSynchronised(DAEMON))
}

/// A table of the sources is followed by the daemon's own variables.
fn judge_ntpd(report: &str) -> Result<&'static str, TimeFault> {
    const DAEMON: &str = "ntpsec";
    let variable = |name| report.split([',', ' ', '\n']).find_map(|word| word.strip_prefix(name));
    // `ntpq` reports success even if nothing has answered.
    let leap = variable("leap=").ok_or(TimeFault::NoDaemon)?;
    let offset_s = variable("offset=").and_then(|ms| ms.parse::<f64>().ok()).map(|ms| ms / 1000.0);
    let mut has_selected = false;
    for row in report.lines().map(|row| Vec::from_iter(row.split_whitespace())) {
        if let [_, _, _, _, reach, auth, state @ ("sys.peer" | "pps.peer" | "candidate"), ..] =
            row[..]
        {
            if auth != "ok" {
                return Err(TimeFault::PlainSource(DAEMON));
            }
            has_selected |= state != "candidate" && reach == "yes";
        }
    }
    let is_synchronised =
        has_selected && leap != "11" && offset_s.is_some_and(|it| it.abs() <= MAX_OFFSET_S);
    is_synchronised.then_some(DAEMON).ok_or(TimeFault::NotSynchronised(DAEMON))
}

/// The reports are those of chrony 4.3 and ntpsec 1.2.2, and what a test changes in them.
#[cfg(test)]
mod tests {
    use super::{TimeFault::*, *};

    const TRACKING: &str = "7F000002,127.0.0.2,4,1799414338.590215597,-0.000004316,0.000000027,0.000001517,0.076,\
                            0.003,0.489,0.000010839,0.000002065,0.5,Normal\n";
    const SELECTED: &str =
        "*,127.0.0.2,Y,-,-,-,-,-,-,-,-,-,-,0,1.0,-0.000006815,0.000005284,Normal\n";
    const UNUSED: &str =
        "N,127.0.0.9,N,-,-,-,-,-,N,-,-,-,-,0,1.0,0.000000000,0.000000000,Not synchronised\n";
    const NTPD: &str = "
ind assid status  conf reach auth condition  last_event cnt
===========================================================
  1 17767  f61a   yes   yes   ok   sys.peer    sys_peer  1
  2 17768  8011   yes    no  none    reject    mobilize  1
associd=0 status=c016 leap_alarm, sync_unspec, 1 event, restart,
leap=11, stratum=16, precision=-23, rootdelay=0.0, rootdisp=0.18, refid=INIT,
reftime=00000000.00000000 2036-02-07T06:28:16.000Z, tc=0, peer=0, offset=0.0,
";

    #[test]
    fn chrony_passes_only_while_every_source_that_it_uses_is_authenticated() {
        let judge = |rows: &[&str]| judge_chrony(&rows.concat());
        assert_eq!(judge(&[TRACKING, SELECTED, UNUSED]), Ok("chrony"));
        let (plain, combined) = (SELECTED.replace(",Y,", ",N,"), UNUSED.replacen('N', "+", 1));
        assert_eq!(judge(&[TRACKING, &plain]), Err(PlainSource("chrony")));
        assert_eq!(judge(&[TRACKING, SELECTED, &combined]), Err(PlainSource("chrony")));
    }

    #[test]
    fn chrony_fails_without_a_source_or_while_it_corrects_the_clock() {
        let (lost, slewing) =
            (SELECTED.replace('*', "S"), TRACKING.replace("-0.000004316", "-3600.1"));
        for rows in [[TRACKING, &lost], [TRACKING, ""], [&slewing, SELECTED], ["", ""]] {
            assert_eq!(judge_chrony(&rows.concat()), Err(NotSynchronised("chrony")), "{rows:?}");
        }
    }

    #[test]
    fn ntpsec_passes_only_when_synchronised_to_authenticated_sources() {
        assert_eq!(judge_ntpd(NTPD), Err(NotSynchronised("ntpsec")));
        let synchronised = NTPD.replace("leap=11", "leap=00");
        assert_eq!(judge_ntpd(&synchronised), Ok("ntpsec"));
        for (from, to, fault) in [
            ("ok   sys.peer", "none  sys.peer", PlainSource("ntpsec")),
            ("none    reject", "none candidate", PlainSource("ntpsec")),
            ("sys.peer", "reject", NotSynchronised("ntpsec")),
            ("offset=0.0", "offset=-900.5", NotSynchronised("ntpsec")),
        ] {
            assert_eq!(judge_ntpd(&synchronised.replace(from, to)), Err(fault), "{to}");
        }
        assert_eq!(judge_ntpd(""), Err(NoDaemon));
    }

    #[test]
    fn one_address_beyond_loopback_makes_a_round_real() {
        let local =
            [("127.0.0.1:7100", "http://localhost:80/rounds/a"), ("[::1]:1", "https://[::1]")];
        assert!(is_trial(local.into_iter()));
        for other in [
            ("192.0.2.1:7100", "http://127.0.0.1"),
            ("localhost.example.org:7100", "http://127.0.0.1"),
            ("127.0.0.1:7100", "https://vote.example.org"),
            ("127.0.0.1:7100", "no address"),
        ] {
            assert!(!is_trial(local.into_iter().chain([other])), "{other:?}");
        }
    }

    #[test]
    fn the_packaged_service_puts_the_same_question_at_the_same_socket() {
        let unit = |name| {
            std::fs::read_to_string(format!("{}/../../deploy/{name}", env!("CARGO_MANIFEST_DIR")))
        };
        assert!(unit("parmix-time@.service").unwrap().contains(&format!("=-{ASK_CHRONY}\n")));
        assert!(unit("parmix-time.socket").unwrap().contains(&format!("={CHRONY_REPORT}\n")));
    }
}
