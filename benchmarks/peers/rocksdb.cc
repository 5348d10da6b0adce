// Embedded RocksDB session: pessimistic TransactionDB, sync=true on the prepare and on the commit.
#include <rocksdb/convenience.h>
#include <rocksdb/utilities/transaction_db.h>
#include <unistd.h>

#include <filesystem>

#include "session.h"
using namespace std;
using namespace rocksdb;

void check_status(const Status& status) {
  if (!status.ok()) throw runtime_error(status.ToString());
}

TransactionDB* get_database() {
  static TransactionDB* database = [] {
    Options options;
    check_status(GetOptionsFromString(Options(), get_environment("ROCKSDB_OPTIONS"), &options));
    TransactionDBOptions transaction_options;
    transaction_options.num_stripes = 1024;
    transaction_options.transaction_lock_timeout = 30000;
    if (get_environment("ROCKSDB_WRITE_POLICY") == "prepared")
      transaction_options.write_policy = WRITE_PREPARED;
    TransactionDB* opened;
    check_status(
        TransactionDB::Open(options, transaction_options, get_environment("DATA_DIRECTORY"), &opened));
    return opened;
  }();
  return database;
}

struct RocksdbSession : Session {
  TransactionDB* database = get_database();
  unique_ptr<Transaction> transaction;

  void insert_rows(const Rows& rows) override {
    WriteBatch batch;
    for (auto& [key, value] : rows) check_status(batch.Put(key, value));
    check_status(database->Write({}, &batch));
  }
  void prepare_branch(const Branch& branch) override {
    WriteOptions write_options;
    write_options.sync = true;
    transaction.reset(database->BeginTransaction(write_options, {}, transaction.release()));
    check_status(transaction->SetName(branch.xid));
    string value;
    for (auto& key : branch.update_keys) {
      check_status(transaction->GetForUpdate({}, key, &value));
      check_status(
          transaction->Put(key, value.substr(kShiftBytes) + branch.insert_value.substr(0, kShiftBytes)));
    }
    check_status(transaction->Put(branch.insert_key, branch.insert_value));
    if (!branch.shared_lock_key.empty())
      check_status(transaction->GetForUpdate({}, branch.shared_lock_key, &value, /*exclusive=*/false));
    check_status(transaction->Prepare());
  }
  // decide_branch reacquires ownership through GetTransactionByName.
  void detach_branch() override { transaction.release(); }
  string decide_branch(const string& xid, bool commit) override {
    if (!transaction || transaction->GetName() != xid) transaction.reset(database->GetTransactionByName(xid));
    if (!transaction) return "GetTransactionByName returned null";
    return (commit ? transaction->Commit() : transaction->Rollback()).ToString();
  }
  string try_update(const string& key) override {
    TransactionOptions options;
    options.lock_timeout = 1000;
    return unique_ptr<Transaction>(database->BeginTransaction({}, options))->Put(key, "x").ToString();
  }
  vector<string> list_prepared() override {
    vector<Transaction*> prepared;
    database->GetAllPreparedTransactions(&prepared);
    vector<string> xids;
    for (auto* entry : prepared) xids.push_back(entry->GetName());
    return xids;
  }
  long count_rows() override {
    unique_ptr<Iterator> iterator(database->NewIterator({}));
    long row_count = 0;
    for (iterator->SeekToFirst(); iterator->Valid(); iterator->Next()) row_count++;
    check_status(iterator->status());
    return row_count;
  }
  void force_checkpoint() override { check_status(database->Flush({})); }
  string reclaim_space() override {
    // Flush is a no-op on an empty memtable, so each flush is preceded by a write.
    for (int flush = 0; flush < 2; flush++) {
      check_status(database->Put({}, "flush", ""));
      force_checkpoint();
    }
    sleep(2);  // Obsolete files are deleted in the background.
    long file_count = 0, byte_count = 0;
    for (auto& entry : filesystem::directory_iterator(get_environment("DATA_DIRECTORY")))
      if (entry.path().extension() == ".log") file_count++, byte_count += entry.file_size();
    return "wal_files=" + to_string(file_count) + " wal_mb=" + to_string(byte_count / 1000000);
  }
};

void create_schema() {}
unique_ptr<Session> open_session() { return make_unique<RocksdbSession>(); }
