/*
 * The second phase of docs/java-two-phase.md under Narayana, for Spin. Every branch has voted yes, and the commit
 * record is durable; unmarked.pml has late votes and unsynced fences. Nodes lose unsynced commits, calls time out, an
 * operator decides one branch, and a crashed JVM recovers from its log. A copy of the log without the record starts
 * its recovery at any time: beside the JVM, while a dead JVM's requests are in flight, or before the log returns.
 *
 * The manager sends all commits at once while the first branch's vote is younger than 500 ms, and its node delays an
 * operator's decision until the vote is 1 s old. A commit that is still not durable by then has met a pause.
 *
 * Each -DWITHOUT_* removes one rule, and must make the check fail. -DEARLY_RESPONSE answers the first commit before
 * its sync, and repeats it. That fails too, unless -DNO_OPERATOR is set: see journal/java-two-phase-cost.md.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 2
#endif
#define ALL_NODES ((1 << NODE_COUNT) - 1)
#define ANY_IS(value) (state[0] == value || state[1] == value || state[NODE_COUNT - 1] == value)
#define ALL_ARE(value) (state[0] == value && state[1] == value && state[NODE_COUNT - 1] == value)
#define CONTAINS(nodes, node) (((nodes) >> (node)) & 1)

mtype = { PREPARED, UNSYNCED_COMMIT, COMMITTED, ROLLED_BACK, MIXED };

mtype state[NODE_COUNT] = PREPARED;
mtype reported_outcome;
/* A request takes effect at any time after it is sent, and any number of times. */
byte rollback_requests;
/* A manager's commits have unless_fenced, and a resolver's do not. */
byte commit_requests, unconditional_commit_requests;
/* Rollbacks with UNLESS_VOTED. */
byte fence_requests;
byte fenced_nodes, heuristic_nodes;
bit has_record = 1;
bit has_timed_out, has_crashed, uses_copy;
/* A fleet's resource sends all commits at once. */
bit is_fleet;
/* The age of the first branch's vote: below 500 ms, below 1 s, or more. */
#define YOUNG 0
#define DELAYING 1
#define OLD 2
byte vote_age = YOUNG;
/* The first branch's node has protocol version 1, and delays no operator. */
bit is_legacy_node;
/* It has restarted or failed over, and has lost the time of the vote. */
bit has_restarted;
bit has_early_commits, has_paused;

#if defined(WITHOUT_OPERATOR_DELAY)
#define DELAYS_OPERATOR false
#elif defined(WITHOUT_DELAY_AFTER_RESTART)
#define DELAYS_OPERATOR (!is_legacy_node && vote_age != OLD && !has_restarted)
#else
#define DELAYS_OPERATOR (!is_legacy_node && vote_age != OLD)
#endif

#if defined(WITHOUT_VOTE_AGE_CHECK)
#define MAY_COMMIT_EARLY (!is_legacy_node)
#elif defined(WITHOUT_VERSION_CHECK)
#define MAY_COMMIT_EARLY (vote_age == YOUNG)
#else
#define MAY_COMMIT_EARLY (!is_legacy_node && vote_age == YOUNG)
#endif

#ifdef WITHOUT_CONDITIONAL_COMMIT
#define REFUSES_COMMIT(node) false
#else
#define REFUSES_COMMIT(node) CONTAINS(fenced_nodes, node)
#endif

active proctype run_manager() {
  byte node;
  mtype outcome = COMMITTED;
  if
  :: is_legacy_node = 1
  :: true
  fi;
  {
#ifdef WITHOUT_WAITING_FOR_FIRST_COMMIT
    commit_requests = ALL_NODES;
#endif
    if
    :: atomic { is_fleet = 1; commit_requests = ALL_NODES }
    :: atomic { MAY_COMMIT_EARLY -> has_early_commits = 1; commit_requests = ALL_NODES }
    :: true
    fi;
    for (node : 0 .. NODE_COUNT - 1) {
      commit_requests = commit_requests | (1 << node);
#ifdef EARLY_RESPONSE
      if
      :: state[node] == UNSYNCED_COMMIT -> commit_requests = ALL_NODES
      :: true
      fi;
#endif
      if
      :: state[node] == COMMITTED -> commit_requests = ALL_NODES
#ifdef WITHOUT_DURABLE_ACKNOWLEDGEMENT
      :: node > 0 && state[node] == UNSYNCED_COMMIT
#endif
      :: state[node] == ROLLED_BACK ->
         if
#ifdef WITHOUT_REVERSING_ONLY_AT_FIRST_COMMIT
         :: !is_fleet ->
#elif defined(WITHOUT_ASKING_SIBLINGS_BEFORE_REVERSAL)
         :: node == 0 && !is_fleet ->
#else
         :: commit_requests == 1 || node == 0 && has_early_commits && ALL_ARE(ROLLED_BACK) ->
#endif
            has_record = 0; rollback_requests = ALL_NODES; outcome = ROLLED_BACK; break
#ifdef WITHOUT_MIXED_OUTCOME
         :: else
#else
         :: else -> outcome = MIXED
#endif
         fi
      /* The resolver has found no decision in time. */
      :: state[node] == PREPARED && REFUSES_COMMIT(node) -> outcome = MIXED
      :: has_timed_out = 1
      fi
    }
#ifdef WITHOUT_RETAINING_RECORD
    has_record = 0;
#else
    has_record = has_record && (has_timed_out || outcome == MIXED);
#endif
    reported_outcome = outcome
  } unless { has_crashed }
}

active proctype run_faults() {
  do
  :: has_crashed = 1
  :: uses_copy = 1
  :: atomic { vote_age == YOUNG && !is_legacy_node -> vote_age = DELAYING }
  :: atomic { vote_age == DELAYING -> vote_age = OLD; has_paused = has_early_commits && state[0] != COMMITTED }
  :: atomic { has_crashed && has_record -> commit_requests = ALL_NODES }
  od
}

/*
 * OrphanResolver, for a branch whose log has no record, or that has refused its manager's commit. It sees only
 * durable states. Each process decides one node's branch.
 */
active [NODE_COUNT] proctype run_resolver() {
  byte node = _pid - 2, sibling;
  bit has_operator_commit;
  uses_copy || has_crashed && !has_record || CONTAINS(fenced_nodes, node);
#ifndef WITHOUT_FENCE
  fence_requests = fence_requests | (ALL_NODES & ~(1 << node));
#endif
  do
  :: atomic {
       sibling < NODE_COUNT;
       if
       :: sibling == node
       :: state[sibling] == COMMITTED && !CONTAINS(heuristic_nodes, sibling) ->
          unconditional_commit_requests = unconditional_commit_requests | (1 << node); sibling = NODE_COUNT + 1
       :: state[sibling] == COMMITTED && CONTAINS(heuristic_nodes, sibling) -> has_operator_commit = 1
       :: state[sibling] == ROLLED_BACK
#ifdef WITHOUT_FENCE
       :: state[sibling] == PREPARED
#else
       :: state[sibling] == PREPARED && CONTAINS(fenced_nodes, sibling)
#endif
#ifdef WITHOUT_DURABLE_LOOKUP
       :: state[sibling] == UNSYNCED_COMMIT
#endif
#ifdef WITHOUT_ASKING_SIBLINGS
       :: true
#endif
       fi;
       sibling++
     }
  :: atomic { sibling == NODE_COUNT && !has_operator_commit -> rollback_requests = rollback_requests | (1 << node) };
     break
  od
}

active proctype run_nodes() {
  byte node;
  do
  :: atomic {
       select(node : 0 .. NODE_COUNT - 1);
       if
       :: state[node] == PREPARED && CONTAINS(commit_requests, node) && !REFUSES_COMMIT(node) ->
          state[node] = UNSYNCED_COMMIT
       :: state[node] == PREPARED && CONTAINS(unconditional_commit_requests, node) -> state[node] = UNSYNCED_COMMIT
       :: state[node] == UNSYNCED_COMMIT -> state[node] = COMMITTED
       /* A power loss or a failover. */
       :: state[node] == UNSYNCED_COMMIT -> state[node] = PREPARED;
#ifdef WITHOUT_DELAY_AFTER_RESTART
          has_restarted = has_restarted || node == 0
#endif
       :: state[node] == PREPARED && CONTAINS(rollback_requests, node) -> state[node] = ROLLED_BACK
       :: state[node] == PREPARED && CONTAINS(fence_requests, node) -> fenced_nodes = fenced_nodes | (1 << node)
#ifndef NO_OPERATOR
       :: state[node] == PREPARED && heuristic_nodes == 0 && (node > 0 || !DELAYS_OPERATOR) ->
          heuristic_nodes = 1 << node;
          if
          :: state[node] = COMMITTED
          :: state[node] = ROLLED_BACK
          fi
#endif
       :: true
       fi;
       node = 0;
       /* Only an operator splits a transaction, and not by the first branch while the manager gets its responses. */
       assert(!(ANY_IS(COMMITTED) && ANY_IS(ROLLED_BACK)) || heuristic_nodes > 1 ||
              heuristic_nodes == 1 && (has_timed_out || has_crashed || uses_copy || is_fleet || has_paused));
       assert(reported_outcome != MIXED || heuristic_nodes != 0 || uses_copy);
       assert(reported_outcome != ROLLED_BACK || state[0] == ROLLED_BACK);
       /* Not even a pause lets the manager's own commit take effect beside a reported rollback. */
       assert(reported_outcome != ROLLED_BACK || !ANY_IS(COMMITTED) || heuristic_nodes > 1);
       /* A reported commit is durable, or after a timeout has a record for recovery. */
       assert(reported_outcome != COMMITTED || has_timed_out && has_record ||
              !(ANY_IS(PREPARED) || ANY_IS(UNSYNCED_COMMIT) || ANY_IS(ROLLED_BACK)))
     }
  od
}
