//! Noticing an outage between members and this server.
//!
//! That no requests come proves nothing, since everybody may have voted. So the kernel probes a sample of the
//! connections that pages keep open. Devices fall silent one by one. If most do at once, a network has failed.

use std::{
    collections::VecDeque,
    convert::Infallible,
    io, mem,
    os::fd::{AsFd, OwnedFd},
    path::PathBuf,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore, watch},
    task::spawn_blocking,
    time::sleep,
};

use super::{
    accounts::Origin,
    missed::{LONGEST_RETURN, Mark, Missed},
    queue::LONG,
    tcp_info::tcp_info,
};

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
/// A silent connection then gives up its place, before the kernel runs out of probes. An outage outlasts that.
const FORGOTTEN: Duration = Duration::from_secs(120);
/// `TCP_CLOSE`: the other end has reset the connection, or the kernel has run out of probes.
const CLOSED: u8 = 7;

/// A second descriptor of a connection's socket, which it holds while it is in the sample or may yet join.
pub(super) struct Line {
    socket: Arc<OwnedFd>,
    origin: Origin,
    _place: OwnedSemaphorePermit,
}

/// When a connection was last heard.
struct Heard {
    at: Instant,
    origin: Origin,
}

pub(crate) struct RollCall {
    /// Bounds the descriptors, since the port's limits do not count them.
    lines: Arc<Semaphore>,
    sample: Mutex<Vec<(Weak<OwnedFd>, Origin)>>,
    has_grown: Notify,
    missed: Mutex<Vec<Missed>>,
    mark: Option<Mark>,
}

impl Default for RollCall {
    fn default() -> Self {
        let (sample, has_grown, missed, mark) = Default::default();
        Self { lines: Semaphore::new(2 * SAMPLE).into(), sample, has_grown, missed, mark }
    }
}

impl RollCall {
    /// A roll call that outlasts a restart, by a file at `path`.
    pub(crate) fn marking(path: PathBuf) -> Self {
        let mark = Mark(path);
        Self { missed: Vec::from_iter(mark.read()).into(), mark: Some(mark), ..Self::default() }
    }

    /// What `socket` needs to join the sample, if that has room.
    pub(super) fn line(&self, socket: impl AsFd, origin: Origin) -> Option<Line> {
        let has_room = self.sample.lock().len() < SAMPLE;
        let _place = has_room.then(|| self.lines.clone().try_acquire_owned())?.ok()?;
        Some(Line { socket: socket.as_fd().try_clone_to_owned().ok()?.into(), origin, _place })
    }

    /// Returns whether the connection is in the sample.
    pub(super) fn join(&self, Line { socket, origin, .. }: &Line) -> bool {
        let (mut sample, joining) = (self.sample.lock(), Arc::downgrade(socket));
        if sample.iter().any(|(it, _)| it.ptr_eq(&joining)) {
            return true;
        }
        let joins = sample.len() < SAMPLE && probe(socket).is_ok();
        if joins {
            sample.push((joining, *origin));
            self.has_grown.notify_one();
        }
        joins
    }

    /// Notes that a member's request has got through.
    pub(super) fn hear(&self, origin: Origin) {
        self.missed.lock().iter_mut().for_each(|missed| missed.hear(origin, Instant::now()));
    }

    /// While members are cut off, keeps telling `report` for how long the probes have shown that, and for how long
    /// members have been missed who are no longer probed.
    pub(super) async fn report_outages(
        &self,
        report: impl Fn(Option<Duration>, Option<Duration>),
    ) -> Infallible {
        let (mut outages, mut held) = (Outages::default(), Vec::new());
        let (latest, to_mark) = watch::channel(self.missed_since(Instant::now()));
        if let Some(mark) = self.mark.clone() {
            tokio::spawn(keep_marked(mark, to_mark));
        }
        loop {
            if latest.borrow().is_none() && self.sample.lock().is_empty() {
                self.has_grown.notified().await;
            }
            sleep(LONG).await;
            let now = Instant::now();
            let (since, missed_since) = self.look(&mut outages, &mut held, now);
            let newest = since.max(missed_since);
            latest.send_if_modified(|before| mem::replace(before, newest) != newest);
            if newest.is_some() {
                report(since.map(|it| now - it), missed_since.map(|it| now - it));
            }
        }
    }

    /// Since when the probes show an outage, and since when members are missed who are no longer probed.
    fn look(
        &self,
        outages: &mut Outages,
        held: &mut Vec<Arc<OwnedFd>>,
        now: Instant,
    ) -> (Option<Instant>, Option<Instant>) {
        let (heard, left) = self.call(held, now);
        let since = outages.since(&heard, left, now);
        self.missed.lock().extend(outages.forgotten(&heard, now));
        (since, self.missed_since(now))
    }

    fn missed_since(&self, now: Instant) -> Option<Instant> {
        let mut missed = self.missed.lock();
        missed.retain(|missed| !missed.are_back(now));
        missed.iter().map(|missed| missed.since).max()
    }

    /// When each connection was last heard, and how many have ended since the last call.
    /// The silent ones are `held` open, since they show at once when the outage is over.
    fn call(&self, held: &mut Vec<Arc<OwnedFd>>, now: Instant) -> (Vec<Heard>, usize) {
        let (mut heard, mut left, mut silent) = (Vec::new(), 0, Vec::new());
        self.sample.lock().retain(|&(ref socket, origin)| {
            let Some((socket, at)) = socket.upgrade().and_then(|it| last_heard(it, now)) else {
                left += 1;
                return false;
            };
            heard.push(Heard { at, origin });
            silent.extend((SILENT..FORGOTTEN).contains(&(now - at)).then_some(socket));
            now - at < FORGOTTEN
        });
        *held = silent;
        (heard, left)
    }
}

/// Runs apart from the reports, which a disk that hangs must not hold up.
async fn keep_marked(mark: Mark, mut latest: watch::Receiver<Option<Instant>>) {
    while latest.changed().await.is_ok() {
        let (mark, is_outage) = (mark.clone(), latest.borrow_and_update().is_some());
        if let Ok(Err(error)) = spawn_blocking(move || mark.write(is_outage)).await {
            tracing::warn!(%error, "cannot store whether members have fallen silent");
        }
    }
}

fn probe(socket: &OwnedFd) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
    SockRef::from(socket).set_tcp_keepalive(&probes.with_retries(PROBES))
}

/// Gives nothing for a connection that its member has ended.
fn last_heard(socket: Arc<OwnedFd>, now: Instant) -> Option<(Arc<OwnedFd>, Instant)> {
    let info = tcp_info(&socket).ok()?;
    let silence_ms = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
    let at = Instant::now().checked_sub(Duration::from_millis(silence_ms.into()))?;
    // While this process is paused, the kernel may run out of probes and close it. That is no word from the member.
    (info.tcpi_state != CLOSED || now - at >= FORGOTTEN).then_some((socket, at))
}

/// The connections that fell silent together with one that was last heard at `first`.
fn cut_with(first: Instant, heard: &[Heard], now: Instant) -> impl Iterator<Item = &Heard> {
    heard
        .iter()
        .filter(move |it| (first..=first + AT_ONCE).contains(&it.at) && now >= it.at + SILENT)
}

/// Tells an outage from members who leave.
#[derive(Default)]
struct Outages {
    /// When the latest connections ended. Until then they could be reached.
    left: VecDeque<Instant>,
    /// When the latest outage began, and when it was last seen.
    latest: Option<(Instant, Instant)>,
    /// Those that were last heard by then are missed already.
    missed_until: Option<Instant>,
}

impl Outages {
    /// Since when members have been kept out, if they are.
    fn since(&mut self, heard: &[Heard], left: usize, now: Instant) -> Option<Instant> {
        (0..left).for_each(|_| self.left.push_front(now));
        self.left.truncate(SAMPLE);
        if let Some(began) = self.began(heard, now) {
            if self.latest.is_none() {
                tracing::warn!("most members' connections have fallen silent at once");
            }
            self.latest.get_or_insert((began, now)).1 = now;
        }
        // Pages get as long again to find the server.
        self.latest.take_if(|&mut (began, seen)| now > seen + (seen - began).min(LONGEST_RETURN));
        self.latest.map(|(began, _)| began)
    }

    /// When the outage began that these connections show, if they show one.
    fn began(&self, heard: &[Heard], now: Instant) -> Option<Instant> {
        let began_then = |&first: &Instant| {
            let cut = cut_with(first, heard, now).count();
            let later = heard.iter().filter(|it| it.at >= first).count() - cut;
            let left_later = self.left.iter().filter(|&&it| it > first + AT_ONCE).count();
            cut >= LEAST_SILENT && cut > later + left_later
        };
        heard.iter().map(|it| it.at).filter(began_then).min()
    }

    /// The members that an outage has cut off, if this is the last call that has them all.
    fn forgotten(&mut self, heard: &[Heard], now: Instant) -> Option<Missed> {
        let is_due = |&began: &Instant| now - began >= FORGOTTEN && Some(began) > self.missed_until;
        let began = self.began(heard, now).filter(is_due)?;
        self.missed_until = Some(began + AT_ONCE);
        Some(Missed::new(now, cut_with(began, heard, now).map(|it| it.origin).collect()))
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    fn hall() -> Origin {
        Origin::of([10, 0, 0, 1].into())
    }

    /// Plays calls at which connections were last heard at these seconds, and so many had left.
    fn since_s(calls: &[(u64, &[u64], usize)]) -> Vec<Option<u64>> {
        let (mut outages, start) = (Outages::default(), Instant::now());
        let at = |&seconds: &u64| start + Duration::from_secs(seconds);
        Vec::from_iter(calls.iter().map(|(now, heard, left)| {
            let heard = heard.iter().map(|it| Heard { at: at(it), origin: hall() });
            let since = outages.since(&Vec::from_iter(heard), *left, at(now))?;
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
    fn an_outage_outlasts_its_connections_until_a_member_gets_through() {
        let (roll_call, listener) =
            (RollCall::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let connect = || TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let lines = [(); 3].map(|()| roll_call.line(connect(), hall()).unwrap());
        assert!(lines.iter().all(|line| roll_call.join(line)));
        let (mut outages, start) = (Outages::default(), Instant::now());
        let mut is_outage = |minutes| {
            let now = start + Duration::from_secs(60) * minutes;
            roll_call.look(&mut outages, &mut Vec::new(), now) != (None, None)
        };
        assert_eq!([0, 1, 3, 4, 29].map(&mut is_outage), [false, true, true, true, true]);
        assert!(roll_call.sample.lock().is_empty());
        roll_call.hear(hall());
        assert!(!is_outage(30));
    }

    #[test]
    fn an_outage_outlasts_a_pause_in_which_the_kernel_closes_its_connections() {
        for (next_call, is_outage) in [(FORGOTTEN / 2, false), (FORGOTTEN * 2, true)] {
            let (roll_call, listener) =
                (RollCall::default(), TcpListener::bind("127.0.0.1:0").unwrap());
            let connect = || TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let sockets = [(); 3].map(|()| connect());
            let lines = sockets.each_ref().map(|it| roll_call.line(it, hall()).unwrap());
            assert!(lines.iter().all(|line| roll_call.join(line)));
            let (mut outages, mut held, start) = (Outages::default(), Vec::new(), Instant::now());
            assert!(roll_call.look(&mut outages, &mut held, start + 2 * SILENT).0.is_some());
            // A reset leaves a socket as the last probe does.
            for socket in &sockets {
                let (other_end, _) = listener.accept().unwrap();
                SockRef::from(&other_end).set_linger(Some(Duration::ZERO)).unwrap();
                drop(other_end);
                assert!(socket.peek(&mut [0]).is_err());
            }
            drop(lines);
            let (_, missed_since) = roll_call.look(&mut outages, &mut held, start + next_call);
            assert_eq!(missed_since.is_some(), is_outage);
        }
    }

    #[test]
    fn an_outage_outlasts_a_restart_until_a_member_gets_through() {
        let folder = tempfile::tempdir().unwrap();
        let (path, later) = (folder.path().join("outage"), Instant::now() + 10 * FORGOTTEN);
        assert_eq!(RollCall::marking(path.clone()).missed_since(later), None);
        Mark(path.clone()).write(true).unwrap();
        let roll_call = RollCall::marking(path);
        assert!(roll_call.missed_since(later).is_some());
        roll_call.hear(hall());
        assert_eq!(roll_call.missed_since(later), None);
    }

    #[test]
    fn connections_that_never_join_hold_few_descriptors() {
        let (roll_call, socket) = (RollCall::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let lines = Vec::from_iter((0..500).filter_map(|_| roll_call.line(&socket, hall())));
        assert_eq!(lines.len(), 2 * SAMPLE);
    }

    #[test]
    fn the_sample_is_bounded_and_a_connection_that_ends_gives_up_its_place() {
        let (roll_call, listener) =
            (RollCall::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut lines =
            Vec::from_iter((0..=SAMPLE).map(|_| roll_call.line(&socket, hall()).unwrap()));
        assert_eq!(lines.iter().filter(|line| roll_call.join(line)).count(), SAMPLE);
        assert!(
            SockRef::from(&socket).keepalive().unwrap()
                && roll_call.line(&socket, hall()).is_none()
        );
        lines.remove(0);
        let (heard, left) = roll_call.call(&mut Vec::new(), Instant::now());
        assert_eq!((heard.len(), left), (SAMPLE - 1, 1));
        assert!(lines.iter().all(|line| roll_call.join(line)));
    }
}
