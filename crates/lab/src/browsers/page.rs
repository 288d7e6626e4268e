//! A member's visit, and what the page knows during it. "The ballot page on the network", in section 3.6 of
//! the specification, gives every rule here and in `look_up` and `ballot`.

use std::{
    cell::{Cell, RefCell},
    collections::HashSet,
    time::Duration,
};

use anyhow::Result;
use parmix_crypto::Digest;
use parmix_protocol::{Receipt, Round, chain::Inclusion};
use tokio::time::{Instant, sleep_until};

use super::network::Network;
use crate::clock::Clock;

/// What all the pages of one process share.
pub struct Site {
    pub round: Round,
    pub clock: Clock,
    /// The blocks whose certificates have been verified, each as the hash of its header with that certificate.
    pub certified: RefCell<HashSet<Digest>>,
}

/// The ballot page, open in one browser. Its device has the right time.
pub struct Page<'a> {
    pub site: &'a Site,
    pub network: Network,
    pub member: u32,
    /// The servers, in the order in which this member asks them.
    order: Vec<usize>,
    /// The place in that order at which the next look-up or ballot starts.
    pub start: Cell<usize>,
    /// The manifest's cutoff, or an extension that T+1 servers have shown, in milliseconds since 1970.
    pub cutoff_ms: Cell<u64>,
    /// How long the last look-up's last answer took.
    pub answer_took: Cell<Option<Duration>>,
    /// How many look-ups in a row have had no outcome.
    pub failed_look_ups: Cell<u32>,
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
    pub fn open(site: &'a Site, network: Network, member: u32, first: usize) -> Self {
        Self {
            site,
            network,
            member,
            order: order(member, first, site.round.server_count()),
            start: Cell::new(0),
            cutoff_ms: Cell::new(site.round.manifest().times.cutoff_ms),
            answer_took: Cell::new(None),
            failed_look_ups: Cell::new(0),
        }
    }

    /// The server at a place in this member's order, which goes round and round.
    pub fn server_at(&self, place: usize) -> usize {
        self.order.get(place % self.order.len().max(1)).copied().unwrap_or(0)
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
            sleep_until(cutoff.max(Instant::now()) + wait.mul_f64(jitter())).await;
            if self.cutoff() == cutoff {
                look_up().await;
            }
            wait = if self.cutoff() == cutoff { 2 * wait } else { FIRST_WAIT };
        }
    }
}

/// A random factor from ½ to 1.
pub fn jitter() -> f64 {
    rand::random_range(0.5..1.0)
}

/// Every server once, from `first`, in strides that depend on the member. So a failed server's members spread
/// over the others.
fn order(member: u32, first: usize, servers: usize) -> Vec<usize> {
    let shares_a_factor =
        |stride: usize| (2..=stride).any(|n| stride.is_multiple_of(n) && servers.is_multiple_of(n));
    let strides: Vec<_> = (1..=servers).filter(|&stride| !shares_a_factor(stride)).collect();
    let stride = strides.iter().cycle().nth(member as usize / servers % strides.len());
    (0..servers).map(|step| (first + step * stride.unwrap_or(&1)) % servers).collect()
}

#[test]
fn members_of_one_server_go_on_to_different_servers() {
    assert_eq!(order(4, 4, 9), [4, 5, 6, 7, 8, 0, 1, 2, 3]);
    assert_eq!(order(22, 4, 9), [4, 8, 3, 7, 2, 6, 1, 5, 0]);
    assert_eq!(order(22, 0, 1), [0]);
}
