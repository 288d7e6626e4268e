//! Whether the machine takes its time from a source that the network cannot forge.

use std::{fs, path::Path};

/// The NTP daemons that can use NTS, and the files and folders that name their sources.
const DAEMONS: [(&str, &[&str]); 3] = [
    (
        "usr/sbin/chronyd",
        &["etc/chrony.conf", "etc/chrony/chrony.conf", "etc/chrony/conf.d", "etc/chrony/sources.d"],
    ),
    ("usr/sbin/ntpd", &["etc/ntp.conf", "etc/ntpsec/ntp.conf", "etc/ntpsec/ntp.d"]),
    ("usr/bin/ntp-daemon", &["etc/ntpd-rs/ntp.toml"]),
];

/// Whether an installed NTP daemon is set to take the time only with NTS, a key, or a clock of the machine's own.
///
/// This goes by the daemons' files, since only root may ask them.
pub fn is_time_authenticated() -> bool {
    is_authenticated_under(Path::new("/"))
}

fn is_authenticated_under(root: &Path) -> bool {
    let mut sources = Vec::new();
    for (_, places) in DAEMONS.iter().filter(|(program, _)| root.join(program).exists()) {
        for place in places.iter().map(|place| root.join(place)) {
            let files =
                fs::read_dir(&place).into_iter().flatten().flatten().map(|entry| entry.path());
            for file in files.chain([place.clone()]) {
                sources.extend(
                    fs::read_to_string(file).unwrap_or_default().lines().filter_map(is_safe_source),
                );
            }
        }
    }
    !sources.is_empty() && !sources.contains(&false)
}

/// `None` if the line names no source.
fn is_safe_source(line: &str) -> Option<bool> {
    let setting = line.split('#').next()?;
    let words =
        Vec::from_iter(setting.split([' ', '\t', '=', '"']).filter(|word| !word.is_empty()));
    match words.as_slice() {
        ["server" | "pool" | "peer", _, options @ ..] => {
            Some(options.contains(&"nts") || options.contains(&"key"))
        }
        ["refclock", ..] | ["mode", "nts" | "nts-pool"] => Some(true),
        ["mode", "server" | "pool"] => Some(false),
        _ => None,
    }
}

#[test]
fn the_time_is_authenticated_only_if_every_source_of_an_installed_daemon_is() {
    let root = tempfile::tempdir().unwrap();
    let after_writing = |path: &str, text: &str| {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
        is_authenticated_under(root.path())
    };
    assert!(!after_writing(
        "etc/chrony/chrony.conf",
        "server a.example iburst nts\n# pool b.example"
    ));
    assert!(after_writing("usr/sbin/chronyd", ""));
    assert!(!after_writing("etc/chrony/sources.d/more.sources", "pool b.example # nts"));
    assert!(after_writing("etc/chrony/sources.d/more.sources", ""));
    assert!(!after_writing("etc/chrony/chrony.conf", "makestep 1 3"));
}
