//! Writing down the proof that a register has handed its roll over. The successor's nodes start from it.

use std::sync::Arc;

use parmix_core::job::JobError;
use parmix_protocol::{Receipt, register::Succession};
use tokio::task::block_in_place;

use crate::{Error, node::RegisterNode};

pub(super) async fn prove(node: Arc<RegisterNode>) -> Result<(), Error> {
    let (state, successor) = loop {
        let state = node.core.state();
        match state.successor() {
            Some(successor) => break (state, successor),
            None => node.section_after(state.height()).await,
        }
    };
    let mut receipts = Vec::new();
    for place in state.places_of_handover() {
        let (section, finality) =
            node.chain.finalized(place.height).await.ok_or(Error::MissingSection)?;
        receipts.extend(Receipt::new(&section, &section.tree(), place.index, finality));
    }
    let predecessor = node.register.file().to_bytes();
    let succession = Succession { predecessor, receipts, handover: state.handover() };
    let bytes = borsh::to_vec(&succession).map_err(JobError::Disk)?;
    Ok(block_in_place(|| node.host_folder.keep_succession(successor, &bytes))?)
}
