//! The organiser's steps. Each can be taken again at any time.
//!
//! | file | written by | what |
//! |---|---|---|
//! | `round.toml`, `letter.html` | `new`, and then the organiser | |
//! | `roll.bin`, `roll.json`, `issuer.secret`, `letters.secret` | `propose` | see [`crate::issuer::roll`] |
//! | `register.json`, and `manifest.json` or `series.json` | `propose`, once the organiser has said yes | what was proposed last |
//! | `chair/` | `propose`, for a series | see [`chair_folder`] |
//! | `proposed/` | `propose` | copies of what the federation's folder notes of it |
//! | `successor.json`, `successors/` | a later vote's `propose`, when it founds a register | see [`line`](mod@line) |
//! | `pages/`, `letters/` | `invite` | |
//! | `record/`, `result/` | `finish` | |
//!
//! A later vote on the same register has a folder of its own, with no roll, secrets, pages or letters.

pub mod chair_folder;
pub mod check;
mod crowds;
mod draft;
pub mod explain;
pub mod federation;
pub mod finish;
pub mod in_force;
pub mod invite;
pub mod line;
pub mod new;
mod office;
mod other_votes;
pub mod pages;
pub mod propose;
mod rerun;
pub mod roll_in_force;
mod rule_book;
pub mod totals;
pub mod votes;
pub mod watch;
pub mod withdraw;
mod wording;
