//! What lies between the S3 library and HTTP: when a call is given up, and which replies are believed.
//!
//! The library has one limit for a whole call, which no large file meets on a slow link. Here a reply may take any time while it keeps
//! coming. How an upload is getting on cannot be seen, so it gets a time that fits its size and the link.
//!
//! S3 may also send an error with status 200, and the library reads any XML as a listing without files.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::stream;
use http_body_util::{BodyExt, StreamBody};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
    HttpService, ReqwestConnector,
};
use tokio::time::Instant;

use crate::calls::{SMALL_STEP, begin_step};

/// A store that sends nothing for this long is tried again.
const SILENCE: Duration = Duration::from_secs(30);
/// It includes the lookup of the name, which takes 5 s for each name server that is down.
const TIME_TO_CONNECT: Duration = Duration::from_secs(15);
const MIB: f64 = (1 << 20) as f64;
/// What an upload gets until one has shown how fast the link is.
const FIRST_TIME_FOR_A_MIB: Duration = Duration::from_secs(120);
/// An upload may be this many times slower than the last large one.
const LEEWAY: f64 = 8.0;

#[derive(Clone, Debug, Default)]
pub struct Connector {
    /// Where a refusal has said that the bucket is.
    region: Arc<Mutex<Option<String>>>,
}

impl Connector {
    pub fn take_region(&self) -> Option<String> {
        self.region.lock().unwrap().take()
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let mut options = options.clone().with_timeout_disabled();
        // A shorter one is the operator's, or that of the search for the machine's role.
        let key = object_store::ClientConfigKey::ConnectTimeout;
        if options.get_config_value(&key) == ClientOptions::new().get_config_value(&key) {
            options = options.with_connect_timeout(TIME_TO_CONNECT);
        }
        let http = ReqwestConnector::default().connect(&options)?;
        Ok(HttpClient::new(Transport { region: self.region.clone(), ..Transport::over(http) }))
    }
}

#[derive(Debug)]
struct Transport {
    http: HttpClient,
    time_for_a_mib: Mutex<Duration>,
    region: Arc<Mutex<Option<String>>>,
}

impl Transport {
    fn over(http: HttpClient) -> Self {
        Self { http, time_for_a_mib: Mutex::new(FIRST_TIME_FOR_A_MIB), region: Arc::default() }
    }

    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (mibs, for_each) =
            (request.body().content_length() as f64 / MIB, *self.time_for_a_mib.lock().unwrap());
        let bytes = request.body().content_length() as u64;
        if bytes > SMALL_STEP {
            // It may repeat an upload whose call had got as far as a reply.
            begin_step(bytes);
        }
        let began = Instant::now();
        let sent = within(SILENCE + for_each.mul_f64(mibs), self.http.execute(request)).await;
        let taken_for_each = began.elapsed().div_f64(mibs.max(1.0));
        *self.time_for_a_mib.lock().unwrap() = match &sent {
            Err(_) if mibs > 0.0 => FIRST_TIME_FOR_A_MIB.max(taken_for_each.mul_f64(LEEWAY)),
            Ok(Ok(reply)) if mibs >= 1.0 && reply.status().is_success() => taken_for_each.mul_f64(LEEWAY),
            _ => return sent?,
        };
        sent?
    }
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let (head, body) = self.send(request).await?.into_parts();
        let body = without_silence(body, head.status.is_success());
        if head.status.is_success() {
            begin_step(SMALL_STEP);
        } else if let Some(region) = head.headers.get("x-amz-bucket-region").and_then(|it| it.to_str().ok())
            // It becomes a part of a host's name.
            && region.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-')
        {
            *self.region.lock().unwrap() = Some(region.into());
        }
        if !is_listing || !head.status.is_success() {
            return Ok(HttpResponse::from_parts(head, body));
        }
        let bytes = body.bytes().await?;
        let text = String::from_utf8_lossy(&bytes);
        if !text.contains("ListBucketResult") {
            return Err(HttpError::new_boxed(
                HttpErrorKind::Decode,
                format!("it sent no listing: {text:.500}").into(),
            ));
        }
        Ok(HttpResponse::from_parts(head, bytes.into()))
    }
}

/// The same body, which fails once it has stood still for [`SILENCE`].
fn without_silence(body: HttpResponseBody, is_progress: bool) -> HttpResponseBody {
    HttpResponseBody::new(StreamBody::new(stream::try_unfold(body, move |mut body| async move {
        if is_progress {
            begin_step(SMALL_STEP);
        }
        Ok(within(SILENCE, body.frame()).await?.transpose()?.map(|frame| (frame, body)))
    })))
}

async fn within<T>(time: Duration, work: impl Future<Output = T>) -> Result<T, HttpError> {
    let late = |_| {
        HttpError::new_boxed(HttpErrorKind::Timeout, format!("no reply came in {} s", time.as_secs()).into())
    };
    tokio::time::timeout(time, work).await.map_err(late)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use futures_util::StreamExt;
    use hyper::body::Frame;
    use tokio::time::sleep;

    use super::*;
    use crate::calls::{Calls, Progress};

    const PIECES: usize = 50;

    /// Takes an upload at this rate, and sends each piece of its reply after a pause.
    #[derive(Debug)]
    struct Link {
        bytes_per_s: u64,
        pause: Duration,
        piece: &'static str,
    }

    #[async_trait::async_trait]
    impl HttpService for Link {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            let &Self { bytes_per_s, pause, piece } = self;
            sleep(Duration::from_secs(request.body().content_length() as u64 / bytes_per_s)).await;
            let pieces = stream::iter(0..PIECES).then(move |_| async move {
                sleep(pause).await;
                Ok(Frame::data(Bytes::from(piece)))
            });
            Ok(HttpResponse::new(HttpResponseBody::new(StreamBody::new(pieces))))
        }
    }

    fn transport(bytes_per_s: u64, pause: Duration, piece: &'static str) -> Transport {
        Transport::over(HttpClient::new(Link { bytes_per_s, pause, piece }))
    }

    async fn succeeds(transport: &Transport, uri: &str, bytes: usize) -> bool {
        let request = hyper::Request::builder().uri(uri).body(vec![0; bytes].into()).unwrap();
        let Ok(reply) = transport.call(request).await else { return false };
        reply.into_body().bytes().await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_file_gets_through_a_slow_link_both_ways() {
        assert!(succeeds(&transport(10_000, SILENCE / 2, "x"), "/file", 20 << 20).await);
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_that_ran_out_of_time_gets_more() {
        let transport = transport(2_000, Duration::ZERO, "x");
        assert!(!succeeds(&transport, "/file", 2 << 20).await);
        assert!(succeeds(&transport, "/file", 2 << 20).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_that_stands_still_is_given_up() {
        assert!(!succeeds(&transport(1, SILENCE * 2, "x"), "/file", 0).await);
    }

    #[test]
    fn each_piece_of_a_reply_is_a_step_of_its_call() {
        let (calls, start) = (Arc::<Calls>::default(), std::time::Instant::now());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let progress = Progress(Arc::clone(&calls), calls.begin(SMALL_STEP, start));
        let pause = Duration::from_millis(1);
        assert!(Progress::during(Some(progress), || runtime.block_on(succeeds(
            &transport(1, pause, "x"),
            "/file",
            0
        ))));
        let later = std::time::Instant::now() + SILENCE;
        calls.end(calls.begin(1 << 30, later - pause), 1 << 30, later);
        assert!(
            (SILENCE..=later - start - pause * PIECES as u32).contains(&calls.longest_hang(start, later))
        );
    }

    #[tokio::test(start_paused = true)]
    async fn an_error_with_status_200_is_no_empty_listing() {
        for (piece, is_listing) in
            [("<Error><Code>InternalError</Code></Error>", false), ("<ListBucketResult/>", true)]
        {
            assert_eq!(succeeds(&transport(1, Duration::ZERO, piece), "/?list-type=2", 0).await, is_listing);
        }
    }
}
