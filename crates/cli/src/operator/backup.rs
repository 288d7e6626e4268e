//! `parmix backup` and `parmix restore`, and how a person is given a backup's key and asked for it.

use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use parmix_server::folder::{Backup, BackupKey, Folder, FolderError, RoundState, WrittenBackup};
use serde_json::{Value, json};
use zeroize::Zeroizing;

use super::place::NodeRound;
use crate::{files, output::Output};

#[derive(clap::Args)]
#[command(mut_arg("round", |arg| arg.help(
    "Back up this round, named by its id or the beginning of it. Without one, only the node's identity"
)))]
pub struct Args {
    #[command(flatten)]
    place: NodeRound,
    /// Make no backup, but ask for this one's key, and test that the two would restore the node. It changes nothing
    #[arg(long, value_name = "FILE", conflicts_with = "round")]
    check: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct Restore {
    /// The folder to make, or one that is restored already and lacks this backup's round
    dir: PathBuf,
    /// A copy of a file from the node's backups/ folder. Its key is asked for
    file: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn backup(args: &Args) -> Result<ExitCode> {
    let folder = args.place.node.folder();
    if let Some(file) = &args.check {
        let (backup, key) = read_with_key(file)?;
        folder.check_backup(&backup, &key)?;
        let words = format!("This file and this key would restore \"{}\".", backup.label);
        return args.output.done(json!({"checked": backup.label}), words);
    }
    let round = args.place.is_named().then(|| args.place.find(&[RoundState::Approved]));
    let round = round.transpose()?;
    let (json, words) = describe(&folder.back_up(round.map(|it| it.id()))?);
    let words = format!(
        "{words}\nAn earlier paper with that heading still opens earlier copies. Destroy it now."
    );
    args.output.done(json, words)
}

pub fn restore(args: &Restore) -> Result<ExitCode> {
    let (backup, key) = read_with_key(&args.file)?;
    let folder = Folder::new(&args.dir);
    let had_bad_settings = folder.settings_file().exists() && folder.settings().is_err();
    folder.restore_identity(&backup, &key)?;
    if had_bad_settings {
        eprintln!(
            "\nnode.toml could not be used, and is now the backup's. Yours is kept as node.damaged."
        );
    }
    if backup.label.round.is_some() {
        // The identity came first, so that there is a node.toml in which to name a time source.
        super::clock::require_authenticated(&folder)
            .context("the round is NOT restored yet. Mend the time, and run this again")?;
        folder.restore(&backup, &key)?;
    }
    let federation = match folder.membership() {
        Ok(it) => format!(
            "It is in federation {:.12}. If that is not the present one, run `parmix join`.\n",
            it.federation.id()
        ),
        Err(_) => "This backup holds no federation, so run `parmix join` first.\n".into(),
    };
    let words = format!(
        "Restored \"{}\". Make sure that the old node can never run again.\n{federation}\
         Next: restore the backup of any other round that has not ended, and start the node. It catches up \
         before it votes.",
        backup.label
    );
    args.output.done(json!({"restored": backup.label}), words)
}

/// What to do with a new backup, as JSON and in words. This is the only time that its key is shown.
pub fn describe(WrittenBackup { file, label, key }: &WrittenBackup) -> (Value, String) {
    let until = match label.round {
        Some(_) => {
            "Destroy the paper when the round has ended. That makes every copy of the file useless."
        }
        None => "Keep the paper until the node joins another federation.",
    };
    let words = format!(
        "Write these two lines on a paper of their own, and lock it away. The key is stored nowhere.\n\n    \
         {label}\n    {key}\n\n\
         It opens this encrypted backup. Copy the file off this machine, and keep it apart from the paper:\n\n    \
         {}\n\n{until}",
        file.display()
    );
    (json!({"file": file, "label": label, "key": key.to_string()}), words)
}

/// The key comes from standard input, so that it reaches neither the shell's history nor other users.
fn read_with_key(file: &Path) -> Result<(Backup, BackupKey)> {
    let backup = Backup::parse(&files::read(file)?);
    let backup = backup.with_context(|| format!("cannot use {}", file.display()))?;
    loop {
        eprint!("Type the key from the paper \"{}\": ", backup.label);
        let mut typed = Zeroizing::new(String::with_capacity(256));
        ensure!(io::stdin().read_line(&mut typed)? > 0, "no key was given");
        match typed.parse() {
            Err(error @ FolderError::MistypedBackupKey) if io::stdin().is_terminal() => {
                eprintln!("{error}")
            }
            key => return Ok((backup, key?)),
        }
    }
}
