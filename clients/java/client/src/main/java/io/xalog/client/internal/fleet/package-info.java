/** Reads the fleet file. Not part of the API. */
package io.xalog.client.internal.fleet;
