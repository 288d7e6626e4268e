//! A node's memory budget, and how it is shared out.

use std::{fs, path::Path};

const MIB: u64 = 1 << 20;
/// What is assumed where the system does not say.
const REFERENCE_BYTES: u64 = 1024 * MIB;

/// The memory that a node may use in all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    bytes: u64,
}

impl Budget {
    /// The operator's setting if there is one, and otherwise what the machine and the cgroup allow.
    pub fn new(setting_mib: Option<u64>) -> Self {
        let found = || available(Path::new("/")).unwrap_or(REFERENCE_BYTES);
        Self { bytes: setting_mib.map_or_else(found, |mib| mib.saturating_mul(MIB)) }
    }

    /// All of it.
    pub fn bytes(self) -> u64 {
        self.bytes
    }

    /// For the pages of one round's indexes.
    pub(crate) fn index_cache(self) -> usize {
        (self.bytes / 16) as usize
    }
}

/// The least of the machine's memory, and the limits of this process's cgroup and of those above it.
fn available(root: &Path) -> Option<u64> {
    let meminfo = fs::read_to_string(root.join("proc/meminfo")).ok()?;
    let total = meminfo.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    let total_kib: u64 = total.trim().trim_end_matches("kB").trim().parse().ok()?;
    // The kernel and the machine's other programs need some too.
    let mut least = total_kib * 1024 / 4 * 3;
    for line in fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default().lines() {
        let (mount, group, limits) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("sys/fs/cgroup", group, &["memory.max", "memory.high"][..]),
            [_, "memory", group] => ("sys/fs/cgroup/memory", group, &["memory.limit_in_bytes"][..]),
            _ => continue,
        };
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            for limit in limits {
                // A group without a limit says "max".
                let text = fs::read_to_string(root.join(mount).join(group).join(limit));
                least = least.min(text.unwrap_or_default().trim().parse().unwrap_or(u64::MAX));
            }
        }
    }
    Some(least)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn available_with(files: &[(&str, &str)]) -> u64 {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in [("proc/meminfo", "MemTotal:  8388608 kB\n")].iter().chain(files) {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        available(root.path()).unwrap() / MIB
    }

    #[test]
    fn the_budget_is_the_tightest_limit_on_the_way_up() {
        assert_eq!(available_with(&[]), 6144);
        let nested = [
            ("proc/self/cgroup", "0::/system.slice/parmix.service\n"),
            ("sys/fs/cgroup/system.slice/parmix.service/memory.max", "max\n"),
            ("sys/fs/cgroup/system.slice/memory.max", "1073741824\n"),
        ];
        assert_eq!(available_with(&nested), 1024);
        // In a container, the group's own folder is mounted as the root.
        let container = [
            ("proc/self/cgroup", "5:cpu:/docker/1\n4:memory:/docker/1\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "536870912\n"),
        ];
        assert_eq!(available_with(&container), 512);
    }
}
