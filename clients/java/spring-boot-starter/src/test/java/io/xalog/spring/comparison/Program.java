package io.xalog.spring.comparison;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** The steps of one request. A booking adds 1 to a property of an order, and takes a slot. */
record Program(boolean isOpenInView, boolean isVersioned, List<Step> steps) {
    private static final int MAX_DEPTH = 3;

    enum Operation {
        /** The controller loads the order, outside any transaction. */
        LOAD,
        /** A booking that only assigns a field of the controller's order. */
        ASSIGN,
        /** A booking that loads the order itself. */
        FIND,
        /** A booking that changes and merges the controller's order, as Spring Data's save does. */
        MERGE,
        /** A booking with a JPQL update. */
        QUERY,
        /** A booking that adds to a lazy collection of values of the controller's order. */
        ADD_NOTE,
        /** A booking that adds to a lazy, cascading collection of the controller's order. */
        ADD_ITEM,
        FLUSH,
        REQUIRED,
        REQUIRES_NEW,
        /** The body fails, and the caller continues. */
        FAILING_REQUIRED,
        FAILING_REQUIRES_NEW,
        READ_ONLY,
        /** Uses the EntityManager without a transaction, before the body. */
        SUPPORTS,
        /** REQUIRES_NEW inside an afterCommit hook. */
        AFTER_COMMIT,
        /** REQUIRES_NEW inside NOT_SUPPORTED. */
        NOT_SUPPORTED,
        /** REQUIRES_NEW with RetryTransaction. The first attempt ends with a lock conflict. */
        RETRIED
    }

    /** body is empty unless operation begins a transaction. */
    record Step(Operation operation, List<Step> body) {
        @Override
        public String toString() {
            return operation + (body.isEmpty() ? "" : format(body));
        }
    }

    static Program generate(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<Step> steps = generateScopes(random, MAX_DEPTH);
        if (random.nextInt(3) > 0) {
            steps.add(0, new Step(Operation.LOAD, List.of()));
        }
        return new Program(random.nextInt(4) > 0, random.nextInt(3) == 0, steps);
    }

    /** For a caller that has no writing transaction. */
    private static List<Step> generateScopes(Random random, int depth) {
        List<Step> steps = new ArrayList<>();
        for (int index = random.nextInt(2); index < 2; index++) {
            Operation operation = chooseOperation(random, Operation.REQUIRED, Operation.REQUIRED,
                    Operation.FAILING_REQUIRED, Operation.READ_ONLY, Operation.RETRIED,
                    depth == MAX_DEPTH ? Operation.SUPPORTS : Operation.REQUIRED);
            steps.add(new Step(operation, switch (operation) {
                // The starter refuses a booking in the read-only transaction itself.
                case READ_ONLY -> List.of(generateInnerScope(random, depth - 1));
                case SUPPORTS -> generateScopes(random, depth - 1);
                default -> generateBody(random, depth - 1);
            }));
        }
        return steps;
    }

    private static Step generateInnerScope(Random random, int depth) {
        return new Step(chooseOperation(random, Operation.REQUIRES_NEW, Operation.REQUIRES_NEW,
                Operation.FAILING_REQUIRES_NEW, Operation.AFTER_COMMIT, Operation.NOT_SUPPORTED, Operation.RETRIED),
                generateBody(random, depth - 1));
    }

    private static List<Step> generateBody(Random random, int depth) {
        List<Step> steps = new ArrayList<>();
        for (int index = random.nextInt(2); index < 2; index++) {
            steps.add(depth > 0 && random.nextInt(3) == 0 ? generateInnerScope(random, depth)
                    : new Step(chooseOperation(random, Operation.ASSIGN, Operation.ASSIGN, Operation.FIND,
                            Operation.FIND, Operation.MERGE, Operation.MERGE, Operation.QUERY, Operation.ADD_NOTE,
                            Operation.ADD_ITEM, Operation.FLUSH), List.of()));
        }
        return steps;
    }

    private static Operation chooseOperation(Random random, Operation... operations) {
        return operations[random.nextInt(operations.length)];
    }

    private static String format(List<Step> steps) {
        return steps.stream().map(Step::toString).collect(Collectors.joining(" ", "(", ")"));
    }
}
