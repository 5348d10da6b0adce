package io.xalog.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.xalog.spring.JpaConfigurations.Address;
import io.xalog.spring.JpaConfigurations.Document;
import io.xalog.spring.JpaConfigurations.Invoice;
import io.xalog.spring.JpaConfigurations.Season;
import io.xalog.spring.JpaConfigurations.Shipment;
import io.xalog.spring.JpaConfigurations.Voyage;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.hibernate.Hibernate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** An inner transaction updates its own copy of a row, of which the request has another instance. */
class InnerUpdateTest extends EntityFixture {
    /** Writes to a key whose lock no inner booking needs. */
    private void runOuterBooking(Request request, Runnable work) {
        commitWork(request, () -> {
            jpaContext.getBean(XalogNodes.class).getSession("billing")
                    .increment((sailing + "/outer").getBytes(UTF_8), 1);
            work.run();
        });
    }

    private void bookCopy(Request request) {
        bookSlot(request, () -> request.findVoyage(1).slots++);
    }

    private void bookCopyAfterLazyLoad(Request request, Voyage proxy) {
        bookSlot(request, () -> {
            Hibernate.initialize(proxy);
            request.findVoyage(1).slots++;
        });
    }

    private static void registerCompletionHook(Runnable hook) {
        TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
            @Override
            public void beforeCompletion() {
                hook.run();
            }
        });
    }

    private void bookWithCompletionHook(Request request) {
        runOuterBooking(request, () -> {
            request.findVoyage(1).slots++;
            registerCompletionHook(() -> bookCopy(request));
        });
    }

    private static void incrementSlots(Voyage proxy) {
        Hibernate.unproxy(proxy, Voyage.class).slots++;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void entityThatTheInnerTransactionLoadsLazilyBecomesOutdated(boolean isInLaterTransaction) throws Throwable {
        runJpaRequest(request -> {
            Voyage proxy = request.manager().getReference(Voyage.class, 1);
            if (isInLaterTransaction) {
                commitWork(request, () -> bookCopyAfterLazyLoad(request, proxy));
            }
            assertRefused("Voyage.slots", () -> runOuterBooking(request, () -> {
                if (!isInLaterTransaction) {
                    bookCopyAfterLazyLoad(request, proxy);
                }
                incrementSlots(proxy);
            }));
        });
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void entityThatIsLoadedLazilyAfterTheInnerFlushIsCurrent() throws Throwable {
        runJpaRequest(request -> {
            Voyage proxy = request.manager().getReference(Voyage.class, 1);
            commitWork(request, () -> {
                bookSlot(request, () -> {
                    request.findVoyage(1).slots++;
                    request.getCurrentManager().flush();
                    Hibernate.initialize(proxy);
                });
                incrementSlots(proxy);
            });
        });
        assertSlots(1, 2, 0, 0);
    }

    @Test
    void innerChangeToAValueThatAMergeSharesIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            assertRefused("Shipment.seal", () -> commitWork(request,
                    () -> commitWork(request, () -> request.getCurrentManager().merge(shipment).seal[0]++)));
        });
        assertEquals(0, plainTemplate.queryForObject("SELECT version FROM shipments", Integer.class));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void innerUpdateDoesNotSaveTheChangeOfAnOuterBooking(boolean isDetached) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            Runnable booking = () -> assertRefused("Voyage.slots", () -> runOuterBooking(request, () -> {
                voyage.slots++;
                bookCopy(request);
            }));
            if (isDetached) {
                request.rollBackTransaction();
                booking.run();
            } else {
                request.runReadOnlyTransaction(booking);
            }
        });
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void outerFlushDoesNotOverwriteTheBookingOfACompletionHook() throws Throwable {
        runJpaRequest(request -> assertRefused("Voyage.slots", () -> bookWithCompletionHook(request)));
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void changeOfAFailedBookingInACompletionHookIsNotCommitted() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            assertRefused("Voyage.slots", () -> commitWork(request, () -> registerCompletionHook(
                    () -> assertThrows(RuntimeException.class, () -> bookSlot(request, () -> {
                        voyage.slots++;
                        throw new IllegalArgumentException("the booking failed");
                    })))));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void outerFlushDoesNotOverwriteTheBookingOfACompletionHookWithoutOpenInView() {
        assertRefused("Voyage.slots", () -> bookWithCompletionHook(new Request(jpaContext, null)));
        assertSlots(1, 1, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void transactionInACompletionHookKeepsTheOuterChange(boolean isOpenInView, boolean isBooking) throws Throwable {
        ThrowingConsumer<Request> controller = request -> runOuterBooking(request, () -> {
            request.findVoyage(1).slots++;
            Runnable update = () -> request.findVoyage(2).slots++;
            registerCompletionHook(isBooking ? () -> bookSlot(request, update) : () -> commitWork(request, update));
        });
        if (isOpenInView) {
            runJpaRequest(controller);
        } else {
            controller.accept(new Request(jpaContext, null));
        }
        assertSlots(isBooking ? 1 : 0, 1, 1, 0);
    }

    /** Spring 7 has removed the closed EntityManager from its holder by then. */
    @Test
    void bookingMayFollowTheCommitOfAnEntityChangeWithoutOpenInView() {
        Request request = new Request(jpaContext, null);
        commitWork(request, () -> {
            request.findVoyage(1).slots++;
            bookAfterCommit(request, () -> request.findVoyage(1).slots++);
        });
        assertSlots(1, 2, 0, 0);
    }

    private void mergeAfterConcurrentUpdate(Request request, Object entity, String sql) {
        CompletableFuture.runAsync(() -> plainTemplate.update(sql)).join();
        commitWork(request, () -> commitWork(request, () -> request.getCurrentManager().merge(entity)));
    }

    @Test
    void innerMergeOfAnUnchangedEntityKeepsAConcurrentUpdate() throws Throwable {
        runJpaRequest(request -> assertRefused("Voyage.slots", () -> mergeAfterConcurrentUpdate(
                request, request.findVoyage(1), "UPDATE voyages SET slots = 1 WHERE id = 1")));
        assertSlots(0, 1, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"address, city, Kiel", "note, note, wet", "seal, seal, b", "booking, booking_id, other"})
    void innerMergeOfAnUnchangedEntityKeepsAConcurrentUpdateOfAnyType(String property, String column, String value)
            throws Throwable {
        String assignment = column + " = '" + value + "'";
        runJpaRequest(request -> assertRefused("Shipment." + property, () -> mergeAfterConcurrentUpdate(
                request, request.manager().find(Shipment.class, 1), "UPDATE shipments SET " + assignment)));
        assertEquals(1, plainTemplate.queryForObject("SELECT count(*) FROM shipments WHERE " + assignment, int.class));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergeAfterARollbackKeepsAConcurrentUpdate(boolean isChanged) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction();
            plainTemplate.update("UPDATE voyages SET slots = 1 WHERE id = 1");
            voyage.status = isChanged ? "sold out" : null;
            assertRefused("Voyage.slots", () -> commitWork(request, () -> request.manager().merge(voyage)));
        });
        assertSlots(0, 1, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void innerChangeToTheControllersEntityThatNothingFlushesIsRefused(boolean isInHook) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            Runnable inner = () -> assertRefused("Voyage.slots", () -> commitWork(request, () -> {
                voyage.slots++;
                request.findVoyage(2).slots++;
            }));
            if (isInHook) {
                runAfterCommit(request, inner);
            } else {
                request.runReadOnlyTransaction(inner);
            }
        });
        assertSlots(0, 0, 0, 0);
    }

    private long addPermitAfterCommit(boolean isPersisted) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            runAfterCommit(request, () -> commitWork(request, () -> {
                voyage.permit = new Document();
                voyage.permit.permitted = request.findVoyage(1);
                if (isPersisted) {
                    request.getCurrentManager().persist(voyage.permit);
                }
            }));
        });
        return plainTemplate.queryForObject("SELECT count(*) FROM documents WHERE permitted_id = 1", long.class);
    }

    @Test
    void hookMayAddASavedChildToTheControllersEntity() throws Throwable {
        assertEquals(1, addPermitAfterCommit(true));
    }

    @Test
    void knownBugHookDropsAnUnsavedChildOfTheControllersEntity() throws Throwable {
        long permitCount = addPermitAfterCommit(false);
        assertThrows(AssertionError.class, () -> assertEquals(1, permitCount),
                "journal/bugs/inner-transaction-drops-cascaded-child.md appears to be fixed");
    }

    @Test
    void hookMayCreateAnEmptyEmbeddableInTheControllersEntity() throws Throwable {
        plainTemplate.update("UPDATE shipments SET city = NULL");
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            runAfterCommit(request, () -> commitWork(request, () -> {
                shipment.address = new Address();
                request.findVoyage(1).slots++;
            }));
        });
        assertSlots(0, 1, 0, 0);
    }

    @Test
    void innerMergeDoesNotUndoAChangeToItsOwnCopyWithoutXalog() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            commitWork(request, () -> assertRefused("Voyage.slots", () -> commitWork(request, () -> {
                request.findVoyage(1).slots++;
                request.getCurrentManager().merge(voyage);
            })));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void mergeAfterARollbackDoesNotUndoAStatementOfItsOwnBooking() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction();
            assertRefused("Voyage.slots", () -> bookSlot(request, () -> {
                request.manager().createQuery("update Voyage set slots = 1 where id = 1").executeUpdate();
                request.manager().merge(voyage);
            }));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void hookMayChangeTheControllersEntityIfALazyLoadJoinsItsEntityManager() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            runAfterCommit(request, () -> commitWork(request, () -> voyage.slots += 1 + voyage.bills.size()));
        });
        assertSlots(0, 1, 0, 0);
    }

    @Test
    void knownBugOuterRollbackDropsAnInnerChangeToTheControllersEntity() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction(() -> commitWork(request, () -> {
                voyage.slots++;
                request.findVoyage(2).slots++;
            }));
        });
        assertThrows(AssertionError.class, () -> assertSlots(0, 1, 1, 0),
                "journal/bugs/outer-rollback-drops-inner-change.md appears to be fixed");
    }

    private static Voyage mergeInInnerTransaction(Request request, Voyage voyage) {
        AtomicReference<Voyage> result = new AtomicReference<>(voyage);
        commitWork(request, () -> result.updateAndGet(request.getCurrentManager()::merge));
        return result.get();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void bookingThatDropsItsChangeToTheResultOfAnInnerMergeIsRefused(int mergeCount) throws Throwable {
        runJpaRequest(request -> {
            AtomicReference<Voyage> voyage = new AtomicReference<>(request.findVoyage(1));
            for (int index = 0; index < mergeCount; index++) {
                runAfterCommit(request, () -> voyage.set(mergeInInnerTransaction(request, voyage.get())));
            }
            assertRefused("Voyage.slots", () -> bookSlot(request, () -> {
                voyage.get().slots++;
                request.manager().flush();
            }));
        });
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void bookingIsNotUndoneByAMergeOfTheResultOfAnInnerMerge() throws Throwable {
        runJpaRequest(request -> {
            AtomicReference<Voyage> voyage = new AtomicReference<>(request.findVoyage(1));
            commitWork(request, () -> voyage.set(mergeInInnerTransaction(request, voyage.get())));
            bookCopy(request);
            assertRefused("Voyage.slots", () -> commitWork(request, () -> request.manager().merge(voyage.get())));
        });
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void knownBugBookingDropsItsChangeToAnAssociationOfTheResultOfAnInnerMerge() throws Throwable {
        runJpaRequest(request -> {
            AtomicReference<Shipment> shipment = new AtomicReference<>(request.manager().find(Shipment.class, 1));
            runAfterCommit(request, () -> commitWork(request,
                    () -> Hibernate.initialize(shipment.updateAndGet(request.getCurrentManager()::merge).booking)));
            bookSlot(request, () -> {
                shipment.get().booking.markBooked();
                request.manager().flush();
            });
        });
        assertThrows(AssertionError.class, () -> assertOutcome(1, "booked"),
                "journal/bugs/inner-save-drops-association-change.md appears to be fixed");
    }

    @Test
    void outerBookingMayMergeTheResultOfAnInnerMerge() throws Throwable {
        runJpaRequest(request -> bookSlot(request, () -> {
            request.findVoyage(2).slots++;
            request.manager().flush();
            Voyage copy = mergeInInnerTransaction(request, request.findVoyage(1));
            copy.slots++;
            request.manager().merge(copy);
        }));
        assertSlots(1, 1, 1, 0);
    }

    @Test
    void bookingMayChangeAValueThatItsEntitySharesWithTheResultOfAnInnerMerge() throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            commitWork(request, () -> commitWork(request, () -> request.getCurrentManager().merge(shipment)));
            bookSlot(request, () -> shipment.seal[0]++);
        });
        assertEquals(1, plainTemplate.queryForObject("SELECT version FROM shipments", Integer.class));
        assertSlots(1, 0, 0, 0);
    }

    @Test
    void innerMergeOfAnUnchangedEntityKeepsAnEarlierInnerUpdate() throws Throwable {
        runJpaRequest(request -> commitWork(request, () -> {
            Voyage voyage = request.findVoyage(1);
            commitWork(request, () -> request.findVoyage(1).slots++);
            assertRefused("Voyage.slots", () -> commitWork(request, () -> request.getCurrentManager().merge(voyage)));
        }));
        assertSlots(0, 1, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "price = price + 0.01", "issued = issued + interval '2 ms'"})
    void innerMergeMayRewriteOnlyTheValuesThatColumnsHaveRounded(String assignment) throws Throwable {
        runJpaRequest(request -> {
            Invoice invoice = request.manager().find(Invoice.class, 1);
            commitWork(request, () -> {
                invoice.price = new BigDecimal("1.005");
                invoice.issued = Instant.ofEpochSecond(1, 123_456_789);
            });
            if (assignment.equals("none")) {
                mergeAfterConcurrentUpdate(request, invoice, "UPDATE invoices SET id = 1");
            } else {
                assertRefused("Invoice." + assignment.split(" ")[0],
                        () -> mergeAfterConcurrentUpdate(request, invoice, "UPDATE invoices SET " + assignment));
            }
        });
    }

    @Test
    void innerTransactionMayRestoreAValueOfItsMergedCopy() throws Throwable {
        runJpaRequest(request -> commitWork(request, () -> {
            Voyage voyage = request.findVoyage(1);
            bookSlot(request, () -> {
                Voyage copy = request.getCurrentManager().merge(voyage);
                copy.slots++;
                request.getCurrentManager().flush();
                copy.slots--;
            });
        }));
        assertSlots(1, 0, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"merge", "own copy", "merged copy", "both after the merge"})
    void lazilyLoadedEntityAndItsCopyAreWrittenOnlyWithTheMergedValues(String step) throws Throwable {
        boolean isSaved = step.equals("merge");
        runJpaRequest(request -> {
            Voyage proxy = request.manager().getReference(Voyage.class, 1);
            Executable booking = () -> bookAfterCommit(request, () -> {
                incrementSlots(proxy);
                Voyage copy = step.equals("own copy") ? request.findVoyage(1)
                        : request.getCurrentManager().merge(proxy);
                copy.slots += isSaved ? 0 : 1;
                if (step.startsWith("both")) {
                    incrementSlots(proxy);
                }
            });
            if (isSaved) {
                booking.execute();
            } else {
                assertRefused("two instances of one " + Voyage.class.getName(), booking);
            }
        });
        assertSlots(isSaved ? 1 : 0, isSaved ? 1 : 0, 0, 0);
    }

    @Test
    void changeThroughAProxyThatAFailedTransactionHasLoadedIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Voyage proxy = request.manager().getReference(Voyage.class, 1);
            request.rollBackTransaction(() -> Hibernate.initialize(proxy));
            assertRefused("Voyage.slots", () -> bookSlot(request, () -> incrementSlots(proxy)));
        });
        assertSlots(0, 0, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeThroughAProxyThatAFailedJtaTransactionHasLoadedIsRefused(boolean usesXalog) throws Throwable {
        runJpaRequest(request -> {
            Voyage proxy = request.manager().getReference(Voyage.class, 1);
            var jta = jpaContext.getBean(JtaTransactionManager.class).getTransactionManager();
            jta.begin();
            if (usesXalog) {
                jpaContext.getBean(XalogNodes.class).getSession("billing").get(new byte[1]);
            }
            incrementSlots(proxy);
            jta.rollback();
            assertRefused("Voyage.slots", () -> bookSlot(request, () -> incrementSlots(proxy)));
        });
        assertSlots(0, 0, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeToAChildThatAFailedTransactionHasLoadedIntoAnImmutableEntityIsRefused(boolean isProxy)
            throws Throwable {
        plainTemplate.execute(Season.SCHEMA_SQL);
        runJpaRequest(request -> {
            Season season = isProxy ? request.manager().getReference(Season.class, 1)
                    : request.manager().find(Season.class, 1);
            request.rollBackTransaction(() -> Hibernate.initialize(Hibernate.unproxy(season, Season.class).voyages));
            assertRefused("Voyage.slots",
                    () -> bookSlot(request, () -> Hibernate.unproxy(season, Season.class).voyages.get(0).slots++));
        });
        assertSlots(0, 0, 0, 0);
    }

    /** A weak map allocates at least 48 bytes for each entry, and a list only a reference. */
    @Test
    void recordingOfLazyLoadsBuildsNoMapOfReadOnlyEntities() throws Throwable {
        int entityCount = 10_000;
        plainTemplate.execute(Season.SCHEMA_SQL);
        plainTemplate.update("INSERT INTO seasons SELECT generate_series(2, ?)", entityCount);
        runJpaRequest(request -> {
            assertEquals(entityCount, request.manager().createQuery("from Season").getResultList().size());
            EntityState.PersistenceContext context = EntityState.getContext(request.manager());
            // The first call loads classes, and fills Hibernate's cached array of entries.
            context.recordLazyLoads().stopRecording();
            ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
            long initialBytes = threads.getCurrentThreadAllocatedBytes();
            context.recordLazyLoads().stopRecording();
            long bytesPerEntity = (threads.getCurrentThreadAllocatedBytes() - initialBytes) / entityCount;
            assertTrue(bytesPerEntity < 48, bytesPerEntity + " bytes were allocated for each entity");
        });
    }

    @Test
    void changeToAnEntityThatOnlyAFailedTransactionHeldRefusesNothing() throws Throwable {
        runJpaRequest(request -> {
            request.findVoyage(2);
            request.rollBackTransaction(() -> request.findVoyage(3).slots++);
            bookCopy(request);
        });
        assertSlots(1, 1, 0, 0);
    }
}
