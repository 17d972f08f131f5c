//! What arrives at a metrics port, which anyone may call.

use net::http::{Response, answer};

/// Only a path reaches the pages, and the response does not depend on how the request was cut up.
pub fn request(input: &[u8]) {
    let page = |path: &str| {
        assert!(!path.contains(['?', ' ', '\r', '\n']), "{path:?} is more than a path");
        Response::text(Response::OK, path)
    };
    let respond = |received| answer(received, page).map(|response| (response.status, response.body));
    let earliest = (0..=input.len()).find_map(|length| respond(&input[..length]));
    assert_eq!(earliest, respond(input));
}
