//! One connection that has been let in: its handshake and its requests.

use std::{
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::{Body, Bytes, HttpBody},
    http::{HeaderValue, Method, Request, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use futures::{FutureExt, StreamExt, TryFutureExt, future::BoxFuture};
use hyper::body::Incoming;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    runtime::Handle,
    sync::{Notify, OwnedSemaphorePermit},
    task::yield_now,
    time::timeout,
};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use super::{
    access::{Access, Rights, Sender},
    accounts::{Accounts, Cost, Dropped, Origin, Standing},
    back_line::BackLine,
    handler::{Content, Handler},
    http1::{self, Answer},
    queue::LONG,
    socket::{Meter, Metered},
    spare::Spare,
    table::{Place, Progress, Table},
    waits::report_while_waiting,
};

/// How long a client may take over its handshake, again over the head of a request, again over its body, and again
/// to make room for more of an answer.
pub(super) const PATIENCE: Duration = Duration::from_secs(60);
/// See [`Lane::Watching`]. Only the board can end a wait so soon, so a client cannot repeat it at will.
const LEAST_FREE_WAIT: Duration = Duration::from_millis(250);
/// So many of a debtor's requests may keep its connection. A page makes no more before its presence or its ballot
/// clears the debt, and at the opening a whole hall looks up before any of it has cast.
const DEBTORS_SEQUELS: usize = 3;

/// Says from a request's head where it goes. It may rewrite the path.
pub type Routes = Arc<dyn Fn(&mut Parts, Rights) -> Route + Send + Sync>;

/// What a port does with the connections that it lets in.
pub struct Service {
    /// Says where each request goes.
    pub routes: Routes,
    /// Without it, the port speaks plain HTTP.
    pub tls: Option<TlsAcceptor>,
    /// Who may do more than a member may.
    pub access: Access,
    /// The standing of each address.
    pub accounts: Arc<Accounts>,
    /// The threads that the door runs on.
    pub intake: Handle,
    /// The threads of [`Lane::Reading`].
    pub reading: Handle,
    /// Capacity for addresses that are over their budget.
    pub spare: Option<Spare>,
    /// The answer to a debtor behind a proxy, for whom there is no time now.
    pub busy: Router,
    /// Is asked before a caller in good standing joins the queue. One that it refuses is dropped.
    pub has_room_for: Box<dyn Fn(Origin) -> bool + Send + Sync>,
    /// Is told of callers that were dropped or kept waiting.
    pub on_shed: Box<dyn Fn(Shed) + Send + Sync>,
    /// Says what is at stake now.
    pub season: Box<dyn Fn() -> Season + Send + Sync>,
}

/// What is at stake when an address in debt is turned away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Season {
    /// No ballot. Debtors keep to their budget, since the mix may need the processor and the link.
    Shut,
    /// A member's time. Debtors also get what nobody else wants.
    Open,
    /// A member's ballot, or an extension. No budget holds, so only a flood that outruns the machine forces either.
    Closing,
}

/// Callers that were dropped unread or kept waiting.
#[derive(Clone, Copy, Default)]
pub struct Shed {
    /// Those that were dropped, but for the addresses that only cost.
    pub connections: u64,
    /// Whether the port had no time even for those who stand best, or for most of those who share an address.
    pub is_overload: bool,
    /// Whether anyone at all may have been dropped. A member can share any address.
    pub has_dropped: bool,
    /// The longest wait of a caller, if it is long.
    pub long_wait: Option<Duration>,
}

impl Shed {
    /// One caller has waited this long.
    pub fn of_wait(wait: Duration) -> Self {
        Self { long_wait: Some(wait), ..Self::default() }
    }

    pub(super) fn add(&mut self, dropped: Dropped) {
        self.has_dropped = true;
        self.connections += u64::from(dropped != Dropped::Stranger);
        self.is_overload |= dropped == Dropped::LikelyMember;
    }
}

/// Marks a request whose address has paid for it in advance.
#[derive(Clone, Copy)]
pub struct InCredit;

/// Marks an answer whose client will soon ask again. Its connection is kept if that evicts nobody.
#[derive(Clone, Copy)]
pub struct Sequel;

/// Marks a request after which its member thinks for minutes. If connections must go, this one goes before those whose
/// ballots are about to come.
#[derive(Clone, Copy)]
pub struct LongPause;

/// Where one request goes.
pub struct Route {
    /// What answers it.
    pub handler: Handler,
    /// Its threads.
    pub lane: Lane,
    /// How its body is read.
    pub body: RequestBody,
}

/// The kinds of request, which differ in their threads and in what becomes of their connections.
#[derive(Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant explains its field")]
pub enum Lane {
    /// On the intake threads. The connection is closed after the answer, unless more is about to come on it.
    Intake { has_sequel: bool },
    /// A page's wait for news, on the intake threads. It may be evicted meanwhile. A request that has waited cannot
    /// be part of a flood, so it costs its address nothing, and even a debtor keeps its connection for a sequel.
    Watching { has_sequel: bool },
    /// On threads of their own, which give way to intake and to the board. The connection is kept.
    Reading,
    /// From another node. Only a pass gets a successful answer, so that earns credit, as a member's ballot does.
    Peer,
}

/// How a request's body is read.
#[derive(Clone, Copy)]
pub enum RequestBody {
    /// Whole, before the handler is called, up to this length.
    Whole(usize),
    /// The same, but it is thrown away. Left unread, it would reset the connection before the answer arrived.
    Ignored(usize),
    /// The handler gets it as it arrives, and must bound it itself.
    Streamed,
}

/// Which threads poll a connection, and so which table it is in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Threads {
    Intake,
    Reading,
    /// Only until its first request.
    Spare,
}

/// The threads of low priority have tables of their own. They can be slow to close an evicted connection, and a
/// member must not wait for that.
#[derive(Clone)]
pub(super) struct Tables {
    pub(super) intake: Arc<Table>,
    pub(super) readers: Arc<Table>,
    pub(super) spare: Arc<Table>,
    pub(super) back_line: Arc<BackLine>,
    /// Whether the door is turning members away.
    pub(super) is_overloaded: Arc<AtomicBool>,
}

impl Tables {
    pub(super) fn of(&self, threads: Threads) -> &Arc<Table> {
        match threads {
            Threads::Intake => &self.intake,
            Threads::Reading => &self.readers,
            Threads::Spare => &self.spare,
        }
    }
}

/// The right to a handshake on some threads.
pub(super) struct Turn {
    pub(super) threads: Threads,
    pub(super) permit: OwnedSemaphorePermit,
}

pub(super) struct Connection {
    service: Arc<Service>,
    tables: Tables,
    peer: IpAddr,
    /// The address of this machine that the client called.
    own: IpAddr,
    meter: Arc<Meter>,
    /// How many requests it has had.
    requests: AtomicUsize,
    threads: Mutex<Threads>,
    changed_lane: Notify,
}

impl Connection {
    /// Serves `socket`, which has bytes waiting. `turn` is given back when the work on them begins.
    pub(super) fn start(
        service: Arc<Service>,
        tables: Tables,
        socket: TcpStream,
        peer: IpAddr,
        place: Place,
        turn: Turn,
    ) {
        let Ok(own) = socket.local_addr() else { return };
        let own = own.ip().to_canonical();
        let connection = Self::new(service, tables, peer, own, place);
        *connection.threads.lock() = turn.threads;
        let this = connection.clone();
        let serving = async move {
            let _ = socket.readable().await;
            drop(turn.permit);
            let mut socket = TimeoutStream::new(Metered::new(socket, this.meter.clone()));
            socket.set_write_timeout(Some(PATIENCE));
            let socket = Box::pin(socket);
            let Some(tls) = &this.service.tls else { return this.serve(socket).await };
            // The boxes keep a connection from holding memory for its handshake, or its stream several times over.
            let Ok(Ok(stream)) =
                Box::pin(timeout(PATIENCE, tls.accept(socket).map_ok(Box::new))).await
            else {
                return;
            };
            this.meter.place().reach(Progress::Connected);
            this.serve(stream).await;
        };
        connection.spawn(serving.boxed());
    }

    fn new(
        service: Arc<Service>,
        tables: Tables,
        peer: IpAddr,
        own: IpAddr,
        place: Place,
    ) -> Arc<Self> {
        let (requests, changed_lane) = Default::default();
        let meter = Meter::new(place);
        Arc::new(Self {
            service,
            tables,
            peer,
            own,
            meter,
            requests,
            threads: Threads::Intake.into(),
            changed_lane,
        })
    }

    /// Polls `serving` on the threads of the connection's lane. Only a request shows which lane that is, so the whole
    /// connection moves then, and a download's encryption moves with it.
    fn spawn(self: Arc<Self>, mut serving: BoxFuture<'static, ()>) {
        let service = self.service.clone();
        let threads = match (*self.threads.lock(), &service.spare) {
            (Threads::Reading, _) => &service.reading,
            (Threads::Spare, Some(spare)) => &spare.threads,
            (Threads::Intake | Threads::Spare, _) => &service.intake,
        };
        threads.spawn(async move {
            let place = self.meter.place();
            tokio::select! {
                biased;
                () = place.evicted() => {}
                () = self.changed_lane.notified() => self.clone().spawn(serving),
                () = &mut serving => {}
            }
        });
    }

    async fn serve(&self, stream: impl AsyncRead + AsyncWrite + Unpin) {
        http1::serve(stream, self.meter.clone(), PATIENCE, |request| self.answer(request)).await;
    }

    async fn answer(&self, request: Request<Incoming>) -> Answer {
        let Service { access, accounts, routes, busy, .. } = &*self.service;
        let (mut head, body) = request.into_parts();
        let sender = access.sender(self.peer, self.own, &head.headers);
        if accounts.has_credit(sender.origin, Instant::now()) {
            head.extensions.insert(InCredit);
        }
        let mut route = routes(&mut head, sender.rights);
        let is_before_pause = head.extensions.get::<LongPause>().is_some();
        let has_place = self.move_to(route.lane).await;
        // In an overload handshakes are scarce and places are not. So a look-up's connection is kept for the ballot.
        let is_spared = head.method == Method::GET && self.tables.is_overloaded.load(Relaxed);
        // A download may wait long for its turn, and so could be used to fill the readers' table.
        let (is_watching, asked) = (matches!(route.lane, Lane::Watching { .. }), Instant::now());
        let may_wait = is_watching || route.lane == Lane::Reading;
        let is_protected = !may_wait || matches!(route.body, RequestBody::Streamed);
        let earlier_requests = self.requests.fetch_add(1, Relaxed);
        let is_first = earlier_requests == 0;
        // A page that loses the connection on which it watches opens another, and no ballot is kept out.
        self.meter.place().reach(if is_watching { Progress::Answered } else { Progress::Asking });
        let body = self.read(body, route.body).await;
        let is_request_read = body.is_ok() && !matches!(route.body, RequestBody::Streamed);
        let mut response = match body {
            Ok(body) => {
                // Reading is free, so that people who watch the turnout cannot keep their neighbours from voting.
                let is_free = may_wait;
                if !(has_place && (is_free || self.charge(&sender, is_first).await)) {
                    route.handler = busy.clone().into();
                    if !is_free {
                        self.report_dropped(sender.origin);
                    }
                }
                self.handle(route.handler.answer(head, sender.origin, body), is_protected).await
            }
            Err(status) => status.into_response(),
        };

        let (now, caller) = (Instant::now(), access.origin(self.peer));
        if route.lane == Lane::Peer && response.status().is_success() {
            accounts.credit(caller, now);
        }
        let has_waited = is_watching && now >= asked + LEAST_FREE_WAIT;
        if is_watching && !has_waited && !self.charge(&sender, is_first).await {
            let Ok(refusal) = busy.clone().oneshot(Request::<Body>::default()).await;
            response = refusal;
        }
        // A debtor must soon pass the door again.
        let standing = self.standing(route.lane, now);
        let is_kept = match route.lane {
            Lane::Intake { has_sequel } => {
                // If more come round than the table holds, each would be evicted just before its next request.
                let comes_round = response.extensions().get::<Sequel>().is_some()
                    && self.tables.intake.has_room_to_spare();
                let is_wanted = has_sequel || is_spared || comes_round;
                let may_yet_pay = || {
                    earlier_requests < DEBTORS_SEQUELS
                        && self.tables.intake.has_room_to_spare()
                        && (self.service.season)() != Season::Shut
                };
                caller.is_listed() || (is_wanted && (!standing.is_debtor() || may_yet_pay()))
            }
            Lane::Watching { has_sequel } => {
                caller.is_listed() || (has_sequel && (has_waited || !standing.is_debtor()))
            }
            Lane::Peer => !standing.is_debtor(),
            Lane::Reading => true,
        };
        if !(is_kept && has_place) {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        self.meter.place().reach(Progress::Answered);
        // A stranger who reads gets a later place by taking data, and not by asking.
        if is_protected || has_waited || caller.is_listed() {
            // The worst standing has the least grace.
            let claim = if is_before_pause { Standing::Bad } else { standing };
            self.meter.place().waits_for_client(claim, now);
        }
        let may_rest = matches!(route.lane, Lane::Intake { .. } | Lane::Watching { .. });
        Answer { response, is_request_read, may_rest }
    }

    /// How the connection stands in the table of `lane`.
    fn standing(&self, lane: Lane, now: Instant) -> Standing {
        let caller = self.service.access.origin(self.peer);
        match lane {
            Lane::Reading if caller.is_listed() => Standing::Fresh,
            // An auditor's account looks no better than a flood's, so among readers the longest idle goes.
            Lane::Reading => Standing::Doubtful,
            Lane::Intake { .. } | Lane::Watching { .. } | Lane::Peer => {
                self.service.accounts.standing(caller, now)
            }
        }
    }

    /// Charges for a request that the door has not charged for. Returns false if it must be told "busy".
    async fn charge(&self, sender: &Sender, is_first: bool) -> bool {
        let (accounts, now) = (&self.service.accounts, Instant::now());
        if sender.is_proxied && accounts.standing(sender.origin, now).is_debtor() {
            let may_go_on = match (self.service.season)() {
                Season::Shut => accounts.debtors_wait(now).is_zero(),
                Season::Open | Season::Closing => self.wait_in_back_line().await,
            };
            if !may_go_on {
                return false;
            }
        }
        if sender.is_proxied || !is_first {
            accounts.charge(sender.origin, Cost::Request, Instant::now());
        }
        true
    }

    /// Returns false if the line is full. A long wait is reported while it lasts, which may be until after the cutoff.
    async fn wait_in_back_line(&self) -> bool {
        self.meter.place().waits_for_node();
        let report = |wait| (self.service.on_shed)(Shed::of_wait(wait));
        report_while_waiting(self.tables.back_line.wait(), LONG, report).await.is_some()
    }

    fn report_dropped(&self, origin: Origin) {
        let mut shed = Shed::default();
        shed.add(self.service.accounts.note_dropped(origin, Instant::now()));
        (self.service.on_shed)(shed);
    }

    /// Moves to the table and the threads of `lane`. Returns false if that table has no room.
    async fn move_to(&self, lane: Lane) -> bool {
        let threads = if lane == Lane::Reading { Threads::Reading } else { Threads::Intake };
        if *self.threads.lock() == threads {
            return true;
        }
        let (table, now) = (self.tables.of(threads), Instant::now());
        let Some(place) = table.take(self.standing(lane, now), now) else { return false };
        self.meter.change_place(place, lane == Lane::Reading);
        *self.threads.lock() = threads;
        self.changed_lane.notify_one();
        // The task that polls this next is on the other threads.
        yield_now().await;
        true
    }

    /// Handlers see only whole requests, so a client that sends slowly holds nothing but its connection.
    async fn read(&self, body: Incoming, how: RequestBody) -> Result<Content, StatusCode> {
        let (RequestBody::Whole(limit) | RequestBody::Ignored(limit)) = how else {
            self.meter.allow_body(usize::MAX);
            return Ok(Content::Arriving(Body::new(body)));
        };
        self.meter.allow_body(limit);
        if body.is_end_stream() {
            return Ok(Content::Read(Bytes::new()));
        }
        let (mut chunks, mut whole, mut len) = (Body::new(body).into_data_stream(), Vec::new(), 0);
        let read_all = async {
            while let Some(chunk) = chunks.next().await {
                let chunk = chunk.ok().filter(|chunk| len + chunk.len() <= limit)?;
                len += chunk.len();
                // A copy. Kept as they are, chunks of one byte would take many times the limit.
                if let RequestBody::Whole(_) = how {
                    whole.extend_from_slice(&chunk);
                }
            }
            Some(())
        };
        match timeout(PATIENCE, read_all).await {
            Ok(Some(())) => Ok(Content::Read(whole.into())),
            Ok(None) => Err(StatusCode::PAYLOAD_TOO_LARGE),
            Err(_) => Err(StatusCode::REQUEST_TIMEOUT),
        }
    }

    /// If `is_protected`, the connection cannot be evicted while its handler waits.
    async fn handle(&self, mut answer: BoxFuture<'_, Response>, is_protected: bool) -> Response {
        if let Some(response) = (&mut answer).now_or_never() {
            return response;
        }
        if is_protected {
            self.meter.place().waits_for_node();
        }
        answer.await
    }
}

#[cfg(test)]
mod tests {
    use std::{num::NonZeroU32, pin::pin, thread};

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt, duplex},
        runtime::Builder,
    };

    use super::{http1::BUFFER_BYTES, *};

    fn connection(router: Router, lane: fn(&Parts) -> Lane, reading: Handle) -> Arc<Connection> {
        connection_among(1, router, lane, reading)
    }

    fn connection_among(
        places: usize,
        router: Router,
        lane: fn(&Parts) -> Lane,
        reading: Handle,
    ) -> Arc<Connection> {
        let route = move |head: &mut Parts, _| Route {
            handler: router.clone().into(),
            lane: lane(head),
            body: RequestBody::Whole(1),
        };
        let service = Service {
            routes: Arc::new(route),
            tls: None,
            access: Access::default(),
            accounts: Arc::new(Accounts::new(NonZeroU32::MIN)),
            intake: Handle::current(),
            reading,
            spare: None,
            busy: Router::new(),
            has_room_for: Box::new(|_| true),
            on_shed: Box::new(drop),
            season: Box::new(|| Season::Open),
        };
        let tables = Tables {
            intake: Table::new(places),
            readers: Table::new(1),
            spare: Table::new(1),
            back_line: BackLine::new(1, 1).into(),
            is_overloaded: Arc::default(),
        };
        let place = tables.intake.take(Standing::Fresh, Instant::now()).unwrap();
        Connection::new(
            Arc::new(service),
            tables,
            [10, 0, 0, 1].into(),
            [10, 0, 0, 2].into(),
            place,
        )
    }

    #[tokio::test]
    async fn a_hall_in_debt_keeps_its_connection_until_the_ballot_while_the_table_has_room() {
        for (places, answered) in [(4, DEBTORS_SEQUELS + 1), (1, 1)] {
            let lane = |_: &Parts| Lane::Intake { has_sequel: true };
            let router = Router::new().fallback(async || "<>");
            let connection = connection_among(places, router, lane, Handle::current());
            for _ in 0..100 {
                let hall = Origin::of(connection.peer);
                connection.service.accounts.charge(hall, Cost::Connection, Instant::now());
            }
            let (mut client, stream) = duplex(BUFFER_BYTES);
            client.write_all(&b"GET / HTTP/1.1\r\nhost: x\r\n\r\n".repeat(5)).await.unwrap();
            timeout(PATIENCE / 2, connection.serve(stream)).await.unwrap();
            let mut answers = String::new();
            client.read_to_string(&mut answers).await.unwrap();
            assert_eq!(answers.matches("<>").count(), answered);
        }
    }

    #[tokio::test]
    async fn a_member_who_thinks_gives_way_before_one_who_has_reviewed_for_a_while() {
        let router = Router::new().fallback(async || "<>");
        let lane = |_: &Parts| Lane::Intake { has_sequel: true };
        let mut thinker = connection_among(2, router, lane, Handle::current());
        let service = Arc::get_mut(&mut Arc::get_mut(&mut thinker).unwrap().service).unwrap();
        let routes = service.routes.clone();
        service.routes = Arc::new(move |head, rights| {
            head.extensions.insert(LongPause);
            routes(head, rights)
        });
        let (table, now) = (thinker.tables.intake.clone(), Instant::now());
        let reviewer = table.take(Standing::Fresh, now).unwrap();
        let (mut client, stream) = duplex(BUFFER_BYTES);
        client.write_all(b"GET / HTTP/1.1\r\nhost: x\r\n\r\n").await.unwrap();
        client.shutdown().await.unwrap();
        thinker.serve(stream).await;

        let _newcomer = table.take(Standing::Fresh, now).unwrap();
        let is_evicted = |place: &Place| place.evicted().now_or_never().is_some();
        assert_eq!([is_evicted(&thinker.meter.place()), is_evicted(&reviewer)], [true, false]);
    }

    #[tokio::test]
    async fn requests_sent_back_to_back_yield_the_thread_after_each() {
        static HANDLED: AtomicUsize = AtomicUsize::new(0);
        let router = Router::new().fallback(async || _ = HANDLED.fetch_add(1, Relaxed));
        let connection = connection(router, |_| Lane::Peer, Handle::current());
        let (mut client, stream) = duplex(BUFFER_BYTES);
        let request = b"POST / HTTP/1.1\r\nhost: x\r\ncontent-length: 1\r\n\r\nx";
        client.write_all(&request.repeat(32)).await.unwrap();

        let mut serving = pin!(connection.serve(stream));
        for polls in 1..=8 {
            assert_eq!(serving.as_mut().now_or_never(), None);
            assert!(HANDLED.load(Relaxed) <= polls, "{HANDLED:?} in {polls} polls");
        }
        assert!(HANDLED.load(Relaxed) > 1);
    }

    #[tokio::test]
    async fn a_reader_that_waits_for_the_node_takes_no_members_place_and_can_be_evicted() {
        static HAS_BEGUN: Notify = Notify::const_new();
        let router = Router::new().fallback(async || {
            HAS_BEGUN.notify_one();
            std::future::pending::<()>().await
        });
        let connection = connection(router, |_| Lane::Reading, Handle::current());
        let (tables, this) = (connection.tables.clone(), connection.clone());
        let (mut client, stream) = duplex(BUFFER_BYTES);
        client.write_all(b"GET / HTTP/1.1\r\nhost: x\r\n\r\n").await.unwrap();
        connection.spawn(async move { this.serve(stream).await }.boxed());
        timeout(PATIENCE, HAS_BEGUN.notified()).await.unwrap();

        assert!(tables.intake.take(Standing::Bad, Instant::now()).is_some());
        let _newcomer = tables.readers.take(Standing::Doubtful, Instant::now()).unwrap();
        assert_eq!(timeout(PATIENCE, client.read(&mut [0])).await.unwrap().unwrap(), 0);
    }

    #[tokio::test]
    async fn a_reader_does_not_keep_its_place_by_asking_for_next_to_nothing() {
        let router = Router::new().fallback(async || "<>");
        let connection = connection(router, |_| Lane::Reading, Handle::current());
        let (tables, this) = (connection.tables.clone(), connection.clone());
        let (mut client, stream) = duplex(BUFFER_BYTES);
        connection.spawn(async move { this.serve(stream).await }.boxed());
        let mut ask = async || {
            client.write_all(b"GET / HTTP/1.1\r\nhost: x\r\n\r\n").await.unwrap();
            while client.read_u8().await.unwrap() != b'>' {}
        };
        ask().await;
        let between = Instant::now();
        ask().await;
        // A newcomer evicts only a connection that has stood still since before it came.
        assert!(tables.readers.take(Standing::Doubtful, between).is_some());
    }

    #[tokio::test]
    async fn each_request_runs_on_its_lanes_threads_and_a_ballots_answer_ends_the_connection() {
        let reading = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("r")
            .enable_all()
            .build()
            .unwrap();
        let is_on_reading = async || format!("<{}>", thread::current().name() == Some("r"));
        let lane = |head: &Parts| match head.uri.path() {
            "/read" => Lane::Reading,
            path => Lane::Intake { has_sequel: path == "/keep" },
        };
        let connection =
            connection(Router::new().fallback(is_on_reading), lane, reading.handle().clone());
        let (mut client, stream) = duplex(BUFFER_BYTES);
        for path in ["/keep", "/read", "/ballot", "/too-late"] {
            let request = format!("GET {path} HTTP/1.1\r\nhost: x\r\n\r\n");
            client.write_all(request.as_bytes()).await.unwrap();
        }
        let this = connection.clone();
        connection.spawn(async move { this.serve(stream).await }.boxed());
        let mut answers = String::new();
        timeout(PATIENCE / 2, client.read_to_string(&mut answers)).await.unwrap().unwrap();
        let bodies = Vec::from_iter(answers.split(['<', '>']).skip(1).step_by(2));
        assert_eq!(bodies, ["false", "true", "false"]);
        reading.shutdown_background();
    }
}
