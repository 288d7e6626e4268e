//! The officer's routes.

mod as_proposed;
mod federation;
mod files;
mod mail;
mod tasks;
mod votes;

use std::sync::Arc;

use utoipa_axum::{router::OpenApiRouter, routes};

pub use self::tasks::Task;
use crate::access::Gate;

pub fn routes() -> OpenApiRouter<Arc<Gate>> {
    OpenApiRouter::new()
        .routes(routes!(federation::bodies, federation::set_up))
        .routes(routes!(federation::federation_file))
        .routes(routes!(votes::create))
        .routes(routes!(votes::vote_folder))
        .routes(routes!(votes::edit))
        .routes(routes!(votes::outline))
        .routes(routes!(votes::ballot))
        .routes(routes!(votes::approvals))
        .routes(routes!(votes::turnout))
        .routes(routes!(files::download, files::upload))
        .routes(routes!(files::download_from_folder))
        .routes(routes!(files::remove_totals))
        .routes(routes!(mail::mail_setup, mail::save_mail_setup, mail::remove_mail_setup))
        .routes(routes!(tasks::start, tasks::status))
        .routes(routes!(tasks::reply))
        .routes(routes!(tasks::stop))
}
