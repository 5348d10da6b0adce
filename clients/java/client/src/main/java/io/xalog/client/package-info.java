/**
 * The client's API. Start with {@link io.xalog.client.XalogClient} and {@link io.xalog.client.XalogFleet}.
 *
 * <p>The implementation is in io.xalog.client.internal. The XAResources stay here, because Narayana's log has the
 * names of their classes.
 */
package io.xalog.client;
