//! Accepting connections, and choosing which of them get a handshake.

use std::{
    convert::Infallible,
    io,
    net::{self, IpAddr, SocketAddr},
    os::fd::AsRawFd,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use parmix_api::shortage::warn_if_short;
use rustix::{
    io::Errno,
    net::{SocketFlags, acceptfrom_with, listen},
    process::{Resource, getrlimit},
};
use socket2::SockRef;
use tokio::{
    io::{Interest, unix::AsyncFd},
    net::TcpStream,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::yield_now,
    time::sleep,
};

use super::{
    accounts::{Cost, Dropped, Origin, Standing},
    back_line::BackLine,
    connection::{Connection, PATIENCE, Season, Service, Shed, Tables, Threads, Turn},
    queue::Queue,
    table::{Place, Table},
    tcp_info::tcp_info,
};

/// The kernel's backlog, which absorbs bursts and stalls.
const BACKLOG: u16 = 4096;
/// The same in an overload. The kernel then drops most new callers' first packet, for far less than a reset costs,
/// and those that it lets through have not been waiting in it.
const SHORT_BACKLOG: u16 = 128;
/// The backlog stays short for this long after an overload. If it grew whenever the queue ran empty for a moment, it
/// would fill with seconds' worth of callers.
const SHORT_BACKLOG_KEPT: Duration = Duration::from_secs(5);
/// So many callers may wait in the backlog, to spare listed ones a reset. A member waits for that many handshakes.
const MOST_HELD_BACK: usize = 512;
/// The kernel takes no more for a connection while this much waits to be sent. By default it takes megabytes.
const MAX_UNSENT_BYTES: u32 = 32 << 10;
/// The queue holds one connection for every so many in the table.
const QUEUE_SHARE: usize = 4;
/// The same for the readers' table.
const READERS_SHARE: usize = 4;
/// The same for the table of spare handshakes.
const SPARE_SHARE: usize = 8;
/// The same for the back line, whose connections cannot be evicted.
const BACK_LINE_SHARE: usize = 2;
/// Handshakes that may have been let in and not yet begun, for each thread.
const TURNS_PER_THREAD: usize = 2;
/// While fresh callers wait, so many more are accepted for each handshake, and the kernel drops the rest for far less
/// than a reset costs. With twenty, resets took half of the threads' time. With one, the queue would show no overload.
/// See journal/one-connection-a-member.md.
const FRESH_PER_HANDSHAKE: usize = 2;
/// The most other callers that are accepted for each turn. It is far more, since they must not fill the kernel's
/// backlog ahead of members.
const OTHERS_PER_TURN: usize = 128;
/// If the kernel's backlog has not been empty for this long, the kernel is taken to be dropping callers.
const BACKLOG_STANDING: Duration = Duration::from_secs(2);
/// That is reported this often for as long as it lasts.
const BETWEEN_STANDING_REPORTS: Duration = Duration::from_millis(500);
/// How often waiting debtors are offered a spare turn, if nothing else wakes the door.
const SPARE_TICK: Duration = Duration::from_millis(5);
const AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(50);
const BETWEEN_FLOOD_WARNINGS: Duration = Duration::from_secs(60);

/// At most `connections`, and at most one in `share` of the files that the process may open. With its queue, its
/// other tables and the files that it sends, a port holds twice that. The rest is for the board and the disk.
pub fn connection_limit(connections: usize, share: u64) -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    connections.min(usize::try_from(files / share).unwrap_or(usize::MAX))
}

/// A connection that has been accepted, and on which nothing has been spent.
struct Caller {
    socket: net::TcpStream,
    peer: IpAddr,
    origin: Origin,
    /// Whether it has had a turn already, at which it had not yet sent anything.
    is_back: bool,
}

/// The callers that the kernel holds for a port.
struct Backlog {
    waiting: usize,
    /// The most that it holds. `net.core.somaxconn` may grant less than was asked for.
    granted: usize,
}

/// A listening port.
pub struct Door {
    listener: AsyncFd<net::TcpListener>,
    service: Arc<Service>,
    queue: Queue<Caller>,
    tables: Tables,
    /// Callers that were silent at their turn come back through this once they have spoken. Their places in the table
    /// bound it.
    send_back: mpsc::UnboundedSender<(Caller, Place)>,
    come_back: mpsc::UnboundedReceiver<(Caller, Place)>,
    /// How many fresh callers may be accepted before the next handshake.
    fresh_allowance: usize,
    /// Set while the backlog is short.
    last_overloaded: Option<Instant>,
    /// While callers wait in the kernel's backlog without a break: when that is next to be reported.
    backlog_report_at: Option<Instant>,
    /// How many have been accepted since the kernel's backlog was last empty.
    accepted_in_a_row: usize,
    members_shed: Shed,
    debtors_shed: u64,
    next_flood_warning: Instant,
}

impl Door {
    /// Listens on the caller's runtime, for at most `connections` at a time.
    pub fn open(address: SocketAddr, connections: usize, service: Service) -> io::Result<Self> {
        let listener = parmix_system::listen(address, BACKLOG)?;
        // Accepted sockets inherit these.
        SockRef::from(&listener).set_tcp_nodelay(true)?;
        SockRef::from(&listener).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        // Tokio's own listener would register each connection with the runtime, also those that are then shed.
        #[expect(
            deprecated,
            reason = "it is unsound only for a type that does not own its descriptor"
        )]
        let listener = AsyncFd::with_interest(listener, Interest::READABLE)?;
        let ((send_back, come_back), now) = (mpsc::unbounded_channel(), Instant::now());
        let threads = service.intake.metrics().num_workers();
        Ok(Self {
            listener,
            service: Arc::new(service),
            queue: Queue::new(connections / QUEUE_SHARE, now),
            tables: Tables {
                intake: Table::new(connections),
                readers: Table::new(connections / READERS_SHARE),
                spare: Table::new(connections / SPARE_SHARE),
                back_line: BackLine::new(connections / BACK_LINE_SHARE, threads).into(),
                is_overloaded: Arc::default(),
            },
            send_back,
            come_back,
            fresh_allowance: FRESH_PER_HANDSHAKE,
            last_overloaded: None,
            backlog_report_at: None,
            accepted_in_a_row: 0,
            members_shed: Shed::default(),
            debtors_shed: 0,
            next_flood_warning: now,
        })
    }

    /// Where it listens.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.get_ref().local_addr()
    }

    /// Serves the port on the caller's runtime.
    ///
    /// A handshake needs a turn, and gives it back when the runtime first polls its socket. A runtime polls sockets
    /// when it has run out of other work. So requests under way come first, and the wait in the queue measures how
    /// busy the threads are, whatever keeps them busy.
    pub async fn run(mut self) -> Infallible {
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        let turns = Arc::new(Semaphore::new(TURNS_PER_THREAD * threads));
        loop {
            self.tables.intake.vacated().await;
            let Ok(turn) = turns.clone().acquire_owned().await else { continue };
            let may_have_more = self.accept().await;
            let now = Instant::now();
            while let Ok((caller, _place)) = self.come_back.try_recv() {
                // It gives up its place in the table, so the queue must bound it.
                if self.queue.is_full() {
                    self.reset(caller, now);
                } else {
                    self.enqueue(caller, now);
                }
            }
            self.members_shed.long_wait = self.queue.long_wait(now);
            self.shed(now);
            let next = self.next(turn, now);
            self.watch_backlog(may_have_more, now);
            self.adjust_backlog(now);
            self.report(now);
            match next {
                Some((caller, place, turn)) => self.begin(caller, place, turn, now),
                None if may_have_more => yield_now().await,
                None => self.wait_for_work(now).await,
            }
        }
    }

    /// Moves some connections from the kernel's backlog to the queue. Returns false if it has emptied the backlog.
    async fn accept(&mut self) -> bool {
        let (mut others, now) = (0, Instant::now());
        if self.queue.best() != Some(Standing::Fresh) {
            self.fresh_allowance = FRESH_PER_HANDSHAKE;
        }
        while self.fresh_allowance > 0 && others < OTHERS_PER_TURN && !self.holds_callers_back() {
            let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
            let accept = |listener: &_| Ok(acceptfrom_with(listener, flags)?);
            let (socket, address) = match self.listener.try_io(Interest::READABLE, accept) {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
                Err(error) if Errno::from_io_error(&error) == Some(Errno::CONNABORTED) => continue,
                Err(error) => {
                    warn_if_short("accept a connection", &error);
                    if Errno::from_io_error(&error) == Some(Errno::MFILE) {
                        self.tables.intake.note_no_file(now);
                    }
                    self.members_shed.has_dropped = true;
                    // Those in the queue hold descriptors too, so they go first.
                    if self.queue.best().is_none_or(Standing::is_debtor) {
                        sleep(AFTER_FAILED_ACCEPT).await;
                    }
                    break;
                }
            };
            self.accepted_in_a_row += 1;
            self.tables.intake.note_file(socket.as_raw_fd(), now);
            let Some(Ok(address)) = address.map(SocketAddr::try_from) else { continue };
            let peer = address.ip().to_canonical();
            let origin = self.service.access.origin(peer);
            let standing = self.service.accounts.line(origin, now);
            // Debtors have a budget of their own, and must not use up the others'.
            let has_room = standing.is_debtor() || (self.service.has_room_for)(origin);
            if has_room {
                self.queue.push(
                    standing,
                    Caller { socket: socket.into(), peer, origin, is_back: false },
                    now,
                );
            }
            if has_room && standing == Standing::Fresh {
                self.fresh_allowance -= 1
            } else {
                others += 1
            }
        }
        true
    }

    /// Whether callers had better wait in the kernel's backlog than take another's place in the queue.
    fn holds_callers_back(&self) -> bool {
        let has_room = || self.backlog().is_ok_and(|it| it.waiting < MOST_HELD_BACK);
        self.queue.is_full() || (self.queue.is_tight_for_listed() && has_room())
    }

    /// Linux tells of a listener's backlog in these two fields, and holds one caller more than it says.
    fn backlog(&self) -> io::Result<Backlog> {
        let info = tcp_info(self.listener.get_ref())?;
        Ok(Backlog { waiting: info.tcpi_unacked as usize, granted: info.tcpi_sacked as usize + 1 })
    }

    fn shed(&mut self, now: Instant) {
        while let Some(caller) = self.queue.shed(now) {
            // A listed caller that has waited too long among the fresh ones loses only its precedence.
            if caller.origin.is_listed() && self.queue.has_room() {
                self.queue.push(Standing::Listed, caller, now);
            } else {
                self.reset(caller, now);
            }
        }
    }

    fn enqueue(&mut self, caller: Caller, now: Instant) {
        let standing = self.service.accounts.line(caller.origin, now);
        if caller.is_back {
            self.queue.rejoin(standing, caller, now);
        } else {
            self.queue.push(standing, caller, now);
        }
    }

    /// A flood that comes faster than it can be reset keeps members out unseen. Nobody can count them, so this
    /// reports one, which marks the time.
    fn watch_backlog(&mut self, has_callers: bool, now: Instant) {
        // The kernel drops callers only while its backlog is full. Those who filled it have been accepted in a row, or
        // still wait. The door may hold them back until the backlog is long again, so it must count them now.
        let asked = if self.last_overloaded.is_some() { SHORT_BACKLOG } else { BACKLOG };
        let Backlog { waiting, granted } =
            self.backlog().unwrap_or(Backlog { waiting: 0, granted: usize::MAX });
        let in_a_row = self.accepted_in_a_row + waiting;
        self.members_shed.has_dropped |= in_a_row >= granted.min(asked.into());
        if !has_callers {
            self.accepted_in_a_row = 0;
        }
        let mut report_at = self.backlog_report_at.unwrap_or(now + BACKLOG_STANDING);
        if has_callers && now >= report_at {
            self.members_shed.add(Dropped::LikelyMember);
            report_at = now + BETWEEN_STANDING_REPORTS;
        }
        self.backlog_report_at = has_callers.then_some(report_at);
    }

    fn adjust_backlog(&mut self, now: Instant) {
        let was_short = self.last_overloaded.is_some();
        if self.queue.is_overloaded(now) {
            self.last_overloaded = Some(now);
            self.service.accounts.served_lately.note_overload(now);
        }
        self.last_overloaded.take_if(|last| now >= *last + SHORT_BACKLOG_KEPT);
        if self.last_overloaded.is_some() != was_short {
            self.tables.is_overloaded.store(!was_short, Relaxed);
            let backlog = if was_short { BACKLOG } else { SHORT_BACKLOG };
            // On a socket that listens already, this changes only the backlog.
            let _ = listen(self.listener.get_ref(), backlog.into());
        }
    }

    /// The caller whose turn it is, with its place in a table. `permit` is a turn on the intake threads.
    fn next(
        &mut self,
        permit: OwnedSemaphorePermit,
        now: Instant,
    ) -> Option<(Caller, Place, Turn)> {
        let mut turn = Turn { threads: Threads::Intake, permit };
        loop {
            let is_over_budget = self.queue.best()?.is_debtor()
                && !self.service.accounts.debtors_wait(now).is_zero();
            if is_over_budget && turn.threads == Threads::Intake {
                match (self.service.season)() {
                    Season::Shut => return None,
                    Season::Open => {
                        let permit = self.service.spare.as_ref()?.turn(now)?;
                        turn = Turn { threads: Threads::Spare, permit };
                    }
                    Season::Closing => {}
                }
            }
            let (line, caller) = self.queue.pop(now)?;
            // An address is charged only when served, so it may have queued many while it still stood well.
            // Another server may also have served it meanwhile.
            let standing = self.service.accounts.line(caller.origin, now);
            if standing > line {
                self.enqueue(caller, now);
                continue;
            }
            match self.tables.of(turn.threads).take(standing, now) {
                Some(place) => return Some((caller, place, turn)),
                None => self.reset(caller, now),
            }
        }
    }

    fn begin(&mut self, caller: Caller, place: Place, turn: Turn, now: Instant) {
        let accounts = &self.service.accounts;
        match turn.threads {
            _ if caller.is_back => {}
            Threads::Spare => {
                _ = accounts.charge_outside_budget(caller.origin, Cost::Connection, now)
            }
            Threads::Intake | Threads::Reading => {
                accounts.charge(caller.origin, Cost::Connection, now)
            }
        }
        match caller.socket.peek(&mut [0]) {
            Ok(1..) => {
                self.fresh_allowance = FRESH_PER_HANDSHAKE;
                let Ok(socket) = TcpStream::from_std(caller.socket) else { return };
                Connection::start(
                    self.service.clone(),
                    self.tables.clone(),
                    socket,
                    caller.peer,
                    place,
                    turn,
                );
            }
            // Its handshake would begin whenever it chose, so it must wait for another turn then.
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && !caller.is_back => {
                tokio::spawn(wait_until_it_speaks(caller, place, self.send_back.clone()));
            }
            // It has hung up.
            Ok(0) | Err(_) => {}
        }
    }

    async fn wait_for_work(&mut self, now: Instant) {
        // Only debtors can be left in the queue.
        let debtors_wait =
            self.queue.best().map(|_| self.service.accounts.debtors_wait(now).min(SPARE_TICK));
        tokio::select! {
            _ = self.listener.readable() => {}
            Some((caller, _place)) = self.come_back.recv() => {
                self.enqueue(caller, Instant::now());
            }
            () = async { sleep(debtors_wait.unwrap_or_default()).await }, if debtors_wait.is_some() => {}
        }
    }

    /// Closing a socket whose hello is unread resets it, which tells a page at once to try another server.
    fn reset(&mut self, caller: Caller, now: Instant) {
        let dropped = self.service.accounts.note_dropped(caller.origin, now);
        self.members_shed.add(dropped);
        self.debtors_shed += u64::from(dropped == Dropped::Stranger);
    }

    fn report(&mut self, now: Instant) {
        for standing in self.tables.intake.take_cut_short() {
            let is_fresh = standing == Standing::Fresh;
            self.members_shed.add(if is_fresh { Dropped::LikelyMember } else { Dropped::Stranger });
        }
        self.members_shed.has_dropped |= !self.tables.spare.take_cut_short().is_empty();
        self.members_shed.has_dropped |=
            self.tables.intake.take_cut_start() | self.tables.spare.take_cut_start();
        // No member waits among the readers.
        self.tables.readers.take_cut_short();
        if self.members_shed.has_dropped || self.members_shed.long_wait.is_some() {
            (self.service.on_shed)(std::mem::take(&mut self.members_shed));
        }
        if self.debtors_shed > 0 && now >= self.next_flood_warning {
            let connections = std::mem::take(&mut self.debtors_shed);
            let port = self.address().map_or(0, |address| address.port());
            tracing::warn!(
                port,
                connections,
                "flooded: dropping connections from addresses that only cost"
            );
            self.next_flood_warning = now + BETWEEN_FLOOD_WARNINGS;
        }
    }
}

async fn wait_until_it_speaks(
    caller: Caller,
    place: Place,
    send_back: mpsc::UnboundedSender<(Caller, Place)>,
) -> Option<()> {
    let socket = TcpStream::from_std(caller.socket).ok()?;
    tokio::select! {
        biased;
        () = place.evicted() => return None,
        _ = socket.readable() => {}
        () = sleep(PATIENCE) => return None,
    }
    // It must not be evicted on its way, since the door waits for evicted connections to close.
    place.waits_for_node();
    let caller = Caller { socket: socket.into_std().ok()?, is_back: true, ..caller };
    send_back.send((caller, place)).ok()
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use tokio::runtime::Handle;

    use super::{
        super::{Access, Accounts, Lane, RequestBody, Route, Served, Spare, table::Progress},
        *,
    };

    fn door(season: Season) -> Door {
        let route = |_: &mut _, _| Route {
            handler: Router::new().into(),
            lane: Lane::Peer,
            body: RequestBody::Whole(0),
        };
        let service = Service {
            routes: Arc::new(route),
            tls: None,
            access: Access::default(),
            accounts: Arc::new(Accounts::new(std::num::NonZeroU32::MIN)),
            intake: Handle::current(),
            reading: Handle::current(),
            spare: Some(Spare::new(Handle::current(), 1_000_000)),
            busy: Router::new(),
            has_room_for: Box::new(|_| true),
            on_shed: Box::new(drop),
            season: Box::new(move || season),
        };
        Door::open(([127, 0, 0, 1], 0).into(), 8, service).unwrap()
    }

    #[tokio::test]
    async fn a_backlog_that_never_empties_is_reported_as_turning_members_away() {
        let (mut door, start) = (door(Season::Open), Instant::now());
        let mut shed_after = |seconds, has_callers| {
            door.watch_backlog(has_callers, start + Duration::from_secs(seconds));
            door.members_shed.connections
        };
        let seen = [(0, true), (1, false), (9, true), (10, true), (11, true)];
        assert_eq!(
            seen.map(|(seconds, has_callers)| shed_after(seconds, has_callers)),
            [0, 0, 0, 0, 1]
        );
    }

    #[tokio::test]
    async fn a_backlog_that_may_have_been_full_for_a_moment_is_reported() {
        for (accepted, wanted) in [(BACKLOG - 1, false), (BACKLOG, true)] {
            let mut door = door(Season::Closing);
            door.accepted_in_a_row = accepted.into();
            door.watch_backlog(false, Instant::now());
            assert_eq!((door.members_shed.has_dropped, door.accepted_in_a_row), (wanted, 0));
        }
    }

    #[tokio::test]
    async fn the_backlog_is_full_at_what_the_kernel_has_granted() {
        for (accepted, wanted) in [(2, false), (3, true)] {
            let mut door = door(Season::Closing);
            listen(door.listener.get_ref(), 2).unwrap();
            door.accepted_in_a_row = accepted;
            door.watch_backlog(false, Instant::now());
            assert_eq!(door.members_shed.has_dropped, wanted);
        }
    }

    #[tokio::test]
    async fn a_short_backlog_that_is_full_of_held_callers_is_reported_before_it_grows_again() {
        for (held, wanted) in [(SHORT_BACKLOG - 1, false), (SHORT_BACKLOG, true)] {
            let (mut door, start) = (door(Season::Closing), Instant::now());
            door.last_overloaded = Some(start);
            listen(door.listener.get_ref(), SHORT_BACKLOG.into()).unwrap();
            door.queue.push(Standing::Listed, debtor(&door, start), start);
            let address = door.address().unwrap();
            let _callers = Vec::from_iter((1..held).map(|_| net::TcpStream::connect(address)));
            while door.backlog().unwrap().waiting < held.into() {
                assert!(start.elapsed() < PATIENCE, "the callers never reached the backlog");
                yield_now().await;
            }
            for now in [start + SHORT_BACKLOG_KEPT; 2] {
                let may_have_more = door.accept().await;
                door.watch_backlog(may_have_more, now);
                door.adjust_backlog(now);
            }
            assert_eq!((door.accepted_in_a_row, door.members_shed.has_dropped), (0, wanted));
        }
    }

    #[tokio::test]
    async fn evicting_a_slow_caller_is_reported_unless_it_was_answered_or_is_long_unused() {
        for (silent_s, progress, wanted) in [
            (9, Progress::Connecting, true),
            (59, Progress::Connecting, true),
            (9, Progress::Connected, true),
            (29, Progress::Connected, true),
            (30, Progress::Connected, false),
            (59, Progress::Asking, true),
            (9, Progress::Answered, false),
        ] {
            let (mut door, began) = (door(Season::Closing), Instant::now());
            let (send, reports) = std::sync::mpsc::channel();
            Arc::get_mut(&mut door.service).unwrap().on_shed =
                Box::new(move |shed| send.send((shed.has_dropped, shed.is_overload)).unwrap());
            let places = [(); 8].map(|()| door.tables.intake.take(Standing::Bad, began).unwrap());
            places.iter().for_each(|place| place.reach(progress));
            let now = began + Duration::from_secs(silent_s);
            door.tables.intake.take(Standing::Bad, now).unwrap();
            door.report(now);
            assert_eq!(reports.try_recv().ok(), wanted.then_some((true, false)), "{silent_s} s");
        }
    }

    #[tokio::test]
    async fn listed_callers_are_not_reset_however_long_they_wait_while_the_kernel_can_hold_them() {
        for debt in [0, 100] {
            let (mut door, start) = (door(Season::Open), Instant::now());
            let listed = vec!["127.0.0.0/8".parse().unwrap()];
            Arc::get_mut(&mut door.service).unwrap().access.bundles_from = listed;
            let address = door.address().unwrap();
            let origin = door.service.access.origin(address.ip());
            (0..debt).for_each(|_| door.service.accounts.charge(origin, Cost::Connection, start));
            let callers = [(); 10].map(|()| net::TcpStream::connect(address).unwrap());
            drop(door.listener.readable().await);
            let mut served = 0;
            while served < callers.len() {
                door.accept().await;
                let late = Instant::now() + Duration::from_secs(5);
                door.shed(late);
                assert!(!door.members_shed.has_dropped, "with a debt of {debt}");
                served += usize::from(door.queue.pop(late).is_some());
                yield_now().await;
            }
        }
    }

    #[tokio::test]
    async fn in_an_overload_a_member_who_still_waits_goes_before_those_that_any_server_has_served()
    {
        let (mut door, start) = (door(Season::Open), Instant::now());
        let now = start + Duration::from_secs(1);
        let caller = |door: &Door, number| {
            let peer = IpAddr::from([10, 0, 0, number]);
            let socket = net::TcpStream::connect(door.address().unwrap()).unwrap();
            Caller { socket, peer, origin: Origin::of(peer), is_back: false }
        };
        for number in 1..=4 {
            door.enqueue(caller(&door, number), start);
        }
        door.adjust_backlog(now);
        let (own, other) =
            (door.service.accounts.clone(), Accounts::new(std::num::NonZeroU32::MIN));
        other.served_lately.note_overload(now);
        own.note_served(caller(&door, 4).origin, Served::Ballot, now);
        other.note_served(caller(&door, 3).origin, Served::Opening, now);
        own.served_lately.hear(&other.served_lately.report(0, now), now);

        let served = [(); 4].map(|()| {
            let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
            door.next(permit, now).unwrap().0.peer
        });
        assert_eq!(served, [2, 1, 3, 4].map(|number| IpAddr::from([10, 0, 0, number])));
    }

    /// A caller whose address has cost much, and has brought no ballot yet.
    fn debtor(door: &Door, now: Instant) -> Caller {
        let peer = IpAddr::from([10, 0, 0, 1]);
        let origin = Origin::of(peer);
        (0..1000).for_each(|_| door.service.accounts.charge(origin, Cost::Connection, now));
        let socket = net::TcpStream::connect(door.address().unwrap()).unwrap();
        Caller { socket, peer, origin, is_back: false }
    }

    #[tokio::test]
    async fn a_long_wait_is_reported_whatever_the_callers_standing() {
        for standing in Standing::ALL {
            let (mut door, joined) = (door(Season::Closing), Instant::now());
            door.queue.push(standing, debtor(&door, joined), joined);
            let is_long = |ms| door.queue.long_wait(joined + Duration::from_millis(ms)).is_some();
            assert_eq!([is_long(240), is_long(250)], [false, true], "{standing:?}");
        }
    }

    #[tokio::test]
    async fn a_debtor_that_is_dropped_may_have_been_a_member_and_is_no_overload() {
        let (mut door, now) = (door(Season::Closing), Instant::now());
        door.reset(debtor(&door, now), now);
        let Shed { has_dropped, is_overload, .. } = door.members_shed;
        assert!(has_dropped && !is_overload);
    }

    #[tokio::test]
    async fn a_debtor_beyond_the_budget_gets_spare_time_while_a_round_is_open_and_any_as_it_closes()
    {
        let cases = [
            (Season::Shut, None),
            (Season::Open, Some(Threads::Spare)),
            (Season::Closing, Some(Threads::Intake)),
        ];
        for (season, wanted) in cases {
            let (mut door, now) = (door(season), Instant::now());
            door.enqueue(debtor(&door, now), now);
            let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
            let threads = door.next(permit, now).map(|(_, _, turn)| turn.threads);
            assert!(threads == wanted, "{season:?}");
        }
    }
}
