/** Finishes the transactions that a dead or silent JVM has left in doubt. */
package io.xalog.client.internal.recovery;
