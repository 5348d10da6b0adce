# Beside xalog, the Java client accepts only known resources

## The problem

The client [refused a list of unsafe resources](java-supported-resources.md), and accepted the rest. Model testers then split bookings without any fault, through [a wrapper](bugs/wrapper-splits-booking.md), [MariaDB](bugs/mariadb-statement-commits-after-timeout.md) and [a read-only connection](bugs/read-only-pool-splits-booking.md). Each new product needed a new entry, and users found it first.

## The decision

A transaction with a xalog branch accepts pgjdbc's resource, a wrapper whose `XAResource` fields all hold accepted resources, and the classes in `xalog.trustedResources`, which is empty by default. Anything else rolls it back before any vote. The resources with a known defect stay refused everywhere, and cannot be listed.

Narayana checks at each enlistment, in either order, because after its timeout a statement can commit long before any `commit()`. A refusal marks the transaction rollback-only, so that a caught exception cannot commit the rest. For Agroal it precedes the pool's first step: a failed enlistment would otherwise leave the connection registered, and released twice. Atomikos's timeout completes nothing, and its pool has no enlistment event, so it checks before the first prepare.

In a transaction that Narayana has imported, the client sees no timeout, so it cannot close a connection. There it refuses JDBC beside xalog, [at the enlistment](bugs/refused-pool-commits-in-imported-transaction.md).

## Options that lost

- **Refusing unknown resources in every transaction** would break a JVM's transactions that have no xalog branch, for no gain.
- **Refusing every wrapper** would break programs that follow the manual of 0.3.0, and whose branches the client can inspect.
- **A marker interface** cannot be added to a vendor's class. A list of names also needs no code, and the error can print the exact entry.
- **Shipping a list of brokers and databases** would vouch for products that no test runs.

## Cost

An application with a broker or another database must add one property. Each enlistment under Narayana rechecks the transaction's resources; the time was not measured.
