// Closed-loop two-phase commit workload. Each argument names one phase; see main.
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>
#include <random>
#include <set>
#include <sstream>
#include <thread>

#include "session.h"
using namespace std;

constexpr int kHeldBranchCount = 5000, kBisectionStepCount = 2;
constexpr double kLatencyLimitMs = 10;
const int kRowCount = stoi(get_environment("ROW_COUNT"));
const int kPointSeconds = stoi(get_environment("POINT_SECONDS"));
// Undecided branches lock only rows with index >= kUnlockedRowCount; concurrent load avoids them.
const int kUnlockedRowCount = kRowCount - 2 * kHeldBranchCount - 3;
const int kSharedLockRow = kRowCount - 3, kProbeRow = kRowCount - 2;

// Branches that run_load has committed in this process. Each inserted one row.
atomic<long> committed_count = 0;

struct LoadResult {
  int client_count = 0;
  double per_second = 0, p99_ms = 0;
};

double get_seconds() {
  return chrono::duration<double>(chrono::system_clock::now().time_since_epoch()).count();
}
void sleep_seconds(double seconds) { this_thread::sleep_for(chrono::duration<double>(seconds)); }

string format_key(char prefix, unsigned long index) {
  char key[25];
  snprintf(key, sizeof key, "%c%023lu", prefix, index);
  return key;
}

uint64_t generate_random() {
  thread_local mt19937_64 generator(random_device{}());
  return generator();
}

string generate_value() {
  static const char alphabet[] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  string value(kValueBytes, ' ');
  for (int offset = 0; offset < kValueBytes; offset += 10)
    for (uint64_t bits = generate_random(), index = 0; index < 10; index++, bits >>= 6)
      value[offset + index] = alphabet[bits & 63];
  return value;
}

// Insert keys ascend within a thread and have a random per-thread prefix.
Branch make_branch(int first_row, int second_row) {
  thread_local uint64_t sequence = generate_random();
  string key = format_key('n', sequence++);
  return {key,
          {format_key('k', min(first_row, second_row)), format_key('k', max(first_row, second_row))},
          key,
          generate_value(),
          ""};
}

Branch make_held_branch(int index) {
  Branch branch = make_branch(kUnlockedRowCount + 2 * index, kUnlockedRowCount + 2 * index + 1);
  branch.xid = "held" + to_string(index);
  return branch;
}

void commit_branch(Session& session, const string& xid) {
  string status = session.decide_branch(xid, true);
  if (status != "OK") throw runtime_error("commit of xid=" + xid + " failed: " + status);
}

void run_branch(Session& session, int row_count) {
  int first_row = generate_random() % row_count;
  Branch branch = make_branch(first_row, (first_row + 1 + generate_random() % (row_count - 1)) % row_count);
  session.prepare_branch(branch);
  commit_branch(session, branch.xid);
}

vector<string> read_fields(const string& path) {
  ifstream input(path);
  return {istream_iterator<string>(input), {}};
}

// User + system time of SERVER_PID and its children; SERVER_PID=self selects this process.
double get_server_cpu_seconds() {
  string pid = get_environment("SERVER_PID");
  if (pid == "self") pid = to_string(getpid());
  double ticks = 0;
  for (auto& entry : filesystem::directory_iterator("/proc")) {
    if (!isdigit(entry.path().filename().c_str()[0])) continue;
    try {
      auto fields = read_fields(entry.path() / "stat");
      if (fields.size() > 16 && (fields[0] == pid || fields[3] == pid))
        for (int index = 13; index <= 16; index++) ticks += stod(fields[index]);
    } catch (const ios_base::failure&) {
    }  // The process exited during the read.
  }
  return ticks / sysconf(_SC_CLK_TCK);
}

// Measures for `seconds` after a 1 s ramp-up.
// With continue_load, creates READY_FILE and keeps the load running until SIGKILL.
LoadResult run_load(const char* label, int client_count, int seconds, int row_count,
                    bool continue_load = false) {
  atomic<bool> measuring = false, stopping = false;
  vector<vector<float>> client_latencies(client_count);
  vector<unique_ptr<Session>> sessions;
  vector<thread> threads;
  for (int index = 0; index < client_count; index++) sessions.push_back(open_session());
  for (int index = 0; index < client_count; index++)
    threads.emplace_back([&, index] {
      try {
        while (!stopping) {
          double start = get_seconds();
          run_branch(*sessions[index], row_count);
          committed_count++;
          if (measuring) client_latencies[index].push_back((get_seconds() - start) * 1e3);
        }
      } catch (const exception& error) {
        if (continue_load && filesystem::exists(get_environment("READY_FILE"))) return;
        fprintf(stderr, "client %d failed: %s\n", index, error.what());
        _exit(1);
      }
    });
  sleep_seconds(1);
  string device_stat = get_environment("DEVICE_STAT");
  auto disk_before = read_fields(device_stat);
  double cpu_before = get_server_cpu_seconds(), start = get_seconds();
  measuring = true;
  sleep_seconds(seconds);
  measuring = false;
  double elapsed = get_seconds() - start, cpu_seconds = get_server_cpu_seconds() - cpu_before;
  auto disk_after = read_fields(device_stat);
  auto get_disk_delta = [&](size_t field) {
    return field < disk_after.size() ? stod(disk_after[field]) - stod(disk_before[field]) : 0;
  };
  stopping = !continue_load;
  if (continue_load) {
    ofstream{get_environment("READY_FILE")};
    pause();
  }
  for (auto& client : threads) client.join();
  vector<float> latencies;
  for (auto& samples : client_latencies) latencies.insert(latencies.end(), samples.begin(), samples.end());
  sort(latencies.begin(), latencies.end());
  size_t count = latencies.size();
  if (count == 0) throw runtime_error("no branch finished with client_count=" + to_string(client_count));
  printf(
      "%s clients=%d branches=%zu per_second=%.0f p50_ms=%.2f p99_ms=%.2f cpu_us=%.0f "
      "device_flushes_per_branch=%.3f device_bytes_per_branch=%.0f\n",
      label, client_count, count, count / elapsed, latencies.at(count / 2), latencies.at(count * 99 / 100),
      cpu_seconds * 1e6 / count, get_disk_delta(15) / count, get_disk_delta(6) * 512 / count);
  return {client_count, count / elapsed, latencies.at(count * 99 / 100)};
}

void preload_rows() {
  create_schema();
  auto session = open_session();
  for (int start = 0; start < kRowCount; start += 2000) {
    Rows rows;
    for (int index = start; index < min(start + 2000, kRowCount); index++)
      rows.emplace_back(format_key('k', index), generate_value());
    session->insert_rows(rows);
  }
  session->force_checkpoint();
  run_load("warmup", 64, kPointSeconds, kRowCount);
}

// Runs every client count, then bisects towards the count at which p99 reaches kLatencyLimitMs.
void measure_throughput() {
  map<int, LoadResult> results;
  auto measure_point = [&](int client_count) {
    results[client_count] = run_load("throughput", client_count, kPointSeconds, kRowCount);
  };
  auto find_best = [&](double latency_limit_ms) {
    LoadResult best;
    for (auto& [client_count, result] : results)
      if (result.p99_ms <= latency_limit_ms && result.per_second > best.per_second) best = result;
    return best;
  };
  istringstream client_counts(get_environment("CLIENT_COUNTS"));
  for (string count; getline(client_counts, count, ',');) measure_point(stoi(count));
  for (int step = 0; step < kBisectionStepCount; step++) {
    int lower_count = find_best(kLatencyLimitMs).client_count;
    auto upper = results.upper_bound(lower_count);
    if (lower_count == 0 || upper == results.end() || upper->second.p99_ms <= kLatencyLimitMs) break;
    if (upper->first - lower_count > 1) measure_point((lower_count + upper->first) / 2);
  }
  long row_count = open_session()->count_rows(), expected_count = kRowCount + committed_count;
  if (row_count != expected_count)
    throw runtime_error("row_count=" + to_string(row_count) + ", expected " + to_string(expected_count));
  printf("audit: row_count=%ld equals the preloaded rows plus the committed branches\n", row_count);
  for (auto [label, best] :
       {pair{"peak", find_best(INFINITY)}, {"best_within_10ms", find_best(kLatencyLimitMs)}})
    printf("%s per_second=%.0f clients=%d p99_ms=%.2f\n", label, best.per_second, best.client_count,
           best.p99_ms);
}

void probe_locks(Session& session, const char* label) {
  for (auto [name, row] :
       {pair{"exclusive", kUnlockedRowCount}, {"shared", kSharedLockRow}, {"no", kProbeRow}})
    printf("%s: update of row with %s lock: %s\n", label, name,
           session.try_update(format_key('k', row)).c_str());
}

void load_until_crash() {
  auto session = open_session();
  session->force_checkpoint();
  for (int index = 0; index < kHeldBranchCount; index++) {
    Branch branch = make_held_branch(index);
    if (index == 0) branch.shared_lock_key = format_key('k', kSharedLockRow);
    session->prepare_branch(branch);
    session->detach_branch();
  }
  probe_locks(*session, "before crash");
  run_load("crash", 64, 2 * kPointSeconds, kUnlockedRowCount, true);
}

unique_ptr<Session> wait_for_session() {
  for (double deadline = get_seconds() + 180;; sleep_seconds(0.01)) try {
      return open_session();
    } catch (const exception&) {
      if (get_seconds() > deadline) throw;
    }
}

void measure_recovery() {
  auto session = wait_for_session();
  // The first request is a complete branch on two rows that no recovered branch has locked.
  Branch first_branch = make_branch(kProbeRow, kProbeRow + 1);
  session->prepare_branch(first_branch);
  commit_branch(*session, first_branch.xid);
  printf("restart_seconds=%.2f\n", get_seconds() - stod(get_environment("RESTART_TIME")));
  auto listed = session->list_prepared();
  set<string> xids(listed.begin(), listed.end());
  int held_count = 0;
  for (int index = 0; index < kHeldBranchCount; index++) held_count += xids.count("held" + to_string(index));
  printf("held_listed=%d other_listed=%zu\n", held_count, xids.size() - held_count);
  probe_locks(*session, "after restart");
  for (auto& xid : xids) commit_branch(*session, xid);
  printf("listed_after_commit=%zu\n", session->list_prepared().size());
}

void probe_decisions() {
  auto session = open_session();
  Branch branch = make_branch(kProbeRow, kProbeRow + 1);
  session->prepare_branch(branch);
  commit_branch(*session, branch.xid);
  printf("repeated commit: %s\n", session->decide_branch(branch.xid, true).c_str());
  printf("rollback after commit: %s\n", session->decide_branch(branch.xid, false).c_str());
  printf("commit of unknown xid: %s\n", session->decide_branch("unknown", true).c_str());
}

void measure_reclamation() {
  auto session = open_session();
  printf("reclamation before load: %s\n", session->reclaim_space().c_str());
  Branch branch = make_held_branch(0);
  session->prepare_branch(branch);
  session->detach_branch();
  run_load("one_undecided", 64, 6 * kPointSeconds, kUnlockedRowCount);
  printf("reclamation while undecided: %s\n", session->reclaim_space().c_str());
  commit_branch(*session, branch.xid);
  printf("reclamation after commit: %s\n", session->reclaim_space().c_str());
}

int main(int argument_count, char** arguments) try {
  setlinebuf(stdout);
  const map<string, void (*)()> phases = {
      {"preload", preload_rows},      {"throughput", measure_throughput},
      {"crash", load_until_crash},    {"recovery", measure_recovery},
      {"decisions", probe_decisions}, {"reclamation", measure_reclamation}};
  for (int index = 1; index < argument_count; index++) phases.at(arguments[index])();
  _exit(0);
} catch (const exception& error) {
  fprintf(stderr, "driver failed: %s\n", error.what());
  _exit(1);
}
