//! Timeouts of S3 requests. The default of `object_store` is 30 s for a whole request, which concurrent transfers on a
//! slow link all exceed together.
//!
//! `object_store`'s read timeout ends a request that receives nothing. It covers the whole request body, so an object's
//! upload instead times out when its socket accepts nothing. Buffers hide the rest of its progress, so it first has a
//! time which grows with its size and with the number of uploads that share the link. `reqwest` also sets
//! `TCP_USER_TIMEOUT` to 30 s, which ends any upload whose bytes are not acknowledged.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use object_store::{
    ClientConfigKey, ClientOptions, PutPayload,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
        HttpService, ReqwestConnector,
    },
};
use tokio::time::sleep;

use crate::storage::UPLOAD_SLICE_SIZE;

const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(30);
/// In bytes per second, for all uploads together.
const INITIAL_MIN_UPLOAD_RATE: u64 = 4 << 20;
const LOWEST_MIN_UPLOAD_RATE: u64 = 8 << 10;

#[derive(Debug)]
pub(crate) struct TimeoutConnector;

#[derive(Debug)]
struct TimeoutService {
    default_client: HttpClient,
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

/// The slices of a request's body. `object_store` accepts no stream as a body, so only their reference counts show how
/// far `hyper` has come: it clones each slice into its queue, and drops it once the socket has accepted it.
#[derive(Default)]
struct UploadProgress(PutPayload);

impl UploadProgress {
    /// Replaces the body by a copy with one allocation for each slice.
    async fn track_request(request: &mut HttpRequest) -> Result<Self, HttpError> {
        let body = HttpResponseBody::new(request.body().clone()).bytes().await?;
        let slices = PutPayload::from_iter(body.chunks(UPLOAD_SLICE_SIZE).map(Bytes::copy_from_slice));
        *request.body_mut() = slices.clone().into();
        Ok(Self(slices))
    }

    fn find_queued_index(&self) -> Option<usize> {
        self.0.as_ref().iter().position(|slice| !slice.is_unique())
    }
}

impl Uplink {
    /// Returns `None` once `upload` has had the time for `byte_count` at its share of the minimum rate, and then
    /// [`INACTIVITY_TIMEOUT`] without a change of `progress`.
    async fn run_upload<T>(
        &self,
        byte_count: u64,
        progress: &UploadProgress,
        upload: impl Future<Output = T>,
    ) -> Option<T> {
        let (counter, start_rate) = (self.upload_counter.clone(), self.min_rate.load(Relaxed));
        let count_uploads = || Arc::strong_count(&counter) as u64 - 1;
        let wait_for_timeout = async {
            let mut remaining_bytes = byte_count;
            while remaining_bytes > 0 {
                sleep(Duration::from_secs(1)).await;
                let share = self.min_rate.load(Relaxed).div_ceil(count_uploads());
                remaining_bytes = remaining_bytes.saturating_sub(share);
            }
            let (mut queued_index, mut idle_seconds) = (progress.find_queued_index(), 0);
            while idle_seconds < INACTIVITY_TIMEOUT.as_secs() {
                sleep(Duration::from_secs(1)).await;
                let earlier_index = std::mem::replace(&mut queued_index, progress.find_queued_index());
                idle_seconds = if queued_index == earlier_index { idle_seconds + 1 } else { 0 };
            }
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
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // Only `PutObject` has a body of slices, and states its length in a header. Slices for any other body would be
        // sent in chunks without a `Content-Length`, which S3 refuses.
        if request.body().as_bytes().is_some() {
            return self.default_client.execute(request).await;
        }
        let byte_count = request.body().content_length() as u64;
        let progress = UploadProgress::track_request(&mut request).await?;
        let upload = async {
            let (head, body) = self.upload_client.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        self.uplink.run_upload(byte_count, &progress, upload).await.unwrap_or_else(|| {
            let error = io::Error::other(format!("the upload of {byte_count} bytes timed out"));
            Err(HttpError::new(HttpErrorKind::Timeout, error))
        })
    }
}

impl HttpConnector for TimeoutConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let upload_options = options.clone().with_timeout_disabled();
        let default_options = match options.get_config_value(&ClientConfigKey::ReadTimeout) {
            Some(_) => upload_options.clone(),
            None => upload_options.clone().with_read_timeout(INACTIVITY_TIMEOUT),
        };
        Ok(HttpClient::new(TimeoutService {
            default_client: ReqwestConnector::default().connect(&default_options)?,
            upload_client: ReqwestConnector::default().connect(&upload_options)?,
            uplink: Uplink::default(),
        }))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, pending};
    use tokio::{
        io::{AsyncReadExt, copy, sink},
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

    #[tokio::test]
    async fn the_queued_slice_follows_what_the_server_has_read() {
        const BYTE_COUNT: usize = 128 << 20;
        #[expect(deprecated, reason = "it only lacks post-quantum key exchange")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = ReqwestConnector::default()
            .connect(&ClientOptions::new().with_allow_http(true).with_timeout_disabled())
            .unwrap();
        let mut request = HttpRequest::new(vec![0; BYTE_COUNT].into());
        *request.method_mut() = "PUT".parse().unwrap();
        *request.uri_mut() = format!("http://{}/object", listener.local_addr().unwrap()).parse().unwrap();
        let progress = UploadProgress::track_request(&mut request).await.unwrap();
        assert_eq!(progress.find_queued_index(), None);
        let read_half = async {
            let mut socket = listener.accept().await.unwrap().0.take(BYTE_COUNT as u64 / 2);
            copy(&mut socket, &mut sink()).await.unwrap();
            while progress.find_queued_index().is_none() {
                tokio::task::yield_now().await;
            }
            progress.find_queued_index()
        };
        tokio::select! {
            result = client.execute(request) => panic!("the upload has ended: {result:?}"),
            index = read_half => assert!(index >= Some(BYTE_COUNT / 2 / UPLOAD_SLICE_SIZE - 1), "{index:?}"),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_times_out_only_once_its_socket_accepts_no_slice() {
        for (stalled_index, expected_result) in [(None, Some(())), (Some(100), None)] {
            let mut request = HttpRequest::new(vec![0; 3 << 20].into());
            let progress = UploadProgress::track_request(&mut request).await.unwrap();
            let send_slices = async {
                for (index, _queued_slice) in progress.0.iter().cloned().enumerate() {
                    sleep(Duration::from_secs(if Some(index) == stalled_index { 32 } else { 2 })).await;
                }
            };
            assert_eq!(Uplink::default().run_upload(3 << 20, &progress, send_slices).await, expected_result);
        }
    }

    impl Uplink {
        /// The socket's buffer hides all progress.
        async fn run_buffered_upload<T>(
            &self,
            byte_count: u64,
            upload: impl Future<Output = T>,
        ) -> Option<T> {
            self.run_upload(byte_count, &UploadProgress::default(), upload).await
        }
    }

    /// Returns how many of 16 parts succeed, which share a link of `bit_rate`.
    async fn count_uploaded_parts(uplink: &Uplink, bit_rate: u64) -> usize {
        let duration = Duration::from_secs(16 * PART_SIZE * 8 / bit_rate);
        join_all((0..16).map(|_| uplink.run_buffered_upload(PART_SIZE, sleep(duration))))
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
            assert_eq!(uplink.run_buffered_upload(byte_count, pending::<()>()).await, None);
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_chunk_without_a_response_times_out_soon_beside_parts_without_one() {
        let uplink = Uplink::default();
        // Neither a small upload's timeout nor its success lowers the rate.
        uplink.run_buffered_upload(100, pending::<()>()).await;
        uplink.run_buffered_upload(256 << 10, async {}).await;
        let start_time = Instant::now();
        tokio::select! {
            _ = join_all((0..16).map(|_| uplink.run_buffered_upload(PART_SIZE, pending::<()>()))) => {}
            _ = uplink.run_buffered_upload(1 << 20, pending::<()>()) => {}
        }
        assert_eq!(start_time.elapsed().as_secs(), 35);
    }

    #[tokio::test(start_paused = true)]
    async fn a_single_upload_completes_on_a_slow_link() {
        let uplink = Uplink::default();
        for _ in 0..7 {
            uplink.run_buffered_upload(3 << 20, sleep(Duration::from_secs(79))).await;
        }
        assert_eq!(uplink.run_buffered_upload(3 << 20, sleep(Duration::from_secs(79))).await, Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn the_timeout_follows_a_link_that_becomes_faster_or_slower() {
        let uplink = Uplink::default();
        assert_eq!(count_uploaded_parts(&uplink, 1_000_000_000).await, 16);
        let start_time = Instant::now();
        assert_eq!(uplink.run_buffered_upload(PART_SIZE, pending::<()>()).await, None);
        assert_eq!(start_time.elapsed().as_secs(), 31);
        assert_eq!(count_uploaded_parts(&uplink, 1_000_000_000).await, 16);
        for _ in 0..3 {
            count_uploaded_parts(&uplink, 2_000_000).await;
        }
        assert_eq!(count_uploaded_parts(&uplink, 2_000_000).await, 16);
    }
}
