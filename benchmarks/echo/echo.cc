// The messages of `xalog bench` without a database, gRPC or a sync. Its throughput and latency are
// the bound that a network sets. journal/measurements-0.1.0.md has the commands and figures.

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <iterator>
#include <map>
#include <mutex>
#include <numeric>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr char kUsage[] =
    "usage: echo serve PORT\n"
    "       echo drive PORT THREADS CONCURRENCY RATE PREPARE_BYTES INTERVAL_US SECONDS HOST...\n"
    "RATE 0 is a closed loop; CONCURRENCY 0 is an open loop. A thread sends at most every INTERVAL_US.\n";
constexpr uint32_t kCommitBytes = 80, kResponseBytes = 64;
constexpr double kWarmUpSeconds = 2, kMinTickSeconds = 100e-6, kBucketSeconds = 100e-6;

struct Header {
  uint32_t length, booking_index;
};

void check_call(bool has_succeeded, const std::string& call) {
  if (has_succeeded) return;
  perror(call.c_str());
  _exit(1);
}

double get_seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

struct Connection {
  int descriptor;
  std::string input = {}, output = {};

  void disable_nagle() const {
    int enabled = 1;
    check_call(!setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled), "setsockopt");
  }

  void queue_message(Header header) {
    output.append(reinterpret_cast<char*>(&header), sizeof header);
    output.append(header.length - sizeof header, 'x');
  }

  // With MSG_DONTWAIT in `flags`, what the socket refuses stays queued.
  bool flush_messages(int flags) {
    if (output.empty()) return true;
    ssize_t length = send(descriptor, output.data(), output.size(), flags | MSG_NOSIGNAL);
    if (length > 0) output.erase(0, length);
    return length > 0 || errno == EAGAIN;
  }

  // Reads once, and passes each complete message's booking index to `handle_message`.
  bool receive_messages(auto handle_message) {
    char buffer[1 << 18];
    ssize_t length = read(descriptor, buffer, sizeof buffer);
    if (length <= 0) return false;
    input.append(buffer, length);
    size_t offset = 0;
    for (Header header; input.size() - offset >= sizeof header; offset += header.length) {
      memcpy(&header, &input[offset], sizeof header);
      if (header.length < sizeof header) return false;
      if (input.size() - offset < header.length) break;
      handle_message(header.booking_index);
    }
    input.erase(0, offset);
    return true;
  }
};

// One thread answers every connection, as `xalog serve --threads 1` does.
[[noreturn]] void serve_connections(uint16_t port) {
  int listener = socket(AF_INET, SOCK_STREAM, 0), poller = epoll_create1(0), enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  sockaddr_in address{AF_INET, htons(port), {INADDR_ANY}, {}};
  check_call(!bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof address), "bind");
  check_call(!listen(listener, SOMAXCONN), "listen");
  epoll_event events[64] = {{EPOLLIN, {nullptr}}};
  check_call(!epoll_ctl(poller, EPOLL_CTL_ADD, listener, events), "epoll_ctl");
  while (true) {
    int event_count = epoll_wait(poller, events, std::size(events), -1);
    for (int index = 0; index < event_count; index++) {
      auto* connection = static_cast<Connection*>(events[index].data.ptr);
      if (!connection) {
        connection = new Connection{accept(listener, nullptr, nullptr)};
        connection->disable_nagle();
        epoll_event event{EPOLLIN, {connection}};
        check_call(!epoll_ctl(poller, EPOLL_CTL_ADD, connection->descriptor, &event), "epoll_ctl");
        continue;
      }
      auto queue_response = [&](uint32_t booking_index) {
        connection->queue_message({kResponseBytes, booking_index});
      };
      if (connection->receive_messages(queue_response) && connection->flush_messages(0)) continue;
      close(connection->descriptor);
      delete connection;
    }
  }
}

Connection open_connection(const std::string& host, const std::string& port) {
  addrinfo hints{}, *address;
  hints.ai_family = AF_INET;
  hints.ai_socktype = SOCK_STREAM;
  check_call(!getaddrinfo(host.c_str(), port.c_str(), &hints, &address), "getaddrinfo " + host);
  Connection connection{socket(AF_INET, SOCK_STREAM, 0)};
  check_call(!connect(connection.descriptor, address->ai_addr, address->ai_addrlen), "connect " + host);
  freeaddrinfo(address);
  connection.disable_nagle();
  return connection;
}

// `concurrency` and `rate` are for one thread.
struct LoadOptions {
  std::string port;
  int concurrency;
  double rate;
  uint32_t prepare_bytes;
  double interval_seconds, seconds;
  std::vector<std::string> hosts;
};

struct Booking {
  double start_time;
  std::vector<size_t> node_indexes;
  size_t response_count;
};

// Booking counts by latency, in units of kBucketSeconds.
using Histogram = std::map<long, long>;

// A booking sends a prepare to each of 2 to 4 nodes, then a commit once all have responded.
Histogram run_bookings(const LoadOptions& options) {
  int poller = epoll_create1(0);
  std::vector<Connection> connections;
  for (const auto& host : options.hosts) {
    epoll_event event{EPOLLIN, {.u64 = connections.size()}};
    connections.push_back(open_connection(host, options.port));
    check_call(!epoll_ctl(poller, EPOLL_CTL_ADD, connections.back().descriptor, &event), "epoll_ctl");
  }
  std::mt19937 generator(std::random_device{}());
  std::vector<size_t> node_indexes(connections.size());
  std::iota(node_indexes.begin(), node_indexes.end(), 0);
  std::vector<Booking> bookings;
  std::vector<uint32_t> free_indexes;
  auto queue_requests = [&](uint32_t index, uint32_t length) {
    for (size_t node_index : bookings[index].node_indexes) {
      connections[node_index].queue_message({length, index});
    }
  };
  auto start_booking = [&](double start_time) {
    if (free_indexes.empty()) {
      free_indexes.push_back(bookings.size());
      bookings.emplace_back();
    }
    uint32_t index = free_indexes.back();
    free_indexes.pop_back();
    size_t branch_count = std::min<size_t>(2 + generator() % 3, node_indexes.size());
    for (size_t i = 0; i < branch_count; i++) {
      std::swap(node_indexes[i], node_indexes[i + generator() % (node_indexes.size() - i)]);
    }
    bookings[index] = {start_time, {node_indexes.begin(), node_indexes.begin() + branch_count}, 0};
    queue_requests(index, options.prepare_bytes);
  };
  double now = get_seconds(), next_arrival = now;
  const double warm_up_end = now + kWarmUpSeconds, end = warm_up_end + options.seconds;
  Histogram histogram;
  auto handle_response = [&](uint32_t index) {
    Booking& booking = bookings.at(index);
    size_t branch_count = booking.node_indexes.size();
    if (++booking.response_count == branch_count) queue_requests(index, kCommitBytes);
    if (booking.response_count < 2 * branch_count) return;
    if (now >= warm_up_end) histogram[1 + long((now - booking.start_time) / kBucketSeconds)]++;
    free_indexes.push_back(index);
    if (options.concurrency > 0) start_booking(now);
  };
  for (int i = 0; i < options.concurrency; i++) start_booking(now);
  std::vector<epoll_event> events(connections.size());
  while (now < end) {
    for (; options.rate > 0 && next_arrival <= now; next_arrival += 1 / options.rate) {
      start_booking(next_arrival);
    }
    for (auto& connection : connections) check_call(connection.flush_messages(MSG_DONTWAIT), "send");
    double pause_seconds = now + options.interval_seconds - get_seconds();
    std::this_thread::sleep_for(std::chrono::duration<double>(pause_seconds));
    double timeout_seconds = options.rate > 0 ? std::clamp(next_arrival - now, kMinTickSeconds, 1e-3) : 1e-3;
    timespec timeout{0, long(timeout_seconds * 1e9)};
    int event_count = epoll_pwait2(poller, events.data(), events.size(), &timeout, nullptr);
    check_call(event_count >= 0, "epoll_pwait2");
    now = get_seconds();
    for (int index = 0; index < event_count; index++) {
      check_call(connections[events[index].data.u64].receive_messages(handle_response), "read");
    }
  }
  return histogram;
}

// Prints the histogram too, so that the results of several machines can be added.
void drive_load(int thread_count, const LoadOptions& options) {
  Histogram total;
  std::mutex mutex;
  std::vector<std::thread> threads;
  for (int i = 0; i < thread_count; i++) {
    threads.emplace_back([&] {
      Histogram histogram = run_bookings(options);
      std::lock_guard lock(mutex);
      for (auto [bucket, count] : histogram) total[bucket] += count;
    });
  }
  for (auto& thread : threads) thread.join();
  long booking_count = 0;
  printf("{\"counts_by_latency_ms\": {");
  for (auto [bucket, count] : total) {
    printf("%s\"%.1f\": %ld", booking_count ? ", " : "", bucket * kBucketSeconds * 1e3, count);
    booking_count += count;
  }
  printf("}, \"bookings_per_second\": %.0f}\n", booking_count / options.seconds);
}

}  // namespace

int main(int argument_count, char** argument_values) try {
  std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  if (arguments.size() == 2 && arguments[0] == "serve") serve_connections(std::stoi(arguments[1]));
  if (arguments.size() < 9 || arguments[0] != "drive") throw std::invalid_argument("wrong argument count");
  int thread_count = std::stoi(arguments[2]), prepare_bytes = std::stoi(arguments[5]);
  if (thread_count < 1 || prepare_bytes < int(sizeof(Header))) {
    throw std::invalid_argument("THREADS must be at least 1, and PREPARE_BYTES at least 8");
  }
  drive_load(thread_count, {.port = arguments[1],
                            .concurrency = std::stoi(arguments[3]) / thread_count,
                            .rate = std::stod(arguments[4]) / thread_count,
                            .prepare_bytes = uint32_t(prepare_bytes),
                            .interval_seconds = std::stod(arguments[6]) / 1e6,
                            .seconds = std::stod(arguments[7]),
                            .hosts = {arguments.begin() + 8, arguments.end()}});
} catch (const std::logic_error& error) {
  fprintf(stderr, "error: %s\n%s", error.what(), kUsage);
  return 2;
}
