/** The client's implementation. Nothing in this package or below it is API: any release may change it. */
package io.xalog.client.internal;
