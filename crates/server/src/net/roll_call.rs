//! Noticing an outage between members and this server.
//!
//! That no requests come proves nothing, since everybody may have voted. So the kernel probes a sample of the
//! connections that pages keep open. Devices fall silent one by one. If most do at once, a network has failed.

use std::{
    collections::VecDeque,
    convert::Infallible,
    io,
    os::fd::{AsFd, OwnedFd},
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::sleep,
};

use super::{queue::LONG, tcp_info::tcp_info};

const SAMPLE: usize = 64;
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// The most that Linux allows. The port's own timeouts end a connection sooner.
const PROBES: u32 = 127;
/// A connection is silent once two probes have had a second each.
const SILENT: Duration = Duration::from_secs(3);
/// Connections that one failure has cut were last heard within this time.
const AT_ONCE: Duration = Duration::from_millis(1500);
/// Fewer may be a couple whose train is in a tunnel.
const LEAST_SILENT: usize = 3;
/// Members who have gone for good must not hold a vote open.
const FORGOTTEN: Duration = Duration::from_secs(120);
/// After an outage, pages get as long again to find the server, and at most this.
const LONGEST_RETURN: Duration = Duration::from_secs(16);
/// `TCP_CLOSE`: the other end has reset the connection.
const CLOSED: u8 = 7;

/// A second descriptor of a connection's socket, which it holds while it is in the sample or may yet join.
pub(super) struct Line {
    socket: Arc<OwnedFd>,
    _place: OwnedSemaphorePermit,
}

pub(super) struct RollCall {
    /// Bounds the descriptors, since the port's limits do not count them.
    lines: Arc<Semaphore>,
    sample: Mutex<Vec<Weak<OwnedFd>>>,
    has_grown: Notify,
}

impl Default for RollCall {
    fn default() -> Self {
        let (sample, has_grown) = Default::default();
        Self { lines: Semaphore::new(2 * SAMPLE).into(), sample, has_grown }
    }
}

impl RollCall {
    /// What `socket` needs to join the sample, if that has room.
    pub(super) fn line(&self, socket: impl AsFd) -> Option<Line> {
        let has_room = self.sample.lock().len() < SAMPLE;
        let _place = has_room.then(|| self.lines.clone().try_acquire_owned())?.ok()?;
        Some(Line { socket: socket.as_fd().try_clone_to_owned().ok()?.into(), _place })
    }

    /// Returns whether the connection is in the sample.
    pub(super) fn join(&self, Line { socket, .. }: &Line) -> bool {
        let (mut sample, joining) = (self.sample.lock(), Arc::downgrade(socket));
        if sample.iter().any(|it| it.ptr_eq(&joining)) {
            return true;
        }
        let joins = sample.len() < SAMPLE && probe(socket).is_ok();
        if joins {
            sample.push(joining);
            self.has_grown.notify_one();
        }
        joins
    }

    /// While members are cut off, keeps telling `report` for how long they have been.
    pub(super) async fn report_outages(&self, report: impl Fn(Duration)) -> Infallible {
        let (mut outages, mut held) = (Outages::default(), Vec::new());
        loop {
            if outages.latest.is_none() && self.sample.lock().is_empty() {
                self.has_grown.notified().await;
            }
            sleep(LONG).await;
            let now = Instant::now();
            let (heard, left) = self.call(&mut held, now);
            outages.since(&heard, left, now).into_iter().for_each(|since| report(now - since));
        }
    }

    /// When each connection was last heard, and how many have ended since the last call.
    /// The silent ones are `held` open, since only they can show when the outage is over.
    fn call(&self, held: &mut Vec<Arc<OwnedFd>>, now: Instant) -> (Vec<Instant>, usize) {
        let (mut heard, mut left, mut silent) = (Vec::new(), 0, Vec::new());
        self.sample.lock().retain(|socket| {
            let Some((socket, silence)) = socket.upgrade().and_then(with_silence) else {
                left += 1;
                return false;
            };
            if silence < FORGOTTEN {
                heard.extend(now.checked_sub(silence));
                silent.extend((silence >= SILENT).then_some(socket));
            }
            silence < FORGOTTEN
        });
        *held = silent;
        (heard, left)
    }
}

fn probe(socket: &OwnedFd) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
    SockRef::from(socket).set_tcp_keepalive(&probes.with_retries(PROBES))
}

fn with_silence(socket: Arc<OwnedFd>) -> Option<(Arc<OwnedFd>, Duration)> {
    let info = tcp_info(&socket).ok().filter(|info| info.tcpi_state != CLOSED)?;
    let silence_ms = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
    Some((socket, Duration::from_millis(silence_ms.into())))
}

/// Tells an outage from members who leave.
#[derive(Default)]
struct Outages {
    /// When the latest connections ended. Until then they could be reached.
    left: VecDeque<Instant>,
    /// When the latest outage began, and when it was last seen.
    latest: Option<(Instant, Instant)>,
}

impl Outages {
    /// Since when members have been kept out, if they are.
    fn since(&mut self, heard: &[Instant], left: usize, now: Instant) -> Option<Instant> {
        (0..left).for_each(|_| self.left.push_front(now));
        self.left.truncate(SAMPLE);
        let began_then = |&first: &Instant| {
            let is_cut = |&&it: &&_| (first..=first + AT_ONCE).contains(&it) && now >= it + SILENT;
            let cut = heard.iter().filter(is_cut).count();
            let later = heard.iter().filter(|&&it| it >= first).count() - cut;
            let left_later = self.left.iter().filter(|&&it| it > first + AT_ONCE).count();
            cut >= LEAST_SILENT && cut > later + left_later
        };
        if let Some(began) = heard.iter().copied().filter(began_then).min() {
            if self.latest.is_none() {
                tracing::warn!("most members' connections have fallen silent at once");
            }
            self.latest.get_or_insert((began, now)).1 = now;
        }
        self.latest.take_if(|&mut (began, seen)| now > seen + (seen - began).min(LONGEST_RETURN));
        self.latest.map(|(began, _)| began)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    /// Plays calls at which connections were last heard at these seconds, and so many had left.
    fn since_s(calls: &[(u64, &[u64], usize)]) -> Vec<Option<u64>> {
        let (mut outages, start) = (Outages::default(), Instant::now());
        let at = |&seconds: &u64| start + Duration::from_secs(seconds);
        Vec::from_iter(calls.iter().map(|(now, heard, left)| {
            let since = outages.since(&Vec::from_iter(heard.iter().map(at)), *left, at(now))?;
            Some((since - start).as_secs())
        }))
    }

    #[test]
    fn an_outage_is_when_three_or_more_fall_silent_at_once_and_outnumber_those_heard_since() {
        let cases: [(&[u64], usize, _); 8] = [
            (&[50, 50, 51], 0, Some(50)),
            (&[5, 20, 35, 50, 50, 51, 60, 60], 0, Some(50)),
            (&[50, 50], 0, None),
            (&[20, 35, 50], 0, None),
            (&[58, 58, 58], 0, None),
            (&[50, 50, 51, 59, 60, 60], 0, None),
            (&[50, 50, 51], 3, None),
            (&[], 0, None),
        ];
        for (heard, left, wanted) in cases {
            assert_eq!(since_s(&[(60, heard, left)]), [wanted], "{heard:?}, {left}");
        }
    }

    #[test]
    fn those_who_left_before_an_outage_do_not_hide_it() {
        assert_eq!(since_s(&[(50, &[50; 3], 60), (54, &[50; 3], 0)]), [None, Some(50)]);
    }

    #[test]
    fn pages_get_as_long_again_to_return_and_at_most_sixteen_seconds() {
        for (seen, back) in [(4, 8), (100, 116)] {
            let calls = [(seen, &[0; 3][..], 0), (back, &[], 3), (back + 1, &[], 0)];
            assert_eq!(since_s(&calls), [Some(0), Some(0), None]);
        }
    }

    #[test]
    fn connections_that_never_join_hold_few_descriptors() {
        let (roll_call, socket) = (RollCall::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let lines = Vec::from_iter((0..500).filter_map(|_| roll_call.line(&socket)));
        assert_eq!(lines.len(), 2 * SAMPLE);
    }

    #[test]
    fn the_sample_is_bounded_and_a_connection_that_ends_gives_up_its_place() {
        let (roll_call, listener) =
            (RollCall::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut lines = Vec::from_iter((0..=SAMPLE).map(|_| roll_call.line(&socket).unwrap()));
        assert_eq!(lines.iter().filter(|line| roll_call.join(line)).count(), SAMPLE);
        assert!(SockRef::from(&socket).keepalive().unwrap() && roll_call.line(&socket).is_none());
        lines.remove(0);
        let (heard, left) = roll_call.call(&mut Vec::new(), Instant::now());
        assert_eq!((heard.len(), left), (SAMPLE - 1, 1));
        assert!(lines.iter().all(|line| roll_call.join(line)));
    }
}
