//! The room that all servers' windows have, and the line of ballots that wait for some.
//!
//! A ballot waits here with no timer, and its first copy goes to whichever server has room. So a server that does not
//! read delays nothing, and a long line costs no repeats.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::window::{Rank, Window};

pub(crate) struct Uplink(Mutex<State>);

struct State {
    /// One for each server.
    windows: Vec<Window>,
    /// Oldest first. It is empty while any window has room for a first copy.
    line: VecDeque<oneshot::Sender<Room>>,
}

/// One copy's place in a server's window, until it is dropped.
pub(crate) struct Room {
    uplink: Arc<Uplink>,
    pub server: usize,
    pub rank: Rank,
}

impl Uplink {
    pub fn new(servers: usize, first_window: usize) -> Arc<Self> {
        let windows = (0..servers).map(|_| Window::new(first_window)).collect();
        Arc::new(Self(Mutex::new(State { windows, line: VecDeque::new() })))
    }

    /// Room for a first copy at the server `wanted`, or else at the next that has some, or else a place in the line.
    pub fn enter(self: &Arc<Self>, wanted: usize) -> Result<Room, oneshot::Receiver<Room>> {
        let mut state = self.0.lock();
        let servers = state.windows.len();
        for server in (0..servers).map(|step| (wanted + step) % servers) {
            if state.windows.get_mut(server).is_some_and(|it| it.take(Rank::First)) {
                return Ok(Room { uplink: self.clone(), server, rank: Rank::First });
            }
        }
        let (give, room) = oneshot::channel();
        state.line.push_back(give);
        Err(room)
    }

    pub fn room_for_repeat(self: &Arc<Self>, server: usize) -> Option<Room> {
        let is_free = self.0.lock().windows.get_mut(server)?.take(Rank::Repeat);
        is_free.then(|| Room { uplink: self.clone(), server, rank: Rank::Repeat })
    }

    /// Changes a server's window, and gives the room that it then has to those who wait.
    pub fn update(self: &Arc<Self>, server: usize, change: impl FnOnce(&mut Window)) {
        let mut served = Vec::new();
        {
            let State { windows, line } = &mut *self.0.lock();
            let Some(window) = windows.get_mut(server) else { return };
            change(window);
            while let Some(next) = line.front() {
                if next.is_closed() {
                    line.pop_front();
                } else if window.take(Rank::First) {
                    served.extend(line.pop_front());
                } else {
                    break;
                }
            }
        }
        // Room that nobody takes comes back here, so the lock must be free.
        for next in served {
            drop(next.send(Room { uplink: self.clone(), server, rank: Rank::First }));
        }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.uplink.update(self.server, |window| window.give_back(self.rank));
    }
}
