//! The bodies whose nodes count the votes.

use axum::{Json, response::Response};
use parmix_office::organiser::federation;
use parmix_protocol::federation::Federation;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    access::Officer,
    download,
    problem::{Answer, Problem, blocking},
};

const FILE: &str = "federation.json";

#[derive(Serialize, ToSchema)]
pub struct Bodies {
    id: String,
    tolerate: u16,
    nodes: Vec<Body>,
}

#[derive(Serialize, ToSchema)]
struct Body {
    name: String,
    url: String,
    is_witness: bool,
}

#[derive(Deserialize, ToSchema)]
pub struct NewFederation {
    name: String,
    tolerate: u16,
    /// Each body's `public.json`.
    public_files: Vec<TextFile>,
}

#[derive(Deserialize, ToSchema)]
struct TextFile {
    name: String,
    text: String,
}

#[utoipa::path(get, path = "/api/federation", tag = "officer", responses((status = OK, body = Option<Bodies>)))]
pub async fn bodies(officer: Officer) -> Answer<Option<Bodies>> {
    let folder = officer.workspace().federation();
    blocking(move || {
        if !folder.has(FILE)? {
            return Ok(None);
        }
        let federation = Federation::parse(&folder.read(FILE)?)?;
        let id = federation.id().to_string();
        let nodes = federation.nodes.into_iter().map(|it| Body {
            name: it.name,
            url: it.url,
            is_witness: it.witness,
        });
        Ok(Some(Bodies { id, tolerate: federation.tolerate, nodes: nodes.collect() }))
    })
    .await
}

#[utoipa::path(post, path = "/api/federation", tag = "officer", responses((status = OK)))]
pub async fn set_up(officer: Officer, Json(new): Json<NewFederation>) -> Answer<()> {
    let folder = officer.workspace().federation();
    blocking(move || {
        let bodies = new.public_files.iter().map(|it| federation::parse_public(&it.name, &it.text));
        federation::create(
            folder.dir(),
            new.name,
            new.tolerate,
            bodies.collect::<Result<_, _>>()?,
        )?;
        Ok(())
    })
    .await
}

#[utoipa::path(get, path = "/api/federation/federation.json", tag = "officer", responses((status = OK)))]
pub async fn federation_file(officer: Officer) -> Result<Response, Problem> {
    download::send(&officer.workspace().federation().path(FILE)).await
}
