//! A workload: one round as the outside world would drive it. `docs/rehearsal.md` gives the format.

mod fault;
mod part;
mod request;
mod round;
mod share;

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
pub use fault::{Disk, Fault, FaultLine, Flood, FloodKind, Harm, MemberCut, Misbehaviour, Moment};
pub use part::Part;
pub use request::{Action, Copying, Mangling, Request};
pub use round::{Clients, Constituency, Question, Round, Wording};
pub(crate) use round::{
    default_closing_s, default_round_trip_ms, default_shared_addresses, default_shared_share,
    default_think_s,
};
use serde::{Deserialize, Deserializer};
pub use share::Share;

use crate::jsonl;

const ROUND: &str = "round.json";
const CLIENTS: &str = "clients.jsonl";
const FAULTS: &str = "faults.jsonl";

/// A workload folder. Its requests stay on disk, since there may be many millions.
#[derive(Clone, Debug)]
pub struct Workload {
    dir: PathBuf,
    /// The round's settings.
    pub round: Round,
    /// Faults and lies, in the order of their file.
    pub faults: Vec<FaultLine>,
}

impl Workload {
    /// Reads and checks the round and its faults.
    pub fn open(dir: &Path) -> Result<Self> {
        let round: Round = jsonl::read_one(&dir.join(ROUND))?;
        round.check().with_context(|| format!("{} is not valid", dir.join(ROUND).display()))?;
        let path = dir.join(FAULTS);
        let faults: Vec<FaultLine> = if path.exists() { jsonl::read(&path)? } else { Vec::new() };
        for (line, number) in faults.iter().zip(1..) {
            line.check(&round).with_context(|| format!("{}, fault {number}", path.display()))?;
        }
        Ok(Self { dir: dir.to_owned(), round, faults })
    }

    /// Reads the workload of a second round on this one's nodes. It suffers this one's faults and lies.
    pub fn open_beside(&self, dir: &Path) -> Result<Self> {
        let other = Self::open(dir)?;
        let board = |round: &Round| (round.servers, round.nodes(), round.tolerate, round.clients);
        anyhow::ensure!(
            board(&other.round) == board(&self.round) && other.faults.is_empty(),
            "{} must have the first workload's servers, witnesses, tolerance and kind of clients, and no faults of its own",
            dir.display()
        );
        Ok(Self { faults: self.faults.clone(), ..other })
    }

    /// Writes a workload into `dir`, replacing any that is there.
    pub fn create(
        dir: &Path,
        round: &Round,
        requests: impl IntoIterator<Item = Request>,
        faults: &[FaultLine],
    ) -> Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        jsonl::write_one(&dir.join(ROUND), round)?;
        jsonl::write(&dir.join(CLIENTS), requests)?;
        jsonl::write(&dir.join(FAULTS), faults)?;
        Self::open(dir)
    }

    /// Hands `each` the requests in order, a chunk at a time, each checked against the round.
    pub fn requests(&self, mut each: impl FnMut(Vec<Request>) -> Result<()>) -> Result<()> {
        let path = self.dir.join(CLIENTS);
        jsonl::read_chunks(&path, |chunk: Vec<Request>| {
            for request in &chunk {
                let place = || format!("{}, request {}", path.display(), request.id);
                request.check(&self.round).with_context(place)?;
            }
            each(chunk)
        })
    }

    /// The faults that strike at some moment.
    pub fn timed_faults(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter_map(|line| match line {
            FaultLine::Timed(fault) => Some(fault),
            FaultLine::Dishonest(_) | FaultLine::Flood(_) | FaultLine::CutMembers(_) => None,
        })
    }

    /// Those of them that make their node one of the faulty.
    pub fn failures(&self) -> impl Iterator<Item = &Fault> {
        self.timed_faults().filter(|fault| fault.is_failure())
    }

    /// The nodes that fail or lie before there is a key, ascending.
    pub fn troubled_at_setup(&self) -> Vec<usize> {
        let failing = self.failures().filter(|it| it.after == Moment::Setup).map(|it| it.server);
        let lying = self.lies().filter(|it| it.from == Some(Moment::Setup)).map(|it| it.server);
        Vec::from_iter(failing.chain(lying).collect::<BTreeSet<_>>())
    }

    /// The outages between members and nodes.
    pub fn member_cuts(&self) -> impl Iterator<Item = &MemberCut> {
        self.faults.iter().filter_map(|line| match line {
            FaultLine::CutMembers(cut) => Some(cut),
            FaultLine::Timed(_) | FaultLine::Dishonest(_) | FaultLine::Flood(_) => None,
        })
    }

    /// Whether the library's client is ever cut off from all the nodes.
    pub fn cuts_off_library(&self) -> bool {
        !self.round.has_browsers() && self.member_cuts().next().is_some()
    }

    /// Whether any link through a proxy is ever cut.
    pub fn has_cuts(&self) -> bool {
        self.timed_faults().any(|fault| matches!(fault.harm, Harm::Cut { .. }))
            || self.cuts_off_library()
    }

    /// For how long at most its faults can keep members waiting: not at all, if the round tolerates them.
    pub fn longest_wait_ms(&self) -> u64 {
        let stalls = self.troubled_nodes() > self.round.tolerate.into();
        let of_nodes = self.failures().filter(|_| stalls).map(|fault| fault.for_ms);
        let lengths = of_nodes.chain(self.member_cuts().map(|cut| cut.for_ms));
        // Faults that begin at different times can add up, and one for good lasts until the last member has come.
        let distinct = BTreeSet::from_iter(lengths.map(|for_ms| for_ms.unwrap_or(u64::MAX)));
        distinct.into_iter().fold(0, u64::saturating_add).min(self.round.cutoff_ms())
    }

    /// The lies of dishonest servers.
    pub fn lies(&self) -> impl Iterator<Item = &Misbehaviour> {
        self.faults.iter().filter_map(|line| match line {
            FaultLine::Timed(_) | FaultLine::Flood(_) | FaultLine::CutMembers(_) => None,
            FaultLine::Dishonest(lie) => Some(lie),
        })
    }

    /// The nodes that lie at some time, ascending.
    pub fn liars(&self) -> Vec<usize> {
        (0..self.round.nodes()).filter(|&node| self.lies().any(|lie| lie.server == node)).collect()
    }

    /// How many nodes fail or lie at some time.
    pub fn troubled_nodes(&self) -> usize {
        let failing = self.failures().map(|fault| fault.server);
        failing.chain(self.liars()).collect::<BTreeSet<_>>().len()
    }

    /// Whether a blob of the record can be left with no holder that serves it. It has T+1, so that takes more
    /// than T servers that fail or lie.
    pub fn may_lose_a_blob(&self) -> bool {
        let troubled = self.failures().map(|fault| fault.server).chain(self.liars());
        let servers = BTreeSet::from_iter(troubled.filter(|&it| it < self.round.servers.into()));
        servers.len() > self.round.tolerate.into()
    }
}

/// Reads a time that may have a fraction, rounding up so that nothing happens before it.
fn whole_ms<'de, D: Deserializer<'de>>(input: D) -> Result<i64, D::Error> {
    f64::deserialize(input).map(|ms| ms.ceil() as i64)
}
