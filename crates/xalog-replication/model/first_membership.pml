/*
 * FIRST_MEMBERSHIP, for Spin: two empty directories are meant for a new group, at the addresses of dead members of an old
 * one. The --peer of each has the other and the new group's first voter. group.pml checks one group only.
 *
 * Assertion: neither directory joins the old group. The rule only refuses memberships, which the other models cover as
 * lost messages.
 */

/* -DWITHOUT=RULE removes one rule, and must make the check fail. */
mtype = { NO_RULE, PEER_LISTED, PEER_STORE, PEER_JOINED, PEER_ANSWERS, PEER_VOTES }
#ifndef WITHOUT
#define WITHOUT NO_RULE
#endif
#define OMITS(rule) (WITHOUT == rule)

#define OLD_GROUP 0
#define NEW_GROUP 1
/* The IDs of the empty directories are their indexes. */
#define DEAD_ID(index) (2 + index)
#ifndef FIRST_VOTER_ID
#define FIRST_VOTER_ID 4
#endif
#define BIT(id) (1 << (id))
/* By group, as bit sets. A leader of release 0.3.0 lists any directory, so the leaders check nothing here. */
byte listed_ids[2];
/* By directory and store. */
#define PEER_IDS(directory, store) peer_ids[2 * (directory) + (OMITS(PEER_STORE) -> 0 : store)]
byte peer_ids[4];
bit has_joined[2];
/* The parameters of one step. */
byte self, group;

inline record_peers(store, ids) {
  PEER_IDS(self, store) = PEER_IDS(self, store) | (ids)
}

active proctype run_groups() {
  listed_ids[OLD_GROUP] = BIT(DEAD_ID(0)) | BIT(DEAD_ID(1)); listed_ids[NEW_GROUP] = BIT(FIRST_VOTER_ID);
  do
  :: atomic {
       select(self : 0 .. 1); select(group : 0 .. 1);
       if
       :: listed_ids[group] = (listed_ids[group] | BIT(self)) & ~BIT(DEAD_ID(self))
       /* It calls a peer, or a member of the new group calls it. */
       :: record_peers(NEW_GROUP, BIT(FIRST_VOTER_ID))
       :: has_joined[1 - self] -> record_peers(NEW_GROUP, BIT(1 - self))
       :: OMITS(PEER_JOINED) -> record_peers(group, BIT(1 - self))
       /* A member of the old group calls it. The dead voter does not answer that member, and an empty one has no vote. */
       :: OMITS(PEER_ANSWERS) -> record_peers(OLD_GROUP, listed_ids[OLD_GROUP] & BIT(DEAD_ID(1 - self)))
       :: OMITS(PEER_VOTES) -> record_peers(OLD_GROUP, listed_ids[OLD_GROUP] & BIT(1 - self))
       :: !has_joined[self] && (listed_ids[group] & BIT(self)) &&
          (OMITS(PEER_LISTED) || (listed_ids[group] & PEER_IDS(self, group))) ->
          assert(group == NEW_GROUP); has_joined[self] = 1
       fi;
       self = 0; group = 0
     }
  od
}
