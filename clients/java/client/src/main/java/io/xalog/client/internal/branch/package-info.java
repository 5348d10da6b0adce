/** A transaction's work on each store, from its first operation to its vote. */
package io.xalog.client.internal.branch;
