//! What a node keeps of a register, a round or a series. The board decides a round's life, and the folder only follows it.
//!
//! A deletion is decided for one item, on facts that are read under the folder's lock: see `folder/following.rs`.

/// What the folder's marks ask for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Asked {
    #[default]
    Nothing,
    Retire,
    Remove,
}

/// How a round stands on the board that its manifest names, as far as this node knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OnBoard {
    /// No board has a say. This is a register, a series or a round of version 3, or its register is removed or has forked.
    NoSay,
    /// The board may yet approve it, or may have done so without this node.
    Waiting,
    Running,
    /// The board still runs it, and the operator has shown its whole record. Too few may keep that to retire the key.
    Recorded,
    /// Its standing is final.
    Ended {
        has_run_here: bool,
    },
}

/// What a node keeps, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Keep {
    /// The proposal, so that a replay changes nothing.
    Proposal,
    /// The manifest too. A server needs it to ask for an abort or an extension, and a register to list its rounds.
    Manifest,
    /// What the board needs to follow the round's chain. The node holds no blob, and serves nothing.
    Chain,
    AllButSecrets,
    All,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Life {
    pub asked: Asked,
    pub on_board: OnBoard,
}

impl Life {
    pub(crate) fn keep(self) -> Keep {
        match (self.asked, self.on_board) {
            (Asked::Nothing, _) => Keep::All,
            // A node votes on whole blocks, so it cannot leave out one of its board's rounds.
            (Asked::Retire, _) | (Asked::Remove, OnBoard::Running) => Keep::AllButSecrets,
            (Asked::Remove, OnBoard::Recorded) => Keep::Chain,
            (Asked::Remove, OnBoard::Waiting | OnBoard::Ended { has_run_here: true }) => {
                Keep::Manifest
            }
            (Asked::Remove, OnBoard::NoSay | OnBoard::Ended { has_run_here: false }) => {
                Keep::Proposal
            }
        }
    }

    /// Whether the operator's yes to it is a yes to its register. A board that has run holds the roll for later votes.
    pub(crate) fn covers_register(self) -> bool {
        self.asked == Asked::Nothing || (self.asked == Asked::Retire && self.has_reached_board())
    }

    /// Whether a board is known to have approved or ended it, so that calling it off stops no board.
    pub(crate) fn has_reached_board(self) -> bool {
        !matches!(self.on_board, OnBoard::NoSay | OnBoard::Waiting)
    }
}
