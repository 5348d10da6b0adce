/*
 * The rename of docs/protocol.md on one node, for Spin. Two branches start under their own XIDs, and each asks
 * to vote under the same new XID. Branch 0 is the manager's; branch 1 stands for any other user of that XID.
 *
 * A request takes effect at any time after it is sent, any number of times, and its response may be lost. A
 * response follows the node's sync. A rename is two records, the old XID's outcome and the vote, and a crash may keep
 * only the first.
 *
 * Each -DWITHOUT_* removes one rule, and must make the check fail. -DFORMAT_4_NODE is release 0.3, which logs the vote
 * first, and beside which a client must stay safe.
 */
#define NEW_XID 2
#define NO_BRANCH 2

mtype = { UNKNOWN, ACTIVE, RENAMED, PREPARED, COMMITTED, ROLLED_BACK, RELEASED };

mtype state[3] = UNKNOWN;
mtype durable_state[3] = UNKNOWN;
/* The branch whose writes the vote has. */
byte voted_branch = NO_BRANCH;
byte durable_voted_branch = NO_BRANCH;

/* A crash has followed the outcome RENAMED of branch 0, and then another branch has voted. */
bit is_vote_of_later_incarnation;
bit has_restarted_since_rename;

bit is_rollback_sent;
bit is_commit_sent;
bit is_rollback_reported;

inline sync_node() {
  durable_state[0] = (state[0] == ACTIVE -> UNKNOWN : state[0]);
  durable_state[1] = (state[1] == ACTIVE -> UNKNOWN : state[1]);
  durable_state[NEW_XID] = state[NEW_XID];
  durable_voted_branch = voted_branch
}

inline crash_node() {
  state[0] = durable_state[0];
  state[1] = durable_state[1];
  state[NEW_XID] = durable_state[NEW_XID];
  voted_branch = durable_voted_branch;
  has_restarted_since_rename = (state[0] == RENAMED);
  is_vote_of_later_incarnation = is_vote_of_later_incarnation && state[NEW_XID] != UNKNOWN
}

inline roll_back(xid) {
  if
  :: state[xid] == UNKNOWN || state[xid] == ACTIVE || state[xid] == PREPARED -> state[xid] = ROLLED_BACK
  :: else
  fi
}

#ifdef WITHOUT_REFUSING_KNOWN_XID
#define IS_NEW_XID_FREE (state[NEW_XID] != PREPARED)
#else
#define IS_NEW_XID_FREE (state[NEW_XID] == UNKNOWN)
#endif
#ifdef WITHOUT_RENAMED_OUTCOME
#define REPEATS_VOTE (state[0] != ACTIVE && state[0] != ROLLED_BACK && state[NEW_XID] == PREPARED)
#elif defined(WITHOUT_COMPARING_INCARNATIONS)
#define REPEATS_VOTE (state[0] == RENAMED && state[NEW_XID] == PREPARED)
#else
#define REPEATS_VOTE (state[0] == RENAMED && state[NEW_XID] == PREPARED && !is_vote_of_later_incarnation)
#endif

active proctype run_manager() {
  do
  :: atomic { !is_rollback_sent && REPEATS_VOTE -> sync_node(); assert(voted_branch == 0); is_commit_sent = 1 }
  :: atomic { !is_commit_sent -> is_rollback_sent = 1 }
  :: atomic { is_rollback_sent && state[NEW_XID] == ROLLED_BACK -> sync_node(); is_rollback_reported = 1 }
#ifdef WITHOUT_IGNORING_OLD_XID
  :: atomic { is_rollback_sent && state[0] == ROLLED_BACK -> sync_node(); is_rollback_reported = 1 }
#endif
  od
}

/* Requests whose responses nobody reads, and faults. */
active proctype run_node() {
  byte branch;
  do
  :: atomic {
       if
       :: branch = 0
       :: branch = 1
       fi;
       if
       :: state[branch] == UNKNOWN -> state[branch] = ACTIVE
       :: state[branch] == ACTIVE && IS_NEW_XID_FREE ->
          state[NEW_XID] = PREPARED; voted_branch = branch; state[branch] = RENAMED;
          is_vote_of_later_incarnation = has_restarted_since_rename
       :: state[branch] == ACTIVE && IS_NEW_XID_FREE ->
#if defined(WITHOUT_OUTCOME_RECORD_FIRST) || defined(FORMAT_4_NODE)
          state[NEW_XID] = PREPARED; voted_branch = branch;
#else
          state[branch] = RENAMED;
#endif
          sync_node(); crash_node()
       /* A timeout, or the refusal of a known new XID. */
       :: state[branch] == ACTIVE -> state[branch] = ROLLED_BACK
       :: is_rollback_sent -> roll_back(0)
       :: is_rollback_sent -> roll_back(NEW_XID)
       :: is_commit_sent && state[NEW_XID] == PREPARED -> state[NEW_XID] = COMMITTED
       /* The owner may release the old XID, and the expiry threshold may pass it, at any time. */
       :: state[branch] = RELEASED
#ifdef WITHOUT_RENAME
       :: state[NEW_XID] != PREPARED -> state[NEW_XID] = RELEASED
#endif
       :: sync_node()
       :: crash_node()
       fi;
       assert(!is_commit_sent || (voted_branch == 0 && (state[NEW_XID] == PREPARED || state[NEW_XID] == COMMITTED)));
       assert(!is_rollback_reported || voted_branch != 0 || state[NEW_XID] == ROLLED_BACK);
#ifndef FORMAT_4_NODE
       /* A repeated Prepare finds the branch's own vote, until the owner releases the old XID. */
       assert(voted_branch != 0 || state[NEW_XID] != PREPARED || state[0] == RELEASED || REPEATS_VOTE);
#endif
       branch = 0
     }
  od
}
