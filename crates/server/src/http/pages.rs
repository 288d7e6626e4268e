//! The public page, which follows the round. It is built in `web/` and committed.
//!
//! It is the only page that a node serves. A node could change any page that it served, so those
//! that see a credential or a ballot are hosted elsewhere (`parmix invite`).

use std::sync::{Arc, LazyLock};

use axum::{
    Router,
    http::header,
    response::{IntoResponse, Response},
    routing::get,
};

use super::cached::{File, Lifetime, Reader};

const PUBLIC: &str = include_str!("../../../../web/dist/public.html");
const HTML: &str = "text/html; charset=utf-8";

pub(super) async fn public(reader: Reader) -> Response {
    static PAGE: LazyLock<File> = LazyLock::new(|| File::new(HTML, Lifetime::Settled, PUBLIC));
    send(&PAGE, &reader)
}

/// Serves `html` at `/`.
pub fn static_page(html: String) -> Router {
    let page = Arc::new(File::new(HTML, Lifetime::Settled, html));
    Router::new().route("/", get(async move |reader: Reader| send(&page, &reader)))
}

fn send(page: &File, reader: &Reader) -> Response {
    let headers = [
        // The rest of the policy is in the page. Only a header can forbid frames.
        (header::CONTENT_SECURITY_POLICY, "frame-ancestors 'none'"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::X_FRAME_OPTIONS, "DENY"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::HeaderName::from_static("cross-origin-opener-policy"), "same-origin"),
    ];
    (headers, page.send(reader)).into_response()
}
