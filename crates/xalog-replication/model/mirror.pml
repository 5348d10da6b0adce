/*
 * The protocol of journal/mirror-protocol.md, for Spin: three starts of a node, two mirrors, and logs of up to
 * MAX_LENGTH batches. The membership is fixed; membership.pml has its changes and promotion.
 *
 * A log is a number in base 4 whose digits are the starts that wrote its batches. A start that
 * does not crash its predecessor runs beside it, as after a pause or a partition. A call takes
 * effect at any time after it is sent, also after its sender has crashed.
 *
 * The writer is pipelined: it sends a batch once the one before is on its own disk, and any number
 * may be unconfirmed. A mirror's group is consecutive steps of one batch each, because a crash cuts
 * an incomplete group back to whole batches.
 *
 * Each -DWITHOUT_* removes one rule, and must make the check fail.
 */
#ifndef MAX_LENGTH
#define MAX_LENGTH 4
#endif
#define START_COUNT 3
#define MAX_LOSS_COUNT 2

#define LENGTH(log) ((log > 0) + (log > 3) + (log > 15) + (log > 63) + (log > 255))
#define PREFIX(log, length) (log >> 2 * (LENGTH(log) - (length)))
#define CONTAINS(log, other) (LENGTH(log) >= LENGTH(other) && PREFIX(log, LENGTH(other)) == other)
#define EPOCH(log) (counter[log & 3] * 4 + (log & 3))
#define IS_LATER(a, b) (EPOCH(a) > EPOCH(b) || (EPOCH(a) == EPOCH(b) && LENGTH(a) > LENGTH(b)))
#define MAX(a, b) (a > b -> a : b)
#define MIN(a, b) (a < b -> a : b)
#ifdef WITHOUT_EPOCH_ORDER
#define IS_BETTER(a, b) (LENGTH(a) > LENGTH(b))
#else
#define IS_BETTER(a, b) IS_LATER(a, b)
#endif

/* By start; index 0 stands for none. */
byte counter[START_COUNT + 1];
short disk[START_COUNT + 1];
bit has_crashed[START_COUNT + 1];
byte start_count;

short mirror_log[2];
byte promised[2];
bit is_admitted[2];

short acknowledged;
/* The failure model: what has lost data since both mirrors last caught up with the latest start. */
bit has_lost_data;
bit is_loss_undetectable;
byte loss_count;

inline fence_mirror(m) {
  atomic {
    counter[self] > counter[promised[m]];
    promised[m] = self;
    is_counting[m] = is_admitted[m];
    if :: IS_BETTER(mirror_log[m], sent) -> sent = mirror_log[m]; source = m + 1 :: else fi
  }
}

#ifdef WITHOUT_FENCING
#define OBEYS(m) (promised[m] >= self)
#else
#define OBEYS(m) (promised[m] == self)
#endif

/* The options of a serving node that concern mirror m. */
#define SERVE_MIRROR(m) \
  :: d_step { OBEYS(m) && mirror_log[m] > 0 && mirror_log[m] != sent && CONTAINS(sent, mirror_log[m]) -> \
       mirror_log[m] = PREFIX(sent, LENGTH(mirror_log[m]) + 1); confirmed[m] = LENGTH(mirror_log[m]) } \
  :: d_step { OBEYS(m) && !has_crashed[self] && (mirror_log[m] == 0 || !CONTAINS(sent, mirror_log[m])) && MAY_REPLACE(m) -> \
       mirror_log[m] = disk[self]; confirmed[m] = LENGTH(mirror_log[m]) } \
  :: d_step { OBEYS(m) && !is_counting[m] && mirror_log[m] == sent -> is_admitted[m] = 1; is_counting[m] = 1 } \
  :: d_step { !has_crashed[self] && counter[promised[m]] < counter[self] && MAY_FENCE_AGAIN(m) -> \
       promised[m] = self; is_admitted[m] = 0; is_counting[m] = 0; confirmed[m] = 0 } \
  :: d_step { OBEYS(m) && is_counting[m] && LENGTH(mirror_log[m]) < confirmed[m] -> \
       is_admitted[m] = 0; is_counting[m] = 0; confirmed[m] = 0 }

#ifdef WITHOUT_FENCING
#define MAY_REPLACE(m) 1
#else
#define MAY_REPLACE(m) IS_LATER(disk[self], mirror_log[m])
#endif
#ifdef WITHOUT_ASKING_THE_OTHER_MIRROR
#define MAY_FENCE_AGAIN(m) 1
#else
#define MAY_FENCE_AGAIN(m) (counter[promised[1 - m]] <= counter[self])
#endif
#ifdef WITHOUT_LOCAL_SYNC
#define SYNCED_LENGTH LENGTH(sent)
#else
#define SYNCED_LENGTH LENGTH(disk[self])
#endif
#define CONFIRMED_LENGTH MAX(is_counting[0] * confirmed[0], is_counting[1] * confirmed[1])
#ifdef WITHOUT_CONFIRMATION_BOUND
/* The confirmation of one batch also releases the later ones. */
#define RELEASED_LENGTH SYNCED_LENGTH
#else
#define RELEASED_LENGTH MIN(SYNCED_LENGTH, reported_length)
#endif
#define DURABLE_LOG PREFIX(sent, durable_length)

inline acknowledge_batches() {
  if
  :: durable_length < SYNCED_LENGTH && durable_length < reported_length ->
     durable_length = RELEASED_LENGTH;
     /* All that is acknowledged forms one history. */
     assert(CONTAINS(DURABLE_LOG, acknowledged) || CONTAINS(acknowledged, DURABLE_LOG));
     if :: CONTAINS(DURABLE_LOG, acknowledged) -> acknowledged = DURABLE_LOG :: else fi;
     /* No stale read is answered. */
     assert(stale_read_length == 0 || stale_read_length >= durable_length)
  :: else
  fi
}

proctype node(byte self) {
  short sent = disk[self];
  /* The writer keeps a reported confirmation, even if that mirror stops counting before the local sync. */
  byte source, reported_length, durable_length, confirmed[2];
  bit is_counting[2];
  /* Of a read that began when an acknowledged batch was missing here: the batches sent by then. */
  byte stale_read_length;

  d_step {
    counter[self] = MAX(counter[sent & 3], MAX(counter[promised[0]], counter[promised[1]])) + 1
  }
  fence_mirror(0);
#ifdef WITHOUT_HEARING_FROM_ALL
  if :: fence_mirror(1) :: skip fi;
#else
  fence_mirror(1);
#endif
#ifndef WITHOUT_CONFIRMING_PROMISES
  /* All promises were in force at one time. */
  promised[0] == self;
#endif
#ifndef WITHOUT_ADMISSION
  /* A lost or visibly old disk needs every mirror to be complete. */
  (is_counting[0] && is_counting[1]) || (disk[self] > 0 && EPOCH(sent) == EPOCH(disk[self])) || self == 1;
#endif
  /* The copy from the best mirror is atomic, and needs that mirror's promise until it ends. */
  d_step {
    !has_crashed[self] && (source == 0 || (promised[source - 1] == self && mirror_log[source - 1] == sent));
    disk[self] = sent;
    source = 0
  }
  d_step { !has_crashed[self] && LENGTH(sent) < MAX_LENGTH -> sent = sent * 4 + self; disk[self] = sent }
  do
  :: d_step { !has_crashed[self] && durable_length > 0 && disk[self] == sent && LENGTH(sent) < MAX_LENGTH -> sent = sent * 4 + self }
  :: d_step { !has_crashed[self] && disk[self] != sent -> disk[self] = sent; acknowledge_batches() }
  SERVE_MIRROR(0)
  SERVE_MIRROR(1)
  :: d_step { !has_crashed[self] && reported_length < CONFIRMED_LENGTH -> reported_length = CONFIRMED_LENGTH; acknowledge_batches() }
  :: d_step {
       !has_crashed[self] && durable_length > 0 && stale_read_length == 0 && !CONTAINS(sent, acknowledged);
       stale_read_length = LENGTH(sent);
#ifdef WITHOUT_READ_BARRIER
       assert(durable_length < stale_read_length)
#endif
     }
  :: d_step {
       has_lost_data && self == start_count && !has_crashed[self] && disk[self] == sent;
       has_lost_data = !(mirror_log[0] == sent && mirror_log[1] == sent && is_admitted[0] && is_admitted[1]
         && promised[0] == self && promised[1] == self);
       is_loss_undetectable = is_loss_undetectable && has_lost_data
     }
  od
}

#define MAY_LOSE_DATA (!has_lost_data && loss_count < MAX_LOSS_COUNT)
#define RECORD_LOSS(is_undetectable) has_lost_data = 1; is_loss_undetectable = is_undetectable; loss_count++
/* A mirror's disk is rolled back only while no replaced node runs. */
#define IS_HARMLESS(s) (s > start_count || has_crashed[s] || counter[s] > MAX(counter[s % 3 + 1], counter[(s + 1) % 3 + 1]))
#define IS_ONLY_NODE (IS_HARMLESS(1) && IS_HARMLESS(2) && IS_HARMLESS(3))

#define LOSE_MIRROR(m) \
  :: d_step { MAY_LOSE_DATA -> mirror_log[m] = 0; promised[m] = 0; is_admitted[m] = 0; RECORD_LOSS(0) } \
  :: d_step { MAY_LOSE_DATA && IS_ONLY_NODE && mirror_log[m] > 3 -> \
       mirror_log[m] = mirror_log[m] >> 2; promised[m] = mirror_log[m] & 3; RECORD_LOSS(1) }

init {
  atomic { has_lost_data = 1; start_count = 1; run node(1) }
  do
  LOSE_MIRROR(0)
  LOSE_MIRROR(1)
  :: d_step { !has_crashed[1] && start_count > 1 -> has_crashed[1] = 1 }
  :: d_step { !has_crashed[2] && start_count > 2 -> has_crashed[2] = 1 }
  :: atomic {
       start_count < START_COUNT;
       if
       /* A restart on the same disk. */
       :: has_crashed[start_count] = 1; disk[start_count + 1] = disk[start_count]
       /* A replacement with an empty disk, even right after a mirror has come back empty. */
       :: loss_count < MAX_LOSS_COUNT && !is_loss_undetectable -> RECORD_LOSS(0)
       /* An old copy of the latest disk, or the first one. */
       :: MAY_LOSE_DATA && disk[start_count] > 3 -> disk[start_count + 1] = disk[start_count] >> 2; RECORD_LOSS(1)
       :: MAY_LOSE_DATA && start_count == 2 -> disk[3] = disk[1]; RECORD_LOSS(1)
       fi;
       start_count++;
       run node(start_count)
     }
  od
}
