//! Timeouts of S3 requests. The default of `object_store` is 30 s for a whole request, which concurrent transfers on a
//! slow link all exceed together.
//!
//! A download times out when it receives nothing. Socket buffers hide the progress of an upload, so that has a timeout
//! which grows with its size and with the number of uploads that share the link. `reqwest` also sets
//! `TCP_USER_TIMEOUT` to 30 s, which ends any upload whose bytes are not acknowledged.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use object_store::{
    ClientConfigKey, ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
        ReqwestConnector,
    },
};
use tokio::time::sleep;

const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(30);
/// In bytes per second, for all uploads together.
const INITIAL_MIN_UPLOAD_RATE: u64 = 4 << 20;
const LOWEST_MIN_UPLOAD_RATE: u64 = 8 << 10;

#[derive(Debug)]
pub(crate) struct TimeoutConnector;

#[derive(Debug)]
struct TimeoutService {
    download_client: HttpClient,
    /// Has no read timeout, which would cover the whole request body.
    upload_client: HttpClient,
    uplink: Uplink,
}

#[derive(Debug)]
struct Uplink {
    /// Has one more reference for each running upload.
    upload_counter: Arc<()>,
    /// The link's assumed lower bound. A fast upload raises it, and a timeout halves it.
    min_rate: AtomicU64,
}

impl Default for Uplink {
    fn default() -> Self {
        Self { upload_counter: Arc::default(), min_rate: INITIAL_MIN_UPLOAD_RATE.into() }
    }
}

impl Uplink {
    /// Returns `None` once `upload` has had the time for `byte_count` at its share of the minimum rate, and then
    /// [`INACTIVITY_TIMEOUT`].
    async fn run_upload<T>(&self, byte_count: u64, upload: impl Future<Output = T>) -> Option<T> {
        let (counter, start_rate) = (self.upload_counter.clone(), self.min_rate.load(Relaxed));
        let count_uploads = || Arc::strong_count(&counter) as u64 - 1;
        let wait_for_timeout = async {
            let mut remaining_bytes = byte_count;
            while remaining_bytes > 0 {
                sleep(Duration::from_secs(1)).await;
                let share = self.min_rate.load(Relaxed).div_ceil(count_uploads());
                remaining_bytes = remaining_bytes.saturating_sub(share);
            }
            sleep(INACTIVITY_TIMEOUT).await;
        };
        let start_time = tokio::time::Instant::now();
        tokio::select! {
            biased;
            result = upload => {
                let half_rate = byte_count / 2 / (start_time.elapsed().as_secs() + 1);
                self.min_rate.fetch_max(half_rate, Relaxed);
                Some(result)
            }
            () = wait_for_timeout => {
                // Fewer bytes fit into `INACTIVITY_TIMEOUT` at the lowest rate, so their response was lost.
                if byte_count * count_uploads() > LOWEST_MIN_UPLOAD_RATE * INACTIVITY_TIMEOUT.as_secs() {
                    let rate = (start_rate / 2).clamp(LOWEST_MIN_UPLOAD_RATE, INITIAL_MIN_UPLOAD_RATE);
                    self.min_rate.fetch_min(rate, Relaxed);
                }
                None
            }
        }
    }
}

#[async_trait::async_trait]
impl HttpService for TimeoutService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let byte_count = request.body().content_length() as u64;
        if byte_count == 0 {
            return self.download_client.execute(request).await;
        }
        let upload = async {
            let (head, body) = self.upload_client.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        self.uplink.run_upload(byte_count, upload).await.unwrap_or_else(|| {
            let error = io::Error::other(format!("the upload of {byte_count} bytes timed out"));
            Err(HttpError::new(HttpErrorKind::Timeout, error))
        })
    }
}

impl HttpConnector for TimeoutConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let upload_options = options.clone().with_timeout_disabled();
        let download_options = match options.get_config_value(&ClientConfigKey::ReadTimeout) {
            Some(_) => upload_options.clone(),
            None => upload_options.clone().with_read_timeout(INACTIVITY_TIMEOUT),
        };
        Ok(HttpClient::new(TimeoutService {
            download_client: ReqwestConnector::default().connect(&download_options)?,
            upload_client: ReqwestConnector::default().connect(&upload_options)?,
            uplink: Uplink::default(),
        }))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, pending};
    use tokio::{
        io::{copy, sink},
        net::TcpListener,
        time::Instant,
    };

    use super::*;
    use crate::{base::PART_SIZE, storage::encode_object};

    #[tokio::test]
    async fn a_cancelled_upload_stops_sending() {
        // Exceeds the socket buffers.
        const BYTE_COUNT: usize = 128 << 20;
        #[expect(deprecated, reason = "it only lacks post-quantum key exchange")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TimeoutConnector.connect(&ClientOptions::new().with_allow_http(true)).unwrap();
        let mut request =
            HttpRequest::new(encode_object(&"object".into(), 1, vec![0; BYTE_COUNT].into()).into());
        *request.method_mut() = "PUT".parse().unwrap();
        *request.uri_mut() = format!("http://{}/object", listener.local_addr().unwrap()).parse().unwrap();
        let accept_upload = async {
            let (socket, _) = listener.accept().await.unwrap();
            socket.peek(&mut [0]).await.unwrap();
            socket
        };
        let mut socket = tokio::select! {
            result = client.execute(request) => panic!("the upload has ended: {result:?}"),
            socket = accept_upload => socket,
        };
        let received_byte_count = copy(&mut socket, &mut sink()).await.unwrap();
        assert!(received_byte_count < BYTE_COUNT as u64, "{received_byte_count}");
    }

    /// Returns how many of 16 parts succeed, which share a link of `bit_rate`.
    async fn count_uploaded_parts(uplink: &Uplink, bit_rate: u64) -> usize {
        let duration = Duration::from_secs(16 * PART_SIZE * 8 / bit_rate);
        join_all((0..16).map(|_| uplink.run_upload(PART_SIZE, sleep(duration))))
            .await
            .iter()
            .flatten()
            .count()
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_uploads_complete_on_a_slow_link() {
        let uplink = Uplink::default();
        assert_eq!(count_uploaded_parts(&uplink, 14_000_000).await, 16);
        for _ in 0..5 {
            count_uploaded_parts(&uplink, 1_100_000).await;
        }
        assert_eq!(count_uploaded_parts(&uplink, 1_100_000).await, 16);
        count_uploaded_parts(&uplink, 600_000).await;
        assert_eq!(count_uploaded_parts(&uplink, 600_000).await, 16);
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_without_a_response_times_out() {
        let uplink = Uplink::default();
        for (byte_count, expected_seconds) in [(100, 31), (PART_SIZE, 31), (PART_SIZE, 32)] {
            let start_time = Instant::now();
            assert_eq!(uplink.run_upload(byte_count, pending::<()>()).await, None);
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_chunk_without_a_response_times_out_soon_beside_parts_without_one() {
        let uplink = Uplink::default();
        // Neither a small upload's timeout nor its success lowers the rate.
        uplink.run_upload(100, pending::<()>()).await;
        uplink.run_upload(256 << 10, async {}).await;
        let start_time = Instant::now();
        tokio::select! {
            _ = join_all((0..16).map(|_| uplink.run_upload(PART_SIZE, pending::<()>()))) => {}
            _ = uplink.run_upload(1 << 20, pending::<()>()) => {}
        }
        assert_eq!(start_time.elapsed().as_secs(), 35);
    }

    #[tokio::test(start_paused = true)]
    async fn a_single_upload_completes_on_a_slow_link() {
        let uplink = Uplink::default();
        for _ in 0..7 {
            uplink.run_upload(3 << 20, sleep(Duration::from_secs(79))).await;
        }
        assert_eq!(uplink.run_upload(3 << 20, sleep(Duration::from_secs(79))).await, Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn the_timeout_follows_a_link_that_becomes_faster_or_slower() {
        let uplink = Uplink::default();
        assert_eq!(count_uploaded_parts(&uplink, 1_000_000_000).await, 16);
        let start_time = Instant::now();
        assert_eq!(uplink.run_upload(PART_SIZE, pending::<()>()).await, None);
        assert_eq!(start_time.elapsed().as_secs(), 31);
        assert_eq!(count_uploaded_parts(&uplink, 1_000_000_000).await, 16);
        for _ in 0..3 {
            count_uploaded_parts(&uplink, 2_000_000).await;
        }
        assert_eq!(count_uploaded_parts(&uplink, 2_000_000).await, 16);
    }
}
