//! What a node reports as it goes: log lines for people, and JSON lines for a rehearsal.

use std::{
    collections::HashSet,
    io::Write,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use parking_lot::Mutex;
use parmix_api::{Event, Happened};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{Attempt, OfferId, Progress, Signed, Statement, result::RemixReport};
use parmix_system::unix_ms;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Enough for every offer of the largest round. A liar that signs more is not reported further.
const MOST_OFFERS: usize = 1 << 16;

/// A pipe that has any room takes so much without blocking.
const PIPE_BYTES: usize = 4096;

/// How long a reader that is behind may hold the node up, before events are dropped.
const PATIENCE: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// Writes at once, and not through a queue, so that a node that is killed has told of all that it did. A reader that has
/// gone away or does not read is no reason to stop a node.
fn print(lines: &str) {
    static IS_UNREAD: AtomicBool = AtomicBool::new(false);
    let mut out = std::io::stdout().lock();
    let patience = if IS_UNREAD.load(Relaxed) { Timespec::default() } else { PATIENCE };
    let is_unread = poll(&mut [PollFd::new(&out, PollFlags::OUT)], Some(&patience)) == Ok(0);
    let was_unread = IS_UNREAD.swap(is_unread, Relaxed);
    if !is_unread {
        let _ = out.write_all(lines.as_bytes());
    } else if !was_unread {
        tracing::warn!("nothing reads the events on standard output, so they are dropped");
    }
}

pub(crate) struct Events {
    round: RoundId,
    print: bool,
    offers: Mutex<HashSet<(OfferId, Digest)>>,
    /// Held while a block's changes are reported.
    order: Mutex<()>,
}

impl Events {
    pub(crate) fn new(round: RoundId, print: bool) -> Self {
        Self { round, print, offers: Mutex::default(), order: Mutex::default() }
    }

    pub(crate) fn emit(&self, what: Happened) {
        self.emit_all([what]);
    }

    /// Reports them in few writes, each of which wakes the reader.
    pub(crate) fn emit_all(&self, all: impl IntoIterator<Item = Happened>) {
        let mut lines = String::new();
        for what in all {
            tracing::debug!(?what);
            if self.print
                && let Ok(line) =
                    serde_json::to_string(&Event { at_ms: unix_ms(), round: self.round, what })
            {
                if lines.len() + line.len() >= PIPE_BYTES {
                    print(&std::mem::take(&mut lines));
                }
                lines.extend([&line, "\n"]);
            }
        }
        if !lines.is_empty() {
            print(&lines);
        }
    }

    /// Reports `what` unless the latest block has made it `obsolete`, and says whether it did. No block's
    /// changes are reported between the test and the report.
    pub(crate) fn emit_unless(&self, obsolete: impl FnOnce() -> bool, what: Happened) -> bool {
        let _order = self.order.lock();
        (!obsolete()).then(|| self.emit(what)).is_some()
    }

    /// Reports those of these authentic statements that are offers not seen before.
    pub(crate) fn saw<'a>(&self, statements: impl IntoIterator<Item = &'a Signed<Statement>>) {
        self.emit_all(statements.into_iter().filter_map(|signed| {
            let Statement::Offer(offer) = &signed.body else { return None };
            let (id, digest) =
                (OfferId { task: offer.task, author: signed.server }, offer.digest());
            let mut offers = self.offers.lock();
            let is_new = offers.len() < MOST_OFFERS && offers.insert((id, digest));
            is_new.then_some(Happened::Offer { id, digest })
        }));
    }

    /// Reports what a block changed.
    pub(crate) fn changed(&self, before: &Progress, after: &Progress) {
        let _order = self.order.lock();
        let changed = after.mix().into_iter().flat_map(|mix| mix.changed_since(before.mix()));
        let accepted = changed.flat_map(Attempt::accepted_offers).filter(|offered| {
            before.mix().and_then(|mix| mix.accepted_offer(offered.id().task)).is_none()
        });
        self.emit_all(accepted.map(|it| Happened::Accepted { id: it.id(), digest: it.digest() }));
        for (server, evidence) in after.blamed() {
            if !before.blamed().contains_key(server) {
                tracing::warn!(%server, %evidence, "a server is proved to have lied");
            }
        }
        for remix in RemixReport::all(after).iter().skip(RemixReport::all(before).len()) {
            tracing::warn!(track = %remix.track, blob = %remix.blob, "a blob is lost, so its track is mixed again");
        }
        if before.stage() != after.stage() {
            tracing::info!(phase = ?after.stage(), inputs = after.inputs(), "the round moved on");
            self.emit(Happened::Stage { stage: after.stage() });
        }
    }
}
