//! Compressing a file for a web server.

use std::io::Write;

use flate2::{Compression, write::GzEncoder};

/// A gzip file, with no name and no time in it.
pub fn gzip(content: impl AsRef<[u8]>) -> Vec<u8> {
    let mut encoder = GzEncoder::new(vec![], Compression::best());
    let packed = encoder.write_all(content.as_ref()).and_then(|()| encoder.finish());
    packed.expect("writing to memory cannot fail")
}
