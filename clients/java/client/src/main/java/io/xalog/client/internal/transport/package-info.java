/** Requests to one store: the search for its leader, the stream to that node, HTTP/2 and TLS. */
package io.xalog.client.internal.transport;
