//! Records that release 0.5.0 wrote, and rounds whose register is of another version than they are.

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

pub(super) fn honest() -> Vec<Case> {
    let stored = VERSION_4.map(|name| Case::valid(&format!("version-4-{name}"), read(name)));
    let upgraded = Case::valid("on-a-register-of-version-4", on_a_register(5, 4));
    stored.into_iter().chain([upgraded]).collect()
}

pub(super) fn forged() -> Vec<Case> {
    let older = on_a_register(4, 5);
    vec![Case::refused("manifest", "older-than-its-register", "does not fit", older)]
}

fn read(name: &str) -> Files {
    let record = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/version-4").join(name);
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

fn on_a_register(round_version: u32, register_version: u32) -> Files {
    let plan = Plan { home: Home::Register, version: round_version, ..Plan::SMALL };
    let usual = Parties::new(plan).register.unwrap();
    let file = RegisterFile { version: register_version, ..usual.file().clone() };
    let register = Register::new(file).unwrap();
    let parties = Parties::edited(plan, |manifest| manifest.register = Some(register.id()));
    Play::of(parties).finish().files().with(REGISTER, register.file().to_bytes())
}
