/*
 * One unmarked transaction of docs/coordinator.md, for Spin: its owner, and two recoveries that run beside it with
 * copies of its decision log. A copy may lack the commit record. No session fences any of them.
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

mtype = { NOT_VOTED, PREPARED, FENCED, READ_ONLY, COMMITTED, ROLLED_BACK };

mtype state[NODE_COUNT] = NOT_VOTED;
/* The owner may receive a vote long after it was cast. */
byte vote_count;
/* The owner, and any copy with the record, sends Commit with unless_fenced. */
bit is_commit_logged;
/* A process sends this decision to every participant, without a condition. */
bit is_commit_decided;
bit is_rollback_decided;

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
       :: state[node] == NOT_VOTED -> state[node] = PREPARED; vote_count++
       :: state[node] == NOT_VOTED -> state[node] = READ_ONLY; vote_count++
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
       assert(!(ANY_IS(COMMITTED) && (is_rollback_decided || ANY_IS(ROLLED_BACK))));
       node = 0
     }
  od
}
