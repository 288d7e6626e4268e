//! `moderation.json`: which comments this node's page and search show. The record is not affected.

use std::{
    collections::BTreeSet, fs, io, os::unix::fs::MetadataExt, path::PathBuf, time::SystemTime,
};

use parmix_crypto::Digest;
use parmix_record::export;
use serde::{Deserialize, Serialize};

use super::{
    error::{At, FolderError},
    files::{read_if_there, write_json},
    round::RoundFolder,
};

/// The operator's choice. By default no comment is shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Moderation {
    // Lets the public read and search the comments on this node's page, without fetching the record. Off, since
    // the operator answers for what they say. Turn it on, with `parmix comments --show`, once someone has read
    // them. See journal/hiding-comments.md.
    /// Whether comments are shown at all.
    pub show: bool,
    /// The [`Moderation::fingerprint`] of each comment that is not shown even then.
    pub hidden: BTreeSet<Digest>,
}

/// Tells one version of the file from another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ModerationStamp(Option<(u64, u64, Option<SystemTime>)>);

impl Moderation {
    /// Names a comment without repeating it. Its exact text and its form in a CSV export get the
    /// same name, so an operator can copy lines from that.
    pub fn fingerprint(comment: &str) -> Digest {
        Digest::of(export::comment_csv(comment).as_bytes())
    }

    /// Whether the comment is on the list to hide.
    pub fn hides(&self, comment: &str) -> bool {
        !self.hidden.is_empty() && self.hidden.contains(&Self::fingerprint(comment))
    }
}

impl RoundFolder {
    /// The operator's present choice.
    pub fn moderation(&self) -> Result<Moderation, FolderError> {
        let path = self.moderation_file();
        let Some(bytes) = read_if_there(&path)? else { return Ok(Moderation::default()) };
        serde_json::from_slice(&bytes).map_err(io::Error::from).at(&path)
    }

    /// Changes whenever the operator's choice is written, and is far cheaper to read.
    pub(crate) fn moderation_stamp(&self) -> ModerationStamp {
        let file = fs::metadata(self.moderation_file()).ok();
        ModerationStamp(file.map(|file| (file.ino(), file.len(), file.modified().ok())))
    }

    /// A running node follows it from its next request.
    pub fn set_moderation(&self, moderation: &Moderation) -> Result<(), FolderError> {
        self.node.check_owner()?;
        write_json(&self.moderation_file(), moderation)
    }

    fn moderation_file(&self) -> PathBuf {
        self.path().join("moderation.json")
    }
}
