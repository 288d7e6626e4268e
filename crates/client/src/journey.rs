//! What all copies of one ballot share.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use crate::{NodeError, http::Answer};

/// The way back to whoever waits for one server's answer.
pub(crate) type Reply = oneshot::Sender<Result<Answer, NodeError>>;

pub(crate) struct Journey {
    pub bytes: Bytes,
    /// When its first copy got room.
    pub began: Instant,
    /// Is set once a server says that it holds the ballot.
    pub is_held: AtomicBool,
    /// Is set once a request has ended with no outcome. A repeat is then no guess.
    pub is_rebuffed: AtomicBool,
    /// For each server at which a copy is queued, who waits for its answer.
    queued: Mutex<Vec<(usize, Reply)>>,
}

impl Journey {
    pub fn begin(bytes: Bytes) -> Arc<Self> {
        let (is_held, is_rebuffed, queued) = Default::default();
        Arc::new(Self { bytes, began: Instant::now(), is_held, is_rebuffed, queued })
    }

    /// Returns whether a copy must be queued for `server`. If one is queued already, `reply` takes it over.
    pub fn wait_at(&self, server: usize, reply: Reply) -> bool {
        let mut queued = self.queued.lock();
        if let Some((_, earlier)) = queued.iter_mut().find(|(at, _)| *at == server) {
            *earlier = reply;
            return false;
        }
        queued.push((server, reply));
        true
    }

    pub fn is_wanted_at(&self, server: usize) -> bool {
        self.queued.lock().iter().any(|(at, reply)| *at == server && !reply.is_closed())
    }

    /// Notes that the copy has left the queue of `server`, and returns who still waits for it.
    pub fn leave(&self, server: usize) -> Option<Reply> {
        let mut queued = self.queued.lock();
        let place = queued.iter().position(|(at, _)| *at == server)?;
        Some(queued.swap_remove(place).1).filter(|reply| !reply.is_closed())
    }

    pub fn is_held(&self) -> bool {
        self.is_held.load(Relaxed)
    }
}

#[test]
fn a_second_copy_for_one_server_takes_the_place_of_the_first_while_that_is_queued() {
    let journey = Journey::begin(Bytes::new());
    let [(first, _one), (second, _two), (third, _three)] = [(); 3].map(|()| oneshot::channel());
    assert_eq!([journey.wait_at(4, first), journey.wait_at(4, second)], [true, false]);
    assert!(journey.leave(4).is_some() && journey.leave(4).is_none());
    assert!(journey.wait_at(4, third));
}
