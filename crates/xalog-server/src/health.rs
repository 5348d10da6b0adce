//! `grpc.health.v1.Health`. A node is `SERVING` when it has recovered, and is neither stale nor blocked.
//! A recovered follower is too, except for the service `ResourceManager`. A leader needs such a follower.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tokio::time::sleep;
use tonic::{Request, Response, Status};
use tonic_health::pb::{
    HealthCheckRequest, HealthCheckResponse, health_check_response::ServingStatus, health_server::Health,
};
use xalog_proto::{NodeState, resource_manager_server::SERVICE_NAME};

use crate::{node::ServerState, tuning::HEALTH_WATCH_INTERVAL};

pub(crate) struct HealthService(pub Arc<ServerState>);

async fn check_service(node: &ServerState, service: &str) -> ServingStatus {
    match node.get_state(&node.get_phase()).await {
        _ if !["", SERVICE_NAME].contains(&service) => ServingStatus::ServiceUnknown,
        NodeState::Serving => ServingStatus::Serving,
        NodeState::Following if service.is_empty() => ServingStatus::Serving,
        _ => ServingStatus::NotServing,
    }
}

#[tonic::async_trait]
impl Health for HealthService {
    async fn check(
        &self,
        call: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        match check_service(&self.0, &call.get_ref().service).await {
            ServingStatus::ServiceUnknown => {
                Err(Status::not_found(format!("service must be empty or {SERVICE_NAME}")))
            }
            status => Ok(HealthCheckResponse { status: status.into() }.into()),
        }
    }

    type WatchStream = stream::BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn watch(&self, call: Request<HealthCheckRequest>) -> Result<Response<Self::WatchStream>, Status> {
        let state = (self.0.clone(), call.into_inner().service, None);
        let changes = stream::unfold(state, async |(node, service, last_status)| {
            loop {
                let status = check_service(&node, &service).await;
                if last_status != Some(status) {
                    return Some((
                        Ok(HealthCheckResponse { status: status.into() }),
                        (node, service, Some(status)),
                    ));
                }
                sleep(HEALTH_WATCH_INTERVAL).await;
            }
        });
        Ok(changes.boxed().into())
    }
}
