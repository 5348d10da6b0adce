/*
 * One unmarked transaction of docs/coordinator.md, for Spin: its owner, and two recoveries that run beside it with
 * copies of its decision log. A copy may lack the commit record. A further copy releases the owner's epoch. Its
 * session on a node stops the owner's requests there, but not the recoveries', and may end at any time.
 *
 * A request takes effect at any time after it is sent. A process that takes no more steps has crashed or is paused.
 * Every state that a process sees is durable.
 *
 * Each -DWITHOUT_* removes one rule, and must make the check fail.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 2
#endif
#define ALL_NODES ((1 << NODE_COUNT) - 1)
#define ANY_IS(value) (state[0] == value || state[1] == value || state[NODE_COUNT - 1] == value)

mtype = { NOT_VOTED, PREPARED, FENCED, READ_ONLY, COMMITTED, ROLLED_BACK, RELEASED };

mtype state[NODE_COUNT] = NOT_VOTED;
/* The owner may receive a vote long after it was cast. */
byte vote_count;
/* The owner, and any copy with the record, sends Commit with unless_fenced. */
bit is_commit_logged;
/* A process sends this decision to every participant, without a condition. */
bit is_commit_decided;
bit is_rollback_decided;
bit has_commit;
bit has_rollback;

/* The node that the releasing copy has scanned on its present stream, and the nodes that it has scanned since then. */
#define NO_NODE NODE_COUNT
byte session_node = NO_NODE;
byte scanned_nodes;
bit has_session_ended;
#define IS_OWNER_SERVED(node) (session_node != node || has_session_ended)
#define IS_IN_DOUBT(node) (state[node] == PREPARED || state[node] == FENCED)

#ifdef WITHOUT_WAITING_FOR_EVERY_FENCE
#define IS_ABORT_PRESUMED (excluded_nodes != 0)
#else
#define IS_ABORT_PRESUMED (excluded_nodes == ALL_NODES)
#endif

/* Process 0 is the owner. */
active [3] proctype run_coordinator() {
  /* excluded_nodes have shown that they cannot be the first to commit. */
  byte node, excluded_nodes;
  if
  :: _pid == 0 && vote_count == NODE_COUNT -> is_commit_logged = 1
  /* No copy can have a commit record, so this needs no fence. */
  :: _pid == 0 -> is_rollback_decided = 1
  :: _pid != 0
  fi;
  do
  :: atomic { IS_ABORT_PRESUMED -> is_rollback_decided = 1 }
#ifdef WITHOUT_WAITING_FOR_FIRST_COMMIT
  :: atomic { is_commit_logged -> is_commit_decided = 1 }
#endif
  :: atomic {
       select(node : 0 .. NODE_COUNT - 1);
       if
       :: state[node] == COMMITTED -> is_commit_decided = 1
       :: state[node] == ROLLED_BACK -> is_rollback_decided = 1
       :: state[node] == RELEASED && (ANY_IS(PREPARED) || ANY_IS(FENCED)) -> is_rollback_decided = 1
       :: state[node] == FENCED || state[node] == READ_ONLY -> excluded_nodes = excluded_nodes | (1 << node)
#ifdef WITHOUT_FENCE
       :: state[node] == PREPARED -> excluded_nodes = excluded_nodes | (1 << node)
#endif
#ifdef WITHOUT_PREVENTING_LATE_VOTES
       :: state[node] == NOT_VOTED -> is_rollback_decided = 1
#endif
       :: else
       fi;
       node = 0
     }
  od
}

active proctype run_nodes() {
  byte node;
  do
  :: atomic {
       select(node : 0 .. NODE_COUNT - 1);
       if
       :: IS_OWNER_SERVED(node) && state[node] == NOT_VOTED -> state[node] = PREPARED; vote_count++
       :: IS_OWNER_SERVED(node) && state[node] == NOT_VOTED -> state[node] = READ_ONLY; vote_count++
       /* These two are a recovery's Rollback with UNLESS_VOTED. */
       :: state[node] == NOT_VOTED -> state[node] = ROLLED_BACK
       :: state[node] == PREPARED -> state[node] = FENCED
#ifdef WITHOUT_DURABLE_FENCE
       :: state[node] == FENCED -> state[node] = PREPARED
#endif
       :: is_commit_logged && state[node] == PREPARED -> state[node] = COMMITTED
       :: is_commit_decided && (state[node] == PREPARED || state[node] == FENCED) -> state[node] = COMMITTED
       :: is_rollback_decided && (state[node] == PREPARED || state[node] == FENCED) -> state[node] = ROLLED_BACK
       :: else
       fi;
       has_commit = has_commit || ANY_IS(COMMITTED);
       has_rollback = has_rollback || ANY_IS(ROLLED_BACK);
       assert(!(has_commit && (is_rollback_decided || has_rollback)));
       node = 0
     }
  od
}

#ifdef WITHOUT_RELEASING_ON_SCANNED_STREAM
#define IS_STREAM_OPEN 1
#else
#define IS_STREAM_OPEN (!has_session_ended)
#endif
/* Only release 0.3 votes read-only in a transaction that writes. */
#ifdef WITHOUT_PREPARING_READERS
#define IS_RELEASABLE(node) (!IS_IN_DOUBT(node))
#else
#define IS_RELEASABLE(node) (!IS_IN_DOUBT(node) && state[node] != READ_ONLY)
#endif

/* A scan that lists the transaction excludes it from the release, so only the other scans are steps. */
active proctype release_epoch() {
  byte node;
  do
  :: atomic {
       select(node : 0 .. NODE_COUNT - 1);
       if
       :: !IS_IN_DOUBT(node) ->
          session_node = node; has_session_ended = 0;
#ifdef WITHOUT_SCANNING_AGAIN
          scanned_nodes = scanned_nodes | (1 << node)
#else
          scanned_nodes = 1 << node
#endif
       :: !IS_IN_DOUBT(node) -> scanned_nodes = scanned_nodes | (1 << node)
       :: has_session_ended = 1
       :: session_node == node && scanned_nodes == ALL_NODES && IS_STREAM_OPEN && IS_RELEASABLE(node) ->
          state[node] = RELEASED
       fi;
       node = 0
     }
  od
}
