//! The work of whoever issues credentials: the organiser, and perhaps a second body.
//!
//! [`parmix_desk`] decides what to do for each member, from the board. These modules keep the desk's [`store`], talk to the
//! servers, and write the letters.

pub mod add;
pub(crate) mod address;
mod admission;
mod alike;
pub mod amend;
pub mod attendance;
mod census;
pub mod change;
pub mod codes;
mod comparison;
pub mod copies;
pub mod credentials;
pub mod desk;
mod desk_list;
pub mod entitlement;
pub mod forget;
pub mod import;
pub mod ledger;
pub mod letters;
pub mod list;
mod long_file;
pub mod look_up;
pub(crate) mod lookalikes;
pub mod map;
pub mod members;
pub mod merge;
mod note;
pub mod old_secret;
mod order;
pub(crate) mod out;
pub mod paper;
mod people_file;
pub mod post;
pub mod printing;
pub mod record;
mod repeats;
pub(crate) mod right_id;
pub mod roll;
mod spelling;
mod spool;
mod stamp;
pub mod store;
mod strays;
pub mod values;
pub mod which;
