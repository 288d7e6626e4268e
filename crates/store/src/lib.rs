//! The inputs and the roll of a round, in files that are checked as they are read.
//!
//! Every file is cut into pages, and each page's checksum is kept *in memory*. So a page that is torn, flipped,
//! lost or out of date fails its check, which a checksum beside the page could not promise. An [`Inventory`]
//! takes the inputs' checksums from one run to the next.
//! A roll's file is hashed in full when it is opened, and a node's own only the first time.
//!
//! After one failure, all that share an [`Alarm`] fail for good. The remedy is to start again.
//!
//! A [`HintFile`] alone needs no check.

mod alarm;
mod hints;
mod index;
mod inputs;
mod page_cache;
mod pages;
mod recheck;
mod roll;
mod sorted;

pub use alarm::Alarm;
pub use hints::HintFile;
pub use inputs::{DiskInputs, Inventory};
pub use page_cache::{sync_file_system, uncache};
pub use recheck::Recheck;
pub use roll::DiskRoll;
