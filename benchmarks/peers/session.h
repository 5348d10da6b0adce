// Interface between the workload (driver.cc) and one peer (postgresql.cc, mysql.cc, rocksdb.cc).
#pragma once
#include <cstdlib>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

constexpr int kValueBytes = 400;
// A read-modify-write drops the first kShiftBytes of the row and appends that many new bytes.
constexpr int kShiftBytes = 8;

struct Branch {
  std::string xid;
  std::string update_keys[2];  // Ascending order.
  std::string insert_key, insert_value;
  std::string shared_lock_key;  // Empty, except in the shared lock test.
};
using Rows = std::vector<std::pair<std::string, std::string>>;

// Methods that return void throw std::runtime_error on failure.
struct Session {
  virtual ~Session() = default;
  virtual void insert_rows(const Rows& rows) = 0;
  virtual void prepare_branch(const Branch& branch) = 0;
  // Makes the last prepared branch available to other sessions.
  virtual void detach_branch() {}
  // decide_branch and try_update return "OK" or the peer's error text.
  virtual std::string decide_branch(const std::string& xid, bool commit) = 0;
  // Updates `key` with a 1 s lock timeout, then rolls back.
  virtual std::string try_update(const std::string& key) = 0;
  virtual std::vector<std::string> list_prepared() = 0;
  virtual long count_rows() = 0;
  virtual void force_checkpoint() = 0;
  // Runs or awaits the peer's space reclamation and returns its counters.
  virtual std::string reclaim_space() = 0;
};

void create_schema();
std::unique_ptr<Session> open_session();

inline std::string get_environment(const std::string& name) {
  if (const char* value = std::getenv(name.c_str())) return value;
  throw std::runtime_error("environment variable " + name + " is not set");
}
