/*
 * The repair of a damaged batch without a leader (`is_own_batch`), in one segment file.
 *
 * Any member may start an incarnation from any prefix of its file, and a deposed leader may go on writing, so the
 * files diverge in more ways than elections permit. A batch has one or two blocks. Only member 0 is damaged, and its
 * source may send any batch that was ever written at the location.
 *
 * Property: a repair writes only the batch that this copy had at that location. It then equals a restart of the
 * undamaged member, which group.pml covers. -DWITHOUT=RULE removes a rule.
 */

#define OWN_HEADER 1       /* An intact header at the location must have the received batch's incarnation */
#define NEXT_HEADER 2      /* Otherwise a batch from there on must have it, by its header, the manifest or log/synced */
#define SAME_INCARNATION 3 /* A later incarnation of that batch is not enough */
#define SINGLE_WRITE 4     /* An incarnation writes each location once */
#define WHOLE_FILE 5       /* No batch of a replaced history remains after the end of the log */
#define REPAIR 6           /* Not a rule: this violation shows that the search reaches a repair without the own header */
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

#define MEMBER_COUNT 2
#define MAX_INCARNATION 3
/* A batch is 2 * incarnation + its block count - 1, at its first block. Other blocks are 0. */
#define BATCH(member, block) files[member].batches[block]
#define INCARNATION(batch) ((batch) / 2)
#define LENGTH(batch) ((batch) % 2 + 1)
#define WRITTEN_BATCH(incarnation, block) written_batches[((incarnation) - 1) * BLOCK_COUNT + (block)]
#define IS_DAMAGED(member, block) ((files[member].damaged_set >> (block)) & 1)
/* The incarnation in a readable header, or 0. */
#define HEADER(member, block) (IS_DAMAGED(member, block) -> 0 : INCARNATION(BATCH(member, block)))

typedef File { byte batches[BLOCK_COUNT + 1]; byte end, damaged_set, incarnation };
File files[MEMBER_COUNT];
byte last_incarnation, written_batches[MAX_INCARNATION * BLOCK_COUNT];
hidden byte block_index;

inline truncate_file(member, block) {
  files[member].end = block;
  for (block_index : block .. BLOCK_COUNT) { BATCH(member, block_index) = 0 }
}

active proctype run_members() {
  byte member, block, batch, next_incarnation;
  do
  :: atomic {
    select (member : 0 .. 1);
    select (block : 0 .. BLOCK_COUNT - 1);
    if
    :: last_incarnation < MAX_INCARNATION && !files[member].damaged_set &&
        (BATCH(member, block) || block == files[member].end) ->
      last_incarnation++;
      files[member].incarnation = last_incarnation;
      truncate_file(member, block)
    :: files[member].incarnation &&
        (block == files[member].end || !HAS(SINGLE_WRITE) && BATCH(member, block)) ->
      select (batch : 0 .. 1);
      if :: block + batch < BLOCK_COUNT -> skip :: else -> batch = 0 fi;
      truncate_file(member, block);
      BATCH(member, block) = 2 * files[member].incarnation + batch;
      WRITTEN_BATCH(files[member].incarnation, block) = BATCH(member, block);
      files[member].end = block + batch + 1
    /* It receives the other's log up to a batch, by appends or as a file. */
    :: BATCH(1 - member, block) && !files[1 - member].damaged_set ->
      files[member].incarnation = 0;
      files[member].damaged_set = 0;
      files[member].end = block + LENGTH(BATCH(1 - member, block));
      for (block_index : 0 .. BLOCK_COUNT - 1) {
        BATCH(member, block_index) =
          (block_index < files[member].end -> BATCH(1 - member, block_index) : (HAS(WHOLE_FILE) -> 0 : BATCH(member, block_index)))
      }
    :: member == 0 && BATCH(member, block) ->
      files[member].incarnation = 0;
      files[member].damaged_set = files[member].damaged_set | (1 << block)
    /* It may ask for any location. Damage to a batch's records alone leaves its header readable. */
    :: member == 0 && block < files[member].end ->
      select (batch : 1 .. MAX_INCARNATION);
      batch = WRITTEN_BATCH(batch, block);
      select (next_incarnation : block .. BLOCK_COUNT);
      next_incarnation = INCARNATION(BATCH(member, next_incarnation));
      if
      :: batch && HEADER(member, block) && (HEADER(member, block) == INCARNATION(batch) || !HAS(OWN_HEADER)) ->
        assert(BATCH(member, block) == batch)
      :: batch && !HEADER(member, block) && (next_incarnation == INCARNATION(batch) || !HAS(NEXT_HEADER) ||
          !HAS(SAME_INCARNATION) && next_incarnation > INCARNATION(batch)) ->
        assert(BATCH(member, block) == batch && HAS(REPAIR));
        files[member].damaged_set = files[member].damaged_set & ~(1 << block)
      :: else
      fi
    :: skip
    fi;
    member = 0; block = 0; batch = 0; next_incarnation = 0
  }
  od
}
