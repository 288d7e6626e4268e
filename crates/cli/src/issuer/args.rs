//! The arguments that the issuer's commands share.

use std::{path::PathBuf, time::Duration};

use parmix_crypto::RoundId;
use parmix_office::issuer::{
    desk::{Effect, Named, Visit},
    which::Which,
};

use crate::output::Output;

#[derive(clap::Args)]
#[group(id = "desk")]
pub struct Args {
    /// The members' ids, as in the list of members
    #[arg(required_unless_present = "list", conflicts_with = "list", value_name = "ID")]
    ids: Vec<String>,
    /// A CSV file of members, for many at once
    #[arg(long, value_name = "FILE")]
    list: Option<PathBuf>,
    /// How many members the list has, by its source. A list that voids codes needs this, unless it has a column such as
    /// name that matches what is on file
    #[arg(long, value_name = "NUMBER", requires = "list")]
    expect: Option<usize>,
    /// The id of a round on this register, for look-ups, paper and the dates in letters [default: the one that the
    /// board shows to be meant]
    #[arg(long, value_name = "ID")]
    round: Option<RoundId>,
    /// The same, by its manifest
    #[arg(long, value_name = "FILE", conflicts_with = "round")]
    manifest: Option<PathBuf>,
    /// How long to keep trying for each member
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    patience: u16,
    #[command(flatten)]
    pub output: Output,
}

/// The arguments of a command that changes the register.
#[derive(clap::Args)]
pub struct ChangeArgs {
    #[command(flatten)]
    pub members: Args,
    /// Any name that is new for these members, such as a ticket's number, to do again what was done for them before.
    /// With the same name, or none, a command is carried out once, however often it is run. Only a reissue with no name
    /// is new each time
    #[arg(long, value_name = "NAME", default_value = "", hide_default_value = true)]
    pub request: String,
}

impl Args {
    pub fn visit(&self, effect: Effect) -> Visit {
        let in_file = |path| Named::InFile { path, expected: self.expect, effect };
        Visit {
            members: self.list.clone().map_or_else(|| Named::Ids(self.ids.clone()), in_file),
            round: match (self.round, &self.manifest) {
                (Some(id), _) => Which::Id(id),
                (_, Some(path)) => Which::Manifest(path.clone()),
                _ => Which::Meant,
            },
            patience: Duration::from_secs(self.patience.into()),
        }
    }
}
