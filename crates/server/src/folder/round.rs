//! One round's folder, `rounds/ID`, from its proposal to its retirement.

use std::{
    fs,
    ops::Deref,
    path::{Path, PathBuf},
    sync::Arc,
};

use parmix_api::RoundState;
use parmix_crypto::{RoundId, RoundSecret, sign::SigningKey};
use parmix_protocol::{
    Consent, Roll, Round, Signed, chain::NodeId, federation::Kind, manifest::Times,
    store::StoreError,
};
use parmix_store::{Alarm, DiskRoll};
use parmix_system::durable::move_durably;
use zeroize::Zeroizing;

use super::{
    Folder, ItemFolder, create_private_dir,
    error::{At, FolderError},
    files::{Lock, destroy_seed, list, read_if_there, read_seed, write_json},
    item::{APPROVED, BEGUN, KEY_RETIRED, REMOVED, RETIRED, WITHDRAWN},
    settings::Settings,
};

pub(super) const CONSENT: &str = "consent-";
/// Time enough to mix, copy and verify the largest round. It is only for a warning.
const OVERDUE_AFTER_MS: u64 = 24 * 3_600_000;

/// Where a node keeps one round. It has these beside the files of an [`ItemFolder`]:
///
/// | path | what | if lost |
/// |---|---|---|
/// | `secrets/round.secret` | the one-time key that the round took, and the source of all its secrets | restore a backup |
/// | `journal/` | released shuffles, and other notes | the node does without |
/// | `data/` | blobs; in version 3, the board too | fetched again |
/// | `data/inputs/` | the inputs, and a checkpoint of the round | built anew from the board |
/// | `begun` | marks that the board has approved it | marked again |
/// | `sealed` | marks that it is sealed and not aborted, so that the node passes the roll to no second round of its vote | marked again |
/// | `key-retired` | marks that the board has retired the round's key | a node that was away asks the others |
/// | `withdrawn` | marks that it ended unopened, with no record | the same |
/// | `recorded` | marks that the operator has shown its whole record | give `parmix retire --record` again |
/// | `moderation.json` | which comments its page shows | it shows none |
/// | `consent-TIME.json` | its operator's consent to that later cutoff | run `parmix extend` again |
#[derive(Clone, Debug)]
pub struct RoundFolder(ItemFolder);

impl Deref for RoundFolder {
    type Target = ItemFolder;

    fn deref(&self) -> &ItemFolder {
        &self.0
    }
}

/// A node's place in a round.
pub struct Joined {
    /// The round.
    pub round: Arc<Round>,
    /// Its number.
    pub me: NodeId,
    /// Its signing key.
    pub key_seed: Zeroizing<[u8; 32]>,
    /// None for a witness, until the operator approves the round, and once it is retired or lost.
    pub round_secret: Option<RoundSecret>,
    /// Its local settings, with the peers numbered as in the round.
    pub settings: Settings,
}

/// All that a node needs to serve a round of version 3.
pub struct Opened {
    /// Its place in the round.
    pub joined: Joined,
    /// The round's roll.
    pub roll: Arc<Roll>,
    /// Goes off if the roll's file fails while the round runs.
    pub alarm: Alarm,
    /// Keep this for as long as the round runs.
    pub lock: Lock,
}

impl Folder {
    /// Names a round's folder, without touching it.
    pub fn round(&self, id: RoundId) -> RoundFolder {
        RoundFolder(self.item(Kind::Round, id.0))
    }

    /// Every round that the node knows of, by id.
    pub fn rounds(&self) -> Result<Vec<RoundFolder>, FolderError> {
        Ok(self.ids_of(Kind::Round)?.into_iter().map(|id| self.round(RoundId(id))).collect())
    }

    /// The rounds whose secrets are overdue, as far as their folders show.
    pub(crate) fn overdue_secrets(&self, now_ms: u64) -> Result<Vec<RoundId>, FolderError> {
        let is_overdue =
            |round: &&RoundFolder| round.has_secret() && round.is_idle_secret_overdue(now_ms);
        Ok(self.rounds()?.iter().filter(is_overdue).map(RoundFolder::id).collect())
    }
}

impl RoundFolder {
    /// The round's id.
    pub fn id(&self) -> RoundId {
        RoundId(self.digest())
    }

    /// `manifest.json`.
    pub fn manifest_file(&self) -> PathBuf {
        self.document_file()
    }

    /// The indexes and the ciphertexts of the inputs, which each run builds anew from the board.
    pub fn inputs_dir(&self) -> PathBuf {
        self.data_dir().join("inputs")
    }

    /// Whether this node has seen the board approve it.
    pub fn has_begun(&self) -> bool {
        self.has(BEGUN)
    }

    /// Whether the round secret is here.
    pub fn has_secret(&self) -> bool {
        self.secret_file().exists()
    }

    /// The checked manifest.
    pub fn manifest(&self) -> Result<Round, FolderError> {
        let path = self.manifest_file();
        let round = Round::parse(&fs::read(&path).at(&path)?).ok();
        round.filter(|round| round.id() == self.id()).ok_or(FolderError::Corrupt(path))
    }

    /// Reads the keys and the round, whether or not the node is running.
    pub fn read(&self) -> Result<Joined, FolderError> {
        let (key_seed, round) = (self.node.key_seed()?, Arc::new(self.manifest()?));
        let key = SigningKey::from_seed(&key_seed).public();
        let listed = round.nodes().zip(round.manifest().nodes()).find(|(_, node)| node.key == key);
        let (me, node) = listed.ok_or(FolderError::NotListed)?;
        // A crash during retirement may have left the secret, or zeros in its place.
        let may_use_secret = self.try_has(APPROVED)? && !self.is_retired();
        let seed = if may_use_secret { read_seed(&self.secret_file())? } else { None };
        let round_secret = seed.map(|seed| RoundSecret::from_bytes(*seed));
        if round_secret.as_ref().is_some_and(|secret| node.box_key != Some(secret.box_key())) {
            return Err(FolderError::Damaged(self.secret_file()));
        }
        let settings = self.node.settings_among(round.manifest().nodes())?;
        Ok(Joined { round, me, key_seed, round_secret, settings })
    }

    /// The round, this node's number in it, and its signing key. A statement needs no more, so damage to the round
    /// secret or the settings does not keep an operator from making one.
    pub fn signer(&self) -> Result<(Arc<Round>, NodeId, SigningKey), FolderError> {
        let (key, round) = (SigningKey::from_seed(&*self.node.key_seed()?), self.manifest()?);
        let listed =
            round.nodes().zip(round.manifest().nodes()).find(|(_, node)| node.key == key.public());
        let (me, _) = listed.ok_or(FolderError::NotListed)?;
        Ok((Arc::new(round), me, key))
    }

    /// Takes an approved round for one reader alone, and checks its roll.
    pub fn open(&self) -> Result<Opened, FolderError> {
        let lock = Lock::try_on(self.path())?;
        if !matches!(self.state(), RoundState::Approved | RoundState::Retired) {
            return Err(FolderError::NotApproved(self.digest()));
        }
        let (joined, alarm) = (self.read()?, Alarm::default());
        let roll = Roll::new(&joined.round, DiskRoll::open_own(&self.roll_file(), alarm.clone())?)
            .or_else(|_| set_roll_aside(&self.roll_file()))?;
        Ok(Opened { joined, roll: Arc::new(roll), alarm, lock })
    }

    /// Moves an unused key here, as the round's secret, so that there is never a second copy to erase. It never replaces a secret.
    pub(super) fn take_secret(&self, unused: &Path) -> Result<(), FolderError> {
        if self.is_retired() || self.secret_file().try_exists().at(unused)? {
            return destroy_seed(unused).map(drop);
        }
        create_private_dir(&self.secrets_dir())?;
        move_durably(unused, &self.secret_file()).at(unused)
    }

    /// Keeps the operator's consent to an extension, so that a node which is down finds it when it starts.
    pub fn keep_consent(&self, consent: &Signed<Consent>) -> Result<(), FolderError> {
        write_json(&self.path().join(format!("{CONSENT}{}.json", consent.body.cutoff_ms)), consent)
    }

    /// Every such consent that is whole. None can be taken back, so a later one does not replace an earlier.
    pub fn kept_consents(&self) -> Result<Vec<Signed<Consent>>, FolderError> {
        let mut consents = Vec::new();
        for path in list(self.path())? {
            if path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(CONSENT))
                && let Some(bytes) = read_if_there(&path)?
            {
                consents.extend(serde_json::from_slice::<Signed<Consent>>(&bytes).ok());
            }
        }
        Ok(consents)
    }

    /// Whether this node knows that the board has retired the key. An operator may retire a round sooner.
    pub fn is_key_retired(&self) -> bool {
        self.has(KEY_RETIRED)
    }

    /// Whether this node knows that the round was withdrawn, from its own board or from its peers.
    pub fn is_withdrawn(&self) -> bool {
        self.has(WITHDRAWN)
    }

    /// Whether the round secret is still here a day after the round should have ended. `ended_cutoff_ms` is the cutoff
    /// of a round that has.
    pub fn is_secret_overdue(
        &self,
        times: Times,
        ended_cutoff_ms: Option<u64>,
        now_ms: u64,
    ) -> bool {
        let end_ms = ended_cutoff_ms.unwrap_or(times.latest_cutoff_ms).max(times.reveal_ms);
        now_ms > end_ms + OVERDUE_AFTER_MS && self.has_secret()
    }

    /// As [`is_secret_overdue`](Self::is_secret_overdue), for a round that does not run here, and may lack its manifest.
    fn is_idle_secret_overdue(&self, now_ms: u64) -> bool {
        match self.manifest() {
            Ok(round) => {
                // No board runs a round of version 3 any more, so nothing can move its cutoff.
                let times = round.manifest().times;
                let cutoff_ms = round.manifest().register.is_none().then_some(times.cutoff_ms);
                self.is_secret_overdue(times, cutoff_ms, now_ms)
            }
            Err(_) => self
                .proposal()
                .is_some_and(|it| now_ms > it.terms.until_ms.saturating_add(OVERDUE_AFTER_MS)),
        }
    }

    /// Undoes the removal of a round that was never approved in this folder. Any other retirement stays.
    pub(super) fn reinstate(&self) -> Result<(), FolderError> {
        if self.was_approved()? && (self.try_has(REMOVED)? || self.try_has(RETIRED)?) {
            return Err(FolderError::RetiredBackup);
        }
        self.unmark(&[WITHDRAWN, KEY_RETIRED, RETIRED, REMOVED])
    }

    /// The manifest, unless it is missing or damaged.
    pub(super) fn manifest_if_sound(&self) -> Result<Option<Round>, FolderError> {
        let bytes = read_if_there(&self.manifest_file())?;
        Ok(bytes.and_then(|it| Round::parse(&it).ok()).filter(|round| round.id() == self.id()))
    }
}

/// Takes a roll that is not the one which its file names out of the way, so that peers supply another.
pub(super) fn set_roll_aside(path: &Path) -> Result<Roll, FolderError> {
    move_durably(path, &path.with_extension("damaged")).at(path)?;
    Err(StoreError::Damaged { file: path.display().to_string() }.into())
}
