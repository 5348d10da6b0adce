// MySQL and MariaDB session: one multi-statement request with a stored procedure, then XA COMMIT.
#include <mysql.h>
#include <unistd.h>

#include <filesystem>

#include "session.h"
using namespace std;

struct MysqlSession : Session {
  unique_ptr<MYSQL, decltype(&mysql_close)> connection{nullptr, mysql_close};

  explicit MysqlSession(const char* database) { open_connection(database); }
  void open_connection(const char* database) {
    connection.reset(mysql_init(nullptr));
    if (!mysql_real_connect(connection.get(), "127.0.0.1", "root", "", database,
                            stoi(get_environment("PORT")), nullptr, CLIENT_MULTI_STATEMENTS))
      throw runtime_error(mysql_error(connection.get()));
  }
  // Returns the last column of every result row.
  vector<string> run_query(const string& sql) {
    MYSQL* handle = connection.get();
    vector<string> values;
    int status = mysql_real_query(handle, sql.data(), sql.size());
    for (; status == 0; status = mysql_next_result(handle))
      if (MYSQL_RES* result = mysql_store_result(handle)) {
        while (MYSQL_ROW row = mysql_fetch_row(result)) values.push_back(row[mysql_num_fields(result) - 1]);
        mysql_free_result(result);
      }
    if (mysql_errno(handle)) throw runtime_error(to_string(mysql_errno(handle)) + " " + mysql_error(handle));
    return values;
  }
  string try_query(const string& sql) try {
    run_query(sql);
    return "OK";
  } catch (const runtime_error& error) {
    return error.what();
  }
  long get_status_number(const string& label) {
    string status = run_query("SHOW ENGINE INNODB STATUS").at(0);
    size_t offset = status.find(label);
    if (offset == string::npos) throw runtime_error("InnoDB status has no label=" + label);
    return stol(status.substr(offset + label.size(), 40));
  }

  void insert_rows(const Rows& rows) override {
    string sql = "INSERT INTO kv VALUES ";
    for (auto& [key, value] : rows) sql += "('" + key + "','" + value + "'),";
    sql.pop_back();
    run_query(sql);
  }
  void prepare_branch(const Branch& branch) override {
    string xid = "'" + branch.xid + "'";
    string sql = "XA START " + xid + ";CALL apply_branch('" + branch.update_keys[0] + "','" +
                 branch.update_keys[1] + "','" + branch.insert_key + "','" + branch.insert_value + "');";
    if (!branch.shared_lock_key.empty())
      sql += "SELECT v FROM kv WHERE k='" + branch.shared_lock_key + "' LOCK IN SHARE MODE;";
    run_query(sql + "XA END " + xid + ";XA PREPARE " + xid);
  }
  // MariaDB keeps a prepared branch attached to its connection until disconnect.
  void detach_branch() override {
#ifdef MARIADB_BASE_VERSION
    open_connection("peer");
#endif
  }
  string decide_branch(const string& xid, bool commit) override {
    return try_query((commit ? "XA COMMIT '" : "XA ROLLBACK '") + xid + "'");
  }
  string try_update(const string& key) override {
    string status =
        try_query("SET innodb_lock_wait_timeout=1; BEGIN; UPDATE kv SET v='x' WHERE k='" + key + "'");
    run_query("ROLLBACK; SET innodb_lock_wait_timeout=DEFAULT");
    return status;
  }
  vector<string> list_prepared() override { return run_query("XA RECOVER"); }
  long count_rows() override { return stol(run_query("SELECT COUNT(*) FROM kv").at(0)); }
  // Flushes dirty pages for at most 30 s, until the checkpoint age is below 10 MB.
  void force_checkpoint() override {
    run_query("SET GLOBAL innodb_max_dirty_pages_pct_lwm=0, GLOBAL innodb_max_dirty_pages_pct=0");
    for (int attempt = 0; attempt < 150 && get_checkpoint_age() > 10000000; attempt++) usleep(200000);
    run_query("SET GLOBAL innodb_max_dirty_pages_pct=DEFAULT, GLOBAL innodb_max_dirty_pages_pct_lwm=DEFAULT");
  }
  long get_checkpoint_age() {
    return get_status_number("Log sequence number") - get_status_number("Last checkpoint at");
  }
  string reclaim_space() override {
    long initial_length = get_status_number("History list length");
    for (int attempt = 0; attempt < 100 && get_status_number("History list length") > 1000; attempt++)
      usleep(200000);
    force_checkpoint();
    return "history_length=" + to_string(initial_length) + "->" +
           to_string(get_status_number("History list length")) +
           " checkpoint_age_mb=" + to_string(get_checkpoint_age() / 1000000) +
           " lsn_mb=" + to_string(get_status_number("Log sequence number") / 1000000) +
           " undo_mb=" + to_string(get_undo_bytes() / 1000000);
  }
  static long get_undo_bytes() {
    long byte_count = 0;
    for (auto& entry : filesystem::directory_iterator(get_environment("DATA_DIRECTORY")))
      if (entry.path().filename().string().starts_with("undo")) byte_count += entry.file_size();
    return byte_count;
  }
};

void create_schema() {
  MysqlSession(nullptr).run_query(
      "CREATE DATABASE peer; USE peer; CREATE TABLE kv (k BINARY(24) PRIMARY KEY, v VARBINARY(400) NOT NULL);"
      "CREATE PROCEDURE apply_branch(first_key BINARY(24), second_key BINARY(24), insert_key BINARY(24),"
      " insert_value VARBINARY(400)) BEGIN"
      " UPDATE kv SET v = CONCAT(SUBSTR(v, 9), LEFT(insert_value, 8)) WHERE k = first_key;"
      " UPDATE kv SET v = CONCAT(SUBSTR(v, 9), LEFT(insert_value, 8)) WHERE k = second_key;"
      " INSERT INTO kv VALUES (insert_key, insert_value); END");
}

unique_ptr<Session> open_session() { return make_unique<MysqlSession>("peer"); }
