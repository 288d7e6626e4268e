//! Jobs, which are all that passes between the mixer's decisions and the worker that carries them out.

use std::io;

use parmix_crypto::{BatchId, Digest, ServerId, Step};
use parmix_protocol::{
    Blob, Held, Mix, OfferId, Offered, Progress, Statement, Task, store::StoreError,
};

use crate::scheduler::Duty;

/// How many unreleased shuffles a worker keeps. Only after failures are more than two of use.
pub(crate) const MAX_DRAFTS: usize = 4;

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
    /// Make a shuffle's output, without its proof, and keep it in memory. If the input is one offer of the step
    /// before, `after` is its author, and it need not be accepted yet.
    Permute { batch: BatchId, step: Step, after: Option<ServerId> },
    /// Release that output, once its input is accepted, so that it travels while it is being proved.
    SendOutput { batch: BatchId, step: Step },
    /// Shuffle a batch at one step, or do what is left of that, and offer it.
    Shuffle { batch: BatchId, step: Step },
    /// Shuffle the output of an offer that is still being checked, and keep the result in memory. If the
    /// offer is accepted and the next step falls to this server, that step is then ready at once.
    ShuffleAhead(OfferId),
    /// Confirm the mix with this digest, for strict secrecy.
    Confirm(Digest),
    /// Give a decryption share.
    Share { batch: BatchId },
    /// Combine these servers' shares, or accuse one of them.
    Combine { batch: BatchId, shares: Vec<ServerId> },
    /// Vouch for an offer, or accuse it.
    Check(OfferId),
}

impl Job {
    /// The duty that it serves. Jobs outside the mix serve none, since every server does them. Nor does
    /// [`Job::SendOutput`], without which the duty is still done.
    pub fn duty(&self) -> Option<Duty> {
        Some(match *self {
            Self::Permute { batch, step, .. } | Self::Shuffle { batch, step } => {
                Duty::Do(Task::Shuffle { batch, step })
            }
            Self::ShuffleAhead(id) => Duty::Do(id.task.next_step()?),
            Self::Share { batch } => Duty::Do(Task::Share { batch }),
            Self::Combine { batch, .. } => Duty::Do(Task::Output { batch }),
            Self::Check(id) => Duty::Check(id),
            _ => return None,
        })
    }

    /// The blobs that it reads. The shares to combine are not listed: they are chosen from those held.
    pub(crate) fn needs(&self, mix: &Mix) -> Vec<Held> {
        let offered = |id| mix.offer(id).map(Offered::held).unwrap_or_default();
        let input =
            |task| mix.source(task).map(|source| source.blobs().to_vec()).unwrap_or_default();
        match (self, self.duty()) {
            (&Self::ShuffleAhead(id), _) => offered(id).into_iter().take(1).collect(),
            (&Self::Permute { batch, step: Step(step @ 1..), after: Some(author) }, _) => {
                let task = Task::Shuffle { batch, step: Step(step - 1) };
                Self::ShuffleAhead(OfferId { task, author }).needs(mix)
            }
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
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Crypto(#[from] parmix_crypto::Error),
    #[error(
        "cannot write to the disk: {0}; free some space or replace it, then start the node again"
    )]
    Disk(io::Error),
}

/// `#[from]` would make the I/O error a source, which is printed a second time after the advice.
impl From<io::Error> for JobError {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}
