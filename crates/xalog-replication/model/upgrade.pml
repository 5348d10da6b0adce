/*
 * The two steps of `finalize-upgrade` (control/upgrade.rs) among three voters.
 *
 * An election is one atomic step here; group.pml checks that it behaves so. A member may restart with either binary at
 * any time, unless its disk shows the new format. One disk is rolled back at most MAX_LOSS_COUNT times.
 *
 * Properties: no previous binary has a membership or a log of the new format, and once a log has that format, every
 * later leader's membership requires it. -DWITHOUT=RULE removes a rule.
 */

#define FORMAT_QUORUM 1     /* Step 2 waits until a follower shows the membership */
#define FORMAT_RECOVERY 2  /* That follower is recovered */
#define MEMBERSHIP_FENCE 3  /* FORMAT_FENCE: a binary stores no membership whose format it lacks */
#define LOG_FENCE 4         /* FORMAT_FENCE: a leader sends such a binary no batch */
#define STARTUP_FENCE 5     /* A binary does not start on a directory whose format it lacks */
#define VERSION_CHECK 6
#define VOTER_RECOVERY 7
#define MAX_LOSS_COUNT 2
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

typedef Disk {
  byte promise;
  /* Twice the epoch, plus 1 after step 1. */
  byte version;
  bit required_format;
  bit log_format
}

Disk disks[3];
/* Of member 0, to which the members are otherwise symmetric. */
Disk image;
bit max_format[3] = 1;
bit is_recovered[3] = 1;
bit is_leader[3];
byte last_epoch, loss_count;
/* Of the first leader that has taken step 2. */
byte upgrade_epoch = 255;

#define THIRD (3 - member - peer)
#define MAY_STORE(voter) (!HAS(MEMBERSHIP_FENCE) || max_format[voter] >= disks[member].required_format)
#define MAY_VOTE(voter) (MAY_STORE(voter) && (!HAS(VERSION_CHECK) || disks[voter].version <= disks[member].version))
#define HAS_VIEW(voter) (disks[voter].promise == disks[member].promise && disks[voter].version == disks[member].version)
#define FOLLOWS(voter) (disks[voter].promise == disks[member].promise && disks[voter].version / 2 == disks[member].promise)
#define SUPPORTS_DISK(voter) (max_format[voter] || !(disks[voter].required_format || disks[voter].log_format))

inline copy_disk(destination, source) {
  destination.promise = source.promise;
  destination.version = source.version;
  destination.required_format = source.required_format;
  destination.log_format = source.log_format
}

inline store_membership(voter) {
  disks[voter].version = disks[member].version;
  disks[voter].required_format = disks[member].required_format;
  if
  :: disks[voter].promise < disks[member].version / 2 -> disks[voter].promise = disks[member].version / 2
  :: else
  fi;
  is_leader[voter] = 0
}

inline win_election() {
  last_epoch++;
  assert(last_epoch < upgrade_epoch || disks[member].required_format);
  disks[member].promise = last_epoch;
  disks[member].version = 2 * last_epoch;
  is_leader[member] = 1;
  is_recovered[member] = 1;
  store_membership(peer)
}

inline restart_member() {
  is_leader[member] = 0;
  is_recovered[member] = 0;
  if
  :: max_format[member] = 1
  :: !HAS(STARTUP_FENCE) || !(disks[member].required_format || disks[member].log_format) -> max_format[member] = 0
  fi
}

/* One process for each ordered pair of members. */
active [6] proctype run_pair() {
  byte member = _pid / 2, peer = (_pid / 2 + 1 + _pid % 2) % 3;
  do
  :: atomic {
      if
      :: last_epoch < MAX_EPOCH && MAY_VOTE(peer) && (!HAS(VOTER_RECOVERY) || is_recovered[member] && is_recovered[peer]) ->
        win_election()
      :: last_epoch < MAX_EPOCH && MAY_VOTE(peer) && MAY_VOTE(THIRD) -> win_election(); store_membership(THIRD)
      /* Step 1. The heartbeats that the command has checked may all be outdated. */
      :: is_leader[member] && max_format[member] && !disks[member].required_format ->
        disks[member].version++;
        disks[member].required_format = 1
      :: disks[peer].version < disks[member].version && MAY_STORE(peer) -> store_membership(peer)
      /* Step 2 */
      :: is_leader[member] && disks[member].required_format &&
          (!HAS(FORMAT_QUORUM) || HAS_VIEW(peer) && (!HAS(FORMAT_RECOVERY) || is_recovered[peer])) ->
        /* A successor may have been elected already. */
        assert(disks[THIRD].version < disks[member].version || disks[THIRD].required_format);
        disks[member].log_format = 1;
        upgrade_epoch = (disks[member].promise < upgrade_epoch -> disks[member].promise : upgrade_epoch)
      /* A batch */
      :: is_leader[member] && disks[member].log_format && FOLLOWS(peer) && (!HAS(LOG_FENCE) || max_format[peer]) ->
        disks[peer].log_format = 1
      /* A recovery, with its witness */
      :: is_leader[member] && HAS_VIEW(peer) && HAS_VIEW(THIRD) -> is_recovered[peer] = 1
      :: restart_member()
      :: member == 0 && loss_count < MAX_LOSS_COUNT -> copy_disk(image, disks[0])
      :: member == 0 && loss_count < MAX_LOSS_COUNT -> loss_count++; copy_disk(disks[0], image); restart_member()
      fi;
      assert(SUPPORTS_DISK(0) && SUPPORTS_DISK(1) && SUPPORTS_DISK(2))
    }
  od
}
