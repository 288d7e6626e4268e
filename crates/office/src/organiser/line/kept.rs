//! What the folder with the roll keeps of its line.

use std::{fs, sync::Arc};

use anyhow::{Context, Result};
use parmix_protocol::register::{ChangeList, Lineage, Register};
use parmix_system::durable::create_dir_durably;

use super::changes::list_of;
use crate::{
    Folder,
    blocking::block_on,
    board::{Board, Said},
    files::{self, SUCCESSOR},
};

const SUCCESSORS: &str = "successors";
const LINEAGE: &str = "lineage.json";

pub(super) struct Kept {
    home: Folder,
    successors: Folder,
}

impl Kept {
    pub fn new(home: &Folder) -> Self {
        Self { home: home.clone(), successors: home.within(SUCCESSORS) }
    }

    pub fn home(&self) -> &Folder {
        &self.home
    }

    /// The line, as far as this folder knows it.
    pub fn lineage(&self) -> Result<Lineage> {
        let (first, latest) = (self.home.register()?, self.home.latest_register()?);
        let mut lineage = Lineage::new(&first);
        for register in self.founded_by_version_4(&first, &latest)? {
            lineage.insert(&register)?;
        }
        // This keeps its number from being given out again, though the rest is lost.
        if latest.number() > 0 {
            lineage.insert(&latest)?;
        }
        if self.successors.has(LINEAGE)? {
            lineage.merge_json(&self.successors.read(LINEAGE)?).with_context(|| {
                let path = self.successors.path(LINEAGE);
                format!("{} is damaged; delete it, since the nodes have it too", path.display())
            })?;
        }
        Ok(lineage)
    }

    /// A successor of version 4 carries no proof, so the boards must say which of those that were proposed got the roll.
    fn founded_by_version_4(
        &self,
        first: &Register,
        latest: &Register,
    ) -> Result<Vec<Arc<Register>>> {
        let mut proposed = vec![Arc::new(first.clone()), Arc::new(latest.clone())];
        for entry in fs::read_dir(self.successors.dir()).into_iter().flatten() {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "json") {
                proposed.extend(Register::parse(&files::read(&path)?).map(Arc::new));
            }
        }
        proposed.retain(|register| register.number() == 0 && register.line() == first.line());
        proposed.sort_by_key(|register| register.id());
        proposed.dedup_by_key(|register| register.id());

        let mut founded = Vec::new();
        for successor in proposed.iter().filter(|register| register.parent().is_some()) {
            let id = successor.id();
            let heir = match proposed.iter().find(|parent| Some(parent.id()) == successor.parent())
            {
                Some(parent) => {
                    block_on(async { Ok(Board::of(parent)?.ask(|status| status.successor).await) })?
                }
                None => Said::Unknown,
            };
            let is_founded = match heir.agreed() {
                Some(heir) => heir == Some(id),
                // A board that has handed over may be gone, so its silence leaves the desk's register in force.
                None if id == latest.id() => true,
                None => block_on(async { Ok(Board::of(successor)?.ask(|_| ()).await) })?
                    .agreed()
                    .is_some(),
            };
            if is_founded || proposed.iter().any(|later| later.parent() == Some(id)) {
                founded.push(successor.clone());
            }
        }
        Ok(founded)
    }

    pub fn keep(&self, lineage: &Lineage) -> Result<()> {
        if lineage.registers().all(|register| register.number() == 0) {
            return Ok(());
        }
        self.write(LINEAGE, &lineage.to_bytes())
    }

    pub fn keep_changes(&self, register: &Register, changes: &[u8]) -> Result<()> {
        self.write(&format!("{}.changes", register.id()), changes)
    }

    /// The list that a register starts with. Its nodes supply one that this folder has lost.
    pub fn changes(&self, register: &Register) -> Result<Vec<u8>> {
        let Some(named) = register.change_list() else { return Ok(Vec::new()) };
        let own = self.successors.read(format!("{}.changes", register.id())).ok();
        if let Some(changes) = own.filter(|changes| ChangeList::of(changes) == named) {
            return Ok(changes);
        }
        let changes = list_of(register).with_context(|| {
            format!(
                "neither this folder nor the nodes have the changes that register {:.12} starts with. Run this again when \
                 they are up, or give --new-register",
                register.id()
            )
        })?;
        self.keep_changes(register, &changes).map(|()| changes)
    }

    /// Has the desk write to this register from now on.
    pub fn move_desk(&self, register: &Register) -> Result<()> {
        if register.parent().is_none() {
            return files::remove(&self.home.path(SUCCESSOR));
        }
        let bytes = register.file().to_bytes();
        self.write(&format!("{}.json", register.id()), &bytes)?;
        files::replace(&self.home.path(SUCCESSOR), &bytes)
    }

    /// The same, unless it is waiting for a later one.
    pub fn advance_desk(&self, register: &Register) -> Result<()> {
        if rank(register) > rank(&self.home.latest_register()?) {
            self.move_desk(register)?;
        }
        Ok(())
    }

    fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let dir = self.successors.dir();
        create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
        files::replace(&self.successors.path(name), bytes)
    }
}

/// Orders the registers of a line. A successor of version 4 has no number, and its `begin_by_ms` is the time of its proposal.
pub(super) fn rank(register: &Register) -> (u16, Option<u64>) {
    (register.number(), register.parent().map(|_| register.file().begin_by_ms))
}
