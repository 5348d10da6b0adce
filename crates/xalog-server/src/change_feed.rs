//! The `ChangeFeed` service. HTTP/2 flow control paces each stream, which reads a page only once the last has been sent.

use std::sync::{Arc, Weak};

use axum::{
    extract::{Request, State},
    response::Response,
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use prost::{Message, bytes::Bytes};
use tokio::sync::Semaphore;
use tonic::metadata::MetadataMap;
use xalog_access::Permissions;
use xalog_engine::{Environment, FeedPosition, StoreId};
use xalog_history::{BatchStream, ChangeDecoder};
use xalog_proto::{Error, ErrorCode, SubscribeRequest, SubscribeResponse};

use crate::{
    authorization::Authorizer,
    connection::{CloseSignal, ConnectionInfo},
    feed_pages::{LargePageBudget, PageReservation, split_page},
    framing::{decode_request, send_framed_chunks},
    group::create_not_leader_error,
    metrics::{Metric, list_metrics},
    node::{Phase, ServerState},
    status_code::{convert_to_status, create_error},
};

const MAX_SUBSCRIPTION_COUNT: usize = 64;
/// Longer than any key. A subscription keeps two copies of its prefix.
const MAX_KEY_PREFIX_LENGTH: usize = 64 << 10;
/// The most threads, and the most large commits, that the reads of all subscriptions take together.
const MAX_READ_COUNT: usize = 2;

/// Counts as a subscription of its caller until it is dropped. There is no caller without access rules.
struct SubscriptionPermit(Option<Arc<Permissions>>);

pub(crate) struct FeedLimits {
    subscriptions: Mutex<Vec<Weak<SubscriptionPermit>>>,
    large_pages: LargePageBudget,
    reads: Semaphore,
}

impl Default for FeedLimits {
    fn default() -> Self {
        Self {
            subscriptions: Mutex::default(),
            large_pages: LargePageBudget::default(),
            reads: Semaphore::new(MAX_READ_COUNT),
        }
    }
}

impl FeedLimits {
    fn count_subscriptions(&self) -> usize {
        self.subscriptions.lock().iter().filter(|permit| permit.strong_count() > 0).count()
    }

    fn admit_subscription(&self, caller: Option<Arc<Permissions>>) -> Result<Arc<SubscriptionPermit>, Error> {
        let mut subscriptions = self.subscriptions.lock();
        subscriptions.retain(|permit| permit.strong_count() > 0);
        let has_unused_share = |caller: &Permissions| {
            let permits = Vec::from_iter(subscriptions.iter().filter_map(Weak::upgrade));
            let uses = permits.iter().filter_map(|permit| Some((permit.0.as_deref()?, 1)));
            caller.has_unused_share(MAX_SUBSCRIPTION_COUNT, uses)
        };
        if subscriptions.len() >= MAX_SUBSCRIPTION_COUNT && !caller.as_deref().is_some_and(has_unused_share) {
            let message = format!("this member has its limit of {MAX_SUBSCRIPTION_COUNT} subscriptions");
            return Err(create_error(ErrorCode::Overloaded, message));
        }
        let permit = Arc::new(SubscriptionPermit(caller));
        subscriptions.push(Arc::downgrade(&permit));
        Ok(permit)
    }
}

pub(crate) fn list_feed_metrics(node: &ServerState) -> Vec<Metric> {
    list_metrics! {
        subscriptions = node.feed_limits.count_subscriptions(), "Open streams of the change feed";
        history_bytes = node.member.get_history_bytes(), "Cleaned segments that are kept for the change feed";
    }
}

struct Subscription {
    node: Arc<ServerState>,
    authorizer: Authorizer,
    key_prefix: Vec<u8>,
    prefers_leader: bool,
    accepts_fragments: bool,
    close_signal: Arc<CloseSignal>,
    /// The last ones that a response had.
    member_addresses: Vec<String>,
    /// Until the first response takes it.
    store_id: Vec<u8>,
    has_caught_up: bool,
    /// For the last response, until the connection asks for the next.
    page_reservation: Option<Arc<PageReservation>>,
    _permit: Arc<SubscriptionPermit>,
}

type ChangeStream = BatchStream<ChangeDecoder>;

impl Subscription {
    async fn open(
        node: Arc<ServerState>,
        authorizer: Authorizer,
        close_signal: Arc<CloseSignal>,
        store_id: StoreId,
        request: SubscribeRequest,
    ) -> Result<(Self, ChangeStream), Error> {
        let SubscribeRequest { position, key_prefix, prefers_leader, accepts_fragments } = request;
        if key_prefix.len() > MAX_KEY_PREFIX_LENGTH {
            let message = format!(
                "key_prefix length is {}, which exceeds the limit of {MAX_KEY_PREFIX_LENGTH}",
                key_prefix.len()
            );
            return Err(create_error(ErrorCode::InvalidArgument, message));
        }
        authorizer.authorize_feed(&key_prefix)?;
        let position = (!position.is_empty()).then(|| position.parse::<FeedPosition>()).transpose();
        let position =
            position.map_err(|error| create_error(ErrorCode::InvalidArgument, error.to_string()))?;
        let _permit = node.feed_limits.admit_subscription(authorizer.get_permissions())?;
        let stream = ChangeDecoder::open_stream(
            Environment::from_os(),
            node.member.clone(),
            position,
            key_prefix.clone(),
        )
        .await?;
        Ok((
            Self {
                node,
                authorizer,
                key_prefix,
                prefers_leader,
                accepts_fragments,
                close_signal,
                member_addresses: Vec::new(),
                store_id: store_id.0.into(),
                has_caught_up: false,
                page_reservation: None,
                _permit,
            },
            stream,
        ))
    }

    /// Returns the chunks of a [`SubscribeResponse`] and its fragments.
    async fn read_response(&mut self, stream: ChangeStream) -> Result<(Vec<Bytes>, ChangeStream), Error> {
        self.page_reservation = None;
        if self.prefers_leader
            && self.has_caught_up
            && let Some(report) = self.node.member.get_follower_report()
        {
            return Err(create_not_leader_error(report));
        }
        let limits = &self.node.feed_limits;
        let (page, stream) = stream.read_page(&limits.reads).await.map_err(|error| {
            let mut error = Error::from(error);
            if matches!(error.code(), ErrorCode::HistoryExpired | ErrorCode::DataCorrupted) {
                error.members = Some(self.node.member.list_group_addresses().into());
            }
            error
        })?;
        // After the wait, so that no commit from after a revocation is sent.
        self.authorizer.authorize_feed(&self.key_prefix)?;
        self.page_reservation =
            limits.large_pages.reserve_page(page.output.commits.0.len(), &self.close_signal)?;
        self.has_caught_up = page.has_caught_up;
        let mut remainder = SubscribeResponse {
            position: page.format_feed_position(),
            store_id: std::mem::take(&mut self.store_id),
            ..SubscribeResponse::default()
        };
        let member_addresses = self.node.member.list_voter_addresses();
        if member_addresses != self.member_addresses {
            remainder.member_addresses.clone_from(&member_addresses);
            self.member_addresses = member_addresses;
        }
        Ok((
            split_page(page.output.commits.0.into(), remainder.encode_to_vec(), self.accepts_fragments),
            stream,
        ))
    }
}

pub(crate) const SUBSCRIBE_PATH: &str = "/xalog.v1.ChangeFeed/Subscribe";

pub(crate) async fn serve_subscription(State(node): State<Arc<ServerState>>, call: Request) -> Response {
    let (parts, body) = call.into_parts();
    let open_subscription = async {
        let request = decode_request(body).await?;
        let phase = node.wait_for_phase(&MetadataMap::from_headers(parts.headers)).await?;
        // Without a store, the metadata has not been checked, and the member might open any store meanwhile.
        let store_id = match phase.get_store_id() {
            Some(store_id) => store_id,
            None if matches!(phase, Phase::Following(_)) => {
                let message = "this member has no store yet, because no leader has filled its directory";
                return Err(convert_to_status(create_error(ErrorCode::Unavailable, message)));
            }
            None => phase.into_engine()?.get_store_id(),
        };
        let connection = ConnectionInfo::from_extensions(&parts.extensions);
        let authorizer = Authorizer::new(&node, connection.caller);
        Subscription::open(node.clone(), authorizer, connection.close_signal, store_id, request)
            .await
            .map_err(convert_to_status)
    };
    let state = match open_subscription.await {
        Ok(state) => state,
        Err(status) => return status.into_http(),
    };
    let responses = stream::try_unfold(state, |(mut subscription, stream)| async move {
        let (chunks, stream) = subscription.read_response(stream).await?;
        let reservation = subscription.page_reservation.clone();
        let chunks = stream::iter(chunks).map(move |chunk| {
            reservation.iter().for_each(|reservation| reservation.record_progress(chunk.len()));
            Ok(chunk)
        });
        Ok(Some((chunks, (subscription, stream))))
    });
    send_framed_chunks(responses.map_err(convert_to_status).try_flatten())
}
