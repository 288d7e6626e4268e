//! The rounds that a register's status lists.

use parmix_api::register::RegisterStatus;
use parmix_crypto::RoundId;
use parmix_protocol::register::Standing;

/// A round that the board has approved, and that no correction has replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedRound {
    /// Its id.
    pub id: RoundId,
    /// The last part of its address, `/rounds/{name}`.
    pub name: String,
    /// Its title, or nothing if the servers no longer have its manifest.
    pub title: String,
    /// Whether it corrects another round.
    pub is_correction: bool,
    /// Whether it has had its opening.
    pub has_opened: bool,
}

pub(crate) fn listed_in(status: RegisterStatus) -> Vec<ListedRound> {
    let mut listed = Vec::new();
    for item in status.rounds {
        if !matches!(item.standing, Standing::Proposed | Standing::Void | Standing::Withdrawn) {
            listed.push(ListedRound {
                id: RoundId(item.id),
                name: item.name.unwrap_or_default(),
                title: item.title.unwrap_or_default(),
                is_correction: item.follows.is_some(),
                has_opened: item.has_opened,
            });
        }
    }
    listed
}
