//! A round's result for people: what is declared, the words for it, and the scrutineer's report.

pub mod accounts;
pub mod added;
pub mod declare;
pub mod follow;
pub mod majorities;
pub mod report;
pub mod shortfall;
mod ties;
pub mod words;
