package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.Retries;
import io.xalog.client.XalogException;
import io.xalog.spring.JpaConfigurations.BookingRow;
import io.xalog.spring.JpaConfigurations.Document;
import io.xalog.spring.JpaConfigurations.Invoice;
import io.xalog.spring.JpaConfigurations.Shipment;
import io.xalog.spring.JpaConfigurations.Voyage;
import jakarta.transaction.RollbackException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

/** A booking is refused unless its own merges and writes save the changes to the request's earlier entities. */
class EntityChangeTest extends EntityFixture {
    /** Passes only if booking, which should succeed, is refused for the change that a failed transaction has left. */
    private static void expectRefusedBooking(String bugName, Executable booking) {
        assertRefused("the change to " + Voyage.class.getName() + ".slots, in an entity that a rollback", () -> {
            throw expectFailedBooking(bugName, booking);
        });
    }

    /** Returns the rollback of booking, which should succeed. */
    private static UnexpectedRollbackException expectFailedBooking(String bugName, Executable booking) {
        return assertThrows(UnexpectedRollbackException.class, booking,
                "journal/bugs/" + bugName + ".md appears to be fixed");
    }

    /** Passes only if the booking, which should be retried, fails with the restart during its only attempt. */
    private void expectMissingRetry(String bugName, Request request, Runnable work) {
        AtomicInteger attemptCount = new AtomicInteger();
        Throwable rollback = expectFailedBooking(bugName, () -> bookSlotWithOneFailure(request, attemptCount, work));
        assertEquals(1, attemptCount.get());
        assertTrue(containsRetryableFailure(rollback), () -> "no retryable XalogException caused " + rollback);
    }

    private static boolean containsRetryableFailure(Throwable failure) {
        return failure instanceof XalogException exception && exception.isRetryable()
                || Stream.concat(Stream.ofNullable(failure.getCause()), Stream.of(failure.getSuppressed()))
                        .anyMatch(EntityChangeTest::containsRetryableFailure);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateOfAnotherTransactionDoesNotHideADroppedChange(boolean isSuspended) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            Runnable booking = () -> bookSlot(request, () -> {
                voyage.slots += request.findVoyage(1).slots;
            });
            plainTemplate.update("UPDATE voyages SET slots = 1 WHERE id = 1");
            if (!isSuspended) {
                request.rollBackTransaction();
            }
            assertRefused("Voyage.slots", isSuspended ? () -> request.runReadOnlyTransaction(booking) : booking::run);
        });
        assertSlots(0, 1, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void knownBugFailedBookingRefusesThoseOfOtherRows(boolean usesQuery) throws Throwable {
        runJpaRequest(request -> {
            IntFunction<Voyage> lookup = usesQuery ? request::queryVoyage : request::findVoyage;
            List.of(1, 2, 3).forEach(lookup::apply);
            request.rollBackTransaction(() -> lookup.apply(1).slots++);
            expectRefusedBooking("failed-booking-refuses-later-bookings",
                    () -> bookSlot(request, () -> lookup.apply(2).slots++));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void knownBugFailedChangeToAFoundEntityRefusesAnotherKindOfBooking() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction(() -> request.findVoyage(1).slots++);
            expectRefusedBooking("failed-change-refuses-other-kind-of-booking", () -> bookSlot(request, () -> { }));
            assertRefused("Voyage.slots", () -> bookSlot(request, () -> voyage.slots++));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void knownBugFailedChangeThroughAReferenceRefusesAnotherKindOfBooking() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction(() -> voyage.slots = 1);
            expectRefusedBooking("failed-change-refuses-other-kind-of-booking", () -> bookSlot(request, () -> { }));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void manualRetryThatAssignsTheSameValueIsRefused(int foundId) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            Runnable work = () -> {
                request.findVoyage(foundId).slots += foundId - 1;
                voyage.slots = 1;
            };
            request.rollBackTransaction(work);
            assertRefused("Voyage.slots", () -> bookSlot(request, work));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void manualRetryThatWritesMoreRowsThanTheFailedAttemptIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction(() -> voyage.slots = 1);
            assertRefused("Voyage.slots", () -> bookSlot(request, () -> {
                voyage.slots = 1;
                request.findVoyage(2).slots = 1;
            }));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void fallbackThatAssignsTheFailedValueThroughAnotherReferenceIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction(() -> request.findVoyage(1).slots = 1);
            assertRefused("Voyage.slots", () -> bookSlot(request, () -> voyage.slots = 1));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void rollbackDoesNotCancelAChangeThatPrecedesItsTransaction() throws Throwable {
        runJpaRequest(request -> {
            request.findVoyage(1).slots++;
            request.rollBackTransaction(() -> request.findVoyage(1));
            assertRefused("Voyage.slots", () -> bookSlot(request, () -> request.findVoyage(2).slots++));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void savedInverseSideDoesNotRefuseABooking() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            Document document = new Document();
            request.createTemplate().executeWithoutResult(status -> {
                document.manifested = voyage;
                document.permitted = voyage;
                voyage.manifest = document;
                voyage.permit = document;
                assertEquals(List.of(), List.copyOf(voyage.bills));
            });
            request.rollBackTransaction();
            bookSlot(request, () -> voyage.bills.add(document));
            createSailing(sailing, 1);
            assertRefused("Voyage.permit", () -> bookSlot(request, () -> voyage.permit = null));
        });
        assertSlots(1, 0, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"flush and clear", "same value", "clear", "later change"})
    void mergeSavesOnlyTheValuesThatAFlushHasSeen(String step) throws Throwable {
        boolean isSaved = step.equals("flush and clear") || step.equals("same value");
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction();
            plainTemplate.update("UPDATE voyages SET slots = ? WHERE id = 1", step.equals("same value") ? 1 : 0);
            Executable booking = () -> bookSlot(request, () -> {
                voyage.slots += step.equals("later change") ? 0 : 1;
                request.manager().merge(voyage);
                if (step.contains("flush")) {
                    request.manager().flush();
                }
                if (step.contains("clear")) {
                    request.manager().clear();
                }
                voyage.slots = 1;
            });
            if (isSaved) {
                booking.execute();
            } else {
                assertRefused("Voyage.slots", booking);
            }
        });
        assertSlots(isSaved ? 1 : 0, isSaved ? 1 : 0, 0, 0);
    }

    @Test
    void bookingMayRepeatAFailedCollectionChangeInItsOwnCopy() throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            request.rollBackTransaction(() -> shipment.labels.add("cold"));
            bookSlot(request, () -> request.manager().find(Shipment.class, 1).labels.add("cold"));
        });
        assertEquals(2, plainTemplate.queryForObject("SELECT count(*) FROM labels", Integer.class));
    }

    @Test
    void eachInnerBookingMayMergeAnotherSuspendedEntity() throws Throwable {
        createSailing(sailing, 2);
        runJpaRequest(request -> request.runReadOnlyTransaction(() -> {
            List<Voyage> voyages = List.of(request.findVoyage(1), request.findVoyage(2));
            voyages.forEach(voyage -> bookSlot(request, () -> {
                voyage.slots++;
                request.getCurrentManager().merge(voyage);
            }));
            assertRefused("Voyage.slots", () -> bookSlot(request, () -> voyages.get(0).slots--));
        }));
        assertSlots(2, 1, 1, 0);
    }

    @Test
    void bookingIsRefusedIfItLoadsItsEntityIntoASuspendedManager() throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            assertRefused("BookingRow.status",
                    () -> request.runReadOnlyTransaction(() -> bookSlot(request, shipment.booking::markBooked)));
        });
        assertOutcome(0, "new");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bookingAfterAJtaTransactionWithoutXalogIsRefusedOnlyIfThatRolledBack(boolean commits) throws Throwable {
        runJpaRequest(request -> {
            BookingRow row = request.findRow();
            var jta = request.context().getBean(JtaTransactionManager.class).getTransactionManager();
            jta.begin();
            request.manager().joinTransaction();
            if (commits) {
                jta.commit();
                bookSlot(request, row::markBooked);
            } else {
                jta.rollback();
                assertRefused("BookingRow.status", () -> bookSlot(request, row::markBooked));
            }
        });
        assertOutcome(commits ? 1 : 0, commits ? "booked" : "new");
    }

    @Test
    void knownBugBookingIsNotRetriedBesideAnUnchangedEarlierEntity() throws Throwable {
        runJpaRequest(request -> {
            request.manager().find(Shipment.class, 1);
            expectMissingRetry("second-booking-is-not-retried", request,
                    () -> request.findVoyage(1).slots++);
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void noRetryLeavesTheControllerWithAStaleEntity() throws Throwable {
        AtomicInteger attemptCount = new AtomicInteger();
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            assertThrows(UnexpectedRollbackException.class, () -> bookSlotWithOneFailure(request, attemptCount, () -> {
                if (attemptCount.get() > 0) {
                    request.findVoyage(1).slots++;
                }
            }));
            request.createTemplate().executeWithoutResult(status -> request.manager().merge(voyage));
        });
        assertEquals(1, attemptCount.get());
        assertSlots(0, 0, 0, 0);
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
    void mergeThatWouldUndoTheBookingAfterARollbackIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction();
            bookSlot(request, () -> request.findVoyage(1).slots++);
            assertRefused("Voyage.slots",
                    () -> request.createTemplate().executeWithoutResult(status -> request.manager().merge(voyage)));
        });
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void mergeThatWouldUndoABookingOfTheMergedCopyIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction();
            bookSlot(request, () -> request.getCurrentManager().merge(voyage).slots++);
            assertRefused("Voyage.slots",
                    () -> request.createTemplate().executeWithoutResult(status -> request.manager().merge(voyage)));
        });
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void mergeOfAChangeToAnOutdatedPropertyIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction();
            bookSlot(request, () -> request.findVoyage(1).slots++);
            voyage.slots += 2;
            assertRefused("Voyage.slots",
                    () -> request.createTemplate().executeWithoutResult(status -> request.manager().merge(voyage)));
        });
        assertSlots(1, 1, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateOfAnEntityFromBeforeAnInnerBookingNeedsARefresh(boolean isRefreshed) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.createTemplate().executeWithoutResult(
                    status -> bookSlot(request, () -> request.findVoyage(1).slots++));
            Executable update = () -> request.createTemplate().executeWithoutResult(status -> {
                if (isRefreshed) {
                    request.manager().refresh(voyage);
                }
                voyage.status = "confirmed";
            });
            if (isRefreshed) {
                update.execute();
            } else {
                assertRefused("Voyage.slots", update);
            }
        });
        assertSlots(1, 1, 0, 0);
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

    @Test
    void knownBugBookingThatFindsAnEarlierProxyIsNotRetried() throws Throwable {
        runJpaRequest(request -> {
            request.manager().find(Shipment.class, 1);
            expectMissingRetry("booking-of-earlier-entity-is-not-retried", request,
                    () -> request.findRow().markBooked());
        });
        assertOutcome(0, "new");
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

    @Test
    void rollbackThatALazyLoadHasJoinedKeepsTrackingItsEntities() throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            TransactionTemplate outer = request.createTemplate();
            outer.setPropagationBehavior(Propagation.SUPPORTS.value());
            outer.executeWithoutResult(status -> {
                request.getCurrentManager();
                request.rollBackTransaction(shipment.labels::size);
            });
            assertFalse(request.manager().contains(shipment));
            assertRefused("Shipment.weight", () -> bookSlot(request, () -> shipment.weight++));
        });
        assertOutcome(0, "new");
    }

    @ParameterizedTest
    @ValueSource(strings = {"before", "after", "after a refresh", "before a flush and a refresh"})
    void incrementBesideAnInnerBookingNeedsAnEarlierRefresh(String incrementTime) throws Throwable {
        boolean isSaved = incrementTime.equals("after a refresh");
        runJpaRequest(request -> {
            Executable outer = () -> commitWork(request, () -> {
                Voyage voyage = request.findVoyage(1);
                voyage.slots += incrementTime.equals("before") ? 1 : 0;
                bookSlot(request, () -> request.findVoyage(1).slots++);
                if (isSaved) {
                    request.manager().refresh(voyage);
                }
                voyage.slots += incrementTime.equals("before") ? 0 : 1;
                if (incrementTime.contains("flush")) {
                    request.manager().flush();
                    request.manager().refresh(voyage);
                }
            });
            if (isSaved) {
                outer.execute();
            } else {
                assertRefused("Voyage.slots", outer);
            }
        });
        assertSlots(1, isSaved ? 2 : 1, 0, 0);
    }

    @Test
    void incrementAfterAnInnerBookingIsRefusedWithoutOpenInView() {
        Request request = new Request(jpaContext, null);
        assertRefused("Voyage.slots", () -> commitWork(request, () -> {
            Voyage voyage = request.findVoyage(1);
            bookSlot(request, () -> request.findVoyage(1).slots++);
            voyage.slots++;
        }));
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void refreshOutsideATransactionPermitsAnIncrement() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            commitWork(request, () -> bookSlot(request, () -> request.findVoyage(1).slots++));
            request.manager().refresh(voyage);
            commitWork(request, () -> voyage.slots++);
        });
        assertSlots(1, 2, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"assignment", "reset", "update", "merge"})
    void innerUpdateWithoutXalogMayBeOverwrittenOnlyByAnAssignment(String step) throws Throwable {
        boolean isSaved = step.equals("assignment") || step.equals("reset");
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            commitWork(request, () -> {
                commitWork(request, () -> request.findVoyage(1).status = "processing");
                if (step.equals("reset")) {
                    commitWork(request, () -> request.findVoyage(1).status = null);
                } else if (isSaved) {
                    voyage.status = "done";
                }
            });
            if (step.equals("merge")) {
                request.rollBackTransaction();
            }
            Executable update = () -> commitWork(request, () -> request.manager().merge(voyage).slots++);
            if (isSaved) {
                update.execute();
            } else {
                assertRefused("Voyage.status", update);
            }
        });
        assertSlots(0, isSaved ? 1 : 0, 0, 0);
    }

    @Test
    void dynamicUpdateOfAnotherPropertyNeedsNoRefresh() throws Throwable {
        runJpaRequest(request -> commitWork(request, () -> {
            Invoice invoice = request.manager().find(Invoice.class, 1);
            bookSlot(request, () -> request.getCurrentManager().find(Invoice.class, 1).amount++);
            invoice.status = "sent";
        }));
        assertEquals("1 sent", plainTemplate.queryForObject("SELECT amount || ' ' || status FROM invoices",
                String.class));
    }

    @Test
    void changeToACollectionThatAnInnerBookingHasWrittenIsRefused() throws Throwable {
        runJpaRequest(request -> assertRefused("Invoice.notes", () -> commitWork(request, () -> {
            List<String> notes = request.manager().find(Invoice.class, 1).notes;
            assertEquals(0, notes.size());
            bookSlot(request, () -> request.getCurrentManager().find(Invoice.class, 1).notes.add("a"));
            notes.add("b");
        })));
        assertEquals(List.of("a"), plainTemplate.queryForList("SELECT notes FROM notes", String.class));
    }

    @Test
    void mergeThatWouldUndoAnUpdateWithoutXalogIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction();
            commitWork(request, () -> request.findVoyage(1).slots++);
            assertRefused("Voyage.slots", () -> commitWork(request, () -> request.manager().merge(voyage)));
        });
        assertSlots(0, 1, 0, 0);
    }

    @Test
    void entityMayBeMergedRepeatedlyAlthoughACallbackChangesItsCopy() throws Throwable {
        runJpaRequest(request -> {
            Invoice invoice = request.manager().find(Invoice.class, 1);
            assertEquals(0, invoice.notes.size());
            request.rollBackTransaction();
            Runnable update = () -> {
                for (int index = 0; index < 3; index++) {
                    invoice.amount++;
                    invoice.notes = Stream.concat(invoice.notes.stream(), Stream.of("note")).toList();
                    request.manager().merge(invoice);
                    request.manager().createQuery("from Invoice", Invoice.class).getResultList();
                    if (index == 1) {
                        request.manager().clear();
                    }
                }
            };
            commitWork(request, update);
            bookSlot(request, update);
            commitWork(request, update);
        });
        assertEquals(9, plainTemplate.queryForObject("SELECT amount FROM invoices", Integer.class));
        assertEquals(9, plainTemplate.queryForObject("SELECT count(*) FROM notes", Integer.class));
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "before", "after", "after a flush", "after a clear"})
    void bookingThatIncrementsTwoCopiesIsRefused(String mergeTime) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction();
            assertRefused("Voyage.slots", () -> bookSlot(request, () -> {
                if (mergeTime.equals("before")) {
                    request.manager().merge(voyage);
                }
                voyage.slots++;
                request.findVoyage(1).slots++;
                if (mergeTime.startsWith("after a")) {
                    request.manager().flush();
                }
                if (mergeTime.equals("after a clear")) {
                    request.manager().clear();
                }
                if (mergeTime.startsWith("after")) {
                    request.manager().merge(voyage);
                }
            }));
        });
        assertSlots(0, 0, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transactionThatJtaBeganMayRepeatOnlyAFailedChangeInItsOwnCopy(boolean isFailedChange) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction(() -> voyage.slots += isFailedChange ? 1 : 0);
            var jta = request.context().getBean(JtaTransactionManager.class).getTransactionManager();
            jta.begin();
            voyage.slots += isFailedChange ? 0 : 1;
            request.context().getBean(XalogNodes.class).getSession("inventory").put(new byte[1], new byte[1]);
            request.manager().find(Voyage.class, 1).slots++;
            if (isFailedChange) {
                jta.commit();
            } else {
                assertThrows(RollbackException.class, jta::commit);
            }
        });
        assertSlots(0, isFailedChange ? 1 : 0, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bookingThatMergesOverItsOwnUpdateIsRefused(boolean isSuspended) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            Runnable booking = () -> bookSlot(request, () -> {
                request.findVoyage(1).slots++;
                voyage.status = "confirmed";
                request.getCurrentManager().merge(voyage);
            });
            if (!isSuspended) {
                request.rollBackTransaction();
            }
            assertRefused("Voyage.slots", isSuspended ? () -> request.runReadOnlyTransaction(booking) : booking::run);
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void bookingThatMergesIntoAReadOnlyCopyIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction();
            assertRefused("Voyage.slots", () -> bookSlot(request, () -> {
                request.manager().createQuery("from Voyage", Voyage.class).setHint("org.hibernate.readOnly", true)
                        .getResultList();
                voyage.slots++;
                request.manager().merge(voyage);
            }));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void bookingMayMergeAnEntityThatItLoadedIntoASuspendedManager() throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            request.runReadOnlyTransaction(() -> bookSlot(request, () -> {
                shipment.booking.markBooked();
                request.getCurrentManager().merge(shipment.booking);
            }));
        });
        assertOutcome(1, "booked");
    }
}
