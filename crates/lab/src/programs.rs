//! The other programs that the lab runs. They are in the same folder as `parmix-lab`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

/// `parmix` itself, which honest nodes and auditors run.
pub fn parmix() -> Result<PathBuf> {
    find("parmix")
}

/// `parmix-liar`, which dishonest servers run.
pub fn liar() -> Result<PathBuf> {
    find("parmix-liar")
}

/// `parmix-lab`, which also plays browsers and floods.
pub fn lab() -> Result<PathBuf> {
    find("parmix-lab")
}

fn find(name: &str) -> Result<PathBuf> {
    let own = std::env::current_exe().context("cannot find this program's own file")?;
    let program = own.with_file_name(name);
    ensure!(program.exists(), "{} is missing; build the whole workspace", program.display());
    Ok(program)
}
