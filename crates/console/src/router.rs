//! All routes, the page, and the description of the interface.

use std::sync::Arc;

use axum::{
    Router,
    extract::DefaultBodyLimit,
    http::header,
    middleware::from_fn_with_state,
    response::{Html, IntoResponse},
    routing::get,
};
use parmix_office::{mail::Summary, organiser::check::Checked};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;

use crate::{
    access::{self, Gate},
    address::{Address, guard},
    announcement::Announcement,
    chair, clerk,
    officer::{self, Task},
    problem::Problem,
};

const PAGE: &str = include_str!("../../../web/dist/console.html");
/// Of any request but an upload.
const MAX_BODY_BYTES: usize = 1 << 20;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "parmix console",
        description = "What the console's own page asks of it. Each route's tag names who may use it, and an officer \
                       may use all. Any refusal is a Problem. This may change in any release: scripts should use the \
                       commands.",
    ),
    components(schemas(Problem, Task, Checked, Summary, Announcement))
)]
struct Frame;

fn routes() -> OpenApiRouter<Arc<Gate>> {
    OpenApiRouter::with_openapi(Frame::openapi())
        .merge(access::routes())
        .merge(officer::routes())
        .merge(clerk::routes())
        .merge(chair::routes())
}

pub fn router(gate: Gate, address: Address) -> Router {
    Router::from(routes())
        .route("/", get(page))
        .fallback(async || Problem::missing("page"))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(from_fn_with_state(address, guard))
        .with_state(gate.into())
}

async fn page() -> impl IntoResponse {
    // The rest of the policy is in the page. Only a header can forbid frames.
    ([(header::CONTENT_SECURITY_POLICY, "frame-ancestors 'none'")], Html(PAGE))
}

/// The interface, as an OpenAPI document.
pub fn description() -> String {
    routes().into_openapi().to_pretty_json().expect("the document has only string keys") + "\n"
}
