package io.xalog.benchmark;

import java.util.BitSet;

/** The ascending node indexes of one booking, packed into a long. Each takes 16 bits and is stored plus one. */
final class NodeList {
    static final int MAX_LENGTH = Long.SIZE / Character.SIZE;
    static final int MAX_NODE_COUNT = Character.MAX_VALUE;

    private NodeList() {
    }

    static long packIndexes(BitSet nodes) {
        long list = 0;
        for (int index = nodes.length() - 1; index >= 0; index = nodes.previousSetBit(index - 1)) {
            list = list << Character.SIZE | index + 1;
        }
        return list;
    }

    static int getLength(long list) {
        return MAX_LENGTH - Long.numberOfLeadingZeros(list) / Character.SIZE;
    }

    static int getNodeIndex(long list, int branchIndex) {
        return (char) (list >>> branchIndex * Character.SIZE) - 1;
    }

    /** Returns list with the bits of every other node cleared, so 0 if it lacks nodeIndex. */
    static long selectNode(long list, int nodeIndex) {
        for (int branchIndex = 0; branchIndex < MAX_LENGTH; branchIndex++) {
            if (getNodeIndex(list, branchIndex) == nodeIndex) {
                return nodeIndex + 1L << branchIndex * Character.SIZE;
            }
        }
        return 0;
    }
}
