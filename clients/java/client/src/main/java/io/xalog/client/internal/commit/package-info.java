/** Commits that the stores decide without a manager's log: on one store, and with one sync on a fleet. */
package io.xalog.client.internal.commit;
