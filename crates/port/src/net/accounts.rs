//! What each address has cost lately, against the ballots that it has brought.
//!
//! A rate for each address cannot tell a flood from a mobile network: one of a thousand attacking addresses is no
//! busier than an address that thousands of members share. But only members bring new ballots, since those need
//! credentials. So work is charged to an address, a new ballot pays for it, and the balance fades with time.
//!
//! Only work that was done is charged. Members who were shed and try again thus do not sink their address.

use std::{
    hash::{BuildHasher, RandomState},
    net::{IpAddr, Ipv6Addr},
    num::NonZeroU32,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::served_lately::{Served, ServedLately};

/// Amounts are in connections. A balance halves in this many seconds.
const HALF_LIFE_S: f32 = 30.0;
/// The most debt of each standing but the last. One member's whole visit stays within the first.
const FRESH_DEBT: f32 = 3.0;
const GOOD_DEBT: f32 = 8.0;
const DOUBTFUL_DEBT: f32 = 64.0;
/// What a ballot pays: enough for the neighbours who only look, or whose ballots go to other servers.
const BALLOT_CREDIT: f32 = 16.0;
const MAX_CREDIT: f32 = 256.0;
/// What a page in a meeting needs at each of its servers after news: a connection, and a request or two.
const NEWS_CREDIT: f32 = 2.0;
/// What all debtors together may cost the intake threads in a second. It is about a tenth of a core, so a flood
/// leaves the rest to the board and the mix.
const DEBTORS_PER_SECOND: f32 = 400.0;
/// A member on a flooded address is likely to miss the cutoff once this many are dropped for each that is served.
const WORST_ODDS: i32 = 3;
/// The odds are those of about this many of the latest connections.
const ODDS_MEMORY: i32 = 1000;

/// The accounts are a cache of this many sets of [`WAYS`], which takes 1 MiB.
const SETS: usize = 1 << 14;
const WAYS: usize = 4;

/// Where a request came from, used only to share resources out fairly. It is never logged.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Origin {
    address: IpAddr,
    is_listed: bool,
    is_proxy: bool,
}

/// How an address stands, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// New, or paid up.
    Fresh,
    /// A proxy that the operator has named. Who is behind a connection shows only in its request.
    Proxy,
    /// An address that the operator has listed, and that is not paid up.
    Listed,
    /// As a member who has had to try a few times, or whose page another connection has just served.
    Good,
    /// As a member whose ballot a server has just taken.
    Finished,
    /// In debt, but it has brought a ballot. Members may share it with a flood.
    Shared,
    Doubtful,
    Bad,
}

/// Who may have been behind a connection that was dropped unread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Dropped {
    /// An address that only costs.
    Stranger,
    /// It may have been a member, but any small flood has such connections dropped.
    MaybeMember,
    /// The same, and it takes an overload or a large flood to have such a connection dropped.
    LikelyMember,
}

/// The kinds of work that are charged.
#[derive(Clone, Copy)]
pub enum Cost {
    /// A handshake and one request.
    Connection,
    /// Another request to the intake threads, on a connection that was kept.
    Request,
    /// Checking a submission or a change, and signing that it is refused.
    Refusal,
    /// Reading an old block from the disk.
    OldReceipt,
}

/// What each address has cost lately, and what it has brought.
pub struct Accounts {
    began: Instant,
    scale: f32,
    /// Keyed at random, so that nobody can aim at another's set, and no address is kept.
    hasher: RandomState,
    books: Mutex<Books>,
    pub(super) served_lately: Arc<ServedLately>,
}

struct Books {
    sets: Vec<[Account; WAYS]>,
    /// A token bucket that holds one second's worth for debtors.
    debtors_tokens: f32,
    refilled: Instant,
    /// Positive while the odds of addresses that several members share are worse than [`WORST_ODDS`].
    shared_losses: i32,
}

#[derive(Clone, Copy, Default)]
struct Account {
    tag: u32,
    /// Negative for credit.
    debt: f32,
    /// When `debt` was last faded, in whole seconds since the start.
    faded_s: u32,
    ballots: u8,
}

impl Origin {
    /// One IPv6 customer may have a whole /56.
    pub fn of(address: IpAddr) -> Self {
        let address = match address.to_canonical() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 72 << 72).into(),
            ip => ip,
        };
        Self { address, is_listed: false, is_proxy: false }
    }

    /// An address that the operator has listed. It is never a debtor, but may have to wait for those who are paid up.
    pub(super) fn listed(address: IpAddr) -> Self {
        Self { address, is_listed: true, is_proxy: false }
    }

    /// A proxy that the operator has named.
    pub(super) fn proxy(address: IpAddr) -> Self {
        Self { address, is_listed: true, is_proxy: true }
    }

    /// Whether the operator has listed the address.
    pub fn is_listed(self) -> bool {
        self.is_listed
    }
}

impl Standing {
    pub(super) const ALL: [Self; 8] = [
        Self::Fresh,
        Self::Proxy,
        Self::Listed,
        Self::Good,
        Self::Finished,
        Self::Shared,
        Self::Doubtful,
        Self::Bad,
    ];

    pub(super) fn is_debtor(self) -> bool {
        self > Self::Finished
    }
}

impl Cost {
    fn amount(self) -> f32 {
        match self {
            Self::Request => 0.5,
            Self::Connection | Self::Refusal => 1.0,
            Self::OldReceipt => 2.0,
        }
    }
}

impl Accounts {
    /// Each address counts as `scale` addresses.
    pub fn new(scale: NonZeroU32) -> Self {
        let (began, sets) = (Instant::now(), vec![Default::default(); SETS]);
        let books = Books {
            sets,
            debtors_tokens: DEBTORS_PER_SECOND,
            refilled: began,
            shared_losses: -ODDS_MEMORY,
        };
        let (scale, (hasher, served_lately)) = (scale.get() as f32, Default::default());
        Self { began, scale, hasher, books: books.into(), served_lately }
    }

    /// Has them keep their notes of whom they have served where other servers' notes go too.
    #[must_use]
    pub fn sharing(self, served_lately: Arc<ServedLately>) -> Self {
        Self { served_lately, ..self }
    }

    /// Notes that a page at `origin` has what it came for, and needs no other server.
    pub fn note_served(&self, origin: Origin, served: Served, now: Instant) {
        self.served_lately.note(origin.address, served, now);
    }

    /// The line in which a new connection from `origin` waits.
    pub(super) fn line(&self, origin: Origin, now: Instant) -> Standing {
        let account = self.read(origin, now);
        let standing = self.standing_of(origin, account);
        let is_one_member = !origin.is_listed && !account.has_several_members();
        match self.served_lately.get(origin.address, now).filter(|_| is_one_member) {
            None => standing,
            Some(Served::Opening) => standing.max(Standing::Good),
            Some(Served::Ballot) => standing.max(Standing::Finished),
        }
    }

    pub(super) fn standing(&self, origin: Origin, now: Instant) -> Standing {
        self.standing_of(origin, self.read(origin, now))
    }

    /// Whether `origin` has cost more than members do.
    pub fn is_debtor(&self, origin: Origin, now: Instant) -> bool {
        self.standing(origin, now).is_debtor()
    }

    /// Notes that a connection from `origin` was dropped unread, and says who that may have kept out.
    pub(super) fn note_dropped(&self, origin: Origin, now: Instant) -> Dropped {
        let account = self.read(origin, now);
        match self.standing_of(origin, account) {
            Standing::Fresh | Standing::Proxy | Standing::Listed => Dropped::LikelyMember,
            Standing::Shared if account.has_several_members() => {
                let are_odds_bad = self.books.lock().add_shared_losses(1);
                if are_odds_bad { Dropped::LikelyMember } else { Dropped::MaybeMember }
            }
            Standing::Good | Standing::Finished | Standing::Shared => Dropped::MaybeMember,
            Standing::Doubtful | Standing::Bad => Dropped::Stranger,
        }
    }

    /// Charges for work on the intake threads, which for a debtor comes out of the debtors' budget too.
    pub fn charge(&self, origin: Origin, cost: Cost, now: Instant) {
        if self.charge_outside_budget(origin, cost, now).is_debtor() {
            let mut books = self.books.lock();
            books.refill(now);
            // Connections that are in already are charged without waiting. With no floor they could spend minutes
            // of the budget at once, and keep out every debtor, auditors too, long after they had gone.
            books.debtors_tokens = (books.debtors_tokens - cost.amount()).max(-DEBTORS_PER_SECOND);
        }
    }

    /// Charges only the address, and returns how it stood before.
    pub(super) fn charge_outside_budget(
        &self,
        origin: Origin,
        cost: Cost,
        now: Instant,
    ) -> Standing {
        let before = self.update(origin, now, |account| account.debt += cost.amount());
        let standing = self.standing_of(origin, before);
        if standing == Standing::Shared && before.has_several_members() {
            self.books.lock().add_shared_losses(-WORST_ODDS);
        }
        standing
    }

    /// Notes that `origin` has brought what only a member can, and only once. That also clears its debt, or an
    /// address whose members all came to look first would never stand well again.
    pub fn credit(&self, origin: Origin, now: Instant) {
        self.update(origin, now, |account| {
            let floor = account.debt.min(-MAX_CREDIT * self.scale);
            account.debt = (account.debt.min(0.0) - BALLOT_CREDIT).max(floor);
            account.ballots = account.ballots.saturating_add(1);
        });
    }

    /// Pays in advance for what a page does once it has waited for news of a vote. A whole room does that at once, before
    /// any of its ballots could pay. Only the board makes news, and only so many pages can wait, which bounds this.
    pub fn credit_news(&self, origin: Origin, now: Instant) {
        self.update(origin, now, |account| account.debt = account.debt.min(0.0) - NEWS_CREDIT);
    }

    /// Pays for a page's presence. Only a member can sign one, so it clears the debt as a ballot does. It earns nothing.
    pub fn credit_presence(&self, origin: Origin, now: Instant) {
        self.update(origin, now, |account| account.debt = account.debt.min(0.0));
    }

    /// Whether `origin` has paid in advance for one more request.
    pub(super) fn has_credit(&self, origin: Origin, now: Instant) -> bool {
        self.read(origin, now).debt <= -Cost::Request.amount()
    }

    /// How long it is until a debtor may be served, which is zero if one may be now.
    pub(super) fn debtors_wait(&self, now: Instant) -> Duration {
        let mut books = self.books.lock();
        books.refill(now);
        Duration::from_secs_f32((1.0 - books.debtors_tokens).max(0.0) / DEBTORS_PER_SECOND)
    }

    fn standing_of(&self, origin: Origin, account: Account) -> Standing {
        match account.debt / self.scale {
            _ if origin.is_proxy => Standing::Proxy,
            ..FRESH_DEBT => Standing::Fresh,
            _ if origin.is_listed => Standing::Listed,
            ..GOOD_DEBT => Standing::Good,
            // A flood may come from an address that members share. They must not also compete with the floods
            // from a thousand other addresses.
            _ if account.ballots > 0 => Standing::Shared,
            ..DOUBTFUL_DEBT => Standing::Doubtful,
            _ => Standing::Bad,
        }
    }

    fn read(&self, origin: Origin, now: Instant) -> Account {
        let (set, tag) = self.place(origin);
        let books = self.books.lock();
        let found = books.sets.get(set).into_iter().flatten().find(|it| it.tag == tag);
        found.map_or_else(Account::default, |account| account.faded(self.seconds(now)))
    }

    /// Changes an account, opening it if need be, and returns it as it was.
    fn update(&self, origin: Origin, now: Instant, change: impl FnOnce(&mut Account)) -> Account {
        let (set, tag) = self.place(origin);
        let (mut books, now_s) = (self.books.lock(), self.seconds(now));
        let Some(set) = books.sets.get_mut(set) else { return Account::default() };
        *set = set.map(|account| account.faded(now_s));
        // The address's own account if it has one, and otherwise the one that is least worth keeping.
        let rank = |it: &Account| if it.tag == tag { -1.0 } else { it.worth() };
        let Some(account) = set.iter_mut().min_by(|a, b| rank(a).total_cmp(&rank(b))) else {
            return Account::default();
        };
        if account.tag != tag {
            *account = Account { tag, faded_s: now_s, ..Account::default() };
        }
        let before = *account;
        change(account);
        before
    }

    /// The set and the tag of an address's account.
    fn place(&self, origin: Origin) -> (usize, u32) {
        let hash = self.hasher.hash_one(origin);
        (hash as usize % SETS, (hash >> 32) as u32)
    }

    fn seconds(&self, now: Instant) -> u32 {
        now.saturating_duration_since(self.began).as_secs() as u32
    }
}

impl Books {
    /// Adds to `shared_losses`, and returns whether the odds are now too bad.
    fn add_shared_losses(&mut self, losses: i32) -> bool {
        self.shared_losses = (self.shared_losses + losses).clamp(-ODDS_MEMORY, ODDS_MEMORY);
        self.shared_losses > 0
    }

    fn refill(&mut self, now: Instant) {
        let earned =
            now.saturating_duration_since(self.refilled).as_secs_f32() * DEBTORS_PER_SECOND;
        self.debtors_tokens = (self.debtors_tokens + earned).min(DEBTORS_PER_SECOND);
        self.refilled = self.refilled.max(now);
    }
}

impl Account {
    /// One ballot may be the attacker's own.
    fn has_several_members(&self) -> bool {
        self.ballots >= 2
    }

    fn faded(self, now_s: u32) -> Self {
        let halvings = now_s.saturating_sub(self.faded_s) as f32 / HALF_LIFE_S;
        Self { debt: self.debt * (-halvings).exp2(), faded_s: self.faded_s.max(now_s), ..self }
    }

    /// What forgetting the account would lose. Most credits are of members who will not come again, so a ballot's
    /// credit counts for less than a connection's debt.
    fn worth(&self) -> f32 {
        self.debt.max(-self.debt / (2.0 * BALLOT_CREDIT))
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn origin(number: u32) -> Origin {
        Origin::of(Ipv4Addr::from_bits(number).into())
    }

    #[test]
    fn a_room_that_was_told_of_an_opening_stands_well_until_all_have_looked() {
        let (accounts, now) = (Accounts::new(NonZeroU32::MIN), Instant::now());
        let room = Origin::of([192, 0, 2, 1].into());
        (0..6700).for_each(|_| accounts.charge(room, Cost::Connection, now));
        (0..6700).for_each(|_| accounts.credit_news(room, now));
        accounts.credit(room, now);
        (0..6700).for_each(|_| accounts.charge(room, Cost::Connection, now));
        assert!(accounts.has_credit(room, now) && accounts.standing(room, now) == Standing::Fresh);
        (0..6800).for_each(|_| accounts.charge(room, Cost::Connection, now));
        assert!(!accounts.has_credit(room, now) && accounts.standing(room, now).is_debtor());
    }

    #[test]
    fn of_two_equally_busy_addresses_only_the_one_that_brings_ballots_stands_well() {
        let (accounts, start) = (Accounts::new(NonZeroU32::MIN), Instant::now());
        let (mobile, attacker) = (origin(1), origin(2));
        for tick in 0..600 {
            let now = start + Duration::from_millis(100 * tick);
            accounts.charge(mobile, Cost::Connection, now);
            accounts.charge(attacker, Cost::Connection, now);
            // Its members only look for the first half minute.
            if tick >= 300 && tick % 4 == 0 {
                accounts.credit(mobile, now);
            }
            assert!(tick < 300 || accounts.standing(mobile, now) == Standing::Fresh);
        }
        let now = start + Duration::from_secs(60);
        assert_eq!(accounts.standing(attacker, now), Standing::Bad);
        assert_eq!(accounts.note_dropped(attacker, now), Dropped::Stranger);
        assert_eq!(accounts.standing(attacker, now + Duration::from_secs(300)), Standing::Fresh);
    }

    #[test]
    fn a_flood_from_an_address_that_members_share_puts_them_ahead_of_other_floods() {
        let (accounts, now) = (Accounts::new(NonZeroU32::MIN), Instant::now());
        accounts.credit(origin(0), now);
        (0..1000).for_each(|_| accounts.charge(origin(0), Cost::Connection, now));
        assert_eq!(accounts.standing(origin(0), now), Standing::Shared);
    }

    #[test]
    fn drops_from_a_flooded_address_suggest_members_only_if_several_share_it_and_few_get_in() {
        let (accounts, now) = (Accounts::new(NonZeroU32::MIN), Instant::now());
        let flood = |dropped_for_each_served| {
            let mut last = Dropped::Stranger;
            for _ in 0..2000 {
                accounts.charge(origin(0), Cost::Connection, now);
                for _ in 0..dropped_for_each_served {
                    last = accounts.note_dropped(origin(0), now);
                }
            }
            last
        };
        accounts.credit(origin(0), now);
        assert_eq!(flood(9), Dropped::MaybeMember);
        accounts.credit(origin(0), now);
        assert_eq!([flood(2), flood(9)], [Dropped::MaybeMember, Dropped::LikelyMember]);
    }

    #[test]
    fn a_million_members_do_not_make_the_port_forget_a_debtor() {
        let (accounts, now) = (Accounts::new(NonZeroU32::MIN), Instant::now());
        (0..20).for_each(|_| accounts.charge(origin(0), Cost::Connection, now));
        for member in (1..=1_000_000).map(origin) {
            accounts.charge(member, Cost::Connection, now);
            accounts.credit(member, now);
        }
        assert_eq!(accounts.standing(origin(0), now), Standing::Doubtful);
    }

    #[test]
    fn debtors_share_one_budget_and_others_do_not_draw_on_it() {
        let (accounts, now) = (Accounts::new(NonZeroU32::MIN), Instant::now());
        (1..5000).for_each(|member| accounts.charge(origin(member), Cost::Connection, now));
        assert!(accounts.debtors_wait(now).is_zero());
        (0..500).for_each(|_| accounts.charge(origin(0), Cost::Connection, now));
        assert!(!accounts.debtors_wait(now).is_zero());
        assert!(accounts.debtors_wait(now + Duration::from_secs(1)).is_zero());
    }

    #[test]
    fn debtors_cannot_spend_their_budget_far_ahead() {
        let (accounts, now) = (Accounts::new(NonZeroU32::MIN), Instant::now());
        (0..100_000).for_each(|_| accounts.charge(origin(0), Cost::OldReceipt, now));
        assert!(accounts.debtors_wait(now + Duration::from_secs(2)).is_zero());
    }

    #[test]
    fn an_address_can_be_made_to_count_as_many() {
        let (accounts, now) = (Accounts::new(1000.try_into().unwrap()), Instant::now());
        (0..2000).for_each(|_| accounts.charge(origin(0), Cost::Connection, now));
        assert_eq!(accounts.standing(origin(0), now), Standing::Fresh);
    }
}
