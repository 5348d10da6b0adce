//! Copies of one store diverge and accept losses. Each then answers the points that clients got from the others.

use rand::{SeedableRng, seq::IndexedRandom};
use xalog_proto::{GetStoreInfoRequest, HistoryPoint};

use super::*;

/// Identifies each commit and each accepted loss by the number of its step.
#[derive(Clone, Debug, Default)]
struct History {
    commits: Vec<usize>,
    losses: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Answer {
    Served,
    MarkedStale,
    LossAccepted,
}

fn predict_answer(copy: &History, client: &History) -> Answer {
    if copy.commits.starts_with(&client.commits) {
        Answer::Served
    } else if client.losses.starts_with(&copy.losses) {
        Answer::MarkedStale
    } else if !copy.losses.starts_with(&client.losses) && copy.commits.last() > copy.losses.last() {
        // The copy has served and stopped, so the client's restore may have replaced it.
        Answer::MarkedStale
    } else {
        Answer::LossAccepted
    }
}

async fn present_point(engine: &Engine, known_point: Option<HistoryPoint>) -> Response {
    send_request(engine, Request::GetStoreInfo(GetStoreInfoRequest { known_point, ..Default::default() }))
        .await
}

async fn run_schedule(seed: u64, answer_counts: &mut [usize; 3]) {
    let random = &mut StdRng::seed_from_u64(seed);
    let (mut copies, mut clients) = (vec![(create_disk(random), History::default())], Vec::new());
    for step in 0..12 {
        // Recent copies are preferred, so that ancestries become deep.
        let (source, history) = copies[copies.len().saturating_sub(3)..].choose(random).unwrap();
        let (disk, mut history) = (source.fork(seed), history.clone());
        if step > 0 && random.random_bool(0.5) {
            start_timeline(&disk, None, random);
            history.losses.push(step);
        } else {
            let engine = open_engine(&disk, random);
            assert!(execute_branch(&engine, step, Completion::Commit).await);
            history.commits.push(step);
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
    for (disk, history) in &copies {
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
            answer == predict_answer(history, client_history),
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
