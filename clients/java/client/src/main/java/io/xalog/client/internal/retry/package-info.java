/** What Retries observes of an attempt, and its limit on the attempts in flight. */
package io.xalog.client.internal.retry;
