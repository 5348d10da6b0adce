//! One store's part of a round.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use xalog_client::{AdminClient, ArchiveSource, Client, ClientError, ClientOptions, split_endpoint};
use xalog_log::{HistoryPosition, Location, SegmentId, StoreId};
use xalog_proto::{BatchCursor, ErrorCode, LogEnd, ReadBatchesRequest, ReadBatchesResponse, TimelineStatus};

use crate::{
    Archive, ArchiveError, Base, CutStart, Result, Round, StoreEntry, error::catch_damage,
    identity_check::Takeover, planner::may_have_heuristic_commit,
};

/// How long a round waits for a store's position. It covers a failover.
const POSITION_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A store with a longer backlog continues in the next round, so that the others' history does not expire.
const COPY_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a store answers at another endpoint than its archived one.
pub(crate) enum EndpointChange {
    /// Both name one node, or the archived one is silent, and this process has logged the archived position or the base's end.
    Moved,
    /// Both serve, as two copies.
    Copied,
    /// The archived endpoint is silent, and the store has started since, as a clone of its disk would have.
    Unproven,
}

pub(crate) struct StoreSource {
    pub endpoint: String,
    pub client: ArchiveSource,
    /// Set by the first answer. `client` then refuses any other store.
    pub store_id: Option<StoreId>,
    /// Uploaded, but perhaps not named by a round yet.
    pub new_base: Option<Base>,
    /// The last timeline on which this process has seen the store with its archived position.
    pub proven_timeline_id: Option<u64>,
    pub takeover: Option<Takeover>,
    /// In the chunks of the round that is being built.
    pub has_heuristic_commit: bool,
    /// The round that is being built copies nothing of this store.
    pub skips_copy: bool,
    options: ClientOptions,
    /// With the address of the leader that it calls.
    admin_client: Option<(String, AdminClient)>,
}

fn parse_position(text: &str) -> Result<HistoryPosition> {
    text.parse().map_err(|_| ArchiveError::Store(format!("the store sent the invalid position {text:?}")))
}

fn parse_cursor(cursor: Option<BatchCursor>) -> Result<(HistoryPosition, Location)> {
    let BatchCursor { position, segment_id, offset } = cursor.unwrap_or_default();
    Ok((parse_position(&position)?, Location { segment: SegmentId(segment_id), offset }))
}

fn parse_store_id(log_end: &LogEnd) -> Result<StoreId> {
    let bytes = log_end.store_id[..].try_into();
    bytes.map(StoreId).map_err(|_| ArchiveError::Store("the store sent an ID that is not 16 bytes".into()))
}

fn convert_read_error(error: ClientError) -> ArchiveError {
    match error.get_code() {
        Some(ErrorCode::HistoryExpired | ErrorCode::DataCorrupted) => ArchiveError::Gap(error.to_string()),
        Some(ErrorCode::HistoryDiverged) => ArchiveError::Diverged(error.to_string()),
        _ => error.into(),
    }
}

impl StoreSource {
    pub fn new(endpoint: &str, options: &ClientOptions) -> Result<Self> {
        let client = ArchiveSource::new(endpoint, options.clone());
        let client = client.map_err(|error| ArchiveError::InvalidArgument(error.to_string()))?;
        Ok(Self {
            endpoint: endpoint.into(),
            client: client.with_max_format(xalog_log::format::get_max_format()),
            store_id: None,
            new_base: None,
            proven_timeline_id: None,
            takeover: None,
            has_heuristic_commit: false,
            skips_copy: false,
            options: options.clone(),
            admin_client: None,
        })
    }

    async fn get_log_end(&mut self, includes_cursor: bool) -> Result<LogEnd> {
        let mut last_error = ArchiveError::Store(format!("no leader answered within {POSITION_TIMEOUT:?}"));
        let attempts = async {
            loop {
                match self.client.get_log_end(includes_cursor).await {
                    Ok(log_end) => return log_end,
                    Err(error) => last_error = error.into(),
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        timeout(POSITION_TIMEOUT, attempts).await.map_err(|_| last_error)
    }

    /// Is linearizable.
    pub async fn read_position(&mut self) -> Result<(StoreId, CutStart)> {
        let log_end = self.get_log_end(false).await?;
        let (position, oldest_vote_sequence) =
            (parse_position(&log_end.position)?, log_end.oldest_vote_sequence);
        Ok((*self.store_id.insert(parse_store_id(&log_end)?), CutStart { position, oldest_vote_sequence }))
    }

    /// Fails unless the store is still on `timeline_id`.
    pub async fn read_timeline_status(&mut self, timeline_id: u64) -> Result<TimelineStatus> {
        let create_error =
            || ArchiveError::Store(format!("{} has no leader of timeline {timeline_id:x}", self.endpoint));
        let address = self.client.get_leader_address().ok_or_else(create_error)?;
        let client = match self.admin_client.take().filter(|(own_address, _)| own_address == address) {
            Some((_, client)) => client,
            None => {
                let expected_store_id = self.store_id.map(|store_id| store_id.0.into());
                AdminClient::new(address, ClientOptions { expected_store_id, ..self.options.clone() })?
            }
        };
        let status = timeout(POSITION_TIMEOUT, client.get_status()).await.map_err(|_| create_error())??;
        let status = status.timeline.filter(|status| status.get_current_id() == timeline_id);
        self.admin_client = Some((address.into(), client));
        status.ok_or_else(create_error)
    }

    /// Compares this store with what the endpoint of `store` serves. Each start or election has its own incarnation.
    pub async fn compare_endpoints(&self, store: &StoreEntry) -> Result<EndpointChange> {
        let read_incarnation = async |endpoint: &str| {
            let expected_store_id = self.store_id.map(|store_id| store_id.0.into());
            let client =
                Client::new(endpoint, ClientOptions { expected_store_id, ..self.options.clone() }).ok()?;
            let response = timeout(POSITION_TIMEOUT, client.get_store_info(Default::default())).await;
            Some(response.ok()?.ok()?.point?.incarnation)
        };
        // The position has the incarnation of its last record, so only the base shows that of an empty store.
        let is_archived = |incarnation| {
            incarnation == store.position.incarnation
                || store.base.is_some_and(|base| base.tip.incarnation == incarnation)
        };
        let own_incarnation = read_incarnation(&self.endpoint).await;
        match read_incarnation(&store.endpoint).await {
            // A process that the archive has seen has only changed its address.
            None if own_incarnation.is_some_and(is_archived) => Ok(EndpointChange::Moved),
            None => Ok(EndpointChange::Unproven),
            other_incarnation if other_incarnation == own_incarnation => Ok(EndpointChange::Moved),
            _ if own_incarnation.is_some() && read_incarnation(&self.endpoint).await == own_incarnation => {
                Ok(EndpointChange::Copied)
            }
            _ => Err(ArchiveError::Store(format!("{} has no stable leader", self.endpoint))),
        }
    }

    /// Fails with [`ArchiveError::Diverged`] if the store lacks the position of `store`, however old that is.
    pub async fn check_position(&mut self, store: &StoreEntry) -> Result<()> {
        self.read_batches((store.position, store.next_batch), 0).await.map(drop)
    }

    /// [`Self::check_position`] for a store that is no clone.
    pub async fn confirm_position(&mut self, store: &StoreEntry) -> Result<()> {
        self.check_position(store).await?;
        self.proven_timeline_id = Some(store.position.timeline_id);
        Ok(())
    }

    /// Adds a leader that has replaced a listed member, so that a later archiver recognizes the store at its address.
    fn format_archived_endpoint(&self) -> String {
        match self.client.get_leader_address() {
            Some(leader) if split_endpoint(&self.endpoint).all(|address| address != leader) => {
                format!("{}+{leader}", self.endpoint)
            }
            _ => self.endpoint.clone(),
        }
    }

    /// A chain starts at the present, before its first base, because the history may expire while that is copied.
    pub async fn start_chain(&mut self, chain_round_number: u64, timeline_id: u64) -> Result<StoreEntry> {
        let log_end = self.get_log_end(true).await?;
        let (store_id, salt) = (parse_store_id(&log_end)?, log_end.salt);
        let (position, next_batch) = parse_cursor(log_end.cursor)?;
        if position.timeline_id != timeline_id {
            return Err(ArchiveError::Store(format!("the store has just left timeline {timeline_id:x}")));
        }
        Ok(StoreEntry {
            store_id,
            endpoint: self.format_archived_endpoint(),
            salt,
            chain_round_number,
            start: None,
            position,
            next_batch,
            chunk_count: 0,
            log_bytes: 0,
            base: None,
        })
    }

    async fn read_batches(
        &mut self,
        (position, Location { segment, offset }): (HistoryPosition, Location),
        last_sequence: u64,
    ) -> Result<ReadBatchesResponse> {
        let cursor = Some(BatchCursor { position: position.to_string(), segment_id: segment.0, offset });
        self.client
            .read_batches(ReadBatchesRequest { cursor, last_sequence })
            .await
            .map_err(convert_read_error)
    }

    /// Advances `store` to `target`. After an error, it has the chunks that were written.
    pub async fn copy_batches(
        &mut self,
        archive: &Archive,
        round: &Round,
        store: &mut StoreEntry,
        target: HistoryPosition,
        count_bytes: impl Fn(u64),
    ) -> Result<()> {
        store.endpoint = self.format_archived_endpoint();
        self.drop_unusable_base(archive, round, store).await?;
        let deadline = Instant::now() + COPY_TIMEOUT;
        while store.position.sequence < target.sequence {
            if self.skips_copy || Instant::now() >= deadline {
                let record_count = target.sequence - store.position.sequence;
                return Err(ArchiveError::Store(format!("{record_count} records remain to be copied")));
            }
            let response = self.read_batches((store.position, store.next_batch), target.sequence).await?;
            if response.batches.is_empty() {
                sleep(RETRY_INTERVAL).await;
                continue;
            }
            let cursor = parse_cursor(response.cursor)?;
            let mut chunk = archive.write_chunk(round, store, &response.batches).await?;
            let mut is_discontinued = |base: &Base| {
                store.position.sequence <= base.tip.sequence && chunk.check_base_tip(base.tip).is_err()
            };
            if store.base.as_ref().is_some_and(&mut is_discontinued) {
                return Err(ArchiveError::Gap(
                    "the store has lost the markers with which its base ends".into(),
                ));
            }
            self.new_base.take_if(|base| is_discontinued(base));
            store.log_bytes += chunk.get_length();
            self.has_heuristic_commit |= may_have_heuristic_commit(chunk).await;
            count_bytes(response.batches.len() as u64);
            ((store.position, store.next_batch), store.chunk_count) = (cursor, store.chunk_count + 1);
        }
        if store.position != target {
            let position = store.position;
            return Err(ArchiveError::Diverged(format!("it is at {target}, and the archive at {position}")));
        }
        self.adopt_base(archive, store).await
    }

    /// Drops `new_base` if it is named or superseded already, or the chunks of earlier rounds do not continue it.
    async fn drop_unusable_base(
        &mut self,
        archive: &Archive,
        round: &Round,
        store: &StoreEntry,
    ) -> Result<()> {
        let lowest_round_number = store.base.map_or(store.chain_round_number, |base| base.round_number + 1);
        self.new_base.take_if(|base| base.round_number < lowest_round_number);
        if let Some(base) = self.new_base.filter(|base| base.tip.sequence < store.position.sequence)
            && catch_damage(archive.check_base_continuation(base, round.number - 1).await)?.is_err()
        {
            self.new_base = None;
        }
        Ok(())
    }

    /// The store has just confirmed `store.position`. If it has the base's position too, both are of one history.
    async fn adopt_base(&mut self, archive: &Archive, store: &mut StoreEntry) -> Result<()> {
        self.new_base.take_if(|base| base.position.sequence > store.position.sequence);
        let Some(base) = self.new_base else { return Ok(()) };
        if !archive.has_round(base.round_number, base.id).await?
            || catch_damage(archive.read_file_set(base).await)?.is_err()
        {
            self.new_base = None;
            return Ok(());
        }
        match self.read_batches((base.position, base.tip.next_batch), 0).await {
            Err(ArchiveError::Gap(_) | ArchiveError::Diverged(_)) => self.new_base = None,
            result => store.base = result.map(|_| Some(base))?,
        }
        Ok(())
    }
}
