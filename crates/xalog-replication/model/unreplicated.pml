/*
 * The step-down of a leader whose log has a damaged batch that no write quorum has received (`is_unreplicated`).
 *
 * Member 0 has written the batch as an earlier leader, and any followers have received it. Its own copy is damaged.
 * Elections are atomic, as in upgrade.pml, and each fault is that one disk's. A call may fail, so a leader may get no
 * copy from a follower that has one. A learner, the last member, never has the batch.
 *
 * Properties: every leader has the batch if it was acknowledged; a member gives up its tip, and so its vote, only for
 * a batch that was not; and the damaged copy does not keep the group from serving. -DWITHOUT=RULE removes a rule.
 */

#define STEP_DOWN 1           /* The rule exists */
#define TIP_REMOVAL 2         /* The log opens without a tip afterwards */
#define RECOVERY_REMOVAL 3   /* A process without a tip is not recovered */
#define HANDSHAKE_EVIDENCE 4  /* A follower lacks the batch only if its handshake has shown that */
#define QUORUM_EVIDENCE 5     /* The followers that may have it are too few for a write quorum */
#define VOTER_EVIDENCE 6      /* A learner's handshake does not count */
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

/* Each set has one bit for each member. */
#define VOTERS ((1 << VOTER_COUNT) - 1)
#define WRITE_QUORUM (VOTER_COUNT / 2 + 1)
#define CONTAINS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4) + CONTAINS(set, 5))
#define BLOCKING_COUNT (VOTER_COUNT - WRITE_QUORUM + 1)
#define WITH_TIP(set) ((set) & (VOTERS - !has_tip))
#define IS_ELECTION_QUORUM(set) \
  (COUNT((set) & recovered_set) >= WRITE_QUORUM || \
    COUNT(set) >= WRITE_QUORUM && COUNT(set) > BLOCKING_COUNT && COUNT(WITH_TIP(set)) >= BLOCKING_COUNT)
#define LACKING_SET ((HAS(HANDSHAKE_EVIDENCE) -> handshake_set & ~intact_set : VOTERS - 1) & (HAS(VOTER_EVIDENCE) -> VOTERS : 63))
#define IS_UNREPLICATED (HAS(STEP_DOWN) && COUNT(LACKING_SET) >= (HAS(QUORUM_EVIDENCE) -> BLOCKING_COUNT : 1))

active proctype run_group() {
  byte intact_set, handshake_set, vote_set, follower, recovered_set = VOTERS, step_down_count;
  /* The last two are about member 0. */
  bool is_acknowledged, is_leader, has_tip = true;
  select (intact_set : 0 .. VOTERS);
  intact_set = intact_set & ~1;
  is_acknowledged = COUNT(intact_set) + 1 >= WRITE_QUORUM;
  do
  :: !is_leader ->
    select (vote_set : 1 .. VOTERS);
    IS_ELECTION_QUORUM(vote_set);
    if
    /* No log is later than that of member 0. */
    :: CONTAINS(vote_set, 0) && has_tip -> is_leader = true; handshake_set = 0
    /* The winner adopts an intact copy, or serves without the batch. */
    :: (vote_set & intact_set) || !(CONTAINS(vote_set, 0) && has_tip) ->
      assert((vote_set & intact_set) || !is_acknowledged);
      break
    fi
  :: is_leader ->
    select (follower : 1 .. VOTER_COUNT);
    handshake_set = handshake_set | (1 << follower);
    /* With every voter's answer, the leader either repairs the batch or steps down. */
    assert((handshake_set & VOTERS) != VOTERS - 1 || intact_set || IS_UNREPLICATED)
  :: is_leader && (handshake_set & intact_set) -> break
  :: is_leader && IS_UNREPLICATED ->
    step_down_count++;
    assert(!is_acknowledged && step_down_count == 1);
    is_leader = false;
    has_tip = !HAS(TIP_REMOVAL);
    recovered_set = recovered_set & ~(!has_tip && HAS(RECOVERY_REMOVAL))
  /* As a follower, it finds the damage in its last batch, which also costs the tip. */
  :: !is_leader && has_tip -> has_tip = false; recovered_set = recovered_set & ~HAS(RECOVERY_REMOVAL)
  od
}
