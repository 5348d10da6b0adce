/**
 * Java records as rows. A {@link io.xalog.records.Table} declares them, and {@link io.xalog.records.Records} reads and
 * writes them. docs/records.md has the stored format. This package uses only the public API of the client.
 */
package io.xalog.records;
