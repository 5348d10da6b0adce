package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.LocalTransaction;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.spring.JpaConfigurations.BookingRow;
import io.xalog.spring.JpaConfigurations.Shipment;
import io.xalog.spring.JpaConfigurations.Voyage;
import jakarta.persistence.EntityManager;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.support.TransactionTemplate;

/** An entity that outlives an attempt forbids its retry, which could repeat or drop a change. */
class EarlierEntityTest extends EntityFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bookingIsRetriedUnlessTheRollbackHasDetachedTheCallersEntities(boolean loadsEarly) throws Throwable {
        runJpaRequest(request -> {
            BookingRow earlyRow = loadsEarly ? request.findRow() : null;
            Executable booking = () -> bookSlotWithOneFailure(request, new AtomicInteger(),
                    () -> (loadsEarly ? earlyRow : request.findRow()).markBooked());
            if (loadsEarly) {
                assertThrows(UnexpectedRollbackException.class, booking);
            } else {
                booking.execute();
            }
        });
        assertOutcome(loadsEarly ? 0 : 1, loadsEarly ? "new" : "booked");
    }

    @ParameterizedTest
    @ValueSource(strings = {"property", "association", "collection", "reference"})
    void bookingThatChangesAnEarlierEntityIsNotRetried(String changeType) throws Throwable {
        AtomicInteger attemptCount = new AtomicInteger();
        runJpaRequest(request -> {
            EntityManager manager = request.manager();
            Shipment shipment = changeType.equals("reference") ? null : manager.find(Shipment.class, 1);
            BookingRow row = shipment == null ? manager.getReference(BookingRow.class, "booking") : shipment.booking;
            assertThrows(UnexpectedRollbackException.class, () -> bookSlotWithOneFailure(request, attemptCount, () -> {
                if (changeType.equals("property")) {
                    request.findRow().markBooked();
                    shipment.weight++;
                    manager.merge(shipment);
                } else if (!changeType.equals("collection")) {
                    row.markBooked();
                } else if (!shipment.labels.contains("booked")) {
                    shipment.labels.add("booked");
                    manager.flush();
                }
            }));
        });
        assertEquals(1, attemptCount.get());
        assertOutcome(0, "new");
    }

    @Test
    void entityInsideAContainerIsFoundInTheArguments() throws Throwable {
        runJpaRequest(request -> {
            BookingRow row = request.findRow();
            List<String> detachedLabels = request.manager().find(Shipment.class, 1).labels;
            request.manager().clear();
            for (Object argument : List.of(Optional.of(row), Map.of(1, row), new BookingRow[] {row}, detachedLabels)) {
                assertTrue(EarlierEntities.mayExistInArguments(new Object[] {argument}));
            }
            assertFalse(EarlierEntities.mayExistInArguments(
                    new Object[] {null, Path.of("a"), Map.of(1, List.of(2))}));
        });
    }

    private record VoyageRecord(String note, Voyage voyage) {
    }

    private record Command<T>(T payload) {
    }

    private static class BaseForm {
        BaseForm nextForm = this;
        Map<String, ? extends List<VoyageRecord[]>> records;
    }

    private static final class VoyageForm extends BaseForm {
        private Iterable<?> unrelatedValues;
    }

    @Test
    void entityInsideADtoIsFoundInTheArguments() {
        for (Voyage voyage : new Voyage[] {new Voyage(), null}) {
            VoyageRecord voyageRecord = new VoyageRecord("note", voyage);
            VoyageForm form = new VoyageForm();
            form.records = Map.of("key", List.<VoyageRecord[]>of(new VoyageRecord[] {voyageRecord}));
            form.unrelatedValues = List.of(new Voyage());
            for (Object argument : List.of(voyageRecord, new Command<>(voyage), List.of(new Command<>(form)))) {
                assertEquals(voyage != null, EarlierEntities.mayExistInArguments(new Object[] {argument}));
            }
        }
        assertFalse(EarlierEntities.mayExistInArguments(new Object[] {jpaContext, plainTemplate, observers.get(0)}));
    }

    @Test
    void retriesAroundTheBookingLeaveTheControllerWithNoStaleEntity() throws Throwable {
        AtomicInteger attemptCount = new AtomicInteger();
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            assertThrows(UnexpectedRollbackException.class, () -> Retries.runTransaction(Duration.ofMinutes(1),
                    () -> bookSlotWithOneFailure(request, attemptCount, () -> {
                        if (attemptCount.get() > 0) {
                            request.findVoyage(1).slots++;
                        }
                    })));
            request.createTemplate().executeWithoutResult(status -> request.manager().merge(voyage));
        });
        assertEquals(1, attemptCount.get());
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void bookingThatChangesAndMergesASuspendedEntityIsNotRetried() throws Throwable {
        AtomicInteger attemptCount = new AtomicInteger();
        runJpaRequest(request -> request.runReadOnlyTransaction(() -> {
            Voyage voyage = request.findVoyage(1);
            TransactionTemplate suspension = request.createTemplate();
            suspension.setPropagationBehavior(Propagation.NOT_SUPPORTED.value());
            suspension.executeWithoutResult(status -> assertThrows(UnexpectedRollbackException.class,
                    () -> bookSlotWithOneFailure(request, attemptCount, () -> {
                        voyage.slots++;
                        request.getCurrentManager().merge(voyage);
                    })));
        }));
        assertEquals(1, attemptCount.get());
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void bookingThatChangesAndMergesADetachedEntityIsNotRetried() throws Throwable {
        AtomicInteger attemptCount = new AtomicInteger();
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction();
            assertThrows(UnexpectedRollbackException.class, () -> bookSlotWithOneFailure(request, attemptCount, () -> {
                voyage.slots++;
                request.manager().merge(voyage);
            }));
        });
        assertEquals(1, attemptCount.get());
        assertSlots(0, 0, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bookingBesideAnEarlierEntityRunsOutsideRetries(boolean isDetached) throws Throwable {
        runJpaRequest(request -> {
            request.findVoyage(1);
            if (isDetached) {
                request.rollBackTransaction();
            }
            // Only the requests of a call inside Retries are refused instead of queued.
            bookSlot(request, () -> assertFalse(StackWalker.getInstance().<Boolean>walk(frames ->
                    frames.anyMatch(frame -> frame.getClassName().equals(Retries.class.getName())))));
        });
        assertSlots(1, 0, 0, 0);
    }

    /** The request's next transaction would flush the changes of all attempts. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void localTransactionIsRepeatedUnlessItsAttemptLeavesAnEntity(boolean changesEntity) throws Throwable {
        AtomicInteger attemptCount = new AtomicInteger();
        runJpaRequest(request -> {
            XalogClient client = request.context().getBean(XalogNodes.class).getClient("inventory");
            Executable booking = () -> Retries.runTransaction(Duration.ofMinutes(1), () -> {
                if (changesEntity) {
                    request.manager().find(Voyage.class, 1).slots++;
                }
                try (LocalTransaction transaction = client.beginTransaction()) {
                    transaction.getForUpdate(new byte[1]);
                    if (attemptCount.incrementAndGet() == 1) {
                        servers.get(0).restart();
                    }
                    transaction.getForUpdate(new byte[2]);
                }
            });
            if (changesEntity) {
                assertTrue(assertThrows(XalogException.class, booking).isRetryable());
            } else {
                booking.execute();
            }
        });
        assertEquals(changesEntity, attemptCount.get() == 1);
    }
}
