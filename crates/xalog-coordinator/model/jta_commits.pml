/*
 * The second phase of docs/java-two-phase.md under Narayana, with one resource for each store, for Spin. Every branch
 * has voted yes, and the commit record is durable. Nodes lose unsynced commits, calls time out, an operator decides
 * one branch, and a crashed JVM recovers from its log or from a copy without the record. A copy is restored only
 * after the JVM's last request has arrived or been lost.
 *
 * Each -DWITHOUT_* removes one rule, and must make the check fail. -DEARLY_RESPONSE answers the first commit before
 * its sync, and repeats it. That fails too, unless -DNO_OPERATOR is set: see journal/java-two-phase-cost.md.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 2
#endif
#define ALL_NODES ((1 << NODE_COUNT) - 1)
#define ANY_IS(value) (state[0] == value || state[1] == value || state[NODE_COUNT - 1] == value)
#define CONTAINS(nodes, node) (((nodes) >> (node)) & 1)

mtype = { PREPARED, UNSYNCED_COMMIT, COMMITTED, ROLLED_BACK, MIXED };

mtype state[NODE_COUNT] = PREPARED;
mtype reported_outcome;
/* A request takes effect at any time after it is sent, and any number of times. */
byte commit_requests, rollback_requests;
byte fenced_nodes, heuristic_nodes;
bit has_record = 1;
bit has_timed_out, has_crashed, uses_copy;

#ifdef WITHOUT_IGNORING_FENCES
#define REFUSES_COMMIT(node) CONTAINS(fenced_nodes, node)
#else
#define REFUSES_COMMIT(node) false
#endif

active proctype run_manager() {
  byte node;
  mtype outcome = COMMITTED;
  {
#ifdef WITHOUT_WAITING_FOR_FIRST_COMMIT
    commit_requests = ALL_NODES;
#endif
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
         :: true ->
#else
         :: commit_requests == 1 ->
#endif
            has_record = 0; rollback_requests = ALL_NODES; outcome = ROLLED_BACK; break
#ifdef WITHOUT_MIXED_OUTCOME
         :: else
#else
         :: else -> outcome = MIXED
#endif
         fi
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

/* Without a record, this is OrphanResolver, whose GetBranch shows only durable states. */
active proctype run_recovery() {
  byte node, sibling, committed_nodes;
  has_crashed = 1;
  if
  :: true
  :: atomic { uses_copy = 1; has_record = 0; commit_requests = 0 }
  fi;
  do
  :: has_record -> commit_requests = ALL_NODES
  :: atomic { !has_record -> committed_nodes = 0; select(node : 0 .. NODE_COUNT - 1) };
     for (sibling : 0 .. NODE_COUNT - 1) {
       atomic {
         if
         :: state[sibling] == COMMITTED -> committed_nodes = committed_nodes | (1 << sibling)
#ifdef WITHOUT_DURABLE_LOOKUP
         :: state[sibling] == UNSYNCED_COMMIT
#endif
#ifdef WITHOUT_ASKING_SIBLINGS
         :: true
#endif
         :: state[sibling] == PREPARED || state[sibling] == ROLLED_BACK
         fi
       }
     }
     if
     :: (committed_nodes & ~heuristic_nodes) != 0 -> commit_requests = commit_requests | (1 << node)
     :: committed_nodes == 0 -> rollback_requests = rollback_requests | (1 << node)
     :: else
     fi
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
       :: state[node] == UNSYNCED_COMMIT -> state[node] = COMMITTED
       /* A power loss or a failover. */
       :: state[node] == UNSYNCED_COMMIT -> state[node] = PREPARED
       :: state[node] == PREPARED && CONTAINS(rollback_requests, node) -> state[node] = ROLLED_BACK
       :: state[node] == PREPARED && fenced_nodes == 0 -> fenced_nodes = 1 << node
#ifndef NO_OPERATOR
       :: state[node] == PREPARED && heuristic_nodes == 0 ->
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
              heuristic_nodes == 1 && (has_timed_out || has_crashed));
       assert(reported_outcome != MIXED || heuristic_nodes != 0);
       assert(reported_outcome != ROLLED_BACK || state[0] == ROLLED_BACK);
       /* A reported commit is durable, or after a timeout has a record for recovery. */
       assert(reported_outcome != COMMITTED || has_timed_out && (has_record || uses_copy) ||
              !(ANY_IS(PREPARED) || ANY_IS(UNSYNCED_COMMIT) || ANY_IS(ROLLED_BACK)))
     }
  od
}
