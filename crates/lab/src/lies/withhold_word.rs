//! Gives no word, and passes on nobody else's.

use parmix_protocol::chain::NodeId;

use super::Lie;

pub struct WithholdWord;

impl Lie for WithholdWord {
    fn hides_words(&self, _: NodeId) -> bool {
        true
    }
}
