//! What the OpenAPI document says beyond each route's own part.

use utoipa::OpenApi;
use utoipa::openapi::schema::AdditionalProperties;
use utoipa::openapi::{self, Content, Ref, RefOr, Response, Schema};

use super::answer::Decided;
use super::problem::{MEDIA_TYPE, Problem};

const DECIDED: &str = "Decided: `outcome` is `ok` or a decline.";

/// Any call can end in one of these.
const PROBLEMS: [(&str, &str); 11] = [
    ("400", "Refused: the call is malformed, and `detail` says where."),
    ("403", "Refused: the caller's role does not allow it."),
    ("404", "Refused: no such path. An account that does not exist is a decision, `unknown_account`."),
    ("408", "Refused: the body took over 10 s."),
    ("409", "Refused by the ledger: `id_conflict`, `too_old`, or `invalid` for a key from the future."),
    ("413", "Refused: the body is over 512 KiB."),
    ("415", "Refused: the body is not `application/json`."),
    ("429", "Refused: overloaded. Slow down."),
    ("500", "Refused: a file of the archive is missing or damaged."),
    ("503", "Refused: no node took it within 2 s. Retry later."),
    ("504", "**Unknown**: it may have been applied. Retry with the same key, or reverse."),
];

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Clockwork",
        description = "A replicated ledger for card payments.\n\n\
            **200 means decided, not approved: read `outcome`.** Everything else is an RFC 9457 problem whose \
            `class` is `refused` (this call had no effect) or `unknown` (it may have been applied). A broken \
            connection is unknown too. Retry with the same `Idempotency-Key`, through any edge.\n\n\
            Money is in minor units, and 64-bit values are strings. Over TLS a caller shows a certificate of \
            the cluster, and has the role that it names. Operations tagged `issuer` need an issuer's."
    ),
    components(schemas(Decided, Problem)),
    tags(
        (name = "gateway", description = "For gateways and issuers"),
        (name = "issuer", description = "For issuers alone")
    )
)]
struct Preface;

/// The whole document, as JSON.
pub fn complete(routes: openapi::OpenApi) -> String {
    let mut document = Preface::openapi().merge_from(routes);
    for path in document.paths.paths.values_mut() {
        for operation in
            [&mut path.get, &mut path.put, &mut path.post, &mut path.delete].into_iter().flatten()
        {
            let decided = ("200", response(DECIDED, "application/json", "Decided"));
            let problems =
                PROBLEMS.map(|(status, meaning)| (status, response(meaning, MEDIA_TYPE, "Problem")));
            for (status, response) in problems.into_iter().chain([decided]) {
                operation.responses.responses.entry(status.into()).or_insert(response.into());
            }
        }
    }
    forbid_unknown_fields(&mut document);
    document.to_pretty_json().expect("every key of the document is a string")
}

/// utoipa does not carry `deny_unknown_fields` from an enum to its variants.
fn forbid_unknown_fields(document: &mut openapi::OpenApi) {
    let schema = document.components.as_mut().and_then(|it| it.schemas.get_mut("Operation"));
    let Some(RefOr::T(Schema::OneOf(operation))) = schema else { panic!("an operation is one of its kinds") };
    for kind in &mut operation.items {
        let RefOr::T(Schema::Object(fields)) = kind else { panic!("each kind has named fields") };
        fields.additional_properties = Some(AdditionalProperties::FreeForm(false).into());
    }
}

fn response(description: &str, media_type: &str, schema: &str) -> Response {
    let content = Content::new(Some(Ref::from_schema_name(schema)));
    Response::builder().description(description).content(media_type, content).build()
}
