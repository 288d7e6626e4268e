//! The interface of a register's folder, as the host calls it.
#![allow(missing_docs, clippy::todo, reason = "the folder replaces this file")]
use super::*;
#[derive(Clone)]
pub struct RegisterFolder;
pub struct OpenedRegister {
    pub register: std::sync::Arc<parmix_protocol::register::Register>,
    pub me: NodeId,
    pub key_seed: Seed,
    pub settings: Settings,
    pub roll: std::sync::Arc<parmix_protocol::Roll>,
    pub alarm: parmix_store::Alarm,
    pub lock: Lock,
}
impl Folder {
    pub fn registers(&self) -> Result<Vec<RegisterFolder>, FolderError> {
        Ok(Vec::new())
    }
}
impl RoundFolder {
    pub fn register(&self) -> Option<RegisterFolder> {
        todo!()
    }
    pub fn has_begun(&self) -> bool {
        todo!()
    }
}
impl RegisterFolder {
    pub fn id(&self) -> parmix_protocol::register::RegisterId {
        todo!()
    }
    pub fn state(&self) -> RoundState {
        todo!()
    }
    pub fn is_approved(&self) -> bool {
        todo!()
    }
    pub fn path(&self) -> &Path {
        todo!()
    }
    pub fn journal_dir(&self) -> PathBuf {
        todo!()
    }
    pub fn data_dir(&self) -> PathBuf {
        todo!()
    }
    pub fn note_lost_journal(&self) -> Result<bool, FolderError> {
        todo!()
    }
    pub fn open(&self) -> Result<OpenedRegister, FolderError> {
        todo!()
    }
    pub fn acts_to_post(&self) -> Result<Vec<bytes::Bytes>, FolderError> {
        todo!()
    }
    pub fn begin_round(&self, _: &parmix_protocol::Round) -> Result<RoundFolder, FolderError> {
        todo!()
    }
    pub fn prekeys(&self) -> Result<Vec<parmix_crypto::BoxKey>, FolderError> {
        todo!()
    }
    pub fn destroy_prekeys(&self) -> Result<(), FolderError> {
        todo!()
    }
}
