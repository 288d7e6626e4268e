//! Handing the checks of a record to the helpers, in an order that keeps them busy and memory small.

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    iter,
};

use bytes::Bytes;
use futures::{
    TryStreamExt,
    future::try_join_all,
    lock::Mutex,
    stream::{self, StreamExt},
};
use parmix_protocol::{Blob, Held};
use parmix_record::{Check, Checked, Error, Flaw, Readers, folder::blob_name};

use crate::{Failure, Host, News, helpers::Helpers, nodes::Nodes};

/// A helper works on one check while the next is fetched for it.
const CHECKS_A_HELPER: usize = 2;

/// Where a record's blobs come from.
pub(crate) enum Blobs<'a> {
    Saved(&'a dyn Fn(Blob) -> Result<Bytes, Error>),
    Served { nodes: &'a Nodes<'a>, kept: RefCell<HashMap<Blob, Bytes>> },
}

impl Blobs<'_> {
    /// The bytes of a saved blob, or of one that was fetched and is not spent.
    pub fn read(&self, blob: Blob) -> Result<Bytes, Error> {
        match self {
            Self::Saved(read) => read(blob),
            Self::Served { kept, .. } => {
                let missing = || Flaw::Missing(blob_name(blob.digest)).into();
                kept.borrow().get(&blob).cloned().ok_or_else(missing)
            }
        }
    }

    async fn fetch(&self, held: Held) -> Result<(), Failure> {
        if let Self::Served { nodes, kept } = self
            && !kept.borrow().contains_key(&held.blob)
        {
            let (blob, bytes) = (held.blob, nodes.blob(held).await?);
            kept.borrow_mut().insert(blob, bytes);
        }
        Ok(())
    }

    fn discard(&self, blob: Blob) {
        if let Self::Served { kept, .. } = self {
            kept.borrow_mut().remove(&blob);
        }
    }
}

/// The outcomes of `checks`, as far as the first that fails, for the verifier to conclude from.
pub(crate) async fn run(
    host: &dyn Host,
    blobs: &Blobs<'_>,
    checks: &[Check],
) -> Result<Vec<Checked>, Failure> {
    let mut readers = Readers::default();
    checks.iter().for_each(|check| readers.announce(check));
    let run = Run {
        host,
        blobs,
        queue: RefCell::new(Queue::new(checks)),
        readers: RefCell::new(readers),
        outcomes: RefCell::default(),
        work_done: Cell::new(0.0),
        all_work: checks.iter().map(work_of).sum(),
    };
    try_join_all((0..host.helpers()).map(|helper| run.keep_busy(helper))).await?;

    let mut outcomes = run.outcomes.into_inner();
    outcomes.sort_by_key(|&(number, _)| number);
    let mut checked = Vec::new();
    for (_, outcome) in outcomes {
        checked.push(outcome?);
        if checked.last().is_some_and(|last: &Checked| last.refutation().is_some()) {
            break;
        }
    }
    Ok(checked)
}

fn work_of(check: &Check) -> f64 {
    check.memory_bytes() as f64
}

struct Run<'a> {
    host: &'a dyn Host,
    blobs: &'a Blobs<'a>,
    queue: RefCell<Queue<'a>>,
    readers: RefCell<Readers>,
    outcomes: RefCell<Vec<(usize, Result<Checked, Failure>)>>,
    work_done: Cell<f64>,
    all_work: f64,
}

impl Run<'_> {
    async fn keep_busy(&self, helper: usize) -> Result<(), Failure> {
        let mut last = None;
        let taken = iter::from_fn(move || self.queue.borrow_mut().take(&mut last));
        let fetched = stream::iter(taken).then(async |(number, check)| {
            try_join_all(check.needs().into_iter().map(|held| self.blobs.fetch(held))).await?;
            Ok((number, check))
        });
        // A check that waited at the helper would hold a second copy of its blobs.
        let turn = Mutex::new(());
        let work = async |(number, check)| {
            let _own_turn = turn.lock().await;
            self.check(helper, number, check).await
        };
        fetched.try_for_each_concurrent(CHECKS_A_HELPER, work).await
    }

    async fn check(&self, helper: usize, number: usize, check: &Check) -> Result<(), Failure> {
        let help = |job| Helpers(self.host).proof_holds(helper, job);
        let outcome = check.delegate(|blob| self.blobs.read(blob), help).await;
        let failure = match &outcome {
            Ok(checked) => checked.refutation().cloned().map(Failure::Flaw),
            Err(failure) => Some(failure.clone()),
        };
        match (failure, self.blobs) {
            (None, _) => {}
            // A saved record gets the flaw that `parmix verify` names, which is the first.
            (Some(Failure::Flaw(_)), Blobs::Saved(_)) => self.queue.borrow_mut().end_at(number),
            // Nodes could hide a false proof for ever by withholding a blob of an earlier check.
            (Some(failure), _) => return Err(failure),
        }
        self.outcomes.borrow_mut().push((number, outcome));
        for spent in self.readers.borrow_mut().finish(check) {
            self.blobs.discard(spent);
        }
        self.work_done.set(self.work_done.get() + work_of(check));
        self.host.tell(News::Proofs { done: self.work_done.get() / self.all_work });
        Ok(())
    }
}

/// The checks that no helper has taken, batch by batch and step by step, each with its number in the record.
struct Queue<'a>(Vec<Option<(usize, &'a Check)>>);

impl<'a> Queue<'a> {
    fn new(checks: &'a [Check]) -> Self {
        let mut numbered = Vec::from_iter(checks.iter().enumerate());
        numbered.sort_by_key(|(_, check)| (check.id().task.batch(), check.id()));
        Self(numbered.into_iter().map(Some).collect())
    }

    /// The check after the helper's `last`, whose input it has just decoded. If that is taken, the helper begins
    /// anew in the middle of the longest stretch that is left.
    fn take(&mut self, last: &mut Option<usize>) -> Option<(usize, &'a Check)> {
        let next = last.map_or(0, |last| last + 1);
        let is_free = self.0.get(next).is_some_and(Option::is_some);
        let place = if is_free { next } else { self.middle_of_longest_stretch()? };
        *last = Some(place);
        self.0.get_mut(place)?.take()
    }

    fn middle_of_longest_stretch(&self) -> Option<usize> {
        let (mut start, mut longest) = (0, 0..0);
        for stretch in self.0.split(Option::is_none) {
            if stretch.len() > longest.len() {
                longest = start..start + stretch.len();
            }
            start += stretch.len() + 1;
        }
        (!longest.is_empty()).then(|| longest.start.midpoint(longest.end))
    }

    /// Drops the checks that come after this one in the record.
    fn end_at(&mut self, number: usize) {
        for place in &mut self.0 {
            place.take_if(|(other, _)| *other > number);
        }
    }
}
