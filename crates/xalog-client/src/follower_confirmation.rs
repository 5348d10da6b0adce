//! Has a near follower confirm the leader's provisional responses, which saves a round trip between zones and costs CPU
//! time. The Java client has the same rule. See `journal/follower-confirmation.md`.

use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    channel::mpsc,
    future::{join_all, pending},
};
use tokio::time::{Instant, sleep, timeout};
use tonic::Streaming;
use xalog_proto::{
    ConfirmationToken, GetStoreInfoRequest, TokenConfirmation,
    follower_confirmation_client::FollowerConfirmationClient,
};

use crate::{
    connection::Connection,
    response_codec::ReceivedMessage,
    tuning::{
        MAX_PENDING_TOKEN_COUNT, MAX_SELECTION_INTERVAL, MIN_CONFIRMATION_GAIN, MIN_SELECTION_INTERVAL,
        MIN_SELECTION_RESPONSE_COUNT, SELECTION_SAMPLE_COUNT, SELECTION_TIMEOUT,
    },
};

/// Whether a follower confirms the leader's responses to this client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ConfirmationMode {
    /// While the stream is busy, and a follower's round trip is at least 0.5 ms shorter than the leader's, and half of it.
    #[default]
    Auto,
    On,
    Off,
}

/// Half of the gain keeps a follower that is in use.
fn is_worthwhile(leader_round_trip: Duration, follower_round_trip: Duration, is_in_use: bool) -> bool {
    let min_gain = MIN_CONFIRMATION_GAIN.max(follower_round_trip) / if is_in_use { 2 } else { 1 };
    leader_round_trip.saturating_sub(follower_round_trip) >= min_gain
}

/// One `ConfirmTokens` call. The follower answers the tokens in their order.
struct TokenStream {
    tokens: mpsc::UnboundedSender<ConfirmationToken>,
    confirmations: Streaming<TokenConfirmation>,
    process_id: u64,
    round_trip: Duration,
}

impl TokenStream {
    /// `None` unless a member answers at `address`, and does not lead.
    async fn open(connection: &Connection, address: &str) -> Option<Self> {
        let channel = connection.members.build_transport(address).ok()?.connect().await.ok()?;
        let (tokens, receiver) = mpsc::unbounded();
        let confirmations =
            FollowerConfirmationClient::new(channel).confirm_tokens(receiver).await.ok()?.into_inner();
        let mut stream = Self { tokens, confirmations, process_id: 0, round_trip: Duration::MAX };
        for _ in 0..SELECTION_SAMPLE_COUNT {
            let start_time = Instant::now();
            stream.tokens.unbounded_send(ConfirmationToken::default()).ok()?;
            stream.process_id = stream.confirmations.message().await.ok()??.process_id?;
            stream.round_trip = stream.round_trip.min(start_time.elapsed());
        }
        Some(stream)
    }

    /// Returns once the follower has failed or leads.
    async fn relay_tokens(
        mut self,
        connection: &Connection,
        provisional_messages: &mut ProvisionalMessages,
        has_confirmed: &AtomicBool,
    ) -> Option<Infallible> {
        let (mut pending_messages, mut confirmed_messages) = (VecDeque::new(), Vec::new());
        loop {
            tokio::select! {
                biased;
                confirmation = self.confirmations.next() => {
                    let (confirmation, message) = (confirmation?.ok()?, pending_messages.pop_front()?);
                    confirmation.process_id?;
                    if confirmation.is_confirmed {
                        has_confirmed.store(true, Relaxed);
                        confirmed_messages.push(message);
                        connection.finish_requests(connection.state.lock(), &mut confirmed_messages);
                    }
                }
                entry = provisional_messages.recv() => {
                    let (token, message) = entry?;
                    if token.process_ids.contains(&self.process_id) && pending_messages.len() < MAX_PENDING_TOKEN_COUNT {
                        self.tokens.unbounded_send(token).ok()?;
                        pending_messages.push_back(message);
                    }
                }
            }
        }
    }
}

pub(crate) type ProvisionalMessages = tokio::sync::mpsc::Receiver<(ConfirmationToken, ReceivedMessage)>;

/// Chooses the follower for one stream to a leader.
struct FollowerSelector<'a> {
    connection: &'a Arc<Connection>,
    stream_number: u64,
    is_forced: bool,
    /// The shortest so far, because load only lengthens a round trip.
    leader_round_trip: Duration,
    interval: Duration,
}

impl FollowerSelector<'_> {
    async fn wait_for_next_selection(&mut self) {
        let get_response_count = || self.connection.state.lock().response_count;
        let required_count = get_response_count() + MIN_SELECTION_RESPONSE_COUNT;
        sleep(self.interval).await;
        self.interval = (2 * self.interval).clamp(MIN_SELECTION_INTERVAL, MAX_SELECTION_INTERVAL);
        while !self.is_forced && get_response_count() < required_count {
            sleep(MIN_SELECTION_INTERVAL).await;
        }
    }

    /// Returns whether the leader has answered.
    async fn send_request(&self, sends_provisional_responses: Option<bool>) -> bool {
        let request = GetStoreInfoRequest { sends_provisional_responses, ..Default::default() };
        let mut responses = self.connection.request_store_info(request, Some(self.stream_number));
        matches!(responses.receive_response().await, Some((_, Ok(_))))
    }

    async fn measure_leader(&mut self) -> Option<()> {
        for _ in 0..SELECTION_SAMPLE_COUNT {
            let start_time = Instant::now();
            self.send_request(None).await.then_some(())?;
            self.leader_round_trip = self.leader_round_trip.min(start_time.elapsed());
        }
        Some(())
    }

    fn accepts_follower(&self, round_trip: Duration, is_in_use: bool) -> bool {
        self.is_forced || is_worthwhile(self.leader_round_trip, round_trip, is_in_use)
    }

    async fn select_follower(&mut self) -> Option<TokenStream> {
        self.measure_leader().await.filter(|()| self.accepts_follower(Duration::ZERO, false))?;
        let connection = self.connection;
        let addresses = connection.members.list_addresses(connection.get_store_id().as_deref());
        let open_stream = |address| timeout(SELECTION_TIMEOUT, TokenStream::open(connection, address));
        let streams = join_all(addresses.iter().map(String::as_str).map(open_stream)).await;
        let nearest = streams.into_iter().flatten().flatten().min_by_key(|stream| stream.round_trip)?;
        self.accepts_follower(nearest.round_trip, false).then_some(nearest)
    }

    /// Returns once the follower has confirmed nothing during an interval, or no longer gains enough.
    async fn monitor_follower(&mut self, round_trip: Duration, has_confirmed: &AtomicBool) {
        self.send_request(Some(true)).await;
        loop {
            self.wait_for_next_selection().await;
            self.measure_leader().await;
            if !has_confirmed.swap(false, Relaxed) || !self.accepts_follower(round_trip, true) {
                return;
            }
        }
    }
}

impl Connection {
    /// Runs for as long as the present stream, which has finished its handshake.
    pub(crate) async fn confirm_responses(self: &Arc<Self>, mut messages: ProvisionalMessages) -> Infallible {
        let (mode, (stream_number, protocol_version)) = (self.options.follower_confirmation, {
            let state = self.state.lock();
            (state.stream_number, state.protocol_version)
        });
        if mode == ConfirmationMode::Off || protocol_version < 2 {
            return pending().await;
        }
        let mut selector = FollowerSelector {
            connection: self,
            stream_number,
            is_forced: mode == ConfirmationMode::On,
            leader_round_trip: Duration::MAX,
            interval: Duration::ZERO,
        };
        loop {
            self.members.wait_until_group().await;
            selector.wait_for_next_selection().await;
            let Some(follower) = selector.select_follower().await else { continue };
            let (round_trip, has_confirmed) = (follower.round_trip, AtomicBool::new(false));
            tokio::select! {
                biased;
                _ = follower.relay_tokens(self, &mut messages, &has_confirmed) => {
                    selector.interval = MIN_SELECTION_INTERVAL
                }
                () = selector.monitor_follower(round_trip, &has_confirmed) => {}
            }
            selector.send_request(Some(false)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_clearly_nearer_follower_is_chosen_and_a_smaller_gain_keeps_it() {
        for (leader_us, follower_us, expected) in [
            (1100, 100, [true, true]),
            (500, 100, [false, true]),
            (300, 100, [false, false]),
            (100, 1100, [false, false]),
            (25_000, 24_000, [false, false]),
        ] {
            let [leader, follower] = [leader_us, follower_us].map(Duration::from_micros);
            assert_eq!([false, true].map(|is_in_use| is_worthwhile(leader, follower, is_in_use)), expected);
        }
    }
}
