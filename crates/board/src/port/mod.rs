//! One TCP port for the boards of all of a host's rounds.
//!
//! A caller begins with the 32 bytes of the round's id, and the connection is then handed to that round's
//! board. The id only routes: the handshake that follows authenticates both ends, for that round alone.

mod context;
mod dial;
mod handshakes;
mod patience;
mod socket;

use std::{
    collections::{HashMap, VecDeque},
    io, net,
    net::SocketAddr,
    sync::Arc,
    thread,
    time::Duration,
};

pub(crate) use context::PortContext;
pub use dial::connect_to_any;
pub(crate) use handshakes::MAX_HANDSHAKES;
use parking_lot::Mutex;
use parmix_api::shortage::warn_if_short;
use parmix_crypto::{Digest, RoundId};
pub(crate) use patience::PING_INTERVAL;
use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpStream},
    runtime::Builder,
    sync::{mpsc, oneshot},
    task::{AbortHandle, yield_now},
    time::{sleep, timeout},
};

use crate::error::Error;

/// The most callers that have yet to name their round. Beyond that the oldest is dropped, so that silent
/// callers cannot keep a peer out.
const MAX_UNNAMED: usize = 128;
/// The most connections that wait for one board to take them.
const MAX_QUEUED: usize = 128;
const BACKLOG: u16 = 128;
const NAMING_LIMIT: Duration = Duration::from_secs(2);

/// A connection that has named its round, and where it came from. It belongs to no runtime, since each
/// board has its own.
type Call = (net::TcpStream, SocketAddr);

/// Hands incoming connections to the boards that were started with it.
#[derive(Clone, Default)]
pub struct Port(Arc<Mutex<HashMap<RoundId, mpsc::Sender<Call>>>>);

/// A [`Port`] accepts connections until this is dropped.
pub struct Listening(Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>);

impl Port {
    /// Accepts connections on a thread of its own.
    pub fn listen(&self, address: SocketAddr) -> Result<Listening, Error> {
        let (port, (stop, stopped)) = (self.clone(), oneshot::channel());
        let start = || -> io::Result<_> {
            let listener = parmix_system::listen(address, BACKLOG)?;
            // Nothing may fail after this, since dropping a runtime panics if the caller is in one.
            let runtime = Builder::new_current_thread().enable_all().build()?;
            parmix_system::spawn_thread("board port", move || {
                runtime.block_on(async {
                    let Ok(listener) = TcpListener::from_std(listener) else { return };
                    tokio::select! {
                        () = port.accept(listener) => {}
                        _ = stopped => {}
                    }
                })
            })
            .map_err(io::Error::from)
        };
        let thread = start().map_err(|cause| Error::Listen { address, cause: Arc::new(cause) })?;
        Ok(Listening(Some((stop, thread))))
    }

    /// From now on, the connections that name `round` go to the returned queue.
    fn calls_for(&self, round: RoundId) -> mpsc::Receiver<Call> {
        let (sender, calls) = mpsc::channel(MAX_QUEUED);
        let mut boards = self.0.lock();
        boards.retain(|_, board| !board.is_closed());
        boards.insert(round, sender);
        calls
    }

    async fn accept(&self, listener: TcpListener) {
        let mut unnamed = VecDeque::<AbortHandle>::new();
        loop {
            let accepted = listener.accept().await;
            let Ok((stream, from)) =
                accepted.inspect_err(|error| warn_if_short("accept a call", error))
            else {
                sleep(Duration::from_millis(50)).await;
                continue;
            };
            let from = SocketAddr::new(from.ip().to_canonical(), from.port());
            unnamed.retain(|task| !task.is_finished());
            if unnamed.len() == MAX_UNNAMED {
                unnamed.pop_front().inspect(AbortHandle::abort);
            }
            let hand_over = timeout(NAMING_LIMIT, self.clone().hand_over(stream, from));
            unnamed.push_back(tokio::spawn(hand_over).abort_handle());
            yield_now().await;
        }
    }

    async fn hand_over(self, mut stream: TcpStream, from: SocketAddr) -> Option<()> {
        let mut id = [0; 32];
        stream.read_exact(&mut id).await.ok()?;
        let board = self.0.lock().get(&RoundId(Digest(id)))?.clone();
        board.try_send((stream.into_std().ok()?, from)).ok()
    }
}

impl Drop for Listening {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

#[tokio::test]
async fn a_board_port_that_is_taken_is_an_error_also_within_a_runtime() {
    let taken = net::TcpListener::bind((net::Ipv4Addr::LOCALHOST, 0)).unwrap();
    let outcome = Port::default().listen(taken.local_addr().unwrap());
    assert!(matches!(outcome, Err(Error::Listen { .. })));
}
