//! Records that every verifier must accept, and records that it must refuse for the stated reason.

mod archived;
mod changed;
mod declared;
mod divided;
mod early;
mod forged;
mod honest;
mod meetings;
mod pledges;
mod registered;
mod remixed;
mod rulebook;
mod seats;
mod short;
mod speeds;
mod stored;
mod tampered;

use std::{fs, io, path::Path};

use parmix_crypto::{MemberId, ServerId};
use parmix_record::Signer;
use serde::Serialize;

use crate::{Files, Play};

/// One record, and the verdict on it.
#[derive(Serialize)]
pub struct Case {
    /// What is special about it, and the name of its folder.
    pub name: String,
    /// The check that fails, by its name in the specification, or `None` if the record is valid. The check `version`
    /// leaves the record unverified, and any other finds it wrong.
    pub check: Option<&'static str>,
    /// Whom a verifier must name first, if anyone.
    pub signer: Option<Signer>,
    /// Words that `parmix verify` must use. Other verifiers have their own.
    #[serde(skip)]
    pub says: &'static str,
    /// The record.
    #[serde(skip)]
    pub files: Files,
}

impl Case {
    fn valid(name: &str, files: Files) -> Self {
        Self { name: format!("valid-{name}"), check: None, signer: None, says: "", files }
    }

    fn refused(check: &'static str, name: &str, says: &'static str, files: Files) -> Self {
        Self { name: format!("{check}-{name}"), check: Some(check), signer: None, says, files }
    }

    fn by(self, server: u16) -> Self {
        Self { signer: Some(Signer::Server(ServerId(server))), ..self }
    }

    fn by_member(self, member: u32) -> Self {
        Self { signer: Some(Signer::Member(MemberId(member))), ..self }
    }
}

type Script<'a> = &'a dyn Fn(&mut Play) -> &mut Play;

/// Makes cases that go on from `start` by a script, and then honestly to the end.
fn after(check: &'static str, start: &Play) -> impl Fn(&str, &'static str, Script) -> Case + use<> {
    let start = start.clone();
    move |name, says, script| {
        Case::refused(check, name, says, script(&mut start.clone()).finish().files())
    }
}

pub use forged::cases as forged;
pub use honest::cases as honest;
pub use tampered::cases as tampered;

/// Writes every record into a folder of its own under `dir`, and the verdicts into `expected.json`.
pub fn write(dir: &Path) -> io::Result<()> {
    let cases: Vec<_> = [honest, tampered, forged].into_iter().flat_map(|cases| cases()).collect();
    cases.iter().try_for_each(|case| case.files.write(&dir.join(&case.name)))?;
    fs::write(dir.join("expected.json"), serde_json::to_vec_pretty(&cases)?)
}
