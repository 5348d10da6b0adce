/*
 * Elections among three symmetric members, for Spin. `src/group/` implements it.
 *
 * - All acknowledged batches form one history, which some member has on disk.
 * - A read reflects every acknowledged batch.
 * - An epoch has at most one leader, even if the random halves of two epoch IDs are equal.
 * - A tail that a follower discards was never acknowledged by the leader that wrote it.
 * - One follower's election timeout deposes no leader that reaches the other follower.
 *
 * No step is ever forced, and a fence or an append can take effect without its reply, also after its
 * sender has restarted. That includes pauses, one-way partitions and a leader that steps down. Liveness
 * is not checked.
 *
 * A log is a bit set with two bits for each epoch, so the later of two logs is the greater
 * number. Each -DWITHOUT_* removes one rule, and must make the check fail.
 */
#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif
/* Epochs up to this one write a second batch. The invariants treat a first batch like any other. */
#ifndef MAX_WRITING_EPOCH
#define MAX_WRITING_EPOCH 1
#endif
#ifndef MAX_REPLACEMENT_COUNT
#define MAX_REPLACEMENT_COUNT 0
#endif
/* The last epoch in which the operator replaces a member. */
#define MAX_REPLACING_EPOCH 2
/* Restarts with an intact, old or empty disk. -1 is unlimited. */
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT -1
#endif
/* Member 0 has just made a group of itself and its two mirrors, which have not stored that yet. */
#ifndef STARTS_WITH_MIRRORS
#define STARTS_WITH_MIRRORS 0
#endif
/* To bound the states, a schedule with two replacements starts with that of member 2. */
#define STARTS_WITH_REPLACEMENT (MAX_REPLACEMENT_COUNT == 2)
#if MAX_EPOCH > 7 || MAX_REPLACEMENT_COUNT > 2
#error "MAX_EPOCH must be at most 7, and MAX_REPLACEMENT_COUNT at most 2"
#endif
#define PROCESS_COUNT (3 + MAX_REPLACEMENT_COUNT)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define FIRST_BATCH(epoch) (1 << (epoch - 1) * 2)
#define LOWEST_BIT(bits) ((bits) & -(bits))
#define HAS_TWO_BITS(bits) ((bits & (bits - 1)) != 0)
#define CONTAINS(log, other) (((log) & (other)) == (other))
#define FIRST_VERSION(epoch) (epoch * 4)
/* A mirror is never a candidate, and its admission is on its disk. */
#define MIRROR_VERSION 1
#define IS_MIRROR(m) (member[m].version == MIRROR_VERSION)

typedef Member {
  /* On disk. `members` is a bit set, and `version` is 0 in an empty directory. */
  short log;
  byte promise, version, members;
  /* In memory. */
  byte role;
  /* Of a candidate: its voters, those that were admitted, and their latest log. */
  byte voters, admitted_voters;
  short latest_log;
  /* Of a follower that awaits readmission: the third member has confirmed the epoch. */
  bit has_witness;
  bit is_admitted;
  /* Of a mirror: it is not the process that member 0 knows as admitted. */
  bit has_restarted;
  /* Of a leader: a follower has confirmed the batch that the local disk has not synced. */
  bit is_tail_confirmed;
  /* Of a leader: the follower that its last change has removed, as a bit set. */
  byte removed_members
}
Member member[PROCESS_COUNT];

/* By epoch: its leader, and what that has sent, which stays deliverable for ever. */
short sent_log[MAX_EPOCH + 1];
byte leader[MAX_EPOCH + 1], sent_version[MAX_EPOCH + 1], sent_members[MAX_EPOCH + 1];
byte highest_epoch, replacement_count, restart_count;
short acknowledged, acknowledged_by_writer;
/* The failure model: at most one member has lost data and has not been readmitted. A bit set. */
byte lost_members;
/* Until the first other fault, only member 2 misses the heartbeats of member 0. */
bit is_stable = 1;

#define SELF member[self]
#define SENT_LOG sent_log[SELF.promise]
#define LISTS(m) (SELF.members >> (m) & 1)
#define IS_PEER(m) (LISTS(self) && LISTS(m))
#define HAS_SESSION(m) (SELF.role == LEADER && LISTS(m) && member[m].promise == SELF.promise && !member[m].has_restarted)
#define IS_RECIPIENT(epoch) (sent_members[epoch] >> self & 1)
#define ACCEPTS_FENCE(epoch) (IS_RECIPIENT(epoch) && SELF.version <= sent_version[epoch])
#define HAS_SENT_VERSION (SELF.version == sent_version[SELF.promise])
#if MAX_REPLACEMENT_COUNT > 0 && !defined(WITHOUT_VERSION_RENEWAL)
#define RENEWS_VERSION 1
#else
/* Without replacements, versions would only multiply the states. */
#define RENEWS_VERSION 0
#endif
#define HAS_RECEIVED_FENCE (!RENEWS_VERSION || SELF.version >= FIRST_VERSION(SELF.promise))
#define AWAITS_READMISSION (SELF.role == FOLLOWER && !SELF.is_admitted)
#define HAS_ACKNOWLEDGED(m) CONTAINS(member[(m) % PROCESS_COUNT].log, acknowledged)
#define IS_ACKNOWLEDGED_LOG_STORED \
  (HAS_ACKNOWLEDGED(0) || HAS_ACKNOWLEDGED(1) || HAS_ACKNOWLEDGED(2) || HAS_ACKNOWLEDGED(3) || HAS_ACKNOWLEDGED(4))
#define HAS_TIMED_OUT(m) (!is_stable || (m) == 2)
#define IS_COUNTING(m) (HAS_SESSION(m) && member[m].is_admitted)

#ifdef WITHOUT_PRE_VOTE
#define GRANTS_PRE_VOTE(m) 1
#else
#define GRANTS_PRE_VOTE(m) HAS_TIMED_OUT(m)
#endif
#ifdef WITHOUT_SINGLE_VOTE
#define MAY_PROMISE(m, epoch) (member[m].promise <= epoch)
#else
#define MAY_PROMISE(m, epoch) (member[m].promise < epoch)
#endif
#ifdef WITHOUT_VOTER_ADMISSION
#define HAS_QUORUM HAS_TWO_BITS(SELF.voters)
#else
#define HAS_QUORUM (HAS_TWO_BITS(SELF.admitted_voters) || SELF.voters == SELF.members)
#endif
#ifdef WITHOUT_LOG_ADOPTION
#define HAS_LATEST_LOG 1
#else
#define HAS_LATEST_LOG (SELF.log == SELF.latest_log)
#endif
#ifdef WITHOUT_FIRST_BATCH
#define HAS_FIRST_BATCH(m) 1
#else
#define HAS_FIRST_BATCH(m) (member[m].log >= FIRST_BATCH(SELF.promise))
#endif
#ifdef WITHOUT_APPEND_ADMISSION
#define CONFIRMS_APPEND(m) HAS_SESSION(m)
#else
#define CONFIRMS_APPEND(m) IS_COUNTING(m)
#endif
#ifdef WITHOUT_READMISSION_WITNESS
#define HAS_WITNESS 1
#else
#define HAS_WITNESS SELF.has_witness
#endif
#ifdef WITHOUT_READMISSION_CATCH_UP
#define HAS_CAUGHT_UP 1
#else
#define HAS_CAUGHT_UP (SELF.log == SENT_LOG)
#endif
#ifdef WITHOUT_VERSION_CHECK
#define ACCEPTS_VERSION(m) 1
#else
#define ACCEPTS_VERSION(m) (member[m].version <= SELF.version)
#endif
#ifdef WITHOUT_EMPTY_ABSTENTION
#define HAS_JOINED(m) 1
#else
#define HAS_JOINED(m) (member[m].version > 0)
#endif
#ifdef WITHOUT_JOIN_WITNESS
#define IS_JOIN_WITNESS(m) HAS_SESSION(m)
#else
#define IS_JOIN_WITNESS(m) IS_COUNTING(m)
#endif
#ifdef WITHOUT_RETAINED_LOG
#define HAS_RETAINED_LOG(m) 1
#else
#define HAS_RETAINED_LOG(m) (member[m].log == SENT_LOG)
#endif
#ifdef WITHOUT_VOTE_CONFIRMATION
#define CONFIRMS_VOTE(m) 1
#else
#define CONFIRMS_VOTE(m) (member[m].promise == SELF.promise && ACCEPTS_VERSION(m))
#endif
#if defined(WITHOUT_READ_CONFIRMATION)
#define CONFIRMS_READ(m) (SELF.role == LEADER)
#elif defined(WITHOUT_READ_ADMISSION)
#define CONFIRMS_READ(m) HAS_SESSION(m)
#else
#define CONFIRMS_READ(m) IS_COUNTING(m)
#endif

inline reset_role(m) {
  member[m].role = FOLLOWER; member[m].is_tail_confirmed = 0; member[m].removed_members = 0;
  member[m].voters = 0; member[m].admitted_voters = 0; member[m].latest_log = 0
}

inline store_promise(m, epoch) {
  member[m].promise = epoch; reset_role(m); member[m].has_witness = 0
}

inline convert_mirror(m) {
#ifndef WITHOUT_CONVERSION_READMISSION
  member[m].is_admitted = member[m].is_admitted && !IS_MIRROR(m);
#endif
  member[m].has_restarted = 0
}

inline fence_voter(m) {
  convert_mirror(m);
#ifdef WITHOUT_DISCARD_AFTER_ADOPTION
  member[m].log = SELF.log;
#endif
  store_promise(m, SELF.promise); member[m].version = SELF.version; member[m].members = SELF.members
}

inline count_vote(m) {
  SELF.voters = SELF.voters | 1 << m;
  SELF.admitted_voters = SELF.admitted_voters | member[m].is_admitted << m;
  SELF.latest_log = (member[m].log > SELF.latest_log -> member[m].log : SELF.latest_log)
}

/* A candidate changes nothing else before the first vote, so its own promise is in the same step. */
inline start_election(m, stores_promise) {
  epoch = MAX_EPOCH;
  do :: epoch - 1 > SELF.promise && MAY_PROMISE(m, epoch - 1) -> epoch-- :: break od;
  d_step {
    assert(!is_stable);
    /* The candidate adopts a later membership, which it knows from the pre-vote. */
    if :: !ACCEPTS_VERSION(m) -> SELF.version = member[m].version; SELF.members = member[m].members :: else fi;
    store_promise(self, epoch); SELF.role = CANDIDATE; count_vote(self);
    if :: stores_promise -> fence_voter(m) :: else fi;
    count_vote(m);
    epoch = 0
  }
}

inline publish_membership() {
  sent_version[SELF.promise] = SELF.version; sent_members[SELF.promise] = SELF.members
}

inline receive_membership(m) {
  convert_mirror(m);
  member[m].version = sent_version[SELF.promise]; member[m].members = sent_members[SELF.promise]; member[m].has_witness = 0
}

inline admit_member() {
  SELF.is_admitted = 1;
  lost_members = lost_members & ~(1 << self);
#ifndef WITHOUT_READMISSION_NONCE
  SELF.has_witness = 0
#endif
}

inline become_leader() {
  assert(SENT_LOG == 0);
  reset_role(self);
  SELF.role = LEADER; leader[SELF.promise] = self;
  highest_epoch = (SELF.promise > highest_epoch -> SELF.promise : highest_epoch);
  admit_member();
  SELF.log = SELF.log | FIRST_BATCH(SELF.promise);
  SENT_LOG = SELF.log;
  SELF.version = (RENEWS_VERSION -> FIRST_VERSION(SELF.promise) : SELF.version);
  publish_membership()
}

inline acknowledge_log(durable_log) {
  assert(CONTAINS(durable_log, acknowledged) || CONTAINS(acknowledged, durable_log));
  acknowledged = acknowledged | durable_log;
  acknowledged_by_writer = acknowledged_by_writer | durable_log & -FIRST_BATCH(SELF.promise)
}

inline restart_member() {
  restart_count = restart_count + (MAX_RESTART_COUNT > 0);
  reset_role(self);
#ifndef WITHOUT_READMISSION_NONCE
  SELF.has_witness = 0;
#endif
#ifndef WITHOUT_MIRROR_PROCESS_CHECK
  SELF.has_restarted = IS_MIRROR(self);
#endif
#ifdef WITHOUT_VOLATILE_ADMISSION
  SELF.is_admitted = SELF.is_admitted && SELF.log > 0
#else
  SELF.is_admitted = IS_MIRROR(self)
#endif
}

/* `epoch` and `log_epoch` are 0 for an empty disk. The log keeps `batch_count` batches of `log_epoch`. */
inline restore_disk() {
  SELF.promise = epoch;
  SELF.log = (log_epoch > 0 -> sent_log[log_epoch] & (FIRST_BATCH(log_epoch) << batch_count) - 1 : 0);
  if
  :: epoch == 0 -> SELF.version = 0; SELF.members = 0
  :: epoch > 0 && has_initial_membership ->
     /* The membership of a node with mirrors does not list that node. */
     SELF.version = (STARTS_WITH_MIRRORS -> (self > 0 -> MIRROR_VERSION : 0) : FIRST_VERSION(1));
     SELF.members = (SELF.version > 0 -> 7 : 0)
  :: else
  fi;
  lost_members = 1 << self;
  restart_member();
  epoch = 0; log_epoch = 0; batch_count = 0; has_initial_membership = 0
}

#if defined(WITHOUT_OWN_PROMISE_FIRST)
#define IS_WITNESS(m) (member[m].promise - (member[m].role == CANDIDATE) == SELF.promise)
#elif defined(WITHOUT_WITNESS_PROMISE)
#define IS_WITNESS(m) (member[m].promise <= SELF.promise)
#else
#define IS_WITNESS(m) (member[m].promise == SELF.promise && member[m].role == FOLLOWER)
#endif
#ifdef WITHOUT_TRANSFER_PROMISE
#define TRANSFER_STORES_PROMISE 0
#else
#define TRANSFER_STORES_PROMISE 1
#endif
#define GRANTS_VOTE(m, epoch) (IS_PEER(m) && HAS_JOINED(m) && MAY_PROMISE(m, epoch))
#define AWAITS_REPLACEMENT (replacement_count < STARTS_WITH_REPLACEMENT)
#define MAY_START_ELECTION(m) \
  (!AWAITS_REPLACEMENT && !IS_MIRROR(self) && SELF.promise < MAX_EPOCH && GRANTS_VOTE(m, MAX_EPOCH) && \
   (ACCEPTS_VERSION(m) || (member[m].members >> self & 1)))
#define MAY_REPLACE_THIRD(m) \
  (replacement_count < MAX_REPLACEMENT_COUNT && SELF.promise <= MAX_REPLACING_EPOCH && (m == 1 || !AWAITS_REPLACEMENT))
#define MAY_RESTART (!is_stable && SELF.promise > 0 && restart_count != MAX_RESTART_COUNT)
#define BIT_INDEX(bits) (((bits) > 1) + ((bits) > 2) + ((bits) > 4) + ((bits) > 8))
#define THIRD_INDEX(m) BIT_INDEX(SELF.members & ~(1 << self | 1 << m))

/* The options of a member that concern the member m. */
#define CALL_PEER(m) \
  /* A pre-vote changes nothing at the voter. */ \
  :: atomic { MAY_START_ELECTION(m) && HAS_TIMED_OUT(self) && GRANTS_PRE_VOTE(m) -> start_election(m, 1) } \
  /* A leadership transfer skips only the pre-vote. */ \
  :: atomic { member[m].role == LEADER && SELF.log == member[m].log && MAY_START_ELECTION(m) -> \
       is_stable = 0; start_election(m, TRANSFER_STORES_PROMISE) } \
  /* The third vote, after which the second voter confirms its own. */ \
  :: d_step { SELF.role == CANDIDATE && GRANTS_VOTE(m, SELF.promise) && ACCEPTS_VERSION(m) && CONFIRMS_VOTE(THIRD_INDEX(m)) -> \
       fence_voter(m); count_vote(m) } \
  /* A follower confirms its log. */ \
  :: d_step { CONFIRMS_APPEND(m) && CONTAINS(SENT_LOG, member[m].log) && HAS_FIRST_BATCH(m) -> \
       SELF.is_tail_confirmed = SELF.is_tail_confirmed || member[m].log > SELF.log; \
       acknowledge_log((SELF.log & member[m].log)) } \
  /* A read, which at the latest arrives just before its confirmation. */ \
  :: d_step { CONFIRMS_READ(m) && (acknowledged & FIRST_BATCH(SELF.promise)) -> assert(CONTAINS(SENT_LOG, acknowledged)) } \
  /* A readmission asks the third member, and then the leader. The catch-up to its tip commutes with its reply. */ \
  :: d_step { AWAITS_READMISSION && !SELF.has_witness && IS_PEER(m) && SENT_LOG > 0 && leader[SELF.promise] != m && \
       IS_WITNESS(m) && member[m].version == SELF.version -> SELF.has_witness = 1 } \
  :: d_step { AWAITS_READMISSION && HAS_WITNESS && member[m].role == LEADER && member[m].promise == SELF.promise && \
       member[m].version == SELF.version && HAS_CAUGHT_UP -> admit_member() } \
  /* The operator replaces the third member, which may keep running. */ \
  :: d_step { MAY_REPLACE_THIRD(m) && HAS_SESSION(m) && HAS_RETAINED_LOG(m) -> \
       is_stable = 0; SELF.removed_members = 1 << THIRD_INDEX(m); \
       SELF.members = 1 << self | 1 << m | 8 << replacement_count; replacement_count++; \
       SELF.version = FIRST_VERSION(SELF.promise) + replacement_count; publish_membership() } \
  /* The leader lets the third member's empty directory join. */ \
  :: d_step { IS_JOIN_WITNESS(m) && member[m].version == SELF.version && member[THIRD_INDEX(m)].version == 0 -> \
       third_index = THIRD_INDEX(m); store_promise(third_index, SELF.promise); receive_membership(third_index); third_index = 0 } \
  /* The removed follower stores the change. If it was admitted, the new directory joins too. */ \
  :: d_step { SELF.removed_members == 1 << m && member[m].promise <= SELF.promise && member[m].version > 0 && \
       member[m].version < SELF.version -> \
       third_index = 2 + (SELF.version & 3); \
       if \
       :: member[m].promise == SELF.promise && member[m].is_admitted && member[third_index].version == 0 -> \
          store_promise(third_index, SELF.promise); receive_membership(third_index) \
       :: else \
       fi; \
       store_promise(m, SELF.promise); receive_membership(m); member[m].is_admitted = 0; \
       SELF.removed_members = 0; third_index = 0 }

proctype run_member(byte self) {
  byte epoch, log_epoch, batch_count, third_index;
  bit has_initial_membership;

  do
  CALL_PEER(((self + 1) % PROCESS_COUNT))
  CALL_PEER(((self + 2) % PROCESS_COUNT))
#if PROCESS_COUNT > 3
  CALL_PEER(((self + 3) % PROCESS_COUNT))
#endif
#if PROCESS_COUNT > 4
  CALL_PEER(((self + 4) % PROCESS_COUNT))
#endif
  :: d_step { SELF.role == CANDIDATE && HAS_QUORUM && SELF.log < SELF.latest_log -> SELF.log = SELF.latest_log }
  :: d_step { SELF.role == CANDIDATE && HAS_QUORUM && HAS_LATEST_LOG -> become_leader() }
  /* A leader's fence carries its membership. */
  :: atomic { HAS_JOINED(self) && SELF.promise < highest_epoch ->
       epoch = highest_epoch;
       do :: epoch - 1 > SELF.promise -> epoch-- :: break od;
       d_step { if :: ACCEPTS_FENCE(epoch) -> store_promise(self, epoch); receive_membership(self) :: else fi; epoch = 0 } }
  :: d_step { SELF.role == FOLLOWER && HAS_JOINED(self) && ACCEPTS_FENCE(SELF.promise) && !HAS_SENT_VERSION ->
       receive_membership(self) }
  /* Catch-up appends one batch at a time. A snapshot replaces an empty or diverged log atomically. */
  :: d_step { SELF.role == FOLLOWER && SELF.log < SENT_LOG && IS_RECIPIENT(SELF.promise) && HAS_RECEIVED_FENCE ->
       assert((SELF.log & ~SENT_LOG & acknowledged_by_writer) == 0);
       if
       :: SELF.log > 0 && CONTAINS(SENT_LOG, SELF.log) -> SELF.log = SELF.log | LOWEST_BIT(SENT_LOG - SELF.log)
#ifdef WITHOUT_ATOMIC_INSTALLATION
       :: !CONTAINS(SENT_LOG, SELF.log) -> SELF.log = 0
#endif
       :: else -> SELF.log = SENT_LOG & 2 * FIRST_BATCH(SELF.promise) - 1
       fi }
  /* The writer sends a batch before it syncs that batch. */
  :: d_step { SELF.role == LEADER && SELF.promise <= MAX_WRITING_EPOCH && SENT_LOG < 2 * FIRST_BATCH(SELF.promise) ->
       SENT_LOG = SENT_LOG | 2 * FIRST_BATCH(SELF.promise) }
  :: d_step { SELF.role == LEADER && SELF.log != SENT_LOG ->
       SELF.log = SENT_LOG;
       if :: SELF.is_tail_confirmed -> acknowledge_log(SELF.log) :: else fi;
       SELF.is_tail_confirmed = 0 }
  /* A candidate learns that another member has won its epoch. */
  :: d_step { SELF.role == CANDIDATE && SENT_LOG > 0 -> reset_role(self) }
  :: d_step { MAY_RESTART -> restart_member() }
  /* An old disk has any earlier promise, and any log that existed by then, even a diverged one. */
  :: atomic { MAY_RESTART && (lost_members & ~(1 << self)) == 0 ->
       do :: epoch < SELF.promise -> epoch++ :: break od;
       do :: log_epoch < epoch -> log_epoch++ :: break od;
       if :: batch_count = 1 :: log_epoch > 0 && log_epoch <= MAX_WRITING_EPOCH -> batch_count = 2 fi;
       if :: self < 3 && (STARTS_WITH_MIRRORS || SELF.version > FIRST_VERSION(1)) -> has_initial_membership = 1 :: skip fi;
       d_step { restore_disk() } }
  od
}

init {
  byte m;
  atomic {
    for (m : 0 .. 2) {
      member[m].log = 1; member[m].promise = 1; member[m].is_admitted = 1;
      member[m].version = (STARTS_WITH_MIRRORS && m > 0 -> MIRROR_VERSION : FIRST_VERSION(1)); member[m].members = 7
    }
    member[0].role = LEADER;
    sent_log[1] = 1; sent_version[1] = FIRST_VERSION(1); sent_members[1] = 7;
    acknowledged = 1; highest_epoch = 1;
    for (m : 0 .. PROCESS_COUNT - 1) { run run_member(m) }
  }
  do
  :: d_step { is_stable && !AWAITS_REPLACEMENT -> is_stable = 0 }
  :: d_step { !IS_ACKNOWLEDGED_LOG_STORED -> assert(IS_ACKNOWLEDGED_LOG_STORED) }
  od
}
