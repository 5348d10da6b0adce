/*
 * One marked transaction of docs/coordinator.md, for Spin: its owner, two resolvers, an operator
 * and NODE_COUNT participants. The second resolver is the owner's next process, whose decision log
 * may or may not have the commit record.
 *
 * A request takes effect at any time after it is sent, any number of times, and whether or not its
 * sender still runs. A process that takes no more steps has crashed or is paused. A response
 * follows the node's sync, except for a lock conflict.
 *
 * A node's expiry threshold may pass the transaction at any time, which covers every error of a clock.
 *
 * Each -DWITHOUT_* removes one rule, and must make the check fail.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 2
#endif
#define ALL_NODES ((1 << NODE_COUNT) - 1)

mtype = { UNKNOWN, PREPARED, READ_ONLY, COMMITTED, ROLLED_BACK, HEURISTIC_COMMIT, HEURISTIC_ROLLBACK, RELEASED,
          EXPIRED };

mtype state[NODE_COUNT] = UNKNOWN;
mtype durable_state[NODE_COUNT] = UNKNOWN;
bit is_fenced[NODE_COUNT];
bit is_restored[NODE_COUNT];
/* Node 1, the one that can be restored, may have a backup with its vote. */
bit has_backup_with_vote;
/* Nodes on which a restart would find the branch prepared. A restored store has lost its guarantees. */
byte in_doubt_nodes;

bit is_conditional_rollback_sent;
bit is_release_sent;
/* A process has reported this outcome, and sends it to every participant. */
bit is_commit_decided;
bit is_rollback_decided;
bit is_commit_logged;

#ifdef WITHOUT_HEURISTIC_OUTCOMES
#define PROVES_COMMIT(n) (state[n] == COMMITTED || state[n] == HEURISTIC_COMMIT)
#define PROVES_ROLLBACK(n) (state[n] == ROLLED_BACK || state[n] == HEURISTIC_ROLLBACK)
#else
#define PROVES_COMMIT(n) (state[n] == COMMITTED)
#define PROVES_ROLLBACK(n) (state[n] == ROLLED_BACK)
#endif
#ifdef WITHOUT_OWNER_IGNORING_RELEASES
#define MAY_REPORT_ROLLBACK(n) (PROVES_ROLLBACK(n) || state[n] == RELEASED)
#else
#define MAY_REPORT_ROLLBACK(n) PROVES_ROLLBACK(n)
#endif
#ifdef WITHOUT_RESTORE_CHECK
#define IS_INTACT(n) true
#else
#define IS_INTACT(n) (!is_restored[n] || state[n] == COMMITTED || state[n] == RELEASED)
#endif
#ifdef WITHOUT_IGNORING_EXPIRED
#define CAN_ANSWER(n) IS_INTACT(n)
#else
#define CAN_ANSWER(n) (IS_INTACT(n) && state[n] != EXPIRED)
#endif
#if defined(WITHOUT_EXPIRED_DISTINCT_FROM_UNKNOWN)
/* Other states would let the branch vote again without end, which only enlarges the search. */
#define STATE_AFTER_EXPIRY (state[node] == COMMITTED -> UNKNOWN : EXPIRED)
#elif defined(WITHOUT_EXPIRED_DISTINCT_FROM_RELEASED)
#define STATE_AFTER_EXPIRY RELEASED
#else
#define STATE_AFTER_EXPIRY EXPIRED
#endif

inline choose_node() {
  if
  :: node = 0
  :: node = 1
  :: node = NODE_COUNT - 1
  fi
}

inline sync_node() {
  durable_state[node] = state[node];
  has_backup_with_vote = has_backup_with_vote || (node == 1 && state[node] == PREPARED);
  in_doubt_nodes =
    (state[node] == PREPARED && !is_restored[node] -> in_doubt_nodes | (1 << node) : in_doubt_nodes & ~(1 << node))
}

inline roll_back_unless_fenced() {
  if
  :: state[node] == UNKNOWN || (state[node] == PREPARED && !is_fenced[node]) -> state[node] = ROLLED_BACK
  :: else
  fi
}

inline decide_commit() {
  assert(!is_rollback_decided);
  is_commit_decided = 1
}

inline decide_rollback() {
  assert(!is_commit_decided);
  is_rollback_decided = 1
}

inline release_outcomes() {
#ifdef WITHOUT_RETAINING_COMMITS
  is_release_sent = 1
#else
  atomic { is_rollback_decided || in_doubt_nodes == 0 -> is_release_sent = 1 }
#endif
}

active proctype run_owner() {
  byte node, voted_nodes;
  do
  :: atomic {
       voted_nodes != ALL_NODES -> choose_node();
       if
       :: !is_restored[node] && (state[node] == PREPARED || state[node] == READ_ONLY) ->
#ifdef WITHOUT_DURABLE_READ_ONLY_VOTES
          if
          :: state[node] == PREPARED -> sync_node()
          :: else
          fi;
#else
          sync_node();
#endif
          voted_nodes = voted_nodes | (1 << node)
#ifdef WITHOUT_DURABLE_ROLLBACK
       :: !is_restored[node] && state[node] == ROLLED_BACK -> decide_rollback(); goto release
#endif
       :: else
       fi;
       node = 0
     }
  :: atomic { voted_nodes == ALL_NODES -> decide_commit(); voted_nodes = 0 };
     is_commit_logged = 1;
     goto release
  :: atomic { voted_nodes != ALL_NODES -> is_conditional_rollback_sent = 1; voted_nodes = 0; break }
  od;
  do
  :: atomic {
       choose_node();
       if
       :: CAN_ANSWER(node) ->
          roll_back_unless_fenced();
          sync_node();
          if
          :: MAY_REPORT_ROLLBACK(node) -> decide_rollback(); node = 0; break
          :: else
          fi
       :: else
       fi;
       node = 0
     }
#ifdef WITHOUT_RETAINING_UNKNOWN_OUTCOMES
  :: is_release_sent = 1
#endif
  od;
release:
  skip;
  release_outcomes()
}

inline end_resolution() {
  node = 0; voted_nodes = 0; unlisted_nodes = 0; has_seen_release = 0
}

active [2] proctype run_resolver() {
  /* unlisted_nodes have shown that their branches need no decision. Only the owner's process tracks them. */
  byte node, voted_nodes, unlisted_nodes;
  bit has_seen_release;
  do
  :: atomic { _pid == 2 && is_commit_logged -> decide_commit(); end_resolution(); break }
  :: atomic { unlisted_nodes == ALL_NODES -> is_release_sent = 1; end_resolution(); break }
  :: atomic {
       choose_node();
       if
#ifdef WITHOUT_PREVENTING_LATE_VOTES
       :: CAN_ANSWER(node) && state[node] == UNKNOWN -> decide_rollback(); break
#endif
#ifdef WITHOUT_INTACT_WITNESS
       :: has_seen_release && state[node] == PREPARED -> decide_rollback(); break
#endif
#ifdef WITHOUT_ASKING_AGAIN
       :: state[node] == RELEASED && voted_nodes != 0 -> decide_rollback(); break
#endif
#ifndef WITHOUT_DURABLE_EXPIRY
       :: state[node] == EXPIRED -> sync_node()
#endif
       :: CAN_ANSWER(node) ->
          if
          :: state[node] == UNKNOWN -> state[node] = ROLLED_BACK
#ifndef WITHOUT_FENCE
          :: state[node] == PREPARED -> is_fenced[node] = 1
#endif
          :: else
          fi;
          sync_node();
          if
          :: state[node] == RELEASED -> has_seen_release = 1; voted_nodes = 0
          :: else -> voted_nodes = voted_nodes | (1 << node)
          fi;
          if
          :: PROVES_ROLLBACK(node) || (has_seen_release && state[node] == PREPARED) ->
             decide_rollback(); end_resolution(); break
          :: !PROVES_ROLLBACK(node) && (PROVES_COMMIT(node) || voted_nodes == ALL_NODES) ->
             decide_commit(); end_resolution(); break
          :: else
          fi
       :: else
       fi;
       if
       :: _pid == 2 && state[node] != PREPARED -> unlisted_nodes = unlisted_nodes | (1 << node)
       :: else
       fi;
       node = 0
     }
  od;
  _pid == 2;
  release_outcomes()
}

/* Requests whose responses nobody reads, and faults. */
active proctype run_nodes() {
  byte node;
  do
  :: atomic {
       choose_node();
       if
       :: state[node] == UNKNOWN -> state[node] = PREPARED
       :: state[node] == UNKNOWN && node > 0 -> state[node] = READ_ONLY
       :: state[node] == UNKNOWN -> state[node] = ROLLED_BACK
       :: is_conditional_rollback_sent && CAN_ANSWER(node) -> roll_back_unless_fenced()
       :: is_commit_decided && state[node] == PREPARED -> state[node] = COMMITTED
       :: is_rollback_decided && state[node] == PREPARED -> state[node] = ROLLED_BACK
       :: is_release_sent && state[node] != PREPARED && state[node] != EXPIRED -> state[node] = RELEASED
       :: state[node] != PREPARED -> state[node] = STATE_AFTER_EXPIRY
#ifdef WITHOUT_REFUSING_EXPIRED_STARTS
       :: state[node] == EXPIRED && is_commit_decided -> state[node] = PREPARED
#endif
       :: state[node] == PREPARED && node == 0 -> state[node] = HEURISTIC_COMMIT
       :: state[node] == PREPARED && node == 0 -> state[node] = HEURISTIC_ROLLBACK
       :: sync_node()
       :: state[node] = durable_state[node];
#ifdef WITHOUT_DURABLE_FENCE
          is_fenced[node] = 0
#endif
       :: node == 1 && !is_restored[node] ->
          if
          :: state[node] = UNKNOWN
          :: has_backup_with_vote -> state[node] = PREPARED
          fi;
          is_restored[node] = 1; is_fenced[node] = 0; sync_node()
       fi;
       assert(!is_commit_decided || is_restored[node] || state[node] != ROLLED_BACK);
       assert(!is_rollback_decided || state[node] != COMMITTED);
       node = 0
     }
  od
}
