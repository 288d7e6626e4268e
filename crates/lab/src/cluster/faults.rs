//! Plays one fault. Each has a thread of its own, so that busy clients cannot delay it.

use std::{
    convert::Infallible,
    path::PathBuf,
    sync::{Arc, mpsc::Sender},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};

use super::{machine::Machine, network::Network};
use crate::{
    clock::shifted,
    cues::RunState,
    events::Events,
    workload::{Fault, Harm, Moment, Share},
};

/// A slow node runs for this long at a time.
const SLOW_SLICE: Duration = Duration::from_millis(10);

/// A token that delays the start: no node starts until every such token has been dropped.
pub type HoldsStart = Sender<Infallible>;

/// A fault and all that it acts on.
pub struct FaultRun {
    pub fault: Fault,
    pub machine: Arc<Machine>,
    pub network: Arc<Network>,
    pub nodes: usize,
    pub events: Arc<Events>,
    /// Where it keeps its copy of the node's disk.
    pub saved: PathBuf,
}

impl FaultRun {
    /// Blocks until the fault is over. Returns when it began, unless the round ended first.
    pub fn play(&self, holds_start: HoldsStart) -> Result<Option<Instant>> {
        let copies_at_setup = self.fault.snapshot() == Some(Moment::Setup);
        if copies_at_setup {
            self.take_snapshot()?;
        }
        let strikes_at_setup = self.fault.after == Moment::Setup && self.fault.at_ms <= 0;
        let holds_start = strikes_at_setup.then_some(holds_start);
        thread::scope(|scope| {
            let snapshot =
                scope.spawn(|| if copies_at_setup { Ok(()) } else { self.take_snapshot() });
            let began = self.strike(holds_start);
            snapshot.join().map_err(|_| anyhow!("a snapshot failed"))?.and(began)
        })
    }

    fn take_snapshot(&self) -> Result<()> {
        let Self { fault, machine, events, saved, .. } = self;
        match (&fault.harm, fault.snapshot()) {
            (&Harm::Kill { disk, .. }, Some(moment))
                if events.cues.wait_for(moment, fault.server, 0) =>
            {
                machine.snapshot(disk, saved)
            }
            _ => Ok(()),
        }
    }

    fn strike(&self, holds_start: Option<HoldsStart>) -> Result<Option<Instant>> {
        let Self { fault, machine, network, events, .. } = self;
        if !events.cues.wait_for(fault.after, fault.server, fault.at_ms) {
            return Ok(None);
        }
        let began = Instant::now();
        let ends =
            shifted(began, fault.for_ms.and_then(|ms| ms.try_into().ok()).unwrap_or(i64::MAX));
        let runs_its_course = |holds_start| {
            drop(holds_start);
            events.cues.sleep_until(ends, RunState::Over)
        };
        match &fault.harm {
            Harm::Kill { disk, .. } => {
                machine.kill();
                if runs_its_course(holds_start) {
                    machine.revive(*disk, &self.saved)?;
                }
            }
            Harm::Pause => {
                machine.set_stopped(true);
                runs_its_course(holds_start);
                machine.set_stopped(false);
            }
            Harm::Slow { share } => {
                drop(holds_start);
                self.throttle(ends, share.unwrap_or(Share::TENTH))
            }
            Harm::SlowDisk { by_ms } => {
                machine.set_disk_slowed(*by_ms, true)?;
                runs_its_course(holds_start);
                machine.set_disk_slowed(*by_ms, false)?;
            }
            Harm::Skew { by_ms } => {
                machine.skew(*by_ms)?;
                runs_its_course(holds_start);
                machine.skew(by_ms.saturating_neg())?;
            }
            Harm::Cut { peers, one_way } => {
                let routes = Network::routes(fault.server, self.nodes, peers.as_deref(), *one_way);
                network.set_cut(&routes, true);
                runs_its_course(holds_start);
                network.set_cut(&routes, false);
            }
        }
        Ok(Some(began))
    }

    fn throttle(&self, ends: Instant, share: Share) {
        let passes = |span| {
            self.events.cues.sleep_until(ends.min(Instant::now() + span), RunState::Over)
                && Instant::now() < ends
        };
        // On a busy host a slice overruns, so each stop is measured from the slice before it.
        let mut ran = SLOW_SLICE;
        loop {
            self.machine.set_stopped(true);
            let goes_on = passes(stop_after(ran, share));
            self.machine.set_stopped(false);
            let resumed = Instant::now();
            if !(goes_on && passes(SLOW_SLICE)) {
                return;
            }
            ran = resumed.elapsed();
        }
    }
}

/// How long a node that `ran` so long must stand still, to have run for its `share` of the time.
fn stop_after(ran: Duration, share: Share) -> Duration {
    const LONGER_THAN_ANY_ROUND: f64 = 1e9;
    let stop_s = ran.as_secs_f64() * (1.0 / share.get() - 1.0);
    Duration::from_secs_f64(stop_s.min(LONGER_THAN_ANY_ROUND))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_node_stands_still_for_all_but_its_share_of_the_time() {
        let stop_ms = |share: f64| stop_after(SLOW_SLICE, share.try_into().unwrap()).as_millis();
        assert_eq!([0.1, 0.25, 0.5, 1.0].map(stop_ms), [90, 30, 10, 0]);
    }
}
