//! Copies of one store diverge and accept losses. Each then answers the points that clients got from the others.

use rand::{SeedableRng, seq::IndexedRandom};
use xalog_proto::{GetStoreInfoRequest, HistoryPoint};

use super::*;

/// Identifies each commit and each accepted loss by the number of its step.
#[derive(Clone, Debug, Default)]
struct History {
    commits: Vec<usize>,
    losses: Vec<usize>,
    /// The losses whose clients it has refused in the first run of a timeline.
    refused_losses: Vec<usize>,
    /// The time of the last loss before its last commit, by the clock that accepted that loss.
    loss_time_unix_ms: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Answer {
    Served,
    MarkedStale,
    LossAccepted,
}

impl History {
    fn has_served_on_timeline(&self) -> bool {
        self.commits.last() > self.losses.last()
    }

    fn is_sibling_of(&self, other: &Self) -> bool {
        !self.losses.starts_with(&other.losses) && !other.losses.starts_with(&self.losses)
    }
}

/// Whether the clocks put the last loss of `client` between that of `engine` and the present.
fn is_dated_later(engine: &Engine, client: &History) -> bool {
    let log = engine.get_log();
    let times = log.get_manifest().get_timeline_time().zip(client.loss_time_unix_ms);
    times.is_some_and(|(own_time, time)| own_time < time && time <= log.get_directory().get_unix_time_ms())
}

fn list_expected_answers(copy: &History, client: &History, is_dated_later: bool) -> &'static [Answer] {
    if copy.commits.starts_with(&client.commits) {
        &[Answer::Served]
    } else if client.losses.starts_with(&copy.losses) {
        &[Answer::MarkedStale]
    } else if !copy.is_sibling_of(client)
        || !(copy.has_served_on_timeline() || is_dated_later)
        || client.losses.last().is_some_and(|loss| copy.refused_losses.contains(loss))
    {
        &[Answer::LossAccepted]
    } else if client.losses.last() > copy.losses.last() {
        // The client's restore has replaced this copy.
        &[Answer::MarkedStale]
    } else {
        // The mark is an open bug with its own test: `journal/bugs/late-old-client-stops-restarted-restore.md`, or in
        // a first run, `journal/bugs/rejected-restore-stops-current-group.md`.
        &[Answer::LossAccepted, Answer::MarkedStale]
    }
}

async fn present_point(engine: &Engine, known_point: Option<HistoryPoint>) -> Response {
    send_request(engine, Request::GetStoreInfo(GetStoreInfoRequest { known_point, ..Default::default() }))
        .await
}

async fn run_schedule(seed: u64, answer_counts: &mut [usize; 3]) {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut copies = vec![(create_disk(random), History::default())];
    let mut clients: Vec<(Option<HistoryPoint>, History)> = Vec::new();
    for step in 0..12 {
        // Recent copies are preferred, so that ancestries become deep.
        let (source, history) = copies[copies.len().saturating_sub(3)..].choose(random).unwrap();
        let (disk, mut history) = (source.fork(seed), history.clone());
        if step > 0 && random.random_bool(0.5) {
            start_timeline(&disk, None, random);
            history.losses.push(step);
        } else {
            let engine = open_engine(&disk, random);
            // The clients of some earlier restores connect during the first run.
            for (point, client) in clients.iter().step_by(2) {
                if !history.has_served_on_timeline()
                    && history.is_sibling_of(client)
                    && client.losses.last() < history.losses.last()
                    && !is_dated_later(&engine, client)
                {
                    let response = present_point(&engine, point.clone()).await;
                    let is_refused = matches!(response, Response::Error(error) if error.is_loss_accepted);
                    assert!(is_refused, "violation in seed {seed}");
                    history.refused_losses.extend(&client.losses);
                }
            }
            assert!(execute_branch(&engine, step, Completion::Commit).await);
            history.commits.push(step);
            history.loss_time_unix_ms = engine.get_log().get_manifest().get_timeline_time();
            let Response::GetStoreInfo(info) = present_point(&engine, None).await else {
                panic!("violation in seed {seed}")
            };
            clients.push((info.point, history.clone()));
            engine.close().await;
        }
        // A store that has never started cannot accept a loss.
        copies.retain(|_| step > 0);
        copies.push((disk, history));
    }
    for (disk, history) in copies.iter().flat_map(|copy| [copy; 3]) {
        let (point, client_history) = clients.choose(random).unwrap();
        let engine = open_engine(&disk.fork(seed), random);
        let answer = match (present_point(&engine, point.clone()).await, present_point(&engine, None).await) {
            (Response::GetStoreInfo(_), Response::GetStoreInfo(_)) => Answer::Served,
            (Response::Error(error), Response::Error(_)) if !error.is_loss_accepted => Answer::MarkedStale,
            (Response::Error(error), Response::GetStoreInfo(_)) if error.is_loss_accepted => {
                Answer::LossAccepted
            }
            responses => panic!("violation in seed {seed}: {responses:?}"),
        };
        assert!(
            list_expected_answers(history, client_history, is_dated_later(&engine, client_history))
                .contains(&answer),
            "violation in seed {seed}: {answer:?} from {history:?}, {client_history:?}"
        );
        answer_counts[answer as usize] += 1;
        engine.close().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_answer_to_a_history_point_depends_only_on_ancestry() {
    let mut answer_counts = [0; 3];
    for seed in 0..30 {
        run_schedule(seed, &mut answer_counts).await;
    }
    assert!(answer_counts.iter().all(|count| *count > 30), "{answer_counts:?}");
}
