package io.xalog.jtacheck;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An edge means that its source precedes its target in every valid serial order. */
final class DependencyGraph {
    record Edge(String source, String target, String reason) {
    }

    private final Map<String, List<Edge>> outgoingEdges = new HashMap<>();

    void addEdge(String source, String target, String reason) {
        outgoingEdges.computeIfAbsent(source, key -> new ArrayList<>()).add(new Edge(source, target, reason));
    }

    /** Returns an empty list if there is none. The search is iterative, because a path can have every attempt. */
    List<Edge> findCycle() {
        Set<String> visitedNodes = new HashSet<>();
        Set<String> pathNodes = new HashSet<>();
        Deque<Edge> path = new ArrayDeque<>();
        Deque<Iterator<Edge>> iterators = new ArrayDeque<>();
        iterators.push(outgoingEdges.keySet().stream().map(node -> new Edge(null, node, null)).iterator());
        while (iterators.peek().hasNext() || !path.isEmpty()) {
            if (!iterators.peek().hasNext()) {
                iterators.pop();
                pathNodes.remove(path.removeLast().target());
                continue;
            }
            Edge edge = iterators.peek().next();
            if (pathNodes.contains(edge.target())) {
                path.addLast(edge);
                return path.stream().dropWhile(earlier -> !edge.target().equals(earlier.source())).toList();
            }
            if (visitedNodes.add(edge.target())) {
                pathNodes.add(edge.target());
                path.addLast(edge);
                iterators.push(outgoingEdges.getOrDefault(edge.target(), List.of()).iterator());
            }
        }
        return List.of();
    }
}
