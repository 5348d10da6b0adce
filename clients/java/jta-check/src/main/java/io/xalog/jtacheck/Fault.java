package io.xalog.jtacheck;

enum Fault {
    /** A JVM that uses one resource is killed and loses its directory. Another JVM finishes its transactions. */
    KILL_JVM,
    /** The same, but its connections stay open and silent, as when its machine is lost. */
    LOSE_JVM_MACHINE,
    /** A JVM that uses two phases is killed, and restarts with its decision log. */
    RESTART_JVM,
    /** Only `xalog resolve --watch` is left to finish the transactions. */
    KILL_ALL_JVMS,
    /** SIGTERM. */
    TERMINATE_JVM,
    /** SIGSTOP, until around or after a resolver's takeover. */
    PAUSE_JVM,
    /** A JVM's requests to some stores, or their responses, are delayed for seconds or lost. */
    PARTITION_JVM,
    /** A PARTITION_JVM during which some stores revoke the JVM's certificate. They accept it again seconds later. */
    REVOKE_JVM,
    KILL_LEADER,
    PAUSE_LEADER,
    LEADER_POWER_LOSS,
    GROUP_POWER_LOSS,
    /** A member loses its links to its peers, but not those to the clients. */
    ISOLATE_MEMBER,
    EMPTY_DISK,
    OLD_DISK,
    /** Like RESTART_JVM, and the decision log loses its unsynced writes. */
    JVM_POWER_LOSS;

    boolean isMemberFault() {
        return this == ISOLATE_MEMBER || this == EMPTY_DISK || this == OLD_DISK;
    }

    boolean isPowerLoss() {
        return this == LEADER_POWER_LOSS || this == GROUP_POWER_LOSS || this == JVM_POWER_LOSS;
    }
}
