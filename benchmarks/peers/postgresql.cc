// PostgreSQL session: prepared statements in pipeline mode, two round trips per branch.
#include <libpq-fe.h>

#include "session.h"
using namespace std;
using Result = unique_ptr<PGresult, decltype(&PQclear)>;

struct PostgresqlSession : Session {
  unique_ptr<PGconn, decltype(&PQfinish)> owner{nullptr, PQfinish};
  PGconn* connection;
  string notices;

  PostgresqlSession() {
    string options = "host=127.0.0.1 user=peer dbname=postgres sslmode=disable gssencmode=disable port=";
    owner.reset(connection = PQconnectdb((options + get_environment("PORT")).c_str()));
    if (PQstatus(connection) != CONNECTION_OK) throw runtime_error(PQerrorMessage(connection));
    PQsetNoticeProcessor(
        connection, [](void* text, const char* notice) { *(string*)text += notice; }, &notices);
  }
  Result run_query(const string& sql) {
    Result result(PQexec(connection, sql.c_str()), PQclear);
    if (PQresultStatus(result.get()) != PGRES_COMMAND_OK && PQresultStatus(result.get()) != PGRES_TUPLES_OK) {
      const char* state = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
      string message = PQerrorMessage(connection);
      throw runtime_error(string(state ? state : "") + " " + message.substr(0, message.find('\n')));
    }
    return result;
  }
  string query_value(const string& sql) { return PQgetvalue(run_query(sql).get(), 0, 0); }
  string try_query(const string& sql) try {
    run_query(sql);
    return "OK";
  } catch (const runtime_error& error) {
    return error.what();
  }
  void send_statement(const char* name, const string& key, const string& value) {
    const char* values[] = {key.data(), value.data()};
    int lengths[] = {(int)key.size(), (int)value.size()}, binary_formats[] = {1, 1};
    PQsendQueryPrepared(connection, name, 2, values, lengths, binary_formats, 1);
  }
  void send_query(const string& sql) { PQsendQueryParams(connection, sql.c_str(), 0, 0, 0, 0, 0, 0); }

  void insert_rows(const Rows& rows) override {
    string sql = "INSERT INTO kv VALUES ";
    for (auto& [key, value] : rows) sql += "('" + key + "','" + value + "'),";
    sql.pop_back();
    run_query(sql);
  }
  void prepare_branch(const Branch& branch) override {
    PQenterPipelineMode(connection);
    PQsendQueryPrepared(connection, "begin_branch", 0, 0, 0, 0, 0);
    for (auto& key : branch.update_keys)
      send_statement("update_row", key, branch.insert_value.substr(0, kShiftBytes));
    send_statement("insert_row", branch.insert_key, branch.insert_value);
    if (!branch.shared_lock_key.empty())
      send_query("SELECT v FROM kv WHERE k='" + branch.shared_lock_key + "' FOR SHARE");
    send_query("PREPARE TRANSACTION '" + branch.xid + "'");
    PQpipelineSync(connection);
    for (;;) {
      Result result(PQgetResult(connection), PQclear);
      ExecStatusType status = PQresultStatus(result.get());
      if (status == PGRES_PIPELINE_SYNC) break;
      if ((status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK) || PQcmdTuples(result.get())[0] == '0')
        throw runtime_error("prepare of xid=" + branch.xid +
                            " failed or matched 0 rows: " + PQerrorMessage(connection));
      PQgetResult(connection);  // Consumes the null result that terminates each statement.
    }
    PQexitPipelineMode(connection);
  }
  string decide_branch(const string& xid, bool commit) override {
    return try_query((commit ? "COMMIT PREPARED '" : "ROLLBACK PREPARED '") + xid + "'");
  }
  string try_update(const string& key) override {
    string status =
        try_query("BEGIN; SET LOCAL lock_timeout='1s'; UPDATE kv SET v='x' WHERE k='" + key + "'");
    run_query("ROLLBACK");
    return status;
  }
  vector<string> list_prepared() override {
    Result result = run_query("SELECT gid FROM pg_prepared_xacts");
    vector<string> xids;
    for (int row = 0; row < PQntuples(result.get()); row++) xids.push_back(PQgetvalue(result.get(), row, 0));
    return xids;
  }
  long count_rows() override { return stol(query_value("SELECT count(*) FROM kv")); }
  void force_checkpoint() override {
    run_query("VACUUM ANALYZE kv");
    run_query("CHECKPOINT");
  }
  string reclaim_space() override {
    notices.clear();
    run_query("VACUUM (VERBOSE, PROCESS_TOAST false) kv");
    size_t offset = notices.find("tuples: ");
    string tuples = notices.substr(offset, notices.find('\n', offset) - offset);
    run_query("CHECKPOINT");
    return tuples +
           query_value(
               "SELECT format('; table_mb=%s oldest_wal=%s current_wal=%s', pg_relation_size('kv') / 1000000,"
               " (SELECT min(name) FROM pg_ls_waldir()), pg_walfile_name(pg_current_wal_lsn()))");
  }
};

void create_schema() {
  PostgresqlSession session;
  session.run_query("CREATE TABLE kv (k bytea PRIMARY KEY, v bytea NOT NULL) WITH (fillfactor=90)");
  // Creates 3/4 of LOG_MIB in 64 MiB WAL segments, so that the measurement reuses recycled segments as in
  // steady state.
  for (int segment = 0; segment < stoi(get_environment("LOG_MIB")) * 3 / 4 / 64; segment++)
    session.run_query("SELECT pg_logical_emit_message(false,'',''), pg_switch_wal()");
}

unique_ptr<Session> open_session() {
  auto session = make_unique<PostgresqlSession>();
  session->run_query(
      "PREPARE update_row(bytea, bytea) AS UPDATE kv SET v = substr(v, 9) || $2 WHERE k = $1;"
      "PREPARE insert_row(bytea, bytea) AS INSERT INTO kv VALUES ($1, $2)");
  PQclear(PQprepare(session->connection, "begin_branch", "BEGIN", 0, nullptr));
  return session;
}
