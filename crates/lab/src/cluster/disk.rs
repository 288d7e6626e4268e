//! What becomes of a killed node's folder.

use std::{fs, io, path::Path};

use parmix_crypto::Digest;
use parmix_server::folder::Folder;

use crate::workload::Disk;

const SECRETS: &str = "secrets";
const JOURNAL: &str = "journal";
const DATA: &str = "data";

/// Copies to `saved` the part of each round's folder that `disk` brings back. The node must be paused or
/// dead.
pub fn save(node: &Path, disk: Disk, saved: &Path) -> io::Result<()> {
    each_folder(node, saved, |round, saved| match disk {
        Disk::Kept | Disk::Empty => Ok(()),
        Disk::Old => copy(&round.join(DATA), saved),
        Disk::Restored => copy(&round.join(SECRETS), saved),
    })
}

/// Leaves each round of a dead node as `disk` says. Its public files stay: anyone can supply them again.
pub fn damage(node: &Path, disk: Disk, saved: &Path) -> io::Result<()> {
    each_folder(node, saved, |round, saved| {
        let bring_back = |part: &str| {
            // If no snapshot has been taken yet, the node keeps what it has.
            if !saved.exists() {
                return Ok(());
            }
            remove(&round.join(part))?;
            fs::rename(saved, round.join(part))
        };
        match disk {
            Disk::Kept => Ok(()),
            Disk::Empty => remove(&round.join(DATA)),
            Disk::Old => bring_back(DATA),
            Disk::Restored => {
                remove(&round.join(DATA))?;
                remove(&round.join(JOURNAL))?;
                bring_back(SECRETS)
            }
        }
    })
}

/// Calls `visit` with the folder of each register and each round, and the place for its snapshot.
fn each_folder(
    node: &Path,
    saved: &Path,
    visit: impl Fn(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    let folder = Folder::new(node);
    for register in folder.registers().map_err(io::Error::other)? {
        visit(register.path(), &saved.join(register.id().0.to_string()))?;
    }
    let rounds = folder.rounds().map_err(io::Error::other)?;
    rounds.iter().try_for_each(|round| visit(round.path(), &saved.join(round.id().to_string())))
}

/// Removes a folder, if it is there.
pub fn remove(dir: &Path) -> io::Result<()> {
    if dir.exists() { fs::remove_dir_all(dir) } else { Ok(()) }
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    if !from.exists() {
        return Ok(());
    }
    fs::set_permissions(to, from.metadata()?.permissions())?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (name, from) = (entry.file_name(), entry.path());
        if entry.file_type()?.is_dir() {
            copy(&from, &to.join(name))?;
        } else if name.to_str().is_some_and(|name| name.parse::<Digest>().is_ok()) {
            // A file named by its hash never changes, and copying gigabytes would stall the node.
            fs::hard_link(&from, to.join(name))?;
        } else {
            fs::copy(&from, to.join(name))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is in each part after a snapshot at "then", more writes "now", and a kill.
    fn after(disk: Disk) -> [Option<String>; 3] {
        let dir = tempfile::tempdir().unwrap();
        let (node, saved) = (dir.path().join("node"), dir.path().join("saved"));
        let round = Folder::new(&node).round(parmix_crypto::RoundId(Digest::default()));
        let files = [SECRETS, JOURNAL, DATA].map(|part| round.path().join(part).join("deep/file"));
        let write = |text| {
            for file in &files {
                fs::create_dir_all(file.parent().unwrap()).unwrap();
                fs::write(file, text).unwrap();
            }
        };
        write("then");
        save(&node, disk, &saved).unwrap();
        write("now");
        damage(&node, disk, &saved).unwrap();
        files.map(|file| fs::read_to_string(file).ok())
    }

    #[test]
    fn each_kind_of_disk_loses_what_it_should() {
        let (then, now) = (|| Some("then".to_owned()), || Some("now".to_owned()));
        assert_eq!(after(Disk::Kept), [now(), now(), now()]);
        assert_eq!(after(Disk::Empty), [now(), now(), None]);
        assert_eq!(after(Disk::Old), [now(), now(), then()]);
        assert_eq!(after(Disk::Restored), [then(), None, None]);
    }
}
