//! Takes an accepted socket through its handshake, to gRPC or to the service of appends.

use std::{io, net, sync::Arc};

use tokio::{
    net::TcpStream,
    sync::OwnedSemaphorePermit,
    time::{Instant, timeout_at},
};
use xalog_platform::task_group::TaskGroup;
use xalog_replication::{AppendServer, ConnectionKind, group::GroupMember};
use xalog_tls::{HANDSHAKE_TIMEOUT, TlsContext, accept_handshake, warn_of_rejection};

use crate::{
    connection::{CloseSignal, Connection, ConnectionInfo, PrefaceTimer, report_preface_timeout},
    eviction::ReplyPool,
    replies::ReplyBudget,
};

const TLS_HANDSHAKE_RECORD_TYPE: u8 = 22;

#[derive(Clone)]
pub(crate) struct Acceptor {
    pub tls: Option<TlsContext>,
    pub member: Arc<GroupMember>,
    pub reply_pool: Arc<ReplyPool>,
}

impl Acceptor {
    /// The caller is one of `tasks`. Returns `None` for a connection of appends.
    pub async fn accept_connection(
        self,
        socket: net::TcpStream,
        permit: OwnedSemaphorePermit,
        tasks: TaskGroup,
    ) -> io::Result<Option<Connection>> {
        let (address, deadline) = (socket.peer_addr()?, Instant::now() + HANDSHAKE_TIMEOUT);
        let handshake = async {
            let (socket, mut first_byte) = (TcpStream::from_std(socket)?, [0]);
            // A load balancer's TCP probe deserves no warning.
            if socket.peek(&mut first_byte).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            // The client learns the cause from the plaintext preface that it gets.
            if self.tls.is_none() && first_byte[0] == TLS_HANDSHAKE_RECORD_TYPE {
                warn_of_rejection(address, "the client uses TLS, but the server has no --tls-certificate");
            }
            // A single node must not buffer a message of the size that a follower accepts.
            if let Some(kind) = ConnectionKind::from_first_byte(first_byte[0])
                && (matches!(kind, ConnectionKind::Election) || !self.member.is_standalone())
            {
                let server = AppendServer(self.member.create_peer());
                return server.accept_connection(kind, socket, self.tls.clone(), permit).map(|()| None);
            }
            let (socket, caller) = accept_handshake(socket, self.tls.as_ref()).await?;
            let close_signal = CloseSignal::new(address);
            let info = ConnectionInfo {
                client: address.to_string().into(),
                host: address.ip(),
                caller,
                reply_budget: ReplyBudget::new(&self.reply_pool, close_signal.clone(), &tasks),
                close_signal: close_signal.clone(),
                socket_read_count: Arc::default(),
                ping_timer: Default::default(),
                tasks,
            };
            Ok(Some(Connection {
                socket,
                read_count: info.socket_read_count.clone(),
                info,
                close_signal: Some(close_signal),
                preface_timer: Some(PrefaceTimer::new(address, deadline)),
                _permit: permit,
            }))
        };
        timeout_at(deadline, handshake).await.map_err(|_| report_preface_timeout(address))?
    }
}
