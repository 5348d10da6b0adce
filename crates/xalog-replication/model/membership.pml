/*
 * Promotion and changes of the membership, for Spin: two nodes, two mirror addresses, and an operator
 * who runs any command at any time. A start is one step here; mirror.pml has its interleavings.
 *
 * - No copy loses a record that was acknowledged with it, unless the operator empties it.
 * - Until the operator accepts the risk of a split brain, all acknowledged records form one history.
 *
 * A mirror may be rolled back to an image that lacks a record which it has confirmed and whose marker
 * the node has written. A later image looks like the current disk; see journal/bugs/k8-*.md.
 * With HAS_LOST_NODE the node's disk is lost at the same time, while a dropped mirror has every acknowledged record.
 *
 * Records are a number in base 8 whose digits are the epochs that wrote them. A mirror's ID is 0 if
 * nothing answers at its address. Each -DWITHOUT_* removes one rule, and must make the check fail.
 */
#ifndef MAX_RECORD_COUNT
#define MAX_RECORD_COUNT 1
#endif
#define MAX_EPOCH 3
#ifndef HAS_ROLLBACK
#define HAS_ROLLBACK 0
#endif
#ifndef HAS_PENDING_DROP
#define HAS_PENDING_DROP 0
#endif
#ifndef HAS_LOST_NODE
#define HAS_LOST_NODE 0
#endif
#ifndef MAX_COMMAND_COUNT
#define MAX_COMMAND_COUNT 3
#endif

#define LENGTH(records) ((records > 0) + (records > 7) + (records > 63))
#define CONTAINS(records, other) \
  (LENGTH(records) >= LENGTH(other) && (records >> 3 * (LENGTH(records) - LENGTH(other))) == other)

/* Indices 0 and 1 are the mirrors, and 2 and 3 the nodes. */
typedef Copy {
  byte id, records, acknowledged;
  /* One bit for each epoch whose first batch the log has. */
  byte epochs;
  /* A mirror's promise, or the epoch of a node that has started. */
  byte epoch;
  byte version, members[2];
  bit is_admitted;
  /* Of a node, by address: the ID that it may fence, and what it knows of the member. */
  byte approved[2];
  bit has_stored_membership[2], is_counting[2];
  /* Of a node, by address: it has listed the member but never admitted it, and what that has confirmed. */
  bit is_new[2];
  byte confirmed[2];
  /* Of a node, by address: the operator has dropped the member, which stays listed while the other one lags. */
  bit is_dropping[2]
}
/* Index 4 is the image of mirror 0. */
Copy copy[5];
byte acknowledged, last_epoch, last_id, command_count;
bit is_risk_accepted, is_rolled_back;

#define IS_LATER(a, b) (copy[a].epochs > copy[b].epochs || \
  (copy[a].epochs == copy[b].epochs && copy[a].records > copy[b].records))
#ifdef WITHOUT_SESSION_BATCHES
#define HAS_KEPT_DATA(n, m) 1
#else
#define HAS_KEPT_DATA(n, m) CONTAINS(copy[m].records, copy[n].confirmed[m])
#endif
#define HAS_SESSION(n, m) \
  (copy[m].id > 0 && copy[m].id == copy[n].members[m] && copy[m].epoch == copy[n].epoch && HAS_KEPT_DATA(n, m) && \
   !copy[n].is_dropping[m])
#define HAS_LOG(n, m) (copy[m].epochs == copy[n].epochs && copy[m].records == copy[n].records)
/* A search with a rollback begins once mirror 0 has confirmed a record that its image lacks. */
#define HAS_BEGUN (!HAS_ROLLBACK || last_epoch > 1 || copy[0].acknowledged > 0 || command_count > 0)
#define MAY_RUN_COMMAND (command_count < MAX_COMMAND_COUNT && HAS_BEGUN)

#ifdef WITHOUT_MIRROR_HISTORY_CHECK
#define MAY_OVERWRITE_MIRROR(source, m) 1
#else
#define MAY_OVERWRITE_MIRROR(source, m) CONTAINS(copy[source].records, copy[m].records)
#endif
#define MAY_FENCE(n, m) (copy[m].id > 0 && copy[m].epoch <= copy[n].epoch && MAY_OVERWRITE_MIRROR(n, m))
#ifdef WITHOUT_SESSION_WITNESS
#define HAS_OTHER_WITNESS(n, m) (copy[n].members[1 - m] == 0 || copy[1 - m].epoch <= copy[n].epoch)
#else
#define HAS_OTHER_WITNESS(n, m) (HAS_SESSION(n, 1 - m) && copy[n].is_counting[1 - m])
#endif
#ifdef WITHOUT_LISTING_BEFORE_ADMISSION
#define IS_KNOWN_TO_OTHER(n, m) 1
#else
#define IS_KNOWN_TO_OTHER(n, m) (copy[n].members[1 - m] == 0 || copy[n].is_dropping[1 - m] || copy[n].has_stored_membership[1 - m])
#endif
#ifdef WITHOUT_DROP_DECISION
#define DROP_ACCEPTS_RISK 0
#else
#define DROP_ACCEPTS_RISK 1
#endif

inline copy_log(source, destination) {
  assert(CONTAINS(copy[source].records, copy[destination].acknowledged));
  copy[destination].records = copy[source].records;
  copy[destination].epochs = copy[source].epochs
}

inline copy_membership(source, destination) {
  copy[destination].version = copy[source].version;
  copy[destination].members[0] = copy[source].members[0];
  copy[destination].members[1] = copy[source].members[1]
}

inline set_member(n, m, member_id) {
  copy[n].members[m] = member_id; copy[n].is_dropping[m] = 0;
  copy[n].version = (copy[n].version / 16 == copy[n].epoch -> copy[n].version + 1 : copy[n].epoch * 16);
  copy[n].is_counting[m] = 0; copy[n].approved[m] = 0; copy[n].is_new[m] = member_id > 0; copy[n].confirmed[m] = 0;
  copy[n].has_stored_membership[0] = 0; copy[n].has_stored_membership[1] = 0
}

inline add_member(n, m) {
  copy[m].epoch = copy[n].epoch; copy[m].is_admitted = 0; set_member(n, m, copy[m].id)
}

inline reset_mirror(m, new_id) {
  copy[m].id = new_id; copy[m].records = 0; copy[m].acknowledged = 0; copy[m].epochs = 0; copy[m].epoch = 0;
  copy[m].version = 0; copy[m].members[0] = 0; copy[m].members[1] = 0; copy[m].is_admitted = 0
}

/* Also stands for a read, which reveals the node's records. */
inline acknowledge_records(n) {
  copy[n].acknowledged = copy[n].records;
  assert(is_risk_accepted || CONTAINS(copy[n].records, acknowledged));
  acknowledged = (is_risk_accepted -> 0 : copy[n].records)
}

/* The options of the running node n that concern the address m. */
#define SERVE_MIRROR(n, m) \
  :: d_step { HAS_SESSION(n, m) && !copy[n].is_counting[m] -> copy_log(n, m) } \
  :: d_step { HAS_SESSION(n, m) && copy[n].is_counting[m] -> \
       copy_log(n, m); copy[m].acknowledged = copy[n].records; copy[n].confirmed[m] = copy[n].records; \
       acknowledge_records(n) } \
  :: d_step { HAS_SESSION(n, m) && !copy[n].has_stored_membership[m] -> \
       copy_membership(n, m); copy[n].has_stored_membership[m] = 1 } \
  :: d_step { HAS_SESSION(n, m) && HAS_LOG(n, m) && copy[n].has_stored_membership[m] && IS_KNOWN_TO_OTHER(n, m) -> \
       copy[m].is_admitted = 1; copy[n].is_counting[m] = 1; copy[n].is_new[m] = 0 } \
  /* A new directory answers at a member's address. The old one stops counting before the witness is asked. */ \
  :: d_step { copy[n].epoch > 0 && copy[n].members[m] > 0 && copy[m].id > copy[n].members[m] && \
       !copy[n].is_dropping[m] && HAS_OTHER_WITNESS(n, m) -> \
       copy[n].approved[m] = copy[m].id; copy[n].is_counting[m] = 0 } \
  :: d_step { copy[m].id == copy[n].approved[m] && MAY_FENCE(n, m) -> add_member(n, m) } \
  /* add-mirror */ \
  :: d_step { copy[n].epoch > 0 && copy[n].members[m] == 0 && MAY_FENCE(n, m) && MAY_RUN_COMMAND -> \
       command_count++; add_member(n, m) } \
  /* drop-mirror. The mirror is not told, and the operator may or may not empty it. */ \
  :: d_step { copy[n].members[m] > 0 && copy[n].is_counting[1 - m] && HAS_SESSION(n, 1 - m) && HAS_LOG(n, 1 - m) && MAY_RUN_COMMAND -> \
       command_count++; set_member(n, m, 0) } \
  /* The same while the other mirror lags. */ \
  :: d_step { HAS_PENDING_DROP && copy[n].members[m] > 0 && !copy[n].is_dropping[m] && copy[n].is_counting[1 - m] && MAY_RUN_COMMAND -> \
       command_count++; copy[n].is_dropping[m] = 1; copy[n].is_counting[m] = 0; copy[n].approved[m] = 0 } \
  :: d_step { copy[n].is_dropping[m] && copy[n].is_counting[1 - m] && HAS_SESSION(n, 1 - m) && HAS_LOG(n, 1 - m) -> set_member(n, m, 0) } \
  /* drop-mirror --accept-split-brain-risk. A mirror stays listed until any other has caught up. */ \
  :: d_step { copy[n].epoch > 0 && copy[n].members[m] > 0 && (copy[n].members[1 - m] == 0 || HAS_LOG(n, 1 - m)) && MAY_RUN_COMMAND -> \
       command_count++; set_member(n, m, 0); is_risk_accepted = DROP_ACCEPTS_RISK; acknowledged = acknowledged * !is_risk_accepted }

#define SERVE_CLIENTS(n) \
  :: d_step { copy[n].epoch > 0 && LENGTH(copy[n].records) < MAX_RECORD_COUNT && (!HAS_ROLLBACK || copy[4].id > 0) -> \
       copy[n].records = copy[n].records * 8 + copy[n].epoch } \
  :: d_step { copy[n].epoch > 0 && copy[n].members[0] + copy[n].members[1] == 0 -> acknowledge_records(n) } \
  SERVE_MIRROR(n, 0) \
  SERVE_MIRROR(n, 1)

/* Of a start: the copies with the latest membership and the latest log, and the addresses that answer. */
hidden byte base, latest, answers, keeps_drops, base_members[2], awaits_removed_mirror;
#define HAS_ANSWERED(m) ((answers >> m & 1) && copy[m].id > 0)
#define IS_OWN_ENTRY(n, m) (base_members[m] == 0 || base_members[m] == copy[n].id)
#define HAS_FOREIGN_PROMISE(n, m) (HAS_ANSWERED(m) && base_members[m] == copy[m].id && copy[m].epoch > copy[n].epoch)
/* A later membership, or the promise to a node that may have chosen one. */
#ifdef WITHOUT_OLD_MEMBERSHIP_CHECK
#define HAS_OLD_MEMBERSHIP(n) 0
#else
#define HAS_OLD_MEMBERSHIP(n) (base != n || HAS_FOREIGN_PROMISE(n, 0) || HAS_FOREIGN_PROMISE(n, 1))
#endif
#define REPLACES_NODE(n) (copy[n].epoch == 0 || HAS_OLD_MEMBERSHIP(n) || copy[latest].epochs != copy[n].epochs)
/* A start needs no answer of a dropping member, but that may be its witness. */
#ifdef WITHOUT_OUTDATED_DROP_CHECK
#define KEEPS_DROPS(n) 1
#else
#define KEEPS_DROPS(n) !REPLACES_NODE(n)
#endif
#define PERMITS_START(n, m) \
  ((IS_OWN_ENTRY(n, m) || (copy[n].is_dropping[m] && keeps_drops) || \
    (HAS_ANSWERED(m) && (copy[m].is_admitted || !REPLACES_NODE(n)))) && \
   (!HAS_ANSWERED(m) || MAY_OVERWRITE_MIRROR(latest, m)))
#define IS_ADMITTED(m) (base_members[m] == copy[m].id && copy[m].is_admitted)
#define HAS_KEPT_PROMISES(n, m) (HAS_ANSWERED(m) && base_members[m] == copy[m].id && copy[m].epoch >= copy[n].epoch)
#define IS_NEW(n, m) (copy[n].is_new[m] && !copy[m].is_admitted)
#ifdef WITHOUT_CONFIRMED_BATCHES
#define HAS_CONFIRMED_BATCHES(n, m) 1
#else
/* The promise is later than the records of earlier epochs. */
#define HAS_CONFIRMED_BATCHES(n, m) \
  ((copy[n].acknowledged & 7) != copy[n].epoch || CONTAINS(copy[m].records, copy[n].acknowledged))
#endif
/* The node does not use a dropping member, so a later successor must need another one's promise. */
#ifdef WITHOUT_REMAINING_MEMBER
#define HAS_REMAINING_MEMBER(n, m) 1
#else
#define HAS_REMAINING_MEMBER(n, m) (!copy[n].is_dropping[m] || (HAS_ANSWERED(1 - m) && base_members[1 - m] == copy[1 - m].id))
#endif
#define IS_WITNESS(n, m) (HAS_KEPT_PROMISES(n, m) && HAS_REMAINING_MEMBER(n, m) && !IS_NEW(n, m) && HAS_CONFIRMED_BATCHES(n, m))
#define IS_ABSENT_OR_NEW(n, m) (base_members[m] == 0 || (HAS_KEPT_PROMISES(n, m) && IS_NEW(n, m)))
#ifdef WITHOUT_STARTUP_WITNESS
#define CAN_FENCE_SUCCESSOR(n) 1
#else
#define CAN_FENCE_SUCCESSOR(n) (IS_WITNESS(n, 0) || IS_WITNESS(n, 1) || (IS_ABSENT_OR_NEW(n, 0) && IS_ABSENT_OR_NEW(n, 1)))
#endif
#ifdef WITHOUT_NODE_HISTORY_CHECK
#define MAY_OVERWRITE_NODE(n) 1
#else
#define MAY_OVERWRITE_NODE(n) CONTAINS(copy[latest].records, copy[n].records)
#endif

/* After a rollback, only the lost node is replaced. */
#define MAY_REPLACE_NODE (!is_rolled_back || (HAS_LOST_NODE && copy[2].epoch + copy[3].epoch == 0))

inline ask_mirror(m) {
  base = (HAS_ANSWERED(m) && copy[m].version > copy[base].version -> m : base);
  latest = (HAS_ANSWERED(m) && IS_LATER(m, latest) -> m : latest)
}

/* Bit 2 of `answers`: mirror 1 is asked only because an earlier membership lists it, and reports its own removal.
 * The start uses its membership, but not its log. */
inline ask_removed_mirror() {
  awaits_removed_mirror = 0;
  if
  :: (answers & 4) && copy[1].id > 0 && copy[base].members[1] == copy[1].id && copy[1].members[1] != copy[1].id &&
     copy[1].version > copy[base].version ->
     base = 1;
#ifndef WITHOUT_REMOVED_MIRROR_CHECK
     awaits_removed_mirror = IS_LATER(1, latest) && LENGTH(copy[1].records) > LENGTH(copy[latest].records)
#endif
  :: else
  fi;
  skip
}

/* The node that mirror m has promised may use the other one, whatever an earlier epoch has chosen since. */
inline add_promised_member(m) {
#ifndef WITHOUT_PROMISED_MEMBERS
  if
  :: HAS_ANSWERED(m) && copy[m].epoch > copy[base].version / 16 && base_members[m] > 0 && base_members[1 - m] == 0 ->
     base_members[1 - m] = copy[m].members[1 - m]
  :: else
  fi;
#endif
  skip
}

inline store_base(destination) {
  copy[destination].version = copy[base].version;
  copy[destination].members[0] = base_members[0];
  copy[destination].members[1] = base_members[1]
}

inline fence_mirror(n, m) {
  copy[n].approved[m] = 0; copy[n].has_stored_membership[m] = 0; copy[n].confirmed[m] = 0;
  copy[n].is_new[m] = IS_NEW(n, m);
  copy[n].is_dropping[m] = copy[n].is_dropping[m] && keeps_drops;
  copy[n].is_counting[m] = HAS_ANSWERED(m) && IS_ADMITTED(m) && !copy[n].is_dropping[m];
  if
  :: HAS_ANSWERED(m) -> copy[m].epoch = last_epoch; copy[m].is_admitted = IS_ADMITTED(m); store_base(m)
  :: else
  fi
}

inline list_mirror(n, m) {
  if
  :: !copy[n].is_dropping[m] && copy[n].members[m] != HAS_ANSWERED(m) * copy[m].id -> set_member(n, m, HAS_ANSWERED(m) * copy[m].id)
  :: else
  fi
}

inline start_node(n, answering_addresses) {
  answers = answering_addresses; base = n; latest = n;
  ask_mirror(0); ask_mirror(1); ask_removed_mirror();
  base_members[0] = copy[base].members[0]; base_members[1] = copy[base].members[1];
  add_promised_member(0); add_promised_member(1);
#ifndef WITHOUT_REMOVED_MIRROR_CHECK
  /* The same if --mirror lists the removed mirror. */
  awaits_removed_mirror = awaits_removed_mirror ||
    (latest == 1 && base_members[1] != copy[1].id && LENGTH(copy[1].records) > LENGTH(copy[n].records) &&
     !(HAS_ANSWERED(0) && LENGTH(copy[0].records) >= LENGTH(copy[1].records)));
#endif
  keeps_drops = KEEPS_DROPS(n);
  if
  :: (copy[n].epochs > 0 || (HAS_ANSWERED(0) && IS_ADMITTED(0)) || (HAS_ANSWERED(1) && IS_ADMITTED(1))) &&
     (base == n || base_members[0] + base_members[1] > 0) &&
     PERMITS_START(n, 0) && PERMITS_START(n, 1) ->
     /* That wait would be a needless outage without a rollback, if no other node may have gone on. */
     assert(!awaits_removed_mirror || is_rolled_back ||
            (latest == 1 && (is_risk_accepted || copy[base].version < copy[2].version || copy[base].version < copy[3].version)));
     if
     :: MAY_OVERWRITE_NODE(n) && !awaits_removed_mirror &&
        (REPLACES_NODE(n) -> MAY_REPLACE_NODE : CAN_FENCE_SUCCESSOR(n)) ->
        last_epoch++; copy[n].epoch = last_epoch;
        fence_mirror(n, 0); fence_mirror(n, 1);
        copy_log(latest, n); copy[n].epochs = copy[n].epochs | 1 << last_epoch;
        store_base(n); list_mirror(n, 0); list_mirror(n, 1)
     :: else
     fi
  :: else
  fi
}

#define START_NODE(n) \
  :: d_step { last_epoch < MAX_EPOCH && HAS_BEGUN -> start_node(n, 0) } \
  :: d_step { last_epoch < MAX_EPOCH && HAS_BEGUN -> start_node(n, 1) } \
  :: d_step { last_epoch < MAX_EPOCH && HAS_BEGUN -> start_node(n, 2) } \
  :: d_step { last_epoch < MAX_EPOCH && HAS_BEGUN -> start_node(n, 3) }

/* The failure model: no mirror is lost before the other has caught up with a replacement of the node. */
#define MAY_LOSE_DATA(m) (!copy[1 - m].is_admitted || copy[1 - m].epochs >= copy[m].epochs)

inline copy_mirror(source, destination) {
  copy[destination].id = copy[source].id; copy[destination].epoch = copy[source].epoch;
  copy[destination].records = copy[source].records; copy[destination].epochs = copy[source].epochs;
  copy[destination].acknowledged = copy[source].acknowledged; copy[destination].is_admitted = copy[source].is_admitted;
  copy_membership(source, destination)
}

/* The mirror has confirmed a record to the first node after its image. No copy is lost after the
 * rollback, which includes a start that visibly replaces a node, and so does without that node's disk. */
#define MAY_ROLL_BACK (!is_rolled_back && copy[4].id > 0 && copy[4].id == copy[0].id && copy[3].epoch > 0 && \
  !CONTAINS(copy[4].records, copy[2].confirmed[0]))

/* Mirror 1 knows of its drop, and the image of mirror 0 still lists it. Records after the drop leave no trace; see
 * journal/bugs/k10-*.md. */
#define MAY_LOSE_NODE (!is_rolled_back && copy[3].epochs == 0 && copy[4].id > 0 && copy[4].id == copy[0].id && \
  copy[1].id > 0 && copy[4].members[1] == copy[1].id && copy[1].members[1] == 0 && CONTAINS(copy[1].records, acknowledged))

#define REPLACE_MIRROR(m) \
  /* promote */ \
  :: d_step { copy[m].is_admitted && copy[3].epochs == 0 && MAY_RUN_COMMAND -> command_count++; \
       copy_log(m, 3); copy_membership(m, 3); copy[3].id = copy[m].id; copy[3].acknowledged = copy[m].acknowledged; \
       reset_mirror(m, 0) } \
  /* An empty mirror starts at the address. */ \
  :: d_step { (copy[m].id == 0 || copy[m].epoch > 0) && MAY_LOSE_DATA(m) && !is_rolled_back && MAY_RUN_COMMAND -> \
       command_count++; last_id++; reset_mirror(m, last_id) }

init {
  d_step { copy[0].id = 1; copy[1].id = 2; last_id = 2; copy[2].epochs = 1 }
  if :: d_step { start_node(2, 1) } :: d_step { start_node(2, 3) } fi;
  do
  SERVE_CLIENTS(2)
  SERVE_CLIENTS(3)
  START_NODE(2)
  START_NODE(3)
  REPLACE_MIRROR(0)
  REPLACE_MIRROR(1)
#if HAS_ROLLBACK
  :: d_step { copy[4].id == 0 && copy[2].records == 0 -> copy_mirror(0, 4) }
  :: d_step { !HAS_LOST_NODE && MAY_ROLL_BACK -> is_rolled_back = 1; copy_mirror(4, 0) }
#endif
#if HAS_LOST_NODE
  /* The node tells mirror 1 of its drop. */
  :: d_step { copy[2].members[1] == 0 && copy[1].members[1] > 0 && copy[1].version < copy[2].version && MAY_FENCE(2, 1) ->
       copy[1].epoch = copy[2].epoch; copy[1].is_admitted = 0; copy_membership(2, 1) }
  :: d_step { MAY_LOSE_NODE -> is_rolled_back = 1; copy_mirror(4, 0); reset_mirror(2, 0) }
  :: d_step { last_epoch < MAX_EPOCH && HAS_BEGUN -> start_node(3, 4) }
  :: d_step { last_epoch < MAX_EPOCH && HAS_BEGUN -> start_node(3, 5) }
#endif
  od
}
