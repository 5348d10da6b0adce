package io.xalog.spring;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.BiPredicate;

/** Pairs elements with stored ones. A rounded value matches several elements, so a greedy choice could fail. */
final class BipartiteMatching {
    private final List<?> storedElements;
    private final BiPredicate<Object, Object> isMatch;
    /** The element that is paired with each stored one, at the indexes in assignedIndexes. */
    private final Object[] partners;
    private final BitSet assignedIndexes = new BitSet();

    private BipartiteMatching(Collection<?> storedElements, BiPredicate<Object, Object> isMatch) {
        this.storedElements = new ArrayList<>(storedElements);
        this.isMatch = isMatch;
        partners = new Object[storedElements.size()];
    }

    /** Whether both collections can be paired completely. isMatch gets an element and a stored one. */
    static boolean isComplete(
            Collection<?> elements, Collection<?> storedElements, BiPredicate<Object, Object> isMatch) {
        BipartiteMatching matching = new BipartiteMatching(storedElements, isMatch);
        return elements.size() == storedElements.size()
                && elements.stream().allMatch(element -> matching.addElement(element, new BitSet()));
    }

    /** Searches for an augmenting path, which may reassign each index that is not in visitedIndexes. */
    private boolean addElement(Object element, BitSet visitedIndexes) {
        for (int index = assignedIndexes.nextClearBit(0); index < partners.length;
                index = assignedIndexes.nextClearBit(index + 1)) {
            if (isMatch.test(element, storedElements.get(index))) {
                assignedIndexes.set(index);
                partners[index] = element;
                return true;
            }
        }
        int[] candidates = assignedIndexes.stream()
                .filter(index -> !visitedIndexes.get(index) && isMatch.test(element, storedElements.get(index)))
                .toArray();
        // Marking all of them first keeps many equal elements from deepening the recursion.
        Arrays.stream(candidates).forEach(visitedIndexes::set);
        for (int index : candidates) {
            if (addElement(partners[index], visitedIndexes)) {
                partners[index] = element;
                return true;
            }
        }
        return false;
    }
}
