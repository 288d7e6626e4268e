//! Signing in and out, joining, and the officers' list of people.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Path, State},
    http::{HeaderName, header, request::Parts},
};
use parmix_port::net::Origin;
use parmix_system::unix_ms;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Gate, Officer, SignedIn,
    people::{Account, Colleague, Invited, Person},
    sessions::Secrets,
};
use crate::{
    problem::{Answer, Problem, blocking},
    workspace::Listed,
};

pub fn routes() -> OpenApiRouter<Arc<Gate>> {
    OpenApiRouter::new()
        .routes(routes!(who_am_i, sign_in, sign_out))
        .routes(routes!(invitation))
        .routes(routes!(join))
        .routes(routes!(people, add_person))
        .routes(routes!(remove_person))
        .routes(routes!(votes))
}

#[derive(Deserialize, ToSchema)]
struct SignIn {
    name: String,
    password: String,
}

#[derive(Deserialize, ToSchema)]
struct Join {
    token: String,
    name: String,
    password: String,
}

#[derive(Deserialize, ToSchema)]
struct LinkToken {
    token: String,
}

/// A new session.
#[derive(Serialize, ToSchema)]
struct Welcome {
    person: Person,
    /// Every request needs this in the header `Parmix-Key`, beside the cookie. A GET may give it as `?key=`.
    key: String,
}

type WithCookie<T> = ([(HeaderName, String); 1], Json<T>);

#[utoipa::path(get, path = "/api/session", tag = "anybody", responses((status = OK, body = Person)))]
async fn who_am_i(sender: SignedIn) -> Json<Person> {
    Json(sender.person)
}

#[utoipa::path(post, path = "/api/session", tag = "public", responses((status = OK, body = Welcome)))]
async fn sign_in(
    State(gate): State<Arc<Gate>>,
    Extension(origin): Extension<Origin>,
    Json(given): Json<SignIn>,
) -> Result<WithCookie<Welcome>, Problem> {
    let account = gate.people.account(&given.name);
    welcome(&gate, gate.passwords.check(origin, &given.name, given.password, account).await?)
}

#[utoipa::path(delete, path = "/api/session", tag = "public", responses((status = OK)))]
async fn sign_out(State(gate): State<Arc<Gate>>, request: Parts) -> WithCookie<()> {
    if let Some(secrets) = gate.secrets(&request) {
        gate.sessions.end(&secrets);
    }
    let mut cookie = gate.cookie(String::new());
    cookie.make_removal();
    ([(header::SET_COOKIE, cookie.to_string())], Json(()))
}

/// Says what a link offers, and does not use it up.
#[utoipa::path(post, path = "/api/invitation", tag = "public", responses((status = OK, body = Invited)))]
async fn invitation(State(gate): State<Arc<Gate>>, Json(link): Json<LinkToken>) -> Answer<Invited> {
    gate.people.invited(&link.token, unix_ms()).map(Json)
}

#[utoipa::path(post, path = "/api/join", tag = "public", responses((status = OK, body = Welcome)))]
async fn join(
    State(gate): State<Arc<Gate>>,
    Json(given): Json<Join>,
) -> Result<WithCookie<Welcome>, Problem> {
    // Only the holder of a link can make the console hash.
    gate.people.invited(&given.token, unix_ms())?;
    let hash = gate.passwords.hash(given.password).await?;
    welcome(&gate, gate.people.join(&given.token, &given.name, hash, unix_ms())?)
}

fn welcome(gate: &Gate, account: Account) -> Result<WithCookie<Welcome>, Problem> {
    let person = account.person.clone();
    let Secrets { cookie, key } = gate.sessions.begin(account, unix_ms())?;
    Ok(([(header::SET_COOKIE, gate.cookie(cookie).to_string())], Json(Welcome { person, key })))
}

#[utoipa::path(get, path = "/api/people", tag = "officer", responses((status = OK, body = Vec<Colleague>)))]
async fn people(officer: Officer) -> Json<Vec<Colleague>> {
    Json(officer.gate.people.list(unix_ms()))
}

/// Answers with the link by which that person joins.
#[utoipa::path(post, path = "/api/people", tag = "officer",
    responses((status = OK, body = String, content_type = "application/json")))]
async fn add_person(officer: Officer, Json(new): Json<Person>) -> Answer<String> {
    let Officer { person, gate } = officer;
    let invited = Invited { name: Some(new.name), role: new.role };
    blocking(move || Ok(gate.link(&gate.people.invite(invited, Some(&person.name), unix_ms())?)))
        .await
}

#[utoipa::path(delete, path = "/api/people/{name}", tag = "officer", responses((status = OK)))]
async fn remove_person(officer: Officer, Path(name): Path<String>) -> Answer<()> {
    blocking(move || officer.gate.people.remove(&name)).await
}

#[utoipa::path(get, path = "/api/votes", tag = "anybody", responses((status = OK, body = Vec<Listed>)))]
async fn votes(sender: SignedIn) -> Answer<Vec<Listed>> {
    blocking(move || Ok(sender.votes()?)).await
}
