//! Builds the static pages that members use, and checks where they are to be hosted.
//!
//! Whoever hosts a page can change it, and so read all that is typed into it. The ballot page sees
//! credentials and answers, the checker sees tested ballots, and the audit page judges the nodes, so no node may
//! serve any of them.
//! `parmix-server` must not depend on this crate.

mod basis;
mod hosts;
mod page;
mod translation;

pub use basis::Basis;
pub use hosts::{BadHost, Hosts};
pub use page::{Extras, Page, sha256};
pub use translation::{
    BadTranslation, Translations, Words, english, inherited_translation, lacking, take_translation,
    untranslated,
};
