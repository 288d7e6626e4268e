//! Sending a file to a browser.

use std::{io, path::Path};

use axum::{body::Body, http::header, response::Response};
use futures::TryStreamExt;
use tokio_util::io::ReaderStream;

use crate::problem::Problem;

/// The one file that a browser may show. It does so in a sandbox, with no script and no origin.
pub const REPORT: &str = "result/report.html";
const REPORT_POLICY: &str =
    "sandbox allow-modals; default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";

/// Anything but a report is only saved, so the console never serves a page that takes a code.
pub async fn send(path: &Path) -> Result<Response, Problem> {
    let file = tokio::fs::File::open(path).await?;
    let (watched, at_first) = (file.try_clone().await?.into_std().await, file.metadata().await?);
    let response = Response::builder().header(header::CONTENT_LENGTH, at_first.len());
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
    // Letters that are made again are first overwritten with zeros. A download of those must fail, and not seem whole.
    let unchanged = move |bytes| {
        let is_same =
            watched.metadata().and_then(|now| Ok(now.modified()? == at_first.modified()?));
        std::future::ready(match is_same {
            Ok(true) => Ok(bytes),
            _ => Err(io::Error::other("the file has changed meanwhile")),
        })
    };
    Ok(response
        .body(Body::from_stream(ReaderStream::with_capacity(file, 1 << 18).and_then(unchanged)))?)
}
