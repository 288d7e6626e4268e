//! Downloading files whose names are known.

use std::collections::VecDeque;

use bytes::Bytes;
use parmix_protocol::{Blob, ResultName, Round, manifest::MAX_MANIFEST_BYTES};
use parmix_record::{
    Paper,
    folder::{RESULT, ROLL, blob_name, roll_of},
    index::{Tree, tree_name},
};

use crate::{
    Kind, NodeError, Piece, Want,
    plan::{Ask, Need, PIECES_AHEAD, Plan, Taken},
};

/// The key of a file's first request: for its tree, or for all of it if it has none.
const FIRST: u64 = u64::MAX;
const USUAL_SMALL_BYTES: u64 = 4 << 10;

/// The roll, a blob or a result.
pub struct File {
    name: Blob,
    on_node: String,
    on_mirror: String,
    /// The length of its tree, unless it travels whole.
    tree_len: Option<u64>,
    held: Tree,
    tree: Tree,
    missing: VecDeque<u64>,
    ready: VecDeque<Piece>,
}

impl File {
    /// A round's roll.
    pub fn roll(round: &Round) -> Self {
        Self::new(roll_of(round), "/v1/roll".into(), ROLL)
    }

    /// A blob.
    pub fn blob(blob: Blob) -> Self {
        Self::new(blob, format!("/v1/blobs/{}", blob.digest), &blob_name(blob.digest))
    }

    /// A result. It travels whole, since a node makes its text as it sends it.
    pub fn result(name: ResultName) -> Self {
        let on_node = if name.answers { "/v1/answers" } else { "/v1/result" };
        Self { tree_len: None, ..Self::new(name.file(), on_node.into(), RESULT) }
    }

    /// Leaves out the pieces that are right in a copy with this tree.
    #[must_use]
    pub fn resuming(self, held: Tree) -> Self {
        Self { held, ..self }
    }

    fn new(name: Blob, on_node: String, in_record: &str) -> Self {
        let (held, tree, ready) = Default::default();
        let on_mirror = format!("/{in_record}");
        Self {
            name,
            on_node,
            on_mirror,
            tree_len: Tree::len_for(name),
            held,
            tree,
            missing: [FIRST].into(),
            ready,
        }
    }

    fn len_of(&self, key: u64) -> u64 {
        if key == FIRST {
            return self.tree_len.unwrap_or(self.name.len);
        }
        let place = Tree::place(self.name, key);
        place.end - place.start
    }

    fn check(&self, key: u64, bytes: Bytes) -> Option<Piece> {
        if key != FIRST {
            let offset = Tree::place(self.name, key).start;
            self.tree.proves(self.name, key, &bytes).then_some(Piece::Bytes(offset, bytes))
        } else if self.tree_len.is_some() {
            Tree::parse(self.name, &bytes).map(Piece::Tree)
        } else {
            (Blob::of(&bytes) == self.name).then_some(Piece::Bytes(0, bytes))
        }
    }
}

impl Plan for File {
    fn needs(&self) -> Vec<Need> {
        let keys = self.missing.iter().take(PIECES_AHEAD.saturating_sub(self.ready.len()));
        keys.map(|&key| Need { key, len: self.len_of(key), ..Need::default() }).collect()
    }

    fn ask(&self, key: u64, kind: Kind, _: bool) -> Ask {
        let (file, tree) = match kind {
            Kind::Node => (self.on_node.clone(), format!("{}/tree", self.on_node)),
            Kind::Mirror => (self.on_mirror.clone(), format!("/{}", tree_name(self.name.digest))),
        };
        match (key, self.tree_len) {
            (FIRST, Some(len)) => Ask::whole(tree, len),
            (FIRST, None) => Ask::whole(file, self.name.len),
            (piece, _) => Ask::range(file, Tree::place(self.name, piece)),
        }
    }

    fn take(&mut self, key: u64, ask: &Ask, bytes: Bytes, _: u64) -> Result<Taken, NodeError> {
        let wrong = || NodeError::lie(format_args!("{} does not match its hash", ask.get.path));
        let piece = self.check(key, bytes).ok_or_else(wrong)?;
        self.missing.retain(|&other| other != key);
        if let Piece::Tree(tree) = &piece {
            (self.missing, self.tree) = (tree.missing_from(&self.held).into(), tree.clone());
        }
        self.ready.push_back(piece);
        Ok(Taken::New(self.len_of(key)))
    }

    fn next(&mut self) -> Option<Piece> {
        self.ready.pop_front()
    }
}

impl From<File> for Want {
    fn from(file: File) -> Self {
        Self(Box::new(file))
    }
}

/// A file that a manifest names by its id, and not by its length.
pub struct Small {
    paper: Paper,
    has_come: bool,
    ready: Option<Bytes>,
}

impl Small {
    /// The register's file, or the series'.
    pub fn paper(paper: Paper) -> Self {
        Self { paper, has_come: false, ready: None }
    }
}

impl Plan for Small {
    fn needs(&self) -> Vec<Need> {
        let need = Need { len: USUAL_SMALL_BYTES, ..Need::default() };
        if self.has_come { Vec::new() } else { vec![need] }
    }

    fn ask(&self, _: u64, kind: Kind, _: bool) -> Ask {
        let path = match kind {
            Kind::Node => self.paper.path().to_owned(),
            Kind::Mirror => format!("/{}", self.paper.file_name()),
        };
        Ask::whole(path, MAX_MANIFEST_BYTES as u64)
    }

    fn take(&mut self, _: u64, _: &Ask, bytes: Bytes, _: u64) -> Result<Taken, NodeError> {
        self.paper.check(&bytes).map_err(NodeError::lie)?;
        self.has_come = true;
        Ok(Taken::New(self.ready.insert(bytes).len() as u64))
    }

    fn next(&mut self) -> Option<Piece> {
        self.ready.take().map(|bytes| Piece::Bytes(0, bytes))
    }
}

impl From<Small> for Want {
    fn from(file: Small) -> Self {
        Self(Box::new(file))
    }
}
