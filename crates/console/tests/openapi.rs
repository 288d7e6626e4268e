//! The page's types are generated from `openapi.json`.

#[test]
fn the_openapi_document_is_current() {
    let document = parmix_console::description();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/openapi.json");
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(path, &document).unwrap();
    }
    let is_current = std::fs::read_to_string(path).unwrap() == document;
    assert!(is_current, "run `UPDATE_OPENAPI=1 cargo test --workspace --test openapi`");
}
