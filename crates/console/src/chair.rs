//! The chair's routes.

use std::sync::Arc;

use axum::{Json, extract::Path, response::Response};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    access::{Chair, Gate},
    download,
    jobs::JobStatus,
    meeting::{Call, Close, Sitting},
    problem::{Answer, Problem, blocking},
};

pub fn routes() -> OpenApiRouter<Arc<Gate>> {
    OpenApiRouter::new()
        .routes(routes!(sitting))
        .routes(routes!(call))
        .routes(routes!(close))
        .routes(routes!(report, count))
}

#[utoipa::path(get, path = "/api/votes/{vote}/meeting", tag = "chair", responses((status = OK, body = Sitting)))]
async fn sitting(chair: Chair, Path(vote): Path<String>) -> Answer<Sitting> {
    blocking(move || chair.meeting(&vote)?.sitting()).await
}

#[utoipa::path(post, path = "/api/votes/{vote}/meeting/call", tag = "chair", responses((status = OK)))]
async fn call(chair: Chair, Path(vote): Path<String>, Json(call): Json<Call>) -> Answer<()> {
    blocking(move || chair.meeting(&vote)?.call(&call)).await
}

#[utoipa::path(post, path = "/api/votes/{vote}/meeting/close", tag = "chair", responses((status = OK)))]
async fn close(chair: Chair, Path(vote): Path<String>, Json(close): Json<Close>) -> Answer<()> {
    blocking(move || Ok(chair.meeting(&vote)?.close(&close)?)).await
}

/// Verifies a vote again, after that has failed.
#[utoipa::path(post, path = "/api/votes/{vote}/meeting/reports/{number}", tag = "chair",
    responses((status = OK, body = JobStatus)))]
async fn count(chair: Chair, Path((vote, number)): Path<(String, u32)>) -> Answer<JobStatus> {
    blocking(move || chair.meeting(&vote)?.count(number)).await
}

#[utoipa::path(get, path = "/api/votes/{vote}/meeting/reports/{number}", tag = "chair", responses((status = OK)))]
async fn report(
    chair: Chair,
    Path((vote, number)): Path<(String, u32)>,
) -> Result<Response, Problem> {
    download::send(&chair.meeting(&vote)?.report(number).ok_or(Problem::missing("report"))?).await
}
