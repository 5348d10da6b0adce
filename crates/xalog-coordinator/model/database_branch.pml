/*
 * A design that is not implemented, for Spin: see journal/bugs/old-jta-log-splits-running-booking.md. A JTA transaction
 * has voted in a xalog store and in a database, which keeps no outcome. The store's branch commits first, and recovery
 * asks the store before it rolls the database's branch back. The JVM crashes twice, and may return with a copy of its
 * log from before the decision. A call to the store may time out.
 *
 * Each -DWITHOUT_* lets one step go on without the store's answer, and must make the check fail.
 */
mtype = { PREPARED, COMMITTED, ROLLED_BACK };

mtype store_state = PREPARED, database_state = PREPARED;
bit has_record, has_crashed;

inline decide_branch(state, decision) {
  state = (state == PREPARED -> decision : state);
  assert(store_state == PREPARED || database_state == PREPARED || store_state == database_state)
}

active proctype run_manager() {
  byte run_index;
  for (run_index : 0 .. 2) {
    {
      if
      :: run_index == 0 ->
         if
         :: has_record = 1
         :: true
         fi
      :: else
      fi;
      if
      :: has_record ->
         if
         :: decide_branch(store_state, COMMITTED)
#ifdef WITHOUT_WAITING_IN_COMMIT
         :: run_index == 0
#endif
#ifdef WITHOUT_WAITING_IN_REPLAY
         :: run_index > 0
#endif
         fi;
         decide_branch(database_state, COMMITTED)
      :: else ->
         if
         :: decide_branch(store_state, ROLLED_BACK); decide_branch(database_state, store_state)
#ifdef WITHOUT_WAITING_IN_PRESUMED_ABORT
         :: decide_branch(database_state, ROLLED_BACK)
#endif
         fi
      fi;
      false
    } unless { has_crashed };
    has_crashed = 0;
    if
    :: has_record = 0
    :: true
    fi
  }
}

active proctype run_faults() {
  do
  :: has_crashed = 1
  od
}
