//! The help desk's routes. Members' names and ids are in bodies and never in addresses, so that no proxy logs them.

use std::sync::Arc;

use axum::{Json, extract::Path};
use parmix_crypto::Digest;
use parmix_office::help_desk::{Change, Found, Outcome, Ticket};
use serde::Deserialize;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    access::{Clerk, Gate},
    desk::DeskTop,
    problem::{Answer, blocking},
};

pub fn routes() -> OpenApiRouter<Arc<Gate>> {
    OpenApiRouter::new()
        .routes(routes!(desk))
        .routes(routes!(search))
        .routes(routes!(look_up))
        .routes(routes!(resend))
        .routes(routes!(request))
        .routes(routes!(confirm, decline))
}

#[derive(Deserialize, ToSchema)]
struct Search {
    words: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Member {
    id: String,
}

#[utoipa::path(get, path = "/api/votes/{vote}/desk", tag = "clerk", responses((status = OK, body = DeskTop)))]
async fn desk(clerk: Clerk, Path(vote): Path<String>) -> Answer<DeskTop> {
    blocking(move || Ok(clerk.desk(&vote)?.top()?)).await
}

#[utoipa::path(post, path = "/api/votes/{vote}/desk/search", tag = "clerk", responses((status = OK, body = Vec<Found>)))]
async fn search(
    clerk: Clerk,
    Path(vote): Path<String>,
    Json(search): Json<Search>,
) -> Answer<Vec<Found>> {
    blocking(move || Ok(clerk.desk(&vote)?.search(&search.words)?)).await
}

#[utoipa::path(post, path = "/api/votes/{vote}/desk/look-up", tag = "clerk", responses((status = OK, body = Outcome)))]
async fn look_up(
    clerk: Clerk,
    Path(vote): Path<String>,
    Json(member): Json<Member>,
) -> Answer<Outcome> {
    blocking(move || Ok(clerk.desk(&vote)?.look_up(&member.id)?)).await
}

#[utoipa::path(post, path = "/api/votes/{vote}/desk/resend", tag = "clerk", responses((status = OK, body = Outcome)))]
async fn resend(
    clerk: Clerk,
    Path(vote): Path<String>,
    Json(member): Json<Member>,
) -> Answer<Outcome> {
    blocking(move || Ok(clerk.desk(&vote)?.resend(&member.id)?)).await
}

#[utoipa::path(post, path = "/api/votes/{vote}/desk/requests", tag = "clerk", responses((status = OK, body = Ticket)))]
async fn request(
    clerk: Clerk,
    Path(vote): Path<String>,
    Json(change): Json<Change>,
) -> Answer<Ticket> {
    blocking(move || Ok(clerk.desk(&vote)?.request(change)?)).await
}

#[utoipa::path(post, path = "/api/votes/{vote}/desk/requests/{ticket}", tag = "clerk", responses((status = OK, body = Outcome)))]
async fn confirm(clerk: Clerk, Path((vote, ticket)): Path<(String, Digest)>) -> Answer<Outcome> {
    blocking(move || clerk.confirm(&vote, ticket)).await
}

#[utoipa::path(delete, path = "/api/votes/{vote}/desk/requests/{ticket}", tag = "clerk", responses((status = OK)))]
async fn decline(clerk: Clerk, Path((vote, ticket)): Path<(String, Digest)>) -> Answer<()> {
    blocking(move || Ok(clerk.desk(&vote)?.decline(ticket)?)).await
}
