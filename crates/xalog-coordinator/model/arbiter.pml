/*
 * One unmarked transaction of docs/coordinator.md, for Spin: its owner, and two recoveries that run beside it with
 * copies of its decision log. A copy may lack the commit record. No session fences any of them.
 *
 * A request takes effect at any time after it is sent. A process that takes no more steps has crashed or is paused.
 * Every state that a process sees is durable.
 *
 * Each -DWITHOUT_* removes one rule, and must make the check fail.
 */
#define PARTICIPANT_COUNT 3
#define ANY_IS(value) (state[0] == value || state[1] == value || state[2] == value)

mtype = { NOT_VOTED, PREPARED, READ_ONLY, COMMITTED, ROLLED_BACK };

mtype state[PARTICIPANT_COUNT] = NOT_VOTED;
/* The owner may receive a vote long after it was cast. */
byte vote_count;
bit is_commit_logged;
/* A process sends this decision to every participant. */
bit is_commit_sent;
bit is_rollback_sent;

inline send_to_all(decision) {
  if
  :: decision == COMMITTED -> is_commit_sent = 1
  :: else -> is_rollback_sent = 1
  fi
}

inline arbitrate(proposal) {
  do
  :: node == PARTICIPANT_COUNT -> break
  :: node < PARTICIPANT_COUNT && state[node] == READ_ONLY ->
#ifdef WITHOUT_SKIPPING_READERS
     send_to_all(proposal); break
#else
     node++
#endif
#ifdef WITHOUT_WAITING_FOR_ARBITER
  :: node < PARTICIPANT_COUNT -> node++
#endif
  :: atomic { node < PARTICIPANT_COUNT && state[node] == PREPARED -> state[node] = proposal }
  :: node < PARTICIPANT_COUNT && (state[node] == COMMITTED || state[node] == ROLLED_BACK) ->
     send_to_all(state[node]); break
  od
}

inline propose_commit() {
#ifdef WITHOUT_COMMIT_ARBITRATION
  is_commit_sent = 1
#else
  arbitrate(COMMITTED)
#endif
}

active proctype run_owner() {
  byte node;
  if
  :: vote_count == PARTICIPANT_COUNT -> is_commit_logged = 1; propose_commit()
  /* No copy can have a commit record, so this needs no arbiter. */
  :: is_rollback_sent = 1
  fi
}

active [2] proctype run_recovery() {
  byte node;
  if
  :: is_commit_logged -> propose_commit()
  :: ANY_IS(COMMITTED) -> is_commit_sent = 1
  :: ANY_IS(ROLLED_BACK) -> is_rollback_sent = 1
#ifdef WITHOUT_PREVENTING_LATE_VOTES
  :: ANY_IS(NOT_VOTED) -> is_rollback_sent = 1
#endif
  :: !ANY_IS(NOT_VOTED) && !ANY_IS(COMMITTED) ->
#ifdef WITHOUT_ROLLBACK_ARBITRATION
     is_rollback_sent = 1
#else
     arbitrate(ROLLED_BACK)
#endif
  fi
}

active proctype run_nodes() {
  byte node;
  do
  :: atomic {
       select(node : 0 .. PARTICIPANT_COUNT - 1);
       if
       :: state[node] == NOT_VOTED -> state[node] = PREPARED; vote_count++
       :: state[node] == NOT_VOTED -> state[node] = READ_ONLY; vote_count++
       /* A failed branch, or a recovery's rollback with UNLESS_VOTED. */
       :: state[node] == NOT_VOTED -> state[node] = ROLLED_BACK
       :: is_commit_sent && state[node] == PREPARED -> state[node] = COMMITTED
       :: is_rollback_sent && state[node] == PREPARED -> state[node] = ROLLED_BACK
       :: else
       fi;
       assert(!(ANY_IS(COMMITTED) && ANY_IS(ROLLED_BACK)));
       node = 0
     }
  od
}
