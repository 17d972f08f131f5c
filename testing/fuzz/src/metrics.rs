//! What arrives at a metrics port, which anyone may call.

use net::http::{Response, answer};
use tokio::io::{AsyncReadExt, join};

/// Only a path reaches the pages, and the page does not depend on how the request was cut up.
pub fn request(input: &[u8]) {
    let page = |path: &str| {
        assert!(!path.contains(['?', ' ', '\r', '\n']), "{path:?} is more than a path");
        Response::text(Response::OK, path)
    };
    let runtime = tokio::runtime::Builder::new_current_thread().build().expect("it needs no descriptors");
    let respond = |cut| {
        let ((first, second), mut response) = (input.split_at(cut), Vec::new());
        runtime.block_on(answer(join(first.chain(second), &mut response), page));
        // Nonsense that never ends its headers gets either a refusal or nothing, depending on when it is noticed.
        response.get(b"HTTP/1.x ".len()..).is_some_and(|rest| rest.starts_with(b"200")).then_some(response)
    };
    let whole = respond(input.len());
    // A sample of the cuts keeps long inputs quick.
    for cut in (1..input.len()).step_by(input.len() / 64 + 1) {
        assert_eq!(respond(cut), whole);
    }
}
