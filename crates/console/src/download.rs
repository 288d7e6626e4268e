//! Sending a file to a browser.

use std::path::Path;

use axum::{body::Body, http::header, response::Response};
use tokio_util::io::ReaderStream;

use crate::problem::Problem;

/// The one file that a browser may show. It does so in a sandbox, with no script and no origin.
pub const REPORT: &str = "result/report.html";
const REPORT_POLICY: &str =
    "sandbox allow-modals; default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";

/// Anything but a report is only saved, so the console never serves a page that takes a code.
pub async fn send(path: &Path) -> Result<Response, Problem> {
    let file = tokio::fs::File::open(path).await?;
    let response = Response::builder().header(header::CONTENT_LENGTH, file.metadata().await?.len());
    let response = if path.ends_with(REPORT) {
        response
            .header(header::CONTENT_TYPE, "text/html; charset=utf-8")
            .header(header::CONTENT_SECURITY_POLICY, REPORT_POLICY)
    } else {
        let name = path.file_name().unwrap_or_default();
        response
            .header(header::CONTENT_TYPE, "application/octet-stream")
            .header(header::CONTENT_DISPOSITION, format!("attachment; filename={name:?}"))
    };
    Ok(response.body(Body::from_stream(ReaderStream::with_capacity(file, 1 << 18)))?)
}
