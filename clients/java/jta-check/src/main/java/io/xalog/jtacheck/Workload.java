package io.xalog.jtacheck;

import static io.xalog.jtacheck.Keys.decodeText;
import static io.xalog.jtacheck.Keys.encodeText;
import static io.xalog.jtacheck.Keys.getRegisterKey;

import io.xalog.client.Fields;
import io.xalog.client.KeyValueReader;
import io.xalog.client.OperationBatch;
import io.xalog.client.Operations;
import io.xalog.client.XalogSession;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** The random operations of one attempt. It reads on all of its stores, and then writes on any number of them. */
final class Workload {
    private final Attempt attempt;
    private final Map<Integer, XalogSession> sessions;
    private final Random random;
    private final int registerCount;
    private final Set<String> presentCounterKeys;
    /** By store index, the register that the attempt reads and may write. */
    private final Map<Integer, Integer> registerIndexes = new LinkedHashMap<>();

    Workload(Attempt attempt, Map<Integer, XalogSession> sessions, int coldRegisterCount,
            Set<String> presentCounterKeys, Random random) {
        this.presentCounterKeys = presentCounterKeys;
        this.attempt = attempt;
        this.sessions = sessions;
        this.random = random;
        registerCount = Keys.REGISTER_COUNT + coldRegisterCount;
        // With one index for all stores, two attempts that conflict on one store conflict on the others too.
        int sharedIndex = Keys.chooseRegisterIndex(random, coldRegisterCount);
        boolean sharesIndex = random.nextBoolean();
        sessions.keySet().forEach(storeIndex -> registerIndexes.put(
                storeIndex, sharesIndex ? sharedIndex : Keys.chooseRegisterIndex(random, coldRegisterCount)));
    }

    void runOperations() {
        if (random.nextInt(50) == 0) {
            sessions.forEach(this::readCounter);
        }
        if (random.nextBoolean()) {
            readRegistersInParallel();
        } else {
            sessions.forEach(this::readRegister);
        }
        boolean mayDeferWrites = random.nextBoolean();
        List<Integer> writtenIndexes = sessions.keySet().stream().filter(index -> random.nextInt(4) > 0).toList();
        for (int storeIndex : writtenIndexes) {
            Operation[] writes = buildWrites(storeIndex, writtenIndexes);
            if (mayDeferWrites) {
                sessions.get(storeIndex).submit(writes);
            } else {
                sessions.get(storeIndex).execute(writes);
            }
        }
    }

    private String getKey(int storeIndex) {
        return getRegisterKey(storeIndex, registerIndexes.get(storeIndex));
    }

    private void readCounter(int storeIndex, XalogSession session) {
        String key = Keys.getCounterKey(storeIndex, sessions.keySet());
        byte[] value = random.nextBoolean() ? session.get(encodeText(key))
                : session.getRanges(encodeText(key), Fields.range(0, Long.BYTES));
        attempt.readCounters.put(key, Keys.decodeCounter(value));
    }

    private Operation buildRead(int storeIndex) {
        byte[] key = encodeText(getKey(storeIndex));
        return random.nextBoolean() ? Operations.get(key) : Operations.getForUpdate(key);
    }

    private void recordRead(int storeIndex, OperationResult result) {
        byte[] value = result.hasValue() ? result.getValue().toByteArray() : null;
        attempt.readVersions.put(getKey(storeIndex), Keys.decodeVersion(getKey(storeIndex), value));
    }

    private void readRegistersInParallel() {
        OperationBatch batch = new OperationBatch();
        sessions.forEach((storeIndex, session) -> batch.addOperations(session, buildRead(storeIndex)));
        Iterator<OperationResult> results = batch.execute().iterator();
        sessions.keySet().forEach(storeIndex -> recordRead(storeIndex, results.next()));
    }

    private void readRegister(int storeIndex, XalogSession session) {
        int startIndex = registerIndexes.get(storeIndex);
        if (random.nextInt(4) == 0) {
            attempt.readVersions.putAll(
                    scanRegisters(session, storeIndex, startIndex, Math.min(startIndex + 3, registerCount)));
        } else {
            recordRead(storeIndex, session.execute(buildRead(storeIndex)).get(0));
        }
    }

    /** Returns the versions by key, of absent registers too, so that the checker detects a phantom. */
    static Map<String, String> scanRegisters(KeyValueReader reader, int storeIndex, int startIndex, int endIndex) {
        List<KeyValueReader.Row> rows = reader.scan(
                encodeText(getRegisterKey(storeIndex, startIndex)), encodeText(getRegisterKey(storeIndex, endIndex)));
        Map<String, String> versions = new HashMap<>();
        for (int index = startIndex; index < endIndex; index++) {
            String key = getRegisterKey(storeIndex, index);
            versions.put(key, Keys.decodeVersion(key, null));
        }
        rows.forEach(
                row -> versions.put(decodeText(row.key()), Keys.decodeVersion(decodeText(row.key()), row.value())));
        return versions;
    }

    private Operation[] buildWrites(int storeIndex, List<Integer> writtenIndexes) {
        String counterKey = Keys.getCounterKey(storeIndex, writtenIndexes);
        attempt.participants.add(Integer.toString(storeIndex));
        attempt.writtenKeys.add(getKey(storeIndex));
        attempt.incrementedKeys.add(counterKey);
        // Half of the counters get field updates, once an increment has created them.
        boolean usesFields = presentCounterKeys.contains(counterKey)
                && writtenIndexes.stream().mapToInt(Integer::intValue).sum() % 2 == 0;
        List<Operation> writes = new ArrayList<>(List.of(
                Operations.put(encodeText(Keys.getRowPrefix(storeIndex) + attempt.id), new byte[0]),
                Operations.put(encodeText(getKey(storeIndex)), Keys.encodeVersion(getKey(storeIndex), attempt.id)),
                usesFields ? Operations.update(encodeText(counterKey), Fields.add(0, 1, 0))
                        : Operations.increment(encodeText(counterKey), 1)));
        if (random.nextInt(50) == 0) {
            // The bound always fails. If the writes are deferred, this store votes no while the others vote yes.
            writes.add(usesFields ? Operations.update(encodeText(counterKey), Fields.add(0, -(1L << 60), 0))
                    : Operations.increment(encodeText("sold-out"), -1, 0));
        }
        return writes.toArray(new Operation[0]);
    }
}
