/** Two-phase commit under a transaction manager, and the base of the managers' adapters. */
package io.xalog.client.internal.xa;
