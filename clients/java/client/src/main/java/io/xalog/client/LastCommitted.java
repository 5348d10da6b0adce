package io.xalog.client;

/**
 * The result of a read that does not fail for a lock.
 *
 * @param hasUndecidedWrite whether value lacks the write of a branch that is still undecided, and whose commit may be
 *     acknowledged already
 */
public record LastCommitted<T>(T value, boolean hasUndecidedWrite) {
}
