package io.intervalkv.verification.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A directed graph in primitive arrays, because a long run has tens of millions of edges. */
final class DependencyGraph {
  private static final int NONE = -1;

  private final int[] firstEdges;
  private int[] targets = new int[1024];
  private int[] nextEdges = new int[1024];
  private int edgeCount;

  DependencyGraph(int vertexCount) {
    firstEdges = new int[vertexCount];
    Arrays.fill(firstEdges, NONE);
  }

  /** Adds an edge, unless it is a loop. */
  void addEdge(int source, int target) {
    if (source == target) {
      return;
    }
    if (edgeCount == targets.length) {
      targets = Arrays.copyOf(targets, edgeCount + edgeCount / 2);
      nextEdges = Arrays.copyOf(nextEdges, targets.length);
    }
    targets[edgeCount] = target;
    nextEdges[edgeCount] = firstEdges[source];
    firstEdges[source] = edgeCount++;
  }

  int getEdgeCount() {
    return edgeCount;
  }

  /** Returns the vertices of one cycle in order, or an empty list. */
  List<Integer> findCycle() {
    int[] unvisitedEdges = firstEdges.clone();
    int[] path = new int[firstEdges.length];
    BitSet onPath = new BitSet();
    for (int root = 0; root < firstEdges.length; root++) {
      int depth = 0;
      path[0] = root;
      onPath.set(root);
      while (depth >= 0) {
        int vertex = path[depth];
        int edge = unvisitedEdges[vertex];
        if (edge == NONE) {
          onPath.clear(vertex);
          depth--;
          continue;
        }
        unvisitedEdges[vertex] = nextEdges[edge];
        if (onPath.get(targets[edge])) {
          return findShortestCycle(targets[edge]);
        }
        path[++depth] = targets[edge];
        onPath.set(targets[edge]);
      }
    }
    return List.of();
  }

  private List<Integer> findShortestCycle(int start) {
    Map<Integer, Integer> parents = new HashMap<>();
    ArrayDeque<Integer> queue = new ArrayDeque<>(List.of(start));
    while (!parents.containsKey(start)) {
      int vertex = queue.remove();
      for (int edge = firstEdges[vertex]; edge != NONE; edge = nextEdges[edge]) {
        if (parents.putIfAbsent(targets[edge], vertex) == null) {
          queue.add(targets[edge]);
        }
      }
    }
    List<Integer> cycle = new ArrayList<>();
    int vertex = start;
    do {
      vertex = Objects.requireNonNull(parents.get(vertex));
      cycle.add(vertex);
    } while (vertex != start);
    return cycle.reversed();
  }
}
