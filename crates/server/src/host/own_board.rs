//! Serving the rounds of version 3. Each had a board to itself, so no register runs them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parmix_board::Stored;
use tokio::{
    task::{JoinSet, block_in_place},
    time::sleep,
};

use super::{
    Resources,
    finished::{Finished, Source},
};
use crate::{Error, folder::Settings};

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Serves each such round from when it has its files, which peers may supply while the node runs.
pub(super) async fn serve_all(resources: Arc<Resources>, settings: Settings) -> Result<(), Error> {
    let (mut served, mut tasks) = (BTreeSet::new(), JoinSet::new());
    loop {
        for folder in block_in_place(|| resources.folder.rounds()).unwrap_or_default() {
            let is_due = || {
                Stored::exists(&folder.data_dir()) && folder.may_be_old() && !folder.lacks_files()
            };
            if !served.contains(&folder.id()) && block_in_place(is_due) {
                served.insert(folder.id());
                let board = resources.site.exchange.old_board(folder.id());
                let source = Source::OwnBoard { board, settings: Box::new(settings.clone()) };
                tasks.spawn(Finished { resources: resources.clone(), folder, source }.serve(None));
            }
        }
        tokio::select! {
            Some(ended) = tasks.join_next() => ended??,
            () = sleep(LOOK_EVERY) => {}
        }
    }
}
