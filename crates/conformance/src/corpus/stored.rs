//! Records of versions 3 and 4, which nothing can make any more, and a round on a register of version 4.

use std::{fs, path::Path};

use parmix_protocol::register::{Register, RegisterFile};
use parmix_record::folder::{BLOBS, REGISTER};

use super::Case;
use crate::{Files, Home, Parties, Plan, Play};

const VERSION_4: [&str; 3] = [
    "called-closed-and-extended",
    "correction-with-inherited-marks",
    "early-work-through-an-extension",
];
/// The records that `Play` made while it had their prover.
const PLAYED: &str = "old-versions";

pub(super) fn honest() -> Vec<Case> {
    let stored =
        VERSION_4.map(|name| Case::valid(&format!("version-4-{name}"), read("version-4", name)));
    let upgraded = Case::valid("on-a-register-of-version-4", on_a_register(4));
    let lone = "one-batch-in-version-3";
    stored.into_iter().chain([upgraded, Case::valid(lone, read(PLAYED, lone))]).collect()
}

pub(super) fn forged() -> Vec<Case> {
    let refused = |check, name, says| Case::refused(check, name, says, read(PLAYED, name));
    let entry = |name, says| refused("entry", name, says);
    vec![
        refused("manifest", "older-than-its-register", "does not fit"),
        entry("archived-by-a-witness-in-version-4", "signature"),
        entry("remix-after-five-servers-in-version-4", "is retired").by(1),
        entry("archived-in-version-3", "version 3").by(3),
        entry("seat-in-version-4", "a handover needs").by(5),
        entry("pledge-in-version-4", "2T + 2").by(5),
        entry("speed-in-version-3", "version 3").by(3),
        entry("one-phase-in-version-3", "not due").by(3),
        entry("mark-with-a-stub-in-version-3", "refused"),
        entry("reissue-after-a-mark-in-version-3", "on paper"),
        entry("stamped-change-in-version-3", "refused"),
    ]
}

fn read(set: &str, name: &str) -> Files {
    let record = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors").join(set).join(name);
    let mut files = Files(Default::default());
    for folder in [record.clone(), record.join(BLOBS)] {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_file() {
                let name = path.strip_prefix(&record).unwrap().to_str().unwrap();
                files = files.with(name, fs::read(&path).unwrap());
            }
        }
    }
    files
}

fn on_a_register(register_version: u32) -> Files {
    let plan = Plan { home: Home::Register, ..Plan::SMALL };
    let usual = Parties::new(plan).register.unwrap();
    let file = RegisterFile { version: register_version, ..usual.file().clone() };
    let register = Register::new(file).unwrap();
    let parties = Parties::edited(plan, |manifest| manifest.register = Some(register.id()));
    Play::of(parties).finish().files().with(REGISTER, register.file().to_bytes())
}
