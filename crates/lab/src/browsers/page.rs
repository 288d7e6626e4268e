//! A member's visit, and what the page knows during it. `docs/spec-clients.md` gives every rule here and in
//! `opening`, `look_up` and `ballot`.

use std::{
    cell::{Cell, RefCell},
    collections::HashSet,
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use parmix_client::{
    check_opened,
    schedule::{Plan, Schedule},
};
use parmix_crypto::{Digest, MemberId, ServerId};
use parmix_protocol::{Assurance, Receipt, Round, Signed, chain::Inclusion};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout},
};

use super::network::{Network, Reply};
use crate::clock::Clock;

pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// A screen of the page.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Screen {
    Loading,
    Ballot,
    Review,
}

/// What all the pages of one process share.
pub struct Site {
    pub round: Round,
    pub clock: Clock,
    /// Whether the page was built for this round, and so holds its manifest and key.
    pub is_built_in: bool,
    /// The blocks whose certificates have been verified, each as the hash of its header with that certificate, in
    /// the form in which it came.
    pub certified: RefCell<HashSet<Digest>>,
}

/// The ballot page, open in one browser. Its device has the right time.
pub struct Page<'a> {
    pub site: &'a Site,
    pub network: Network,
    pub member: u32,
    /// The server at which the next look-up or ballot starts.
    pub first: Cell<ServerId>,
    /// The manifest's cutoff, or an extension that T+1 servers have shown, in milliseconds since 1970.
    pub cutoff_ms: Cell<u64>,
    /// The same without the servers' waiting, which does not move the close.
    base_cutoff_ms: Cell<u64>,
    /// How long the last look-up's last answer took.
    pub answer_took: Cell<Duration>,
    /// The most that a time which a server told was ahead of the device's.
    pub told_ahead: Cell<Duration>,
    /// Whether it has the round's manifest, and its key.
    pub has_manifest: Cell<bool>,
    pub has_key: Cell<bool>,
    /// Whether it knows that the round has opened, and has its manifest.
    pub has_round: watch::Sender<bool>,
    /// Whether its member has pressed Cast.
    pub has_cast: Cell<bool>,
    pub shown: watch::Sender<Screen>,
}

impl Site {
    /// Checks a receipt in full, but each block's certificate only once.
    pub fn check_receipt(&self, bytes: &[u8]) -> Result<Receipt> {
        let receipt = Receipt::from_bytes(bytes)?;
        receipt.inclusion.verify_path(&receipt.entry)?;
        let Inclusion { header, finality, .. } = &receipt.inclusion;
        let name = Digest::of(&borsh::to_vec(&(header, finality))?);
        if !self.certified.borrow().contains(&name) {
            finality.verify(self.round.committee(), header)?;
            self.certified.borrow_mut().insert(name);
        }
        Ok(receipt)
    }

    /// Checks a proof of the opening, but each only once.
    pub fn check_opened(&self, opened: &str) -> Result<()> {
        let name = Digest::of(opened.as_bytes());
        if !self.certified.borrow().contains(&name) {
            check_opened(&self.round, opened)?;
            self.certified.borrow_mut().insert(name);
        }
        Ok(())
    }

    /// Checks an assurance's signature, but each only once.
    pub fn is_authentic(&self, signed: &Signed<Assurance>) -> bool {
        let name = Digest::of(&borsh::to_vec(signed).unwrap_or_default());
        let is_known = self.certified.borrow().contains(&name);
        is_known || (signed.check(&self.round).is_ok() && self.certified.borrow_mut().insert(name))
    }

    /// The instant `ms` after open.
    pub fn after_open(&self, ms: i64) -> Instant {
        self.clock.at(ms).into()
    }

    /// The instant `unix_ms` after 1970.
    pub fn instant(&self, unix_ms: u64) -> Instant {
        self.after_open((unix_ms as i64).saturating_sub(self.round.manifest().times.open_ms as i64))
    }
}

impl<'a> Page<'a> {
    /// The real page starts at the server that the member's number gives. A workload names the `first`, so that
    /// it can load the servers unevenly.
    pub fn open(site: &'a Site, network: Network, member: u32, first: ServerId) -> Self {
        Self {
            site,
            network,
            member,
            first: Cell::new(first),
            cutoff_ms: Cell::new(site.round.manifest().times.cutoff_ms),
            base_cutoff_ms: Cell::new(site.round.manifest().times.cutoff_ms),
            answer_took: Cell::default(),
            told_ahead: Cell::default(),
            has_manifest: Cell::new(site.is_built_in),
            has_key: Cell::new(site.is_built_in),
            has_round: watch::Sender::new(false),
            has_cast: Cell::new(false),
            shown: watch::Sender::new(Screen::Loading),
        }
    }

    pub fn schedule<R: Ord + Clone>(&self, hedge_ms: i64) -> Schedule<R> {
        Schedule::new(self.plan(self.first.get(), hedge_ms))
    }

    pub fn plan(&self, first: ServerId, hedge_ms: i64) -> Plan {
        Plan::new(&self.site.round, MemberId(self.member), first, hedge_ms)
    }

    /// What follows a look-up that is cancelled starts after the last server that it asked.
    pub fn note_asked(&self, server: ServerId) {
        self.first.set(self.plan(server, 0).order.get(1).copied().unwrap_or(server));
    }

    pub async fn fetch(&self, server: ServerId, path: &str, body: Option<&Bytes>) -> Result<Reply> {
        timeout(REQUEST_TIMEOUT, self.network.fetch(server.index(), path, body)).await?
    }

    /// By the clock that is furthest ahead.
    pub fn until_close_ms(&self) -> i64 {
        let times = &self.site.round.manifest().times;
        let close_ms =
            (self.base_cutoff_ms.get() - times.closing_ms()).saturating_sub(times.open_ms);
        let now_ms = self.site.clock.now_ms() + 1000.0 * self.told_ahead.get().as_secs_f64();
        (close_ms as f64 - now_ms) as i64
    }

    /// Takes a cutoff that T+1 servers have shown.
    pub fn follow_cutoff(&self, shown_ms: u64) {
        if shown_ms > self.cutoff_ms.get() {
            self.cutoff_ms.set(shown_ms);
            if !self.site.round.manifest().times.is_waiting(shown_ms) {
                self.base_cutoff_ms.set(shown_ms);
            }
        }
    }

    pub fn cutoff(&self) -> Instant {
        self.site.instant(self.cutoff_ms.get())
    }

    /// Asks after the cutoff whether it has been extended, for as long as this is polled.
    pub async fn watch_for_extension(&self, mut look_up: impl AsyncFnMut()) -> ! {
        const FIRST_WAIT: Duration = Duration::from_secs(20);
        let mut wait = FIRST_WAIT;
        loop {
            let cutoff = self.cutoff();
            sleep_until(cutoff.max(Instant::now()) + wait.mul_f64(rand::random_range(0.5..1.0)))
                .await;
            if self.cutoff() == cutoff {
                look_up().await;
            }
            wait = if self.cutoff() == cutoff { 2 * wait } else { FIRST_WAIT };
        }
    }
}
