/** The calls behind a change feed. */
package io.xalog.client.internal.feed;
