//! Gives clients its own encryption key, with a forged certificate, and posts that key to the board
//! too.

use parmix_core::job::Job;
use parmix_crypto::hazmat::LocalKeys;
use parmix_protocol::{
    Progress, Receipt, Statement,
    chain::{Block, Certificate, Finality},
};

use super::{Liar, Lie, Said};

pub struct FalseKey;

impl Lie for FalseKey {
    fn does(&self, liar: &Liar, job: &Job, _: &Progress) -> Said {
        Ok((*job == Job::AnnounceKey).then(|| own_key(liar).into_iter().collect()))
    }

    fn key(&self, liar: &Liar) -> Option<Receipt> {
        let (committee, entry) = (liar.round().committee(), liar.sign(own_key(liar)?).to_entry());
        let block = Block::new(1, committee.genesis(), 0, vec![entry]);
        let signers: Vec<_> =
            committee.nodes().map(|node| (node, &liar.key)).take(committee.quorum()).collect();
        let certificate = Certificate::sign(committee, block.header(), &signers);
        let finality = Finality { anchor: None, descendants: Vec::new(), certificate };
        Receipt::new(&block, &block.tree(), 0, finality)
    }
}

fn own_key(liar: &Liar) -> Option<Statement> {
    let own = LocalKeys::new(liar.round().id(), 1, 0, liar.round().width()).ok()?;
    Some(Statement::Key(own.keys.public_key().to_bytes()))
}
