//! The description of the public interface, made from the handlers' annotations.

use std::collections::BTreeMap;

use parmix_api::Problem;
use utoipa::{
    IntoResponses, OpenApi, PartialSchema, ToSchema,
    openapi::{
        Content, OpenApi as Document, Ref, RefOr, Required, Response, ResponseBuilder,
        path::{ParameterBuilder, ParameterIn},
    },
};

use super::Unavailable;

pub(super) const JSON: [(axum::http::HeaderName, &str); 1] =
    [(axum::http::header::CONTENT_TYPE, "application/json")];

#[derive(OpenApi)]
#[openapi(
    info(
        title = "parmix node",
        description = "What any node answers. Nothing here proves anything unless it is \
                       signed or certified. The binary formats are in docs/spec.md.",
    ),
    components(schemas(Problem))
)]
struct Frame;

/// Bytes in a format of the specification.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub(super) struct Binary(#[expect(dead_code, reason = "only the schema is used")] Vec<u8>);

/// Puts the routes of a register and of a round under their prefixes, beside the host's own, and writes the JSON.
pub(super) fn describe(host: Document, register: Document, round: Document) -> String {
    let register = with_name(register, "The first 16 characters of the register's id.");
    let round = with_name(
        round,
        "The first 16 characters of the manifest's nonce. Each node's `url` there ends with it.",
    );
    let all = Frame::openapi().merge_from(host);
    let all = all.nest("/registers/{name}", register).nest("/rounds/{name}", round);
    all.to_pretty_json().expect("the document has only string keys") + "\n"
}

fn with_name(mut routes: Document, description: &str) -> Document {
    let name = ParameterBuilder::new()
        .name("name")
        .parameter_in(ParameterIn::Path)
        .required(Required::True)
        .description(Some(description))
        .schema(Some(String::schema()))
        .build();
    for path in routes.paths.paths.values_mut() {
        path.parameters = Some(vec![name.clone().into()]);
    }
    routes
}

impl IntoResponses for Unavailable {
    fn responses() -> BTreeMap<String, RefOr<Response>> {
        let problem = Content::new(Some(Ref::from_schema_name(Problem::name())));
        let response = ResponseBuilder::new()
            .description("Not now: try again, or try another node.")
            .content("application/json", problem);
        [("503".to_owned(), response.build().into())].into()
    }
}

#[test]
fn the_document_in_docs_is_current() {
    let document = super::description();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(path, document).unwrap();
    }
    let is_current = std::fs::read_to_string(path).unwrap() == document;
    assert!(is_current, "run `UPDATE_OPENAPI=1 cargo test -p parmix-server openapi`");

    let schemas = serde_json::from_str::<serde_json::Value>(document).unwrap();
    let schemas = schemas.pointer("/components/schemas").unwrap();
    for reference in document.split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(schemas.get(name).is_some(), "{name} is used and not defined");
    }
}
