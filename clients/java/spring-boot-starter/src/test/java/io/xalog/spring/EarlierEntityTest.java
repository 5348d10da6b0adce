package io.xalog.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.arjuna.ats.arjuna.coordinator.TwoPhaseOutcome;
import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinateTransaction;
import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinationManager;
import io.xalog.client.LocalTransaction;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogXid;
import io.xalog.spring.JpaConfigurations.Invoice;
import io.xalog.spring.JpaConfigurations.Shipment;
import io.xalog.spring.JpaConfigurations.Voyage;
import jakarta.transaction.RollbackException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.hibernate.Session;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.jta.JtaTransactionManager;

/** An earlier entity undoes no booking or statement, and the checks permit retries and imports without one. */
class EarlierEntityTest extends EntityFixture {
    private static void confirmVoyage(Request request, Voyage voyage) {
        commitWork(request, () -> {
            voyage.status = "confirmed";
            request.getCurrentManager().merge(voyage);
        });
    }

    @Test
    void mergeOfAFailedBookingsValueOverItsFallbackIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction(() -> voyage.slots += 5);
            bookSlot(request, () -> request.findVoyage(1).slots++);
            assertRefused("Voyage.slots", () -> confirmVoyage(request, voyage));
        });
        assertSlots(1, 1, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"update", "inner merge", "update after another inner transaction"})
    void writeOfAnOuterTransactionsEntityAfterAnInnerBookingIsRefused(String step) throws Throwable {
        runJpaRequest(request -> assertRefused("Voyage.slots", () -> commitWork(request, () -> {
            Voyage voyage = request.findVoyage(1);
            bookSlot(request, () -> request.findVoyage(1).slots++);
            if (step.equals("inner merge")) {
                confirmVoyage(request, voyage);
            } else if (!step.equals("update")) {
                commitWork(request, () -> request.findVoyage(1).status = "billed");
            }
            voyage.status = "confirmed";
        })));
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void mergeOfAnOutdatedEntityIsRefusedInATransactionThatJtaBegan() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            request.rollBackTransaction();
            bookSlot(request, () -> request.findVoyage(1).slots++);
            var jta = request.context().getBean(JtaTransactionManager.class).getTransactionManager();
            jta.begin();
            request.manager().merge(voyage);
            assertThrows(RollbackException.class, jta::commit);
        });
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void refreshPermitsAnyUpdateAfterAnInnerBookingHasChangedACollection() throws Throwable {
        runJpaRequest(request -> commitWork(request, () -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            bookSlot(request, () -> {
                Shipment copy = request.getCurrentManager().find(Shipment.class, 1);
                copy.labels.add("cold");
                copy.weight++;
            });
            request.manager().refresh(shipment);
            shipment.weight--;
        }));
        assertEquals(0, plainTemplate.queryForObject("SELECT weight FROM shipments", Integer.class));
    }

    private static void executeUpdate(Request request, String api, String assignment) {
        String sql = "UPDATE voyages SET " + assignment + " WHERE id = 1";
        switch (api) {
            case "JPQL" -> request.getCurrentManager().createQuery(sql.replace("voyages", "Voyage")).executeUpdate();
            case "native" -> request.getCurrentManager().createNativeQuery(sql).executeUpdate();
            case "RETURNING" ->
                    request.getCurrentManager().createNativeQuery(sql + " RETURNING slots").getSingleResult();
            case "JdbcTemplate" -> new JdbcTemplate(request.context().getBean(DataSource.class)).update(sql);
            default -> request.getCurrentManager().unwrap(Session.class)
                    .doWork(connection -> connection.createStatement().execute(sql));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"JPQL", "native", "JdbcTemplate", "Connection", "RETURNING"})
    void mergeThatWouldUndoABookingsStatementIsRefused(String api) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            Voyage otherVoyage = request.findVoyage(2);
            request.rollBackTransaction();
            bookSlot(request, () -> executeUpdate(request, api, "slots = slots + 1"));
            confirmVoyage(request, otherVoyage);
            assertRefused("Voyage.slots", () -> confirmVoyage(request, voyage));
        });
        assertSlots(1, 1, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"update", "increment", "refresh"})
    void updateAfterAnInnerBookingsStatementNeedsARefresh(String step) throws Throwable {
        runJpaRequest(request -> {
            Executable outer = () -> commitWork(request, () -> {
                Voyage voyage = request.findVoyage(1);
                bookSlot(request, () -> executeUpdate(request, "JPQL", "slots = slots + 1"));
                if (step.equals("refresh")) {
                    request.manager().refresh(voyage);
                }
                voyage.slots += step.equals("increment") ? 1 : 0;
                voyage.status = "confirmed";
            });
            if (step.equals("refresh")) {
                outer.execute();
            } else {
                assertRefused("Voyage.slots", outer);
            }
        });
        assertSlots(1, 1, 0, 0);
    }

    @Test
    void statementsOfBookingsPermitTheWritesThatUndoNothing() throws Throwable {
        createSailing(sailing, 2);
        runJpaRequest(request -> commitWork(request, () -> {
            Voyage first = request.findVoyage(1);
            List<Voyage> others = List.of(request.findVoyage(2), request.findVoyage(3));
            Shipment shipment = request.manager().find(Shipment.class, 1);
            others.forEach(voyage -> bookSlot(request, () -> {
                request.getCurrentManager().merge(voyage).slots++;
                executeUpdate(request, "JPQL", "status = 'processing'");
            }));
            for (int index = 0; index < 2; index++) {
                first.status = "done";
                first.slots++;
                shipment.weight++;
                request.manager().flush();
            }
        }));
        assertSlots(2, 2, 1, 1);
    }

    @Test
    void bookingsWithStatementsMayMergeAnEntityWhoseCallbackChangesItsCopy() throws Throwable {
        createSailing(sailing, 2);
        runJpaRequest(request -> {
            Invoice invoice = request.manager().find(Invoice.class, 1);
            request.rollBackTransaction();
            for (int index = 0; index < 2; index++) {
                bookSlot(request, () -> {
                    invoice.amount++;
                    request.manager().merge(invoice);
                    executeUpdate(request, "JdbcTemplate", "slots = slots + 1");
                });
            }
        });
        assertSlots(2, 2, 0, 0);
    }

    private Executable createOuterTransaction(Request request, Runnable innerWork) {
        return () -> commitWork(request, () -> bookSlot(request, innerWork));
    }

    @Test
    void innerMergeOfANewElementIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Invoice invoice = request.manager().find(Invoice.class, 1);
            assertEquals(0, invoice.notes.size());
            assertRefused("Invoice.notes", createOuterTransaction(request, () -> {
                invoice.notes.add("booked");
                request.getCurrentManager().merge(invoice);
            }));
        });
        assertEquals(List.of(), plainTemplate.queryForList("SELECT notes FROM notes", String.class));
        assertSlots(0, 0, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondMergeDoesNotInsertAnElementAgain(boolean isInOneTransaction) throws Throwable {
        runJpaRequest(request -> request.runReadOnlyTransaction(() -> {
            Invoice invoice = request.manager().find(Invoice.class, 1);
            assertEquals(0, invoice.notes.size());
            Runnable save = () -> {
                request.getCurrentManager().merge(invoice);
                request.getCurrentManager().flush();
                request.getCurrentManager().clear();
            };
            Runnable firstSave = () -> {
                invoice.notes.add("booked");
                save.run();
            };
            if (!isInOneTransaction) {
                bookSlot(request, firstSave);
            }
            assertRefused("Invoice.notes", () -> commitWork(request, () -> {
                if (isInOneTransaction) {
                    firstSave.run();
                }
                save.run();
            }));
        }));
        assertEquals(isInOneTransaction ? List.of() : List.of("booked"),
                plainTemplate.queryForList("SELECT notes FROM notes", String.class));
    }

    @Test
    void entityWithANewElementMayBeMergedRepeatedlyIntoOneCopy() throws Throwable {
        runJpaRequest(request -> {
            Invoice invoice = request.manager().find(Invoice.class, 1);
            assertEquals(0, invoice.notes.size());
            request.rollBackTransaction();
            invoice.notes.add("booked");
            for (int index = 0; index < 3; index++) {
                commitWork(request, () -> request.manager().merge(invoice));
            }
        });
        assertEquals(List.of("booked"), plainTemplate.queryForList("SELECT notes FROM notes", String.class));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void innerMergeOfAChangedVersionedEntityIsRefused(int copyIncrement) throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            assertRefused("merged a change to " + Shipment.class.getName(), createOuterTransaction(request, () -> {
                shipment.weight++;
                request.getCurrentManager().merge(shipment).weight += copyIncrement;
            }));
        });
        assertEquals(0, plainTemplate.queryForObject("SELECT weight FROM shipments", Integer.class));
        assertSlots(0, 0, 0, 0);
    }

    @Test
    void knownBugUpdateUndoesAStatementOfItsOwnEntityManager() throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = request.findVoyage(1);
            bookSlot(request, () -> executeUpdate(request, "JPQL", "slots = slots + 1"));
            assertDoesNotThrow(() -> confirmVoyage(request, voyage),
                    "journal/bugs/save-undoes-query-booking.md appears to be fixed");
        });
        assertSlots(1, 0, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"0,false", "1,false", "0,true", "1,true"})
    void attemptThatLeavesAChangedEntityIsNotRepeated(int slotCount, boolean hasEarlierChange) throws Throwable {
        AtomicInteger attemptCount = new AtomicInteger();
        runJpaRequest(request -> {
            if (hasEarlierChange) {
                request.manager().find(Voyage.class, 1).slots++;
            }
            XalogClient client = request.context().getBean(XalogNodes.class).getClient("inventory");
            Executable booking = () -> Retries.runTransaction(Duration.ofMinutes(1), () -> {
                request.manager().find(Voyage.class, 1).slots += slotCount;
                try (LocalTransaction transaction = client.beginTransaction()) {
                    transaction.getForUpdate(new byte[1]);
                    if (attemptCount.incrementAndGet() == 1) {
                        servers.get(0).restart();
                    }
                    transaction.getForUpdate(new byte[2]);
                }
            });
            if (slotCount == 0) {
                booking.execute();
            } else {
                assertTrue(assertThrows(XalogException.class, booking).isRetryable());
            }
        });
        assertEquals(slotCount == 0, attemptCount.get() > 1);
    }

    @Test
    void importedTransactionCommitsOnAThreadWithoutIt() throws Exception {
        XalogXid xid = new XalogXid(1, sailing.getBytes(UTF_8), new byte[] {1});
        var jta = jpaContext.getBean(JtaTransactionManager.class).getTransactionManager();
        XalogNodes stores = jpaContext.getBean(XalogNodes.class);
        SubordinateTransaction imported = SubordinationManager.getTransactionImporter().importTransaction(xid);
        jta.resume(imported);
        stores.getSession("inventory").put(xid.getGlobalTransactionId(), new byte[] {7});
        jta.suspend();
        assertTrue(imported.doBeforeCompletion());
        assertEquals(TwoPhaseOutcome.PREPARE_OK, imported.doPrepare());
        imported.doCommit();
        assertEquals(7, stores.getClient("inventory").get(xid.getGlobalTransactionId())[0]);
    }
}
