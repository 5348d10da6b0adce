package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.spring.JpaConfigurations.CardPayment;
import io.xalog.spring.JpaConfigurations.Invoice;
import io.xalog.spring.JpaConfigurations.Payment;
import io.xalog.spring.JpaConfigurations.Ticket;
import io.xalog.spring.JpaConfigurations.Voyage;
import jakarta.persistence.EntityManager;
import java.util.List;
import org.hibernate.Hibernate;
import org.hibernate.Session;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write of an earlier instance commits if it undoes no update, and each exemption ends where it could. */
class OutdatedEntityExemptionTest extends EntityFixture {
    @BeforeEach
    void resetTables() {
        plainTemplate.execute(Ticket.SCHEMA_SQL);
        plainTemplate.execute(Payment.SCHEMA_SQL);
    }

    private static <T> T loadDetachedEntity(Request request, Class<T> type, int id) {
        T entity = request.manager().find(type, id);
        request.rollBackTransaction();
        return entity;
    }

    /** Does what Spring Data's delete does. */
    private static void deleteEntity(Request request, Object entity) {
        request.getCurrentManager().remove(request.getCurrentManager().merge(entity));
    }

    private int queryNumber(String sql) {
        return plainTemplate.queryForObject(sql, Integer.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outdatedEntityMayBeDeleted(boolean isInOneTransaction) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = loadDetachedEntity(request, Voyage.class, 1);
            if (!isInOneTransaction) {
                commitWork(request, () -> request.findVoyage(1).slots++);
            }
            bookSlot(request, () -> {
                request.findVoyage(1).slots += isInOneTransaction ? 1 : 0;
                deleteEntity(request, voyage);
            });
        });
        assertSlots(1, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"persist", "flush and persist", "flush and merge"})
    void deletionDoesNotExemptARowThatIsInsertedAgain(String step) throws Throwable {
        runJpaRequest(request -> {
            Voyage voyage = loadDetachedEntity(request, Voyage.class, 1);
            bookSlot(request, () -> request.findVoyage(1).slots++);
            assertRefused("Voyage.slots", () -> commitWork(request, () -> {
                EntityManager manager = request.getCurrentManager();
                Voyage copy = manager.merge(voyage);
                manager.remove(copy);
                if (step.startsWith("flush")) {
                    manager.flush();
                }
                if (step.endsWith("merge")) {
                    manager.merge(voyage);
                } else {
                    copy.bills = null;
                    manager.persist(copy);
                }
            }));
        });
        assertSlots(1, 1, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void softDeletionKeepsABookingsUpdate(boolean flushesMerge) throws Throwable {
        runJpaRequest(request -> {
            Ticket ticket = loadDetachedEntity(request, Ticket.class, 1);
            bookSlot(request, () -> request.manager().find(Ticket.class, 1).slots++);
            if (flushesMerge) {
                assertRefused("Ticket.slots", () -> commitWork(request, () -> {
                    request.manager().merge(ticket);
                    request.manager().flush();
                    deleteEntity(request, ticket);
                }));
            } else {
                commitWork(request, () -> deleteEntity(request, ticket));
            }
        });
        assertEquals(1, queryNumber("SELECT slots FROM tickets WHERE id = 1 AND deleted = " + !flushesMerge));
    }

    @Test
    void knownBugDeletionOfAnEntityWithAnOutdatedCollectionIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Invoice invoice = request.manager().find(Invoice.class, 1);
            assertEquals(0, invoice.notes.size());
            request.rollBackTransaction();
            bookSlot(request, () -> request.manager().find(Invoice.class, 1).notes.add("booked"));
            expectFalseRefusal("delete-of-outdated-entity-is-refused", "Invoice.notes",
                    () -> commitWork(request, () -> deleteEntity(request, invoice)));
        });
    }

    private static void saveTicketThreeTimes(Request request, int id) {
        Ticket ticket = loadDetachedEntity(request, Ticket.class, id);
        for (int index = 0; index < 3; index++) {
            commitWork(request, () -> {
                ticket.slots++;
                request.manager().merge(ticket);
            });
        }
    }

    @Test
    void entityWithAnUpdateTimestampMayBeMergedRepeatedly() throws Throwable {
        runJpaRequest(request -> saveTicketThreeTimes(request, 1));
        assertEquals(3, queryNumber("SELECT slots FROM tickets WHERE id = 1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hookMayMergeALazilyLoadedEntityWithATimestamp(boolean isBooking) throws Throwable {
        runJpaRequest(request -> {
            Ticket proxy = request.manager().getReference(Ticket.class, 1);
            Runnable work = () -> mergeIncrement(request, proxy);
            runAfterCommit(request, isBooking ? () -> bookSlot(request, work) : () -> commitWork(request, work));
        });
        assertSlots(isBooking ? 1 : 0, 0, 0, 0);
        assertEquals(1, queryNumber("SELECT slots FROM tickets WHERE id = 1"));
    }

    @Test
    void knownBugMergeInAHookWithAnEmbeddedTimestampIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Ticket proxy = request.manager().getReference(Ticket.class, 2);
            expectFalseRefusal("embedded-timestamp-refuses-save-in-hook", "two instances",
                    () -> runAfterCommit(request, () -> commitWork(request, () -> mergeIncrement(request, proxy))));
        });
    }

    private static void mergeIncrement(Request request, Ticket proxy) {
        Hibernate.unproxy(proxy, Ticket.class).slots++;
        request.getCurrentManager().merge(proxy);
    }

    private static Ticket writeTransformedValue(Request request, String property) {
        Ticket ticket = request.manager().find(Ticket.class, 1);
        commitWork(request, () -> {
            ticket.payload = property.equals("payload") ? "{\"port\":\"Kiel\",\"ids\":[1.0E10,2]}" : null;
            ticket.email = property.equals("email") ? "A@example.org" : null;
        });
        return ticket;
    }

    @ParameterizedTest
    @ValueSource(strings = {"payload", "email"})
    void valueThatItsColumnTransformsIsNotOutdatedAfterABooking(String property) throws Throwable {
        runJpaRequest(request -> {
            Ticket ticket = writeTransformedValue(request, property);
            commitWork(request, () -> {
                bookSlot(request, () -> { });
                ticket.slots++;
            });
        });
        assertSlots(1, 0, 0, 0);
        assertEquals(1, queryNumber("SELECT slots FROM tickets WHERE id = 1"));
    }

    @Test
    void statementThatChangesJsonTextMakesTheEntityOutdated() throws Throwable {
        runJpaRequest(request -> {
            Ticket ticket = writeTransformedValue(request, "payload");
            request.rollBackTransaction();
            commitWork(request, () -> request.manager().merge(ticket));
            bookSlot(request, () -> request.manager().createNativeQuery(
                    "UPDATE tickets SET payload = jsonb_set(payload, '{ids,1}', '3')").executeUpdate());
            assertRefused("Ticket.payload", () -> commitWork(request, () -> request.manager().merge(ticket)));
        });
        assertEquals(3, queryNumber("SELECT payload #>> '{ids,1}' FROM tickets WHERE id = 1"));
    }

    @Test
    void knownBugMergeOfAValueThatItsColumnTransformsIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Ticket ticket = writeTransformedValue(request, "email");
            request.rollBackTransaction();
            expectFalseRefusal("transformed-value-refuses-save", "Ticket.email",
                    () -> commitWork(request, () -> request.manager().merge(ticket)));
        });
    }

    @Test
    void entityWithAnEmbeddedTimestampMayBeMergedRepeatedly() throws Throwable {
        runJpaRequest(request -> saveTicketThreeTimes(request, 2));
        assertEquals(3, queryNumber("SELECT slots FROM tickets WHERE id = 2"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergeOverAnotherFieldOfAnEmbeddedTimestampIsRefused(boolean isFlushedFirst) throws Throwable {
        runJpaRequest(request -> {
            Ticket ticket = loadDetachedEntity(request, Ticket.class, 2);
            bookSlot(request, () -> {
                ticket.slots++;
                Ticket copy = request.manager().merge(ticket);
                if (isFlushedFirst) {
                    request.manager().flush();
                }
                copy.audit.approver = "booking";
            });
            assertRefused("Ticket.audit", () -> commitWork(request, () -> request.manager().merge(ticket)));
        });
        assertEquals(1, queryNumber("SELECT count(approver) FROM tickets"));
    }

    @Test
    void mutableValueMayChangeBetweenMerges() throws Throwable {
        runJpaRequest(request -> {
            Payment payment = loadDetachedEntity(request, Payment.class, 1);
            commitWork(request, () -> request.manager().merge(payment));
            for (String port : List.of("Kiel", "Riga")) {
                commitWork(request, () -> {
                    payment.ports.add(port);
                    request.manager().merge(payment);
                });
            }
        });
        assertEquals(3, queryNumber("SELECT cardinality(ports) FROM payments"));
    }

    @Test
    void mergeOverAnotherCopysMutableValueIsRefused() throws Throwable {
        runJpaRequest(request -> {
            Payment payment = loadDetachedEntity(request, Payment.class, 1);
            bookSlot(request, () -> request.manager().find(Payment.class, 1).ports.add("Kiel"));
            assertRefused("Payment.ports", () -> commitWork(request, () -> request.manager().merge(payment)));
        });
        assertEquals(2, queryNumber("SELECT cardinality(ports) FROM payments"));
    }

    @Test
    void bookingMayChangeAMutableValueOfAMergesResult() throws Throwable {
        runJpaRequest(request -> {
            Payment payment = loadDetachedEntity(request, Payment.class, 1);
            bookSlot(request, () -> request.manager().merge(payment).ports.add("Kiel"));
        });
        assertCounters(sailing, 0, 100);
        assertEquals(2, queryNumber("SELECT cardinality(ports) FROM payments"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"clear", "detach", "read-only"})
    void changeToASharedValueThatNoFlushWritesIsRefused(String step) throws Throwable {
        runJpaRequest(request -> {
            Payment payment = loadDetachedEntity(request, Payment.class, 1);
            assertRefused("Payment.ports", () -> bookSlot(request, () -> {
                Payment copy = request.manager().merge(payment);
                copy.ports.add("Kiel");
                request.manager().flush();
                switch (step) {
                    case "clear" -> request.manager().clear();
                    case "detach" -> request.manager().detach(copy);
                    default -> request.manager().unwrap(Session.class).setReadOnly(copy, true);
                }
                copy.ports.add("Riga");
            }));
        });
        assertEquals(1, queryNumber("SELECT cardinality(ports) FROM payments"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"root", "subclass", "secondary"})
    void updateIsRefusedOnlyInATableWithAnOutdatedColumn(String table) throws Throwable {
        boolean isRefused = table.equals("subclass");
        runJpaRequest(request -> {
            Executable outer = () -> commitWork(request, () -> {
                CardPayment payment = request.manager().find(CardPayment.class, 1);
                bookSlot(request, () -> {
                    CardPayment copy = request.getCurrentManager().find(CardPayment.class, 1);
                    copy.fee++;
                    copy.amount += table.equals("root") ? 0 : 1;
                    copy.copies += table.equals("secondary") ? 0 : 1;
                });
                switch (table) {
                    case "root" -> payment.amount++;
                    case "subclass" -> payment.tax++;
                    default -> payment.copies++;
                }
            });
            if (isRefused) {
                assertRefused("CardPayment.fee", outer);
            } else {
                outer.execute();
            }
        });
        assertEquals(1, queryNumber("SELECT count(*) FROM payments, card_payments, receipts"
                + " WHERE amount = 1 AND fee = 1 AND copies = 1 AND tax = 0"));
    }

    @Test
    void knownBugUpdateOfAnAssociationInAnotherTableIsRefused() throws Throwable {
        runJpaRequest(request -> expectFalseRefusal("update-of-other-table-is-refused", "CardPayment.fee",
                () -> commitWork(request, () -> {
                    CardPayment payment = request.manager().find(CardPayment.class, 1);
                    bookSlot(request, () -> request.getCurrentManager().find(CardPayment.class, 1).fee++);
                    payment.voyage = request.findVoyage(1);
                })));
    }
}
