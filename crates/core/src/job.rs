//! Jobs, which are all that passes between the mixer's decisions and the worker that carries them out.

use std::io;

use parmix_crypto::{BatchId, Digest, ServerId, Step};
use parmix_protocol::{
    Blob, Held, Mix, Offer, OfferId, Offered, Progress, Statement, Task, store::StoreError,
};

use crate::scheduler::Duty;

/// How many unreleased shuffles a worker keeps. With one job in each lane, only after failures are more than two of use.
pub(crate) const MAX_DRAFTS: usize = 4;
/// The same, for a server that runs [two jobs in each lane](crate::mixer::Lane::Second).
pub(crate) const MAX_DRAFTS_IN_PAIRS: usize = 2 * MAX_DRAFTS;

/// How many shares such a server makes before they are due. They take the memory of its second jobs, which are idle then.
pub(crate) const MAX_SHARES_AHEAD: usize = 12;

/// Something for a [`Worker`] to do. Its outcome depends only on the round secret and final state.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the fields are what their types say")]
pub enum Job {
    /// Post one part of this server's deal, for key generation.
    Deal { part: u16 },
    /// Put the key on the board.
    AnnounceKey,
    /// Give a share of the coin.
    Coin,
    /// Give a share of the early coin.
    EarlyCoin,
    /// Ask to abort, because the seal holds fewer inputs than the manifest's `min_inputs`.
    Abort,
    /// Make a shuffle's output, without its proof, and keep it in memory. If its input is the output of one shuffle,
    /// `input` names that, and it need not be accepted yet.
    Permute { batch: BatchId, step: Step, input: Option<Blob> },
    /// Release that output, once the board has fixed its input, so that it travels while it is being proved.
    SendOutput { batch: BatchId, step: Step },
    /// Shuffle a batch at one step, or do what is left of that, and offer it.
    Shuffle { batch: BatchId, step: Step },
    /// Shuffle an output that is still being proved or checked, and keep the result in memory. If that
    /// output is accepted and `step` falls to this server, the step is then ready at once.
    ShuffleAhead { batch: BatchId, step: Step, input: Blob },
    /// Pledge this server to an output that is not accepted yet, as its input at `step`.
    Pledge { batch: BatchId, step: Step, input: Blob },
    /// Decode a shuffle's `output`, or else its input, while its proof is being made. That is half the work of checking it.
    Decode { task: Task, output: Option<Blob> },
    /// Find the hints of a part of `task`'s output, which phase two will read.
    FindHints { task: Task, blob: Blob },
    /// Confirm the mix with this digest, for strict secrecy.
    Confirm(Digest),
    /// Give a decryption share.
    Share { batch: BatchId },
    /// Make a share of a last shuffle's output that is not accepted yet, and keep it in memory.
    ShareAhead { batch: BatchId, input: Blob },
    /// Combine these servers' shares, or accuse one of them.
    Combine { batch: BatchId, shares: Vec<ServerId> },
    /// Vouch for an offer, or accuse it.
    Check(OfferId),
    /// Check or combine, as if these servers' authentic offers were on the board already.
    Ahead { job: Box<Job>, offers: Vec<(ServerId, Offer)> },
}

impl Job {
    pub(crate) fn ahead<'a>(job: Self, offers: impl IntoIterator<Item = &'a Offered>) -> Self {
        let offers = offers.into_iter().map(|it| (it.id().author, it.offer().clone())).collect();
        Self::Ahead { job: Box::new(job), offers }
    }

    /// The duty that it serves. Jobs outside the mix serve none, since every server does them. Nor does
    /// [`Job::SendOutput`], without which the duty is still done.
    pub fn duty(&self) -> Option<Duty> {
        Some(match *self {
            Self::Permute { batch, step, .. }
            | Self::Shuffle { batch, step }
            | Self::ShuffleAhead { batch, step, .. } => Duty::Do(Task::Shuffle { batch, step }),
            Self::Share { batch } => Duty::Do(Task::Share { batch }),
            Self::Combine { batch, .. } => Duty::Do(Task::Output { batch }),
            Self::Check(id) => Duty::Check(id),
            Self::Ahead { ref job, .. } => return job.duty(),
            _ => return None,
        })
    }

    /// The task that it works towards, if it is part of the mix.
    pub fn task(&self) -> Option<Task> {
        match *self {
            Self::SendOutput { batch, step } | Self::Pledge { batch, step, .. } => {
                Some(Task::Shuffle { batch, step })
            }
            Self::ShareAhead { batch, .. } => Some(Task::Share { batch }),
            Self::Decode { task, .. } | Self::FindHints { task, .. } => Some(task),
            _ => self.duty().map(Duty::task),
        }
    }

    /// The blobs that it reads. Shares to combine and early outputs are not listed: they are chosen from those held.
    pub(crate) fn needs(&self, mix: &Mix) -> Vec<Held> {
        let offered = |id| mix.offer(id).map(Offered::held).unwrap_or_default();
        let input =
            |task| mix.source(task).map(|source| source.blobs().to_vec()).unwrap_or_default();
        match (self, self.duty()) {
            (
                &(Self::Permute { batch, step: Step(step @ 1..), input: Some(input) }
                | Self::ShuffleAhead { batch, step: Step(step @ 1..), input }),
                _,
            ) => {
                let offers = mix.offers_for(Task::Shuffle { batch, step: Step(step - 1) });
                offers.filter_map(|it| it.held_at(0)).filter(|held| held.blob == input).collect()
            }
            (&Self::Decode { task, output: None }, _) => input(task),
            (_, Some(Duty::Check(id))) => [offered(id), input(id.task)].concat(),
            (_, Some(Duty::Do(task))) => input(task),
            (_, None) => Vec::new(),
        }
    }
}

/// What a job has made.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// To sign and send to every node.
    pub statements: Vec<Statement>,
    /// The blobs that [`Job::SendOutput`] has released.
    pub sent: Vec<Blob>,
}

impl From<Vec<Statement>> for Outcome {
    fn from(statements: Vec<Statement>) -> Self {
        Self { statements, sent: Vec::new() }
    }
}

/// Does jobs. They are slow, so a node runs them on threads of their own.
pub trait Worker: Send + Sync + 'static {
    /// Does one job on final state. Whatever the statements promise to hold is on disk.
    fn run(&self, job: &Job, progress: &Progress) -> Result<Outcome, JobError>;

    /// Hears that the node has [memory for pairs of jobs](crate::peers::Contact::has_room_for_pairs).
    fn make_room_for_pairs(&self) {}
}

/// Why a job was not done.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum JobError {
    #[error("a blob that it needs is missing, and will be fetched again")]
    Missing,
    #[error("another offer for its task was accepted before it began")]
    Overtaken,
    #[error("the round is not at the stage for it")]
    NotDue,
    #[error(
        "the round secret does not open this server's key share; check that it is this round's"
    )]
    NoKeyShare,
    #[error(
        "this server released a different shuffle of batch {0} at step {1} before; check its memory \
         and that its secrets are this round's"
    )]
    SecondShuffle(BatchId, Step),
    #[error(
        "this server has confirmed a different mix before, so the board has forked; keep this folder \
         and tell the organiser"
    )]
    SecondConfirmation,
    #[error(
        "the file {0} is damaged, so this node cannot know what it has signed; restore the node into a new folder"
    )]
    DamagedJournal(String),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Crypto(#[from] parmix_crypto::Error),
    #[error(
        "cannot use the disk: {0}; {advice}, then start the node again",
        advice = parmix_protocol::store::disk_advice(.0.kind())
    )]
    Disk(io::Error),
}

/// `#[from]` would make the I/O error a source, which is printed a second time after the advice.
impl From<io::Error> for JobError {
    fn from(error: io::Error) -> Self {
        error.downcast().unwrap_or_else(Self::Disk)
    }
}

#[test]
fn a_refused_permission_is_not_worded_as_a_full_disk() {
    let said = |kind: io::ErrorKind| JobError::Disk(kind.into()).to_string();
    assert!(said(io::ErrorKind::StorageFull).contains("free some space"));
    let refused = said(io::ErrorKind::PermissionDenied);
    assert!(refused.contains("the node's user") && !refused.contains("space"), "{refused}");
}
