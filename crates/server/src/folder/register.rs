//! A register's folder, `registers/ID`: its roll, its board, and what this node has yet to post there.

use std::{fs, io, ops::Deref, path::PathBuf, sync::Arc};

use bytes::Bytes;
use parmix_api::RoundState;
use parmix_crypto::{BoxKey, Digest, ServerId, sign::SigningKey};
use parmix_protocol::{
    Roll,
    chain::NodeId,
    federation::Kind,
    register::{Act, MAX_PREKEYS, Register, RegisterId, RegisterState, SignedAct},
};
use parmix_store::{Alarm, DiskRoll};
use parmix_system::durable::{create_dir_durably, write_secret};
use zeroize::Zeroizing;

use super::{
    Folder, ItemFolder, RoundFolder, Settings, create_private_dir,
    error::{At, FolderError},
    files::{Lock, destroy_seed, list, list_secrets, random_seed, read_if_there, write},
    item::{APPROVED, PAST_REGISTER, REMOVED, RETIRED, ROLL},
    one_time_keys::{box_key, read_name},
    round::set_roll_aside,
};

const LOST_JOURNAL: &str = "lost-journal";
/// The extension of a request to end a series, among the acts.
const END: &str = "end";
const LEFT: &str = "left";

/// Where a node keeps one register. It has these beside the files of an [`ItemFolder`]:
///
/// | path | what | if lost |
/// |---|---|---|
/// | `roll.bin` | the members' keys | fetched again |
/// | `roll.sums` | the roll's hash and checksums, so that a start need not read it | made again |
/// | `changes.bin` | a successor's list of changes | fetched again |
/// | `known` | the changes and rounds that the node has seen or backed, by which it judges a successor | made again as the board replays |
/// | `past-register.json` | its file, once it has run and been removed. `known` then stays too | the node judges a successor as if it had never run this |
/// | `journal/` | the node's votes | the node stays silent until it is safe to vote |
/// | `data/` | the board | fetched again |
/// | `acts/` | what the operator has signed for the board, a file for each round or series | approvals are written again |
/// | `secrets/` | the prekeys, for rounds that a chair will call. No backup holds them | the node makes new ones |
/// | `begun` | marks that its board has made a block, so that the node runs it with or without a yes | any peer shows that again |
/// | `left` | marks that the operator has once removed it, so that only a yes makes the node run it again | the node joins its board |
/// | `lost-journal` | marks that the node once started without its journal | `parmix extend` may count on a vote that it forgot |
#[derive(Clone, Debug)]
pub struct RegisterFolder(ItemFolder);

/// All that a node needs to run a register's board.
pub struct OpenedRegister {
    /// The register.
    pub register: Arc<Register>,
    /// Its state before its first section.
    pub first_state: RegisterState,
    /// This node's number.
    pub me: NodeId,
    /// Its signing key.
    pub key_seed: Zeroizing<[u8; 32]>,
    /// Its local settings, with the peers numbered as in the register.
    pub settings: Settings,
    /// The roll.
    pub roll: Arc<Roll>,
    /// Goes off if the roll's file fails while the board runs.
    pub alarm: Alarm,
    /// Keep this for as long as the board runs.
    pub lock: Lock,
}

impl Folder {
    /// Names a register's folder, without touching it.
    pub fn register(&self, id: RegisterId) -> RegisterFolder {
        RegisterFolder(self.item(Kind::Register, id.0))
    }

    /// Every register that the node knows of, by id.
    pub fn registers(&self) -> Result<Vec<RegisterFolder>, FolderError> {
        let ids = self.ids_of(Kind::Register)?;
        Ok(ids.into_iter().map(|id| self.register(RegisterId(id))).collect())
    }
}

impl RoundFolder {
    /// The folder of its register. A round of version 3 has none, and neither has one of which only the id is known.
    ///
    /// Until the manifest is here, this is only the organiser's word.
    pub fn register(&self) -> Option<RegisterFolder> {
        self.try_register().ok().flatten()
    }

    pub(super) fn try_register(&self) -> Result<Option<RegisterFolder>, FolderError> {
        let id = match self.placed()? {
            Some(placed) => placed.register,
            None => self.proposed_on()?,
        };
        Ok(id.map(|id| self.node.register(id)))
    }

    /// `roll.bin`, which is its register's if it has one.
    pub fn roll_file(&self) -> PathBuf {
        self.register().map_or_else(|| self.path().join(ROLL), |register| register.roll_file())
    }
}

impl Deref for RegisterFolder {
    type Target = ItemFolder;

    fn deref(&self) -> &ItemFolder {
        &self.0
    }
}

impl RegisterFolder {
    /// The register's id.
    pub fn id(&self) -> RegisterId {
        RegisterId(self.digest())
    }

    /// `roll.bin`.
    pub fn roll_file(&self) -> PathBuf {
        self.path().join(ROLL)
    }

    /// The checked `register.json`.
    pub fn read(&self) -> Result<Register, FolderError> {
        let path = self.document_file();
        let register = Register::parse(&fs::read(&path).at(&path)?).ok();
        register.filter(|register| register.id() == self.id()).ok_or(FolderError::Corrupt(path))
    }

    /// The checked file, also of a register that has run and been removed. `None` if it is missing or damaged.
    pub(crate) fn remembered(&self) -> Result<Option<Register>, FolderError> {
        for path in [self.document_file(), self.path().join(PAST_REGISTER)] {
            let register = read_if_there(&path)?.and_then(|bytes| Register::parse(&bytes).ok());
            if let Some(register) = register.filter(|register| register.id() == self.id()) {
                return Ok(Some(register));
            }
        }
        Ok(None)
    }

    /// Whether the node has its record of its own votes. After a restore it has none.
    pub fn has_journal(&self) -> Result<bool, FolderError> {
        let journal = self.journal_dir();
        parmix_board::has_journal(&journal).map_err(io::Error::other).at(&journal)
    }

    /// Whether this node has ever been without its journal, and so may have forgotten a vote for a seal. It must be
    /// asked before the board starts, which gives the node a journal again.
    pub fn note_lost_journal(&self) -> Result<bool, FolderError> {
        let journal = self.journal_dir();
        let is_whole = parmix_board::has_whole_journal(&journal, &self.data_dir());
        if !is_whole.map_err(io::Error::other).at(&journal)? {
            write(&self.path().join(LOST_JOURNAL), b"")?;
        }
        self.has_lost_journal()
    }

    pub(crate) fn has_lost_journal(&self) -> Result<bool, FolderError> {
        self.try_has(LOST_JOURNAL)
    }

    /// Takes an approved register for one run alone, and checks all of it.
    pub fn open(&self) -> Result<OpenedRegister, FolderError> {
        let lock = Lock::try_on(self.path())?;
        if self.state() != RoundState::Approved {
            return Err(FolderError::NotApproved(self.digest()));
        }
        let (register, key_seed) = (Arc::new(self.read()?), self.node.key_seed()?);
        let me = number_in(&register, &SigningKey::from_seed(&key_seed))?;
        let settings = self.node.settings_among(register.file().nodes())?;
        let (alarm, path) = (Alarm::default(), self.roll_file());
        let roll = Roll::of_register(&register, DiskRoll::open_own(&path, alarm.clone())?)
            .or_else(|_| set_roll_aside(&path))?;
        for dir in [self.journal_dir(), self.data_dir(), self.acts_dir()] {
            create_dir_durably(&dir).at(&dir)?;
        }
        let first_state = self.first_state(&register)?;
        Ok(OpenedRegister {
            register,
            first_state,
            me,
            key_seed,
            settings,
            roll: Arc::new(roll),
            alarm,
            lock,
        })
    }

    /// Makes a register that was removed a proposal again, so that a round on it can be read and approved.
    pub(super) fn take_back(&self) -> Result<(), FolderError> {
        if !self.try_has(REMOVED)? {
            return Ok(());
        }
        // The approval of a series went with its register. If the board has it, the node takes it back from there.
        for id in self.node.ids_of(Kind::Series)? {
            let series = self.node.item(Kind::Series, id);
            if series.proposed_on()? == Some(self.id()) && !series.is_retired() {
                series.unmark(&[APPROVED])?;
            }
        }
        self.mark(LEFT)?;
        self.unmark(&[APPROVED, RETIRED, REMOVED])
    }

    /// Whether the operator has removed it, and has approved nothing on it since.
    pub(super) fn is_left(&self) -> Result<bool, FolderError> {
        Ok(self.try_has(LEFT)? && !self.was_approved()?)
    }

    /// The same for an operator who wants to approve it after all. A running node then fetches its files again.
    pub fn bring_back(&self) -> Result<(), FolderError> {
        let _lock = self.node.lock_rounds()?;
        if !self.is_of_present_federation()? {
            return Err(FolderError::Stale);
        }
        self.take_back()?;
        self.unmark(&[LEFT])
    }

    /// The entries that the operator's decisions call for, in the order in which the board takes them.
    pub fn acts_to_post(&self) -> Result<Vec<Bytes>, FolderError> {
        let (mut paths, mut entries) = (list(&self.acts_dir())?, Vec::new());
        paths.sort();
        for path in paths {
            let id = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            let item = id.and_then(|id| self.node.find_item(id));
            // An end that the operator asked for by its own command does not lapse with any folder.
            if let Some(id) = id.filter(|_| path.extension() == Some(END.as_ref())) {
                // The file's name is the request, so damage to what it holds loses nothing.
                let end = self.sign(|server| Act::EndSeries { id, server })?;
                entries.extend(end.as_ref().map(SignedAct::to_entry));
            } else if item.is_some_and(|item| item.is_approved() && !item.is_retired())
                && path.extension().is_none()
                && let Some(bytes) = read_if_there(&path)?
            {
                match borsh::from_slice::<Vec<SignedAct>>(&bytes) {
                    Ok(acts) => entries.extend(acts.iter().map(SignedAct::to_entry)),
                    // Tidying writes an approval again.
                    Err(_) => fs::remove_file(&path).at(&path)?,
                }
            }
        }
        Ok(entries)
    }

    /// Has this server ask to end a series, as soon as the node runs. Returns its number, unless it is only a witness.
    pub fn end_series(&self, id: Digest) -> Result<Option<ServerId>, FolderError> {
        let mut signer = None;
        if let Some(act) =
            self.sign(|server| Act::EndSeries { id, server: *signer.insert(server) })?
        {
            self.keep_acts(&format!("{id}.{END}"), &[act])?;
        }
        Ok(signer)
    }

    /// The box keys that this server offers for a chair's rounds, the oldest first. It makes new ones in place of those
    /// that rounds have taken.
    pub fn prekeys(&self) -> Result<Vec<BoxKey>, FolderError> {
        let _lock = self.node.lock_rounds()?;
        let held = self.held_prekeys()?;
        let next_number = held.last().map_or(0, |(number, ..)| number + 1);
        let mut keys = Vec::from_iter(held.iter().map(|&(_, key, _)| key));
        for number in (next_number..).take(MAX_PREKEYS.saturating_sub(keys.len())) {
            let seed = random_seed();
            let path = self.secrets_dir().join(format!("{number}-{}", box_key(&seed)));
            create_private_dir(&self.secrets_dir())?;
            write_secret(&path, &*seed).at(&path)?;
            keys.push(box_key(&seed));
        }
        keys.truncate(MAX_PREKEYS);
        Ok(keys)
    }

    /// The prekeys that it holds now.
    pub(crate) fn prekeys_at_hand(&self) -> Result<Vec<BoxKey>, FolderError> {
        Ok(self.held_prekeys()?.into_iter().map(|(_, key, _)| key).collect())
    }

    /// Destroys the prekeys, once no series is left to take them.
    pub fn destroy_prekeys(&self) -> Result<(), FolderError> {
        let _lock = self.node.lock_rounds()?;
        list_secrets(&self.secrets_dir())?.iter().try_for_each(|path| destroy_seed(path).map(drop))
    }

    pub(super) fn held_prekeys(&self) -> Result<Vec<(u64, BoxKey, PathBuf)>, FolderError> {
        let mut held = Vec::new();
        for path in list_secrets(&self.secrets_dir())? {
            held.extend(read_name(&path).map(|(number, key)| (number, key, path.clone())));
        }
        held.sort();
        Ok(held)
    }

    /// Signs an act as this server. A witness signs none.
    pub(super) fn sign(
        &self,
        act: impl FnOnce(ServerId) -> Act,
    ) -> Result<Option<SignedAct>, FolderError> {
        let (register, key) = (self.read()?, SigningKey::from_seed(&*self.node.key_seed()?));
        let server = register.as_server(number_in(&register, &key)?);
        Ok(server.map(|server| act(server).sign(self.id(), &key)))
    }

    pub(super) fn keep_acts(&self, name: &str, acts: &[SignedAct]) -> Result<(), FolderError> {
        let path = self.acts_dir().join(name);
        create_dir_durably(&self.acts_dir()).at(&path)?;
        write(&path, &borsh::to_vec(acts).at(&path)?)
    }

    pub(super) fn acts_dir(&self) -> PathBuf {
        self.path().join("acts")
    }
}

fn number_in(register: &Register, key: &SigningKey) -> Result<NodeId, FolderError> {
    let mut nodes = register.nodes().zip(register.file().nodes());
    nodes.find(|(_, node)| node.key == key.public()).map(|(me, _)| me).ok_or(FolderError::NotListed)
}
