//! A node's decisions about one register's board (`docs/spec-registers.md`).
//!
//! Each round's [`Core`] sees its own chain of sections as if that were a board. [`RegisterCore`] splits whole blocks
//! into those sections and joins them again, and holds the rules that span chains:
//!
//! - Every pending round repeats the register's changes, and a round repeats its chair's close.
//! - A round opens only when it has repeated all changes, and no other round takes ballots.
//! - The register's section ends with the facts that the block's other sections bring about.
//! - A node that has [stopped](RegisterCore::stop) backs nothing that changes the roll or leads to a ballot.

mod acts;
mod admission;
mod proposing;
mod tip;
mod voting;

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use acts::ActPool;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use parmix_crypto::{BoxKey, Digest, RoundId, sign::SigningKey};
use parmix_protocol::{
    BadBlock, Entry, Round,
    chain::{Block, ChainError, NodeId, Section, ShortName},
    register::{Register, RegisterState, Standing},
};
use tip::Splits;

use crate::{
    Core, Now,
    ledger::{ChangePool, LedgerView},
};

/// Makes the [`Core`] of a round whose chain has begun. It must not call the [`RegisterCore`].
pub type CoreFactory = Box<dyn Fn(&Arc<Round>) -> io::Result<Arc<Core>> + Send + Sync>;

/// What a node starts a register with.
pub struct RegisterSetup {
    /// The register's state, after its own sections up to `height`.
    pub state: RegisterState,
    /// The last block that the driver will not give to [`RegisterCore::finalize`]. It gives each live round's sections
    /// up to there to that round's [`Core`].
    pub height: u64,
    /// This node.
    pub me: NodeId,
    /// This node's key.
    pub key: SigningKey,
}

/// One node's decisions about one register. All the driver's threads share it.
pub struct RegisterCore {
    register: Arc<Register>,
    me: NodeId,
    key: SigningKey,
    factory: CoreFactory,
    /// Whoever needs both locks takes this one first.
    pools: Mutex<Pools>,
    /// It is replaced after the rounds have applied a block, so a round may be ahead of it, and is never behind.
    board: RwLock<Arc<Board>>,
    splits: Splits,
    /// The prekeys whose secrets this server has, if it knows them and could replace any others on the board.
    held_prekeys: Mutex<Option<Vec<BoxKey>>>,
    is_stopped: AtomicBool,
}

/// The final state as of one block.
#[derive(Clone)]
struct Board {
    height: u64,
    /// That block, if it was applied in this run.
    tip: Option<Digest>,
    state: RegisterState,
    cores: BTreeMap<RoundId, Arc<Core>>,
}

#[derive(Default)]
struct Pools {
    acts: ActPool,
    changes: ChangePool,
}

/// What a final block has done.
pub struct Finalized {
    /// Its sections, each of a round with its entries.
    pub sections: Vec<(Section, Vec<Entry>)>,
    /// The rounds whose chains it began.
    pub began: Vec<Arc<Core>>,
    /// The rounds whose chains it ended. The register has dropped their cores.
    pub left: Vec<(RoundId, Standing)>,
}

/// Why a final block could not be applied. The node must stop following this board.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum FinalizeError {
    #[error("a final block cannot be split into sections: {0}")]
    Split(#[from] ChainError),
    #[error("a final block has a section of {0}, which is no live round")]
    UnknownChain(Digest),
    #[error(transparent)]
    Section(#[from] BadBlock),
    #[error("a new round cannot be started: {0}")]
    Start(#[from] io::Error),
}

/// A proposal or a vote that must not leave the node before each round has saved what it rests on.
#[must_use = "nothing is written until this is saved"]
pub struct UnsavedVote<T> {
    cores: Vec<Arc<Core>>,
    value: T,
}

impl<T> UnsavedVote<T> {
    /// As [`Unsaved::save`](crate::Unsaved::save), on each round's own disk.
    pub fn save(self) -> io::Result<T> {
        self.cores.iter().try_for_each(|core| core.save_extensions())?;
        Ok(self.value)
    }
}

impl RegisterCore {
    /// Calls `factory` for each round that is live in the given state.
    pub fn start(setup: RegisterSetup, factory: CoreFactory) -> io::Result<Self> {
        let RegisterSetup { state, height, me, key } = setup;
        let mut board = Board { height, tip: None, state, cores: BTreeMap::new() };
        board.begin_rounds(&factory)?;
        board.name_the_open_round();
        Ok(Self {
            register: board.state.register().clone(),
            me,
            key,
            factory,
            pools: Mutex::default(),
            board: RwLock::new(Arc::new(board)),
            splits: Splits::default(),
            held_prekeys: Mutex::default(),
            is_stopped: AtomicBool::new(false),
        })
    }

    /// Has this node back nothing more that [uses the roll](parmix_protocol::register::Act::uses_roll), and no section of a round that is not sealed,
    /// since a later register of the line may run (spec 5.8). Sealed rounds go on to their end.
    pub fn stop(&self) {
        let mut pools = self.pools.lock();
        self.is_stopped.store(true, Ordering::SeqCst);
        pools.acts.retain(|act| !act.body.uses_roll());
        pools.changes.retain(|_| false);
    }

    /// Whether it has been told to.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::SeqCst)
    }

    /// The register.
    pub fn register(&self) -> &Arc<Register> {
        &self.register
    }

    /// The height of the last block applied.
    pub fn height(&self) -> u64 {
        self.board().height
    }

    /// The register's final state.
    pub fn state(&self) -> RegisterState {
        self.board().state.clone()
    }

    /// The [height](Self::height), the [state](Self::state) and the [rounds](Self::rounds), all as of one block.
    pub fn snapshot(&self) -> (u64, RegisterState, Vec<Arc<Core>>) {
        let board = self.board();
        (board.height, board.state.clone(), board.cores.values().cloned().collect())
    }

    /// The core of a live round.
    pub fn round(&self, id: RoundId) -> Option<Arc<Core>> {
        self.board().cores.get(&id).cloned()
    }

    /// The cores of all live rounds.
    pub fn rounds(&self) -> Vec<Arc<Core>> {
        self.board().cores.values().cloned().collect()
    }

    /// [`LedgerView::pooled`], over all live rounds.
    pub fn pooled(&self, digests: &[Digest]) -> Vec<Option<Bytes>> {
        self.in_any_round(digests.len(), |ledger| ledger.pooled(digests))
    }

    /// [`LedgerView::pooled_submissions`], over all live rounds.
    pub fn pooled_submissions(&self, names: &[ShortName], block: Digest) -> Vec<Option<Bytes>> {
        self.in_any_round(names.len(), |ledger| ledger.pooled_submissions(names, block))
    }

    fn in_any_round(
        &self,
        count: usize,
        find: impl Fn(LedgerView) -> Vec<Option<Bytes>>,
    ) -> Vec<Option<Bytes>> {
        let mut found = vec![None; count];
        for core in self.rounds() {
            for (entry, pooled) in found.iter_mut().zip(find(core.ledger())) {
                *entry = entry.take().or(pooled);
            }
        }
        found
    }

    /// Applies the next final block. Only one thread may call this at a time.
    ///
    /// `now_in` reads a live round's clocks. Each round's steady clock counts from its own start, and not the register's.
    ///
    /// # Errors
    /// If the disk fails, or the block is invalid, which takes more dishonest nodes than the register tolerates.
    pub fn finalize(
        &self,
        block: &Block,
        now_in: impl Fn(RoundId) -> Now,
    ) -> Result<Finalized, FinalizeError> {
        let mut board = Board {
            height: block.header().height,
            tip: Some(block.digest()),
            ..Board::clone(&self.board())
        };
        let mut sections = Vec::new();
        for section in self.splits.of(block)?.iter() {
            let entries = if section.chain == self.register.id().0 {
                self.apply_own(&mut board.state, &section.block)?;
                Vec::new()
            } else {
                let core = board.cores.get(&RoundId(section.chain));
                core.ok_or(FinalizeError::UnknownChain(section.chain))?
                    .finalize(&section.block, now_in(RoundId(section.chain)))?
            };
            sections.push((section.clone(), entries));
        }
        let (left, began) = (board.drop_ended_rounds(), board.begin_rounds(&self.factory)?);
        board.name_the_open_round();
        board
            .cores
            .iter()
            .for_each(|(&id, core)| core.note_block(block.header().time_ms, now_in(id)));
        let (board, mut pools) = (Arc::new(board), self.pools.lock());
        *self.board.write() = board.clone();
        self.splits.forget_up_to(board.height);
        pools.acts.retain(|act| board.allows_act(act).is_ok());
        pools.changes.retain(|change| board.allows_change(change).is_ok());
        Ok(Finalized { sections, began, left })
    }

    /// As in a round, a node checks signatures itself only if a quorum need hold no honest server.
    fn apply_own(&self, state: &mut RegisterState, section: &Block) -> Result<(), BadBlock> {
        let file = self.register.file();
        if self.register.committee().quorum() > usize::from(file.tolerate) + file.witnesses.len() {
            return state.apply(section);
        }
        state.apply_with(section, |state, entry| state.authenticate(entry))
    }

    fn board(&self) -> Arc<Board> {
        self.board.read().clone()
    }
}

impl Board {
    fn begin_rounds(&mut self, factory: &CoreFactory) -> io::Result<Vec<Arc<Core>>> {
        let mut began = Vec::new();
        for round in self.state.live_rounds() {
            if let std::collections::btree_map::Entry::Vacant(place) = self.cores.entry(round.id())
            {
                let core = place.insert(factory(round)?);
                if let Some(neighbour) =
                    round.manifest().follows.or(self.state.listed_before(round.id()))
                {
                    core.chain().set_neighbour(neighbour);
                }
                began.push(core.clone());
            }
        }
        Ok(began)
    }

    /// Tells each round that waits to open which other one takes ballots.
    fn name_the_open_round(&self) {
        let stands = |id: &RoundId, standing| self.state.standing(id.0) == Some(standing);
        let open = self.cores.iter().find(|(id, _)| stands(id, Standing::Open));
        for (id, core) in &self.cores {
            let open = open.filter(|_| stands(id, Standing::Approved));
            core.chain().wait_behind(open.map(|(_, open)| open.chain()));
        }
    }

    fn drop_ended_rounds(&mut self) -> Vec<(RoundId, Standing)> {
        let mut left = Vec::new();
        self.cores.retain(|&id, _| {
            let ending = self.state.standing(id.0).filter(|standing| standing.is_final());
            left.extend(ending.map(|standing| (id, standing)));
            ending.is_none()
        });
        left
    }
}
