//! The work of whoever issues credentials: the organiser, and perhaps a second body.
//!
//! [`parmix_desk`] decides what to do for each member, from the board alone. These modules read the folder, talk to the
//! servers, and write the letters.

pub mod add;
mod address;
pub mod change;
pub mod credentials;
pub mod desk;
pub mod forget;
pub mod letters;
pub mod list;
pub mod look_up;
pub mod map;
pub mod merge;
pub mod old_secret;
mod out;
pub mod paper;
pub mod roll;
mod strays;
