//! Name lookups that no connection attempt can cancel. A silent name server makes each take longer than any
//! failover may, so an attempt uses the previous answer while the next is pending. See `journal/names.md`.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread,
    time::Duration,
};

use futures::{
    FutureExt,
    channel::oneshot,
    future::{BoxFuture, Shared},
};
use hyper_util::client::legacy::connect::{HttpConnector, dns::Name};
use parking_lot::Mutex;
use tokio::{
    net::TcpStream,
    time::{Instant, timeout_at},
};
use tonic::Status;
use tower::{ServiceExt, service_fn};

use crate::{
    describe_status,
    tuning::{LOOKUP_WAIT_TIMEOUT, MAX_CACHED_HOST_COUNT},
};

type LookupResult = Result<Vec<SocketAddr>, String>;

#[derive(Clone, Debug)]
struct Lookup {
    result: Shared<BoxFuture<'static, LookupResult>>,
    start_time: Instant,
    /// The latest addresses before this lookup, or else the latest error. `None` for a host's first lookup.
    previous_result: Option<LookupResult>,
}

impl Lookup {
    fn start(host: &str, previous_result: Option<LookupResult>) -> Self {
        let ((sender, receiver), name) = (oneshot::channel(), (host.to_owned(), 0));
        // A runtime would wait for its own blocking thread at the exit.
        let thread = thread::Builder::new()
            .name("name-lookup".into())
            .spawn(move || sender.send(name.to_socket_addrs()));
        let (host, previous_addresses) = (host.to_owned(), previous_result.clone().and_then(Result::ok));
        let result =
            async move { thread.map(|_| receiver)?.await.map_err(io::Error::other)? }.map(move |result| {
                let addresses = result.map(Vec::from_iter);
                addresses.or_else(|error| previous_addresses.ok_or_else(|| format!("host {host:?}: {error}")))
            });
        Self { result: result.boxed().shared(), start_time: Instant::now(), previous_result }
    }

    fn get_result(&self) -> Option<LookupResult> {
        self.result.clone().now_or_never()
    }
}

/// An outdated address may belong to another store by now. So clones, which share their answers, are only for
/// connections that expect one store.
#[derive(Clone, Debug, Default)]
pub struct HostCache(Arc<Mutex<HashMap<String, Lookup>>>);

/// Returns `None` if `address` has an IP address.
fn get_host_name(address: &str) -> Option<&str> {
    let (host, _) = address.rsplit_once(':')?;
    (!host.starts_with('[') && host.parse::<IpAddr>().is_err()).then_some(host)
}

impl HostCache {
    /// Joins the host's pending lookup, if it has one.
    fn start_lookup(&self, host: &str) -> Lookup {
        let mut lookups = self.0.lock();
        let previous_result = match lookups.get(host).map(|lookup| (lookup, lookup.get_result())) {
            Some((lookup, None)) => return lookup.clone(),
            Some((_, result)) => result,
            None => None,
        };
        if lookups.len() >= MAX_CACHED_HOST_COUNT {
            lookups.clear();
        }
        lookups.entry(host.into()).insert_entry(Lookup::start(host, previous_result)).get().clone()
    }

    async fn resolve_host(&self, host: &str) -> LookupResult {
        let Lookup { result, start_time, previous_result } = self.start_lookup(host);
        match previous_result {
            Some(previous_result) => {
                timeout_at(start_time + LOOKUP_WAIT_TIMEOUT, result).await.unwrap_or(previous_result)
            }
            None => result.await,
        }
    }

    /// Call this before a timeout begins. The system's resolver bounds the wait.
    pub async fn wait_for_first_lookup(&self, address: &str) {
        if let Some(lookup) = get_host_name(address).map(|host| self.start_lookup(host))
            && lookup.previous_result.is_none()
        {
            // The connection attempt reports an error.
            let _ = lookup.result.await;
        }
    }

    pub(crate) fn is_first_lookup_pending(&self, address: &str) -> bool {
        let is_pending = |lookup: &Lookup| lookup.previous_result.is_none() && lookup.get_result().is_none();
        get_host_name(address).is_some_and(|host| self.0.lock().get(host).is_none_or(is_pending))
    }

    /// Divides `timeout` among the IP addresses of `address`, which is `HOST:PORT`.
    pub async fn connect_socket(&self, address: &str, timeout: Duration) -> io::Result<TcpStream> {
        let cache = self.clone();
        let mut connector = HttpConnector::new_with_resolver(service_fn(move |name: Name| {
            let cache = cache.clone();
            async move { cache.resolve_host(name.as_str()).await.map(Vec::into_iter).map_err(io::Error::other) }
                .boxed()
        }));
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(timeout));
        let uri = format!("http://{address}").parse().map_err(io::Error::other)?;
        match connector.oneshot(uri).await {
            Ok(socket) => Ok(socket.into_inner()),
            Err(error) => {
                let cause = std::error::Error::source(&error).and_then(|cause| cause.downcast_ref());
                let kind = cause.map_or(io::ErrorKind::Other, io::Error::kind);
                Err(io::Error::new(kind, describe_status(&Status::from_error(error.into()))))
            }
        }
    }
}
