//! Finds a blob of the record by its hash. A round of many tracks has thousands, and an auditor asks for each.

use std::{collections::HashMap, sync::Arc};

use parmix_crypto::Digest;
use parmix_protocol::{Attempt, Held, Progress, Task};

#[derive(Default)]
pub(super) struct BlobIndex {
    indexed: Option<Arc<Progress>>,
    /// A task whose accepted offer has had a blob with this hash. A remix may have replaced it.
    tasks: HashMap<Digest, Task>,
}

impl BlobIndex {
    /// The blob of an accepted offer that has this hash. Where a remix has been, it may miss one.
    pub(super) fn find(&mut self, progress: &Arc<Progress>, digest: Digest) -> Option<Held> {
        let (mix, before) = (progress.recorded_mix()?, self.indexed.replace(progress.clone()));
        let changed = mix.changed_since(before.as_ref().and_then(|before| before.mix()));
        for offered in changed.flat_map(Attempt::accepted_offers) {
            self.tasks
                .extend(offered.offer().blobs.iter().map(|blob| (blob.digest, offered.id().task)));
        }
        let offered = mix.accepted_offer(*self.tasks.get(&digest)?)?;
        offered.held_at(offered.offer().blobs.iter().position(|blob| blob.digest == digest)?)
    }
}
