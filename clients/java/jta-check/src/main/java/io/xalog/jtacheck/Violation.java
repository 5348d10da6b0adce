package io.xalog.jtacheck;

record Violation(Kind kind, String description) {
    enum Kind {
        /** A reported commit has no effect. */
        LOST,
        /** An attempt has committed on only some of its participants. */
        SPLIT,
        /** Two attempts of one booking have committed. */
        REPEATED,
        /** An attempt has committed after a reported rollback, or without a call of commit. */
        FALSE_ROLLBACK,
        /** A read returned a version that no committed attempt wrote. */
        UNCOMMITTED_READ,
        /** No serial order explains the reads and agrees with the order of the acknowledgements. */
        NOT_SERIALIZABLE,
        WRONG_COUNTER,
        IN_DOUBT,
        /** A snapshot or a last-committed read lacks an acknowledged commit that its flag does not excuse. */
        STALE_READ,
        /** A snapshot shows only part of an attempt. */
        SPLIT_SNAPSHOT,
        /** A feed skips, repeats, reorders or changes a commit, or has one that its snapshot has. */
        WRONG_FEED,
    }
}
