/*
 * SINGLE_PROCESS, for Spin: three voters, of which the first has two processes. Any member may reach either of them at
 * any time. group.pml checks the protocol for one process of each ID, and treats the other one as an old disk.
 *
 * Assertion: a process that another has replaced is never one of two recovered votes.
 *
 * An election and a recovery are one step each, because VOTE_CONFIRMATION and RECOVERY_WITNESS exchange the
 * claims of all their participants before they end.
 */

#ifndef MAX_EPOCH
#define MAX_EPOCH 4
#endif
#define MAX_CLAIM_COUNT 6

/* -DWITHOUT=RULE removes one rule, and must make the check fail. */
mtype = { NO_RULE, WITNESS_CLAIM, VOTER_CLAIM, CLAIM_RENEWAL, CLAIM_REVOCATION, CAMPAIGN_END }
#ifndef WITHOUT
#define WITHOUT NO_RULE
#endif
#define OMITS(rule) (WITHOUT == rule)

/* Processes 0 and 1 have the first ID, and 2 and 3 are the other voters. */
#define NONE 4
#define HAS_FIRST_ID(p) (p < 2)
bit is_recovered[4] = { 1, 0, 1, 1 };
/* For the first ID: the epoch, the count and the process, in that order of significance. 0 is no claim. */
byte claim[4];
#define COUNT_OF(value) (value / 2 % 8)
#define CREATE_CLAIM(known, process) (16 * epoch + 2 * (COUNT_OF(known) + 1) + process)
byte epoch = 1, leader = 2;
/* The process of the first ID that has every promise and confirmation of that ID. */
byte current_process;
/* The parameters of one step. */
byte self, peer;
bit was_recovered;

inline merge_claim(receiver, sender) {
  claim[receiver] = (claim[sender] > claim[receiver] -> claim[sender] : claim[receiver]);
  if
  :: HAS_FIRST_ID(receiver) && claim[receiver] > 0 && claim[receiver] % 2 != receiver && !OMITS(CLAIM_REVOCATION) ->
     is_recovered[receiver] = 0; leader = (leader == receiver -> NONE : leader)
  :: else
  fi
}

inline recover_process() {
  if
  :: HAS_FIRST_ID(self) ->
     merge_claim(leader, self);
     claim[leader] = (claim[leader] > 0 && claim[leader] % 2 == self -> claim[leader] : CREATE_CLAIM(claim[leader], self));
     if :: OMITS(WITNESS_CLAIM) :: else -> merge_claim(5 - leader, leader) fi;
     current_process = self
  :: else
  fi;
  merge_claim(self, leader);
  is_recovered[self] = 1
}

inline elect_with_one_vote() {
  merge_claim(self, peer); merge_claim(peer, self);
  if
  :: is_recovered[self] && is_recovered[peer] ->
     assert((!HAS_FIRST_ID(self) || self == current_process) && (!HAS_FIRST_ID(peer) || peer == current_process));
     epoch++; leader = self
  :: else
  fi
}

/* `peer` is the process of the first ID that takes part, and may be the candidate `self`. */
inline elect_with_all_votes() {
  epoch++; leader = NONE; was_recovered = is_recovered[self];
  if
  :: self == peer && !is_recovered[self] && !OMITS(VOTER_CLAIM) ->
     merge_claim(2, self); merge_claim(3, self);
     claim[2] = CREATE_CLAIM(claim[2], self); claim[3] = CREATE_CLAIM(claim[3], self)
  :: else
  fi;
  merge_claim(self, peer); merge_claim(self, 2); merge_claim(self, 3);
  merge_claim(peer, self); merge_claim(2, self); merge_claim(3, self);
  if
  /* Its voters have made no claim for it. */
  :: was_recovered && !is_recovered[self] && !OMITS(CAMPAIGN_END)
  :: else ->
     if
     :: self == peer && !is_recovered[self] || !OMITS(CLAIM_RENEWAL) ->
        claim[self] = CREATE_CLAIM(claim[self], peer)
     :: else
     fi;
     is_recovered[self] = 1; leader = self;
     current_process = (is_recovered[peer] -> peer : current_process)
  fi;
  was_recovered = 0
}

#define MAY_CLAIM (COUNT_OF(claim[0]) < MAX_CLAIM_COUNT && COUNT_OF(claim[1]) < MAX_CLAIM_COUNT && \
  COUNT_OF(claim[2]) < MAX_CLAIM_COUNT && COUNT_OF(claim[3]) < MAX_CLAIM_COUNT)
#define HAVE_SAME_ID (self == peer || HAS_FIRST_ID(self) && HAS_FIRST_ID(peer))

active proctype run_group() {
  do
  :: atomic {
       select(self : 0 .. 3); select(peer : 0 .. 3);
       if
       :: !HAVE_SAME_ID -> merge_claim(self, peer)
       :: is_recovered[self] = 0; claim[self] = (HAS_FIRST_ID(self) -> claim[self] : 0); leader = (leader == self -> NONE : leader)
       :: MAY_CLAIM && leader != NONE && !is_recovered[self] && !(HAS_FIRST_ID(self) && HAS_FIRST_ID(leader)) -> recover_process()
       :: epoch < MAX_EPOCH && !HAVE_SAME_ID -> elect_with_one_vote()
       :: MAY_CLAIM && epoch < MAX_EPOCH && HAS_FIRST_ID(peer) && (self == peer || !HAS_FIRST_ID(self)) -> elect_with_all_votes()
       fi;
       self = 0; peer = 0
     }
  od
}
