//! A limit on open connections that slow clients cannot use to keep others out.
//!
//! At the limit, a new connection evicts the one that has waited longest for its own client. An address of better
//! standing gets a few seconds' grace in that comparison.
//!
//! A connection that rests between a member's requests holds no buffers of HTTP, and takes only part of a place. It
//! takes a whole file, so it also gives way when the process is short of those.

use std::{
    collections::BTreeMap,
    os::fd::RawFd,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::Notify;

use super::accounts::Standing;

/// So many resting connections share one place.
const RESTING_PER_PLACE: usize = 4;
/// They leave so many files free, or a third of all if that is less. That is for what opens files without passing this
/// door: the port of other nodes, the board and the disk.
const RESERVED_FILES: usize = 4096;
/// An evicted connection holds its descriptor until its task has run. Beyond the limit, one in this many may be
/// such connections.
const LEAVING_SHARE: usize = 8;
/// A handshake and a request take less than this, on all but the slowest links.
const UNDER_WAY: Duration = Duration::from_secs(1);
/// A page gives a request up after this long. Until then, a connection that is silent after its handshake may be a
/// slow member's as well as a browser's spare.
const UNUSED: Duration = Duration::from_secs(30);

pub(super) struct Table {
    capacity: usize,
    /// Connections may rest while the process has fewer files than this.
    files: usize,
    freed: Notify,
    places: Mutex<Places>,
}

/// When a connection's grace ends, and a number that tells equal times apart.
type Rank = (Instant, u64);

#[derive(Default)]
struct Places {
    /// Evicted connections count until they have closed.
    open: usize,
    leaving: usize,
    resting: usize,
    tickets: u64,
    /// The connections that wait for their clients, the next to be evicted first.
    idle: BTreeMap<Rank, Idler>,
    /// The standings of those that were evicted although they had only just begun.
    cut_short: Vec<Standing>,
    /// Whether one was evicted that may have been a slow member's.
    has_cut_a_start: bool,
}

/// How far a connection has come. That says whether its eviction can keep a member out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Progress {
    /// Its handshake is not over.
    #[default]
    Connecting,
    Connected,
    /// The head of its first request has come.
    Asking,
    /// A request has had its answer. A client that finds such a connection closed opens another at once.
    Answered,
}

struct Idler {
    standing: Standing,
    progress: Progress,
    is_resting: bool,
    evicted: Arc<Notify>,
}

/// One open connection, counted against the limit until it is dropped.
pub(super) struct Place {
    table: Arc<Table>,
    state: Mutex<State>,
    progress: Mutex<Progress>,
    evicted: Arc<Notify>,
}

#[derive(Clone, Copy)]
enum State {
    /// It is in `idle` under this rank, unless it has been evicted since.
    Idle(Rank, Standing),
    Busy,
    Evicted,
}

fn grace(standing: Standing) -> Duration {
    Duration::from_secs(match standing {
        Standing::Fresh => 8,
        Standing::Proxy | Standing::Listed | Standing::Good | Standing::Finished => 4,
        Standing::Shared | Standing::Doubtful => 2,
        Standing::Bad => 1,
    })
}

impl Places {
    /// The places of `connections`, which include all that rest.
    fn taken_by(&self, connections: usize) -> usize {
        connections - self.resting + self.resting.div_ceil(RESTING_PER_PLACE)
    }

    fn unlist(&mut self, rank: Rank) -> Option<Idler> {
        self.idle.remove(&rank).inspect(|idler| self.resting -= usize::from(idler.is_resting))
    }

    fn evict_first(&mut self, now: Instant) -> Option<()> {
        let rank @ (grace_ends, _) = *self.idle.keys().next()?;
        let Idler { standing, progress, evicted, .. } = self.unlist(rank)?;
        evicted.notify_one();
        self.leaving += 1;
        let silence = (now + grace(standing)).saturating_duration_since(grace_ends);
        if silence < UNDER_WAY {
            self.cut_short.push(standing);
        }
        self.has_cut_a_start |= match progress {
            Progress::Connecting | Progress::Asking => true,
            Progress::Connected => silence < UNUSED,
            Progress::Answered => false,
        };
        Some(())
    }
}

impl Table {
    pub(super) fn new(capacity: usize) -> Arc<Self> {
        let limit = getrlimit(Resource::Nofile).current.and_then(|it| it.try_into().ok());
        let limit = limit.unwrap_or(usize::MAX);
        Self::with_files(capacity, limit - RESERVED_FILES.min(limit / 3))
    }

    fn with_files(capacity: usize, files: usize) -> Arc<Self> {
        Arc::new(Self { capacity, files, freed: Notify::new(), places: Mutex::default() })
    }

    /// Notes that the door has opened `file`, and evicts connections if those that rest have left too few.
    ///
    /// The kernel gives the lowest number that is free. So a high one shows that the process has that many files, whatever
    /// it has them for. The whole excess must go: the next callers get the numbers that are freed, which show nothing.
    pub(super) fn note_file(&self, file: RawFd, now: Instant) {
        let held = usize::try_from(file).map_or(0, |number| number + 1);
        if held > self.files {
            self.free_files(held - self.files, now);
        }
    }

    /// Notes that the process has no file left, not even of the reserve.
    pub(super) fn note_no_file(&self, now: Instant) {
        self.free_files(RESERVED_FILES.min(self.files / 2), now);
    }

    /// Those that are leaving already count, or a burst of callers would evict the same excess many times.
    fn free_files(&self, count: usize, now: Instant) {
        let mut places = self.places.lock();
        while places.leaving < count && places.resting > 0 && places.evict_first(now).is_some() {}
    }

    /// Waits until enough evicted connections have closed.
    pub(super) async fn vacated(&self) {
        while self.has_many_leaving(&self.places.lock()) {
            self.freed.notified().await;
        }
    }

    /// Whether a quarter of the places are free.
    pub(super) fn has_room_to_spare(&self) -> bool {
        let places = self.places.lock();
        4 * places.taken_by(places.open) <= 3 * self.capacity && places.open <= self.files / 4 * 3
    }

    /// Whether it is too full, with so many more connections.
    fn overflows(&self, places: &Places, newcomers: usize) -> bool {
        places.taken_by(places.open - places.leaving + newcomers) > self.capacity
    }

    fn has_many_leaving(&self, places: &Places) -> bool {
        places.leaving > self.capacity / LEAVING_SHARE
    }

    /// Admits a connection, unless the table is full of others that have a better claim.
    pub(super) fn take(self: &Arc<Self>, standing: Standing, now: Instant) -> Option<Place> {
        {
            let mut places = self.places.lock();
            if self.overflows(&places, 1) && self.has_many_leaving(&places) {
                return None;
            }
            while self.overflows(&places, 1) {
                let (&(grace_ends, _), _) = places.idle.first_key_value()?;
                if grace_ends > now + grace(standing) {
                    return None;
                }
                places.evict_first(now)?;
            }
            places.open += 1;
        }
        let (progress, evicted) = Default::default();
        let place = Place { table: self.clone(), state: State::Busy.into(), progress, evicted };
        place.waits_for_client(standing, now);
        Some(place)
    }

    /// How the connections stood that were evicted while under way, since the last call.
    pub(super) fn take_cut_short(&self) -> Vec<Standing> {
        std::mem::take(&mut self.places.lock().cut_short)
    }

    /// Whether a slow member may have been evicted before any answer, since the last call.
    pub(super) fn take_cut_start(&self) -> bool {
        std::mem::take(&mut self.places.lock().has_cut_a_start)
    }
}

impl Place {
    /// Marks the connection as safe from eviction: the client has sent a whole request, and the node is
    /// handling it.
    pub(super) fn waits_for_node(&self) {
        let mut state = self.state.lock();
        if let State::Idle(rank, _) = *state {
            let was_listed = self.table.places.lock().unlist(rank).is_some();
            *state = if was_listed { State::Busy } else { State::Evicted };
        }
    }

    /// Marks the connection as open to eviction: it waits for the client to read an answer or send a request.
    pub(super) fn waits_for_client(&self, standing: Standing, now: Instant) {
        self.waits_for_node();
        let mut state = self.state.lock();
        if let State::Busy = *state {
            let mut places = self.table.places.lock();
            places.tickets += 1;
            let rank = (now + grace(standing), places.tickets);
            let (progress, evicted) = (*self.progress.lock(), self.evicted.clone());
            places.idle.insert(rank, Idler { standing, progress, is_resting: false, evicted });
            *state = State::Idle(rank, standing);
        }
    }

    /// Notes that the connection has come at least this far. Its rank stays.
    pub(super) fn reach(&self, reached: Progress) {
        let (state, mut progress) = (self.state.lock(), self.progress.lock());
        *progress = reached.max(*progress);
        if let State::Idle(rank, _) = *state
            && let Some(idler) = self.table.places.lock().idle.get_mut(&rank)
        {
            idler.progress = *progress;
        }
    }

    /// Marks a connection that waits for its client as small. Its rank stays.
    pub(super) fn rest(&self) {
        let State::Idle(rank, _) = *self.state.lock() else { return };
        let places = &mut *self.table.places.lock();
        if let Some(idler) = places.idle.get_mut(&rank) {
            places.resting += usize::from(!std::mem::replace(&mut idler.is_resting, true));
        }
    }

    /// Gives a resting connection a whole place again, from those that have been idle longest. It may be among them.
    pub(super) fn wake(&self, now: Instant) {
        let State::Idle(rank, _) = *self.state.lock() else { return };
        let places = &mut *self.table.places.lock();
        if let Some(idler) = places.idle.get_mut(&rank) {
            places.resting -= usize::from(std::mem::take(&mut idler.is_resting));
        }
        while self.table.overflows(places, 0) && places.evict_first(now).is_some() {}
    }

    /// Notes that the client has taken more of an answer, so that a long download does not count as idle.
    pub(super) fn has_progressed(&self, now: Instant) {
        let state = *self.state.lock();
        if let State::Idle((grace_ends, _), standing) = state
            && now + grace(standing) > grace_ends + UNDER_WAY / 4
        {
            self.waits_for_client(standing, now);
        }
    }

    /// Returns when this connection has been evicted.
    pub(super) async fn evicted(&self) {
        self.evicted.notified().await;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.waits_for_node();
        let mut places = self.table.places.lock();
        places.open -= 1;
        if let State::Evicted = self.state.get_mut() {
            places.leaving -= 1;
            self.table.freed.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn is_evicted(place: &Place) -> bool {
        place.evicted().now_or_never().is_some()
    }

    #[test]
    fn with_one_connection_for_each_address_the_oldest_idlers_go_first() {
        let (table, now) = (Table::new(100), Instant::now());
        let taken = Vec::from_iter((0..110).map(|_| table.take(Standing::Fresh, now).unwrap()));
        for (number, place) in taken.iter().enumerate() {
            assert_eq!(is_evicted(place), number < 10, "{number}");
        }
        assert_eq!(table.take_cut_short(), [Standing::Fresh; 10]);
    }

    #[test]
    fn four_resting_connections_share_a_place() {
        let (table, now) = (Table::with_files(10, 1000), Instant::now());
        let mut taken = Vec::new();
        for _ in 0..200 {
            taken.push(table.take(Standing::Fresh, now).inspect(Place::rest).unwrap());
            taken.retain(|place| !is_evicted(place));
        }
        assert_eq!(taken.len(), 37);
    }

    #[test]
    fn resting_connections_keep_near_their_files_when_each_caller_gets_the_lowest_number() {
        const FILES: RawFd = 1000;
        for (others_files, burst) in [(0, 1), (0, 20), (600, 1), (600, 20)] {
            let (table, now) = (Table::with_files(10_000, FILES as usize), Instant::now());
            let mut free = std::collections::BTreeSet::from_iter(others_files..20 * FILES);
            let mut taken = Vec::new();
            for turn in 0..5000 / burst {
                for _ in 0..burst {
                    let file = free.pop_first().unwrap();
                    assert!(file < FILES + FILES / 4, "{file} after {} callers", turn * burst);
                    table.note_file(file, now);
                    let place = table.take(Standing::Fresh, now).inspect(Place::rest).unwrap();
                    taken.push((file, place));
                }
                let closed = taken.extract_if(.., |(_, place)| is_evicted(place));
                free.extend(closed.map(|(file, _)| file));
            }
            assert!(taken.len() as RawFd >= FILES - others_files - burst, "{}", taken.len());
        }
    }

    #[test]
    fn a_process_with_no_file_left_gets_its_reserve_back_once() {
        let (table, now) = (Table::with_files(100, 60), Instant::now());
        let rested = |_| table.take(Standing::Fresh, now).inspect(Place::rest).unwrap();
        let taken = Vec::from_iter((0..80).map(rested));
        (0..2).for_each(|_| table.note_no_file(now));
        assert_eq!(taken.iter().filter(|place| is_evicted(place)).count(), 30);
    }

    #[test]
    fn a_shortage_of_files_evicts_nobody_while_none_rests() {
        let (table, now) = (Table::with_files(10, 30), Instant::now());
        let place = table.take(Standing::Fresh, now).unwrap();
        table.note_file(30, now);
        assert!(!is_evicted(&place));
    }

    #[test]
    fn resting_connections_that_all_speak_at_once_get_no_more_places_than_there_are() {
        let (table, now) = (Table::with_files(10, 1000), Instant::now());
        let rested = |_| table.take(Standing::Fresh, now).inspect(Place::rest).unwrap();
        let taken = Vec::from_iter((0..36).map(rested));
        taken.iter().for_each(|place| place.wake(now));
        let kept = Vec::from_iter((0..36).filter(|&number| !is_evicted(&taken[number])));
        assert_eq!(kept, Vec::from_iter(26..36));
        drop(taken);
        let places = table.places.lock();
        assert_eq!((places.open, places.leaving, places.resting), (0, 0, 0));
    }

    #[test]
    fn a_newcomer_evicts_a_debtors_idler_before_a_members_and_never_a_request_in_hand() {
        let (table, now) = (Table::new(4), Instant::now());
        let standings = [Standing::Fresh, Standing::Bad, Standing::Bad, Standing::Bad];
        let taken = standings.map(|standing| table.take(standing, now).unwrap());
        taken[1].waits_for_node();
        let newcomer = table.take(Standing::Fresh, now).unwrap();
        assert_eq!(taken.each_ref().map(is_evicted), [false, false, true, false]);
        assert_eq!(table.take_cut_short(), [Standing::Bad]);

        taken.iter().chain([&newcomer]).for_each(Place::waits_for_node);
        assert!(table.take(Standing::Fresh, now).is_none());
        drop(taken);
        assert!(table.take(Standing::Fresh, now).is_some());
    }

    #[test]
    fn a_debtor_evicts_a_member_only_after_the_grace_and_never_a_download_that_moves() {
        let (table, start) = (Table::new(2), Instant::now());
        let [download, idler] = [(); 2].map(|()| table.take(Standing::Fresh, start).unwrap());
        assert!(table.take(Standing::Bad, start).is_none());
        let later = start + Duration::from_secs(10);
        download.has_progressed(later);
        assert!(table.take(Standing::Bad, later).is_some());
        assert_eq!([&download, &idler].map(is_evicted), [false, true]);
    }
}
