package io.xalog.client.managers;

import java.util.List;
import java.util.stream.Stream;

/** A transaction that increments one counter in each of two participants, and stops at one step. */
record Booking(Participant first, Participant second, Step step) {
    enum Participant { NODE_0, NODE_1, POSTGRES }

    enum Step { AFTER_PREPARE, AFTER_DECISION, BETWEEN_COMMITS }

    static List<Booking> listAll() {
        return Stream.of(Step.values()).flatMap(step -> Stream.of(
                new Booking(Participant.NODE_0, Participant.NODE_1, step),
                new Booking(Participant.NODE_0, Participant.POSTGRES, step),
                new Booking(Participant.POSTGRES, Participant.NODE_1, step))).toList();
    }

    String getKey() {
        return first + "-" + second + "-" + step;
    }
}
