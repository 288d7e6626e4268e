//! The work of whoever issues credentials: the organiser, and perhaps a second body.
//!
//! [`parmix_desk`] decides what to do for each member, from the board alone. These modules read the folder, talk to the
//! servers, and write the letters.

pub mod add;
pub(crate) mod address;
mod amendment;
pub mod amendments;
pub mod attendance;
mod census;
pub mod change;
pub mod codes;
pub mod credentials;
pub mod desk;
mod desk_list;
mod filing;
pub mod forget;
mod late_members;
pub(crate) mod later_namesakes;
pub mod letters;
pub mod list;
mod long_file;
pub mod look_up;
pub mod map;
pub mod members;
pub mod merge;
mod newcomers;
pub mod old_secret;
mod order;
pub(crate) mod out;
pub mod paper;
mod people_file;
pub mod post;
mod repeats;
pub mod roll;
mod spelling;
mod spool;
mod strays;
pub mod unfinished;
pub mod values;
pub mod which;
