//! Puts a register's routes together, and lists them on the public port.

use std::sync::Arc;

use axum::{Router, routing::get};
use parmix_budget::memory::Budget;
use parmix_port::net::Handler;
use tokio::task::JoinSet;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Quota, changes, for_the_public, opening, pages,
    register::{self, RegisterApi},
    site::{Listed, ServedRegister, Site},
};
use crate::{Error, node::RegisterNode};

/// Serves a register until the result is dropped.
pub(crate) fn serve_register(
    node: &Arc<RegisterNode>,
    site: &Arc<Site>,
    budget: Budget,
    tasks: &mut JoinSet<Result<(), Error>>,
) -> Listed {
    let changing = Quota::new(changes::MOST_AT_ONCE, changes::MAX_PER_ADDRESS);
    let api = Arc::new(RegisterApi::new(node.clone(), site.limits.clone(), budget, changing));
    tasks.spawn(opening::follow(api.clone(), site.clone()));
    tasks.spawn(super::approvals::keep_logging(node.clone()));
    let router = Router::from(routes()).route("/", get(pages::public)).with_state(api.clone());
    let public = Handler { router: for_the_public(router), shortcut: Some(api) };
    site.list_register(ServedRegister { node: node.clone(), public })
}

pub(super) fn routes() -> OpenApiRouter<Arc<RegisterApi>> {
    OpenApiRouter::new()
        .routes(routes!(register::register_file))
        .routes(routes!(register::register_status))
        .routes(routes!(opening::opening))
        .routes(routes!(register::file))
        .routes(routes!(register::act))
        .routes(routes!(changes::register_change, changes::register_changes))
        .routes(routes!(changes::look_up))
        .routes(routes!(changes::serials))
        .routes(routes!(changes::tokens))
}
