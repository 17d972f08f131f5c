//! What a route takes from a call. Whatever is wrong with it becomes a problem that names the place.

use std::convert::Infallible;
use std::fmt::{self, Display};
use std::marker::PhantomData;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, RawPathParams, Request};
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use serde::de::value::MapAccessDeserializer;
use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use tokio::time::timeout;
use types::Outcome;
use utoipa::openapi::path::{Parameter, ParameterIn};
use utoipa::openapi::{RefOr, Required, Schema};
use utoipa::{IntoParams, PartialSchema};

use super::memory::BodySpace;
use super::value::{Account, FRACTION, has_fraction};
use super::{Id, Key, Problem};
use crate::caller::Caller;

const KEY_HEADER: &str = "Idempotency-Key";
/// A caller that sends one of these counts on a condition, or on another request than the one that would be made.
const UNHEEDED_HEADERS: [&str; 7] = [
    "If-Match",
    "If-None-Match",
    "If-Modified-Since",
    "If-Unmodified-Since",
    "If-Range",
    "Content-Range",
    "X-HTTP-Method-Override",
];
pub(super) const MAX_BODY_BYTES: usize = 512 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let rule = "no web page may call: send no Origin header and, without TLS, localhost or 127.0.0.1 as the Host";
        let caller = parts.extensions.remove().ok_or_else(|| Problem::of(Outcome::FORBIDDEN).saying(rule))?;
        refuse_unheeded(parts).map(|()| caller)
    }
}

/// Every route takes a caller, and so refuses what it would otherwise pass over. One with a query takes that out first.
fn refuse_unheeded(parts: &Parts) -> Result<(), Problem> {
    if parts.uri.query().is_some_and(|query| !query.is_empty()) {
        return Err(Problem::malformed("query", "this path takes no parameters"));
    }
    let is_sent = |name: &&str| parts.headers.keys().any(|sent| sent.as_str().eq_ignore_ascii_case(name));
    let unheeded = UNHEEDED_HEADERS.into_iter().find(is_sent);
    unheeded.map_or(Ok(()), |name| Err(Problem::malformed(name, "this header is not supported")))
}

/// The query of a route that has one.
pub struct QueryText(pub String);

impl<S: Sync> FromRequestParts<S> for QueryText {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self(std::mem::take(&mut parts.uri).query().unwrap_or_default().into()))
    }
}

impl<S: Sync> FromRequestParts<S> for Account {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        from_path(parts, "account").await
    }
}

impl IntoParams for Account {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        parameter("account", ParameterIn::Path, "The account's number.", Self::BOUNDS.text_schema().into())
    }
}

/// The hold that a path names.
pub struct Hold(pub Id);

impl<S: Sync> FromRequestParts<S> for Hold {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        from_path(parts, "hold").await.map(Self)
    }
}

impl IntoParams for Hold {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        parameter("hold", ParameterIn::Path, "The key with which the hold was placed.", Id::schema())
    }
}

impl<S: Sync> FromRequestParts<S> for Key {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let mut headers = parts.headers.get_all(KEY_HEADER).iter();
        let (Some(header), None) = (headers.next(), headers.next()) else {
            return Err(Problem::malformed(KEY_HEADER, "send this header once, with a UUIDv7 or a ULID"));
        };
        // The header's standard puts the key in quotes, and most programs do not.
        let text = header.to_str().unwrap_or_default();
        let bare = text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(text);
        bare.parse().map_err(|advice| Problem::malformed(KEY_HEADER, advice))
    }
}

impl IntoParams for Key {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let description = "A fresh key for each request, and the same for its retries. With the account it \
                           names the request, which is applied at most once. It is remembered for at least \
                           120 s from the time in it.";
        parameter(KEY_HEADER, ParameterIn::Header, description, Self::schema())
    }
}

pub async fn from_path<T: FromStr<Err: Display>>(parts: &mut Parts, name: &str) -> Result<T, Problem> {
    let pieces = RawPathParams::from_request_parts(parts, &()).await;
    let pieces = pieces.map_err(|error| Problem::malformed("path", error.body_text()))?;
    let (_, text) = pieces.iter().find(|(key, _)| *key == name).expect("the route's path has this piece");
    text.parse().map_err(|error| Problem::malformed(name, error))
}

pub fn parameter(name: &str, place: ParameterIn, description: &str, schema: RefOr<Schema>) -> Vec<Parameter> {
    let parameter = Parameter::builder().name(name).parameter_in(place).required(Required::True);
    vec![parameter.description(Some(description)).schema(Some(schema)).build()]
}

/// A call's body.
pub struct Body<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for Body<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        if !request.headers().get(CONTENT_TYPE).is_some_and(is_json) {
            return Err(Problem::new(
                StatusCode::UNSUPPORTED_MEDIA_TYPE,
                "send Content-Type: application/json",
            ));
        }
        decode(&read_body(request).await?).map(Self)
    }
}

/// The body of a call that takes none. It may be an empty object or `null`, as many libraries send for nothing.
pub struct NoBody;

impl<S: Sync> FromRequest<S> for NoBody {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        let body = read_body(request).await?;
        let fields = || serde_json::from_slice::<Option<serde_json::Map<_, _>>>(&body);
        if body.trim_ascii().is_empty() || fields().is_ok_and(|it| it.is_none_or(|it| it.is_empty())) {
            return Ok(Self);
        }
        Err(Problem::malformed("body", "this call takes none"))
    }
}

async fn read_body(request: Request) -> Result<Bytes, Problem> {
    if request.headers().get_all(CONTENT_ENCODING).iter().any(|coding| coding != "identity") {
        return Err(Problem::new(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            "send the body without Content-Encoding",
        ));
    }
    timeout(BODY_TIMEOUT, collect_body(request)).await.unwrap_or_else(|_| {
        Err(Problem::new(StatusCode::REQUEST_TIMEOUT, format!("send the body in {BODY_TIMEOUT:?}")))
    })
}

async fn collect_body(mut request: Request) -> Result<Bytes, Problem> {
    let space: Arc<BodySpace> = request.extensions_mut().remove().expect("every call has space");
    let (mut body, mut bytes) = (Limited::new(request.into_body(), MAX_BODY_BYTES), Vec::new());
    let problem = |error: axum::BoxError| match error.is::<LengthLimitError>() {
        true => {
            Problem::new(StatusCode::PAYLOAD_TOO_LARGE, format!("keep the body to {MAX_BODY_BYTES} bytes"))
        }
        false => Problem::malformed("body", error),
    };
    while let Some(frame) = body.frame().await {
        let part = frame.map_err(problem)?.into_data().unwrap_or_default();
        space.admit(&part).await?;
        bytes.extend_from_slice(&part);
    }
    Ok(bytes.into())
}

fn is_json(content_type: &HeaderValue) -> bool {
    let essence = content_type.as_bytes().split(|&byte| byte == b';').next().unwrap_or_default();
    essence.trim_ascii().eq_ignore_ascii_case(b"application/json")
}

/// Reads one JSON object.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    // Keeping track of the place is slow, and only a mistake needs it.
    if let Ok(JsonObject(value)) = serde_json::from_slice(body) {
        return if has_fraction(body) { Err(Problem::malformed("body", FRACTION)) } else { Ok(value) };
    }
    let whole = with_whole_characters(body);
    if whole.as_bytes() != body {
        return decode(whole.as_bytes());
    }
    let mut reader = serde_json::Deserializer::from_slice(body);
    let JsonObject(value) = serde_path_to_error::deserialize(&mut reader).map_err(|error| {
        let path = error.path().to_string();
        Problem::malformed(if matches!(&*path, "." | "?") { "body" } else { &path }, error.inner())
    })?;
    reader.end().map_err(|error| Problem::malformed("body", error))?;
    Ok(value)
}

/// The same body with U+FFFD for each broken character. A caller that shortens a merchant's name may cut one in two, which is no reason
/// to refuse a payment. Every other field takes only ASCII, and so still refuses it.
fn with_whole_characters(body: &[u8]) -> String {
    let unit = |text: &str| u16::from_str_radix(text.strip_prefix("\\u")?.get(..4)?, 16).ok();
    let (text, mut whole) = (String::from_utf8_lossy(body), String::new());
    let mut rest = &*text;
    while let Some(place) = rest.find('\\') {
        let (before, escape) = rest.split_at(place);
        let (length, replacement) = match (unit(escape), escape.get(6..).and_then(unit)) {
            (Some(0xd800..0xdc00), Some(0xdc00..0xe000)) => (12, None),
            (Some(0xd800..0xe000), _) => (6, Some("\u{fffd}")),
            _ => (if escape.starts_with("\\\\") { 2 } else { 1 }, None),
        };
        whole.extend([before, replacement.unwrap_or(&escape[..length])]);
        rest = &escape[length..];
    }
    whole + rest
}

/// A value with named fields. Left to itself, serde would also fill them in order from an array.
pub struct JsonObject<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for JsonObject<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Fields(PhantomData)).map(Self)
    }
}

struct Fields<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Fields<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'de>>(self, fields: M) -> Result<T, M::Error> {
        T::deserialize(MapAccessDeserializer::new(fields))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_fraction_is_refused_however_small_it_is() {
        let is_taken = |value| {
            decode::<BTreeMap<String, serde_json::Value>>(format!(r#"{{"a":{value}}}"#).as_bytes()).is_ok()
        };
        for whole in ["450", "450.00", "4.5e2", "4500E-1", "-0.0e-9", "true", r#""1.5""#, r#""\"1.5""#] {
            assert!(is_taken(whole), "{whole}");
        }
        for part in ["449.99999999999999999", "4503599627370497.5", "1e-400", "45e-1", r#"["\\",1.5]"#] {
            assert!(!is_taken(part), "{part}");
        }
    }

    #[tokio::test]
    async fn every_condition_and_every_coding_is_refused() {
        for name in ["If-Modified-Since", "If-Range"] {
            assert!(
                refuse_unheeded(&Request::builder().header(name, "x").body(()).unwrap().into_parts().0)
                    .is_err()
            );
        }
        let call = Request::builder().header(CONTENT_ENCODING, "identity").header(CONTENT_ENCODING, "gzip");
        assert!(read_body(call.body("{}".into()).unwrap()).await.is_err());
    }
}
