package io.xalog.jtacheck;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the stores and PostgreSQL hold after the load has stopped and recovery has had its time.
 *
 * @param rowLocations by attempt ID, the participants that have its row
 * @param finalRead has read every register, after every other attempt
 */
record FinalState(Map<String, Set<String>> rowLocations, Attempt finalRead, Map<String, Long> counters,
        List<String> inDoubtBranches) {
}
