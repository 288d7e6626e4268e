//! What a server does with members' presence: it checks, relays and saves it (spec: Presence). With it, the server saves
//! when it was last well itself.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, VecDeque},
    io,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use parmix_crypto::{MemberId, ServerId};
use parmix_protocol::{Attendance, Invalid, Presence, Progress, Reason, State, chain::NodeId};

use super::Ledger;
use crate::{
    Now,
    closing::{
        Attendees, Missing, Period, Seen, Vote,
        timers::{CLAIM_LIFE, RELAY_PRESENCE_MS, REPEAT_LEAVINGS_MS, REVIEW_MS, Timer},
    },
    disk::{Disk, Note},
    gossip::Gossip,
};

/// The most presences in one message. Those that find no room wait for the next.
const MAX_RELAYED: usize = 1024;

/// All that a server knows of members' presence, behind one lock.
#[derive(Default)]
pub(super) struct Attending {
    pub(super) attendees: Attendees,
    to_relay: BTreeMap<MemberId, Bytes>,
    relay: Timer,
    /// The latest presences that say `left`, newest first.
    leavings: VecDeque<Bytes>,
    repeat_leavings: Timer,
    review: Timer,
    /// The node's clock at the last review, and what that found.
    reviewed_ms: u64,
    missing: Option<Missing>,
    /// How many members each other server misses, and when it said so, by the steady clock.
    claims: BTreeMap<ServerId, (u32, Duration)>,
}

/// A review holds the table for as long as it takes to sort every open page. Ballots must not wait for that.
#[derive(Default)]
pub(super) struct SharedAttending {
    table: Mutex<Attending>,
    /// The ballots that found the table in use: each one's member, whether it came directly, and when.
    unnoted: Mutex<Vec<(MemberId, bool, u64)>>,
}

impl SharedAttending {
    /// The table, with every ballot so far.
    pub(super) fn lock(&self) -> MutexGuard<'_, Attending> {
        let mut table = self.table.lock();
        self.catch_up(&mut table);
        table
    }

    /// As [`Attendees::note_ballot`], and it never waits for the table.
    pub(super) fn note_ballot(&self, member: MemberId, is_direct: bool, now_ms: u64) {
        self.unnoted.lock().push((member, is_direct, now_ms));
        if let Some(mut table) = self.table.try_lock() {
            self.catch_up(&mut table);
        }
    }

    fn catch_up(&self, table: &mut Attending) {
        let unnoted = std::mem::take(&mut *self.unnoted.lock());
        for (member, is_direct, at_ms) in unnoted {
            table.attendees.note_ballot(member, is_direct, at_ms);
        }
    }
}

impl Attending {
    fn note(&mut self, presence: &Presence, board: &Progress, now_ms: u64) -> bool {
        let (member, attendance) = (presence.member(), presence.attendance());
        if !self.attendees.note(member, presence.at_ms(), attendance, now_ms) {
            return false;
        }
        self.attendees.note_edition(member, edition(board, member));
        if attendance == Attendance::Left {
            self.leavings.push_front(Bytes::copy_from_slice(presence.bytes()));
            self.leavings.truncate(MAX_RELAYED);
        }
        true
    }

    /// A server that was down when members left has saved them as present. So whoever misses more than this one does
    /// is told again who has left.
    fn leavings_if_due(&mut self, now: Now) -> Option<Gossip> {
        let own = self.missing.map_or(0, |missing| missing.members);
        let is_more =
            |&(members, at): &(u32, Duration)| members > own && now.steady <= at + CLAIM_LIFE;
        let is_due = !self.leavings.is_empty()
            && self.claims.values().any(is_more)
            && self.repeat_leavings.is_due(now.steady, REPEAT_LEAVINGS_MS);
        is_due.then(|| Gossip::Presences(self.leavings.iter().flatten().copied().collect()))
    }

    fn lacks(&self, presence: &Presence, now_ms: u64) -> bool {
        self.attendees.lacks(presence.member(), presence.at_ms(), presence.attendance(), now_ms)
    }
}

/// A number that grows with each reissue, revocation and mark of a member's credential.
fn edition(board: &Progress, member: MemberId) -> u32 {
    let halves = board.credentials().halves(member);
    halves.map(|it| u32::from(it.version()) + u32::from(it.is_revoked() || it.is_marked())).sum()
}

impl Ledger {
    /// Only a server gives a word, and only with an allowance does the seal need one.
    fn heeds_presence(&self, board: &Progress) -> bool {
        let has_allowance = self.round.manifest().times.auto_extend_ms > 0;
        has_allowance && !board.closed() && self.round.as_server(self.me).is_some()
    }

    /// Takes a presence from a member, and returns whether it was news.
    pub(crate) fn attend(&self, presence: &Presence, now: Now) -> Result<bool, Reason> {
        let board = self.snapshot().progress;
        match presence.check(&self.roll, &board) {
            Ok(()) if self.heeds_presence(&board) && presence.is_in_force(&board) => {}
            Err(Invalid::Refused(reason)) => return Err(reason),
            _ => return Ok(false),
        }
        let mut attending = self.attending.lock();
        let is_news = attending.note(presence, &board, now.clock.unix_ms());
        attending.attendees.note_direct(presence.member(), presence.at_ms());
        if is_news {
            // It is copied, or it would keep its whole request in memory.
            attending.to_relay.insert(presence.member(), Bytes::copy_from_slice(presence.bytes()));
        }
        Ok(is_news)
    }

    /// Takes the concatenated presences that a peer relays. Returns whether an honest node could have sent them.
    pub(crate) fn hear_presences(&self, bytes: Bytes, now: Now) -> bool {
        let parse = |one| Presence::parse(&self.round, bytes.slice_ref(one)).ok();
        let parsed =
            bytes.chunks(Presence::len(&self.round)).map(parse).collect::<Option<Vec<_>>>();
        let Some(mut presences) = parsed.filter(|all| all.len() <= MAX_RELAYED) else {
            return false;
        };
        let (board, now_ms) = (self.snapshot().progress, now.clock.unix_ms());
        if !self.heeds_presence(&board) {
            return true;
        }
        {
            let attending = self.attending.lock();
            presences.retain(|one| one.is_in_force(&board) && attending.lacks(one, now_ms));
        }
        self.roll.prefetch(presences.iter().map(Presence::member));
        if !Presence::are_authentic(&presences, &self.roll, &board) {
            // A check that failed on this node's own roll says nothing about the peer.
            return !self.roll.is_readable();
        }
        let mut attending = self.attending.lock();
        for presence in &presences {
            attending.note(presence, &board, now_ms);
        }
        true
    }

    /// Takes a peer's count of missing members. Returns whether an honest node could have sent it.
    pub(crate) fn hear_missing(&self, from: NodeId, members: u32, now: Now) -> bool {
        let Some(server) = self.round.as_server(from) else { return false };
        self.attending.lock().claims.insert(server, (members, now.steady));
        true
    }

    /// The members whom this server misses, or else T + 1 others do. It may have been down while they were present.
    pub(crate) fn missing(&self, now: Now) -> Option<Missing> {
        let attending = self.attending.lock();
        let recent = attending.claims.values().filter(|&&(_, at)| now.steady <= at + CLAIM_LIFE);
        let mut claims = Vec::from_iter(recent.map(|&(members, _)| members));
        claims.sort_unstable();
        let claimed = claims.iter().rev().nth(self.round.threshold() - 1);
        let claimed = claimed.map(|&members| Missing { members, since_ms: now.clock.unix_ms() });
        let (own, since_ms) = (attending.missing, attending.missing.or(claimed)?.since_ms);
        let members = own.into_iter().chain(claimed).map(|missing| missing.members).max()?;
        (members > 0).then_some(Missing { members, since_ms })
    }

    fn givers_by_holder(&self) -> BTreeMap<MemberId, Vec<MemberId>> {
        let mut givers = BTreeMap::<_, Vec<_>>::new();
        for &[giver, holder] in self.round.manifest().proxies.iter().flat_map(|it| &it.held) {
            givers.entry(MemberId(holder)).or_default().push(MemberId(giver));
        }
        givers
    }

    /// Looks for missing members once a second, and before a word that is due at `word_due_ms`. Returns the gossip that
    /// is due.
    pub(super) fn tend_presence(
        &self,
        state: &State,
        period: Period,
        word_due_ms: u64,
        now: Now,
    ) -> Vec<Gossip> {
        let (mut attending, now_ms) = (self.attending.lock(), now.clock.unix_ms());
        let mut gossip = Vec::new();
        let precedes_word = attending.reviewed_ms < word_due_ms && word_due_ms <= now_ms;
        if attending.review.is_due(now.steady, REVIEW_MS) || precedes_word {
            let has_input =
                |member| state.inputs().place_of(member).is_ok_and(|place| place.is_some());
            // A holder's presence stands for their proxies too.
            let givers = LazyCell::new(|| self.givers_by_holder());
            let has_voted = |member| {
                has_input(member)
                    && givers.get(&member).is_none_or(|all| all.iter().copied().all(has_input))
            };
            let vote = Vote {
                period,
                allowance_ms: self.round.manifest().times.auto_extend_ms,
                servers: self.round.server_count(),
                inputs: state.progress().inputs() as usize,
            };
            attending.attendees.finish_changed(|member| edition(state.progress(), member));
            let missing = attending.attendees.review(vote, now_ms, has_voted);
            match (attending.missing, missing) {
                (None, Some(Missing { members, .. })) => {
                    tracing::warn!(members, "members who were about to vote have fallen silent");
                }
                (Some(_), None) => tracing::info!("members get through again"),
                _ => {}
            }
            (attending.reviewed_ms, attending.missing) = (now_ms, missing);
            gossip.extend(missing.map(|missing| Gossip::Missing(missing.members)));
            gossip.extend(attending.leavings_if_due(now));
        }
        let relay_ms = self.round.spread_ms(RELAY_PRESENCE_MS);
        if !attending.to_relay.is_empty() && attending.relay.is_due(now.steady, relay_ms) {
            let next = std::iter::from_fn(|| attending.to_relay.pop_first()).take(MAX_RELAYED);
            gossip.push(Gossip::Presences(next.flat_map(|(_, bytes)| bytes).collect()));
        }
        gossip
    }

    /// Takes what [`Ledger::save_presence`] wrote before a restart. If that is damaged, the other servers' counts stand in.
    pub(crate) fn load_presence(&self, disk: &dyn Disk) {
        let Some(bytes) = disk.note(Note::Presence) else { return };
        match borsh::from_slice::<Vec<Seen>>(&bytes) {
            Ok(saved) => self.attending.lock().attendees = Attendees::from_saved(saved),
            Err(error) => {
                tracing::warn!(%error, "passing over a damaged note of members' presence")
            }
        }
    }

    /// Writes down who is present, if that has changed. After the seal it is nobody.
    pub(crate) fn save_presence(&self, disk: &dyn Disk) -> io::Result<()> {
        let is_closed = self.snapshot().progress.closed();
        let current =
            if is_closed { Vec::new() } else { self.attending.lock().attendees.to_save() };
        let bytes = borsh::to_vec(&current)?;
        if disk.note(Note::Presence).map_or(current.is_empty(), |saved| saved == bytes) {
            return Ok(());
        }
        disk.write_note(Note::Presence, &bytes)
    }

    /// Takes what [`Ledger::save_last_well`] wrote before a restart. A damaged note counts as none.
    pub(crate) fn load_last_well(&self, disk: &dyn Disk) {
        let saved = disk.note(Note::LastWell).and_then(|bytes| borsh::from_slice(&bytes).ok());
        self.intake.lock().closing.recall(saved.unwrap_or_default());
    }

    /// Writes down when this server was last well, between the close and the seal.
    pub(crate) fn save_last_well(&self, disk: &dyn Disk) -> io::Result<()> {
        let gives_word = self.heeds_presence(&self.snapshot().progress);
        let current = self.intake.lock().closing.last_well().filter(|_| gives_word);
        current.map_or(Ok(()), |current| disk.write_note(Note::LastWell, &borsh::to_vec(&current)?))
    }
}

#[test]
fn a_ballot_does_not_wait_for_a_review_and_is_noted_after_it() {
    let saved_after = |cast: fn(&SharedAttending)| {
        let shared = SharedAttending::default();
        for member in (0..5).map(MemberId) {
            shared.lock().attendees.note(
                member,
                1000,
                parmix_protocol::presence::Attendance::Here,
                1000,
            );
        }
        cast(&shared);
        shared.lock().attendees.to_save()
    };
    let during_review = saved_after(|shared| {
        let _reviewing = shared.lock();
        shared.note_ballot(MemberId(2), true, 2000);
    });
    assert_eq!(during_review, saved_after(|shared| shared.note_ballot(MemberId(2), true, 2000)));
    assert_ne!(during_review, saved_after(|_| {}));
}
