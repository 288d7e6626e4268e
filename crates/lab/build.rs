//! Compiles the library with which a rehearsal slows a node's disk.

use std::{env, error::Error, path::Path, process::Command};

const SOURCE: &str = "preload/slow_disk.rs";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={SOURCE}");
    let mut rustc = Command::new(env::var("RUSTC")?);
    rustc.args(["--edition=2024", "--crate-type=cdylib", "-O", "-Cstrip=symbols", SOURCE]);
    rustc.args(["--target", &env::var("TARGET")?]);
    rustc.args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    rustc.arg("-o").arg(Path::new(&env::var("OUT_DIR")?).join("slow_disk.so"));
    if rustc.status()?.success() { Ok(()) } else { Err(format!("cannot compile {SOURCE}").into()) }
}
