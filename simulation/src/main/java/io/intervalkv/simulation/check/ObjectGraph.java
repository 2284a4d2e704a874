package io.intervalkv.simulation.check;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that a simulated process can reach, each with a shortest path. It follows the fields
 * of production classes, the captured variables of lambdas, and the JDK's arrays and containers. It
 * does not enter the simulator's objects, which reference all processes.
 */
final class ObjectGraph {
  private static final String PRODUCT_PACKAGE = "io.intervalkv.";
  private static final String SIMULATOR_PACKAGE = "io.intervalkv.simulation.";

  private static final ClassValue<List<Field>> REFERENCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          for (Class<?> owner = type; hasTraversableFields(owner); owner = owner.getSuperclass()) {
            Arrays.stream(owner.getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .filter(field -> !field.getType().isPrimitive())
                .forEach(fields::add);
          }
          fields.forEach(field -> field.setAccessible(true));
          return List.copyOf(fields);
        }
      };

  /**
   * @param field is null for an element of a container
   */
  private record Edge(@Nullable Object source, @Nullable Field field) {}

  private final IdentityHashMap<Object, Edge> edgesByTarget = new IdentityHashMap<>();
  private final Deque<Object> unvisitedObjects = new ArrayDeque<>();

  ObjectGraph(List<?> roots) {
    roots.forEach(root -> addObject(root, null, null));
    while (!unvisitedObjects.isEmpty()) {
      visitObject(unvisitedObjects.remove());
    }
  }

  /** Returns the reachable instances of {@code type}, in no particular order. */
  <T> Stream<T> streamInstances(Class<T> type) {
    return edgesByTarget.keySet().stream().filter(type::isInstance).map(type::cast);
  }

  /** Names the references from a root to {@code target}, which must be reachable. */
  String describePath(Object target) {
    Deque<String> steps = new ArrayDeque<>();
    for (Edge edge = edgesByTarget.get(target);
        edge != null && edge.source != null;
        edge = edgesByTarget.get(edge.source)) {
      // The name of a lambda's class ends with an address, which differs between equal runs.
      String className = edge.source.getClass().getTypeName().replaceAll(".*\\.|/.*", "");
      steps.addFirst(edge.field == null ? className : className + "." + edge.field.getName());
    }
    return String.join(" -> ", steps);
  }

  private static boolean hasTraversableFields(Class<?> type) {
    return type.getName().startsWith(PRODUCT_PACKAGE)
        && (type.isHidden() || !type.getName().startsWith(SIMULATOR_PACKAGE));
  }

  private void visitObject(Object source) {
    for (Field field : REFERENCE_FIELDS.get(source.getClass())) {
      try {
        addObject(field.get(source), source, field);
      } catch (IllegalAccessException exception) {
        throw new LinkageError("cannot read " + field, exception);
      }
    }
    switch (source) {
      case Object[] array -> addElements(Arrays.asList(array), source);
      case Collection<?> collection -> addElements(collection, source);
      case Map<?, ?> map -> {
        addElements(map.keySet(), source);
        addElements(map.values(), source);
      }
      case Optional<?> optional -> addObject(optional.orElse(null), source, null);
      case AtomicReference<?> reference -> addObject(reference.get(), source, null);
      default -> {}
    }
  }

  private void addElements(Collection<?> elements, Object container) {
    elements.forEach(element -> addObject(element, container, null));
  }

  private void addObject(@Nullable Object target, @Nullable Object source, @Nullable Field field) {
    if (target != null && edgesByTarget.putIfAbsent(target, new Edge(source, field)) == null) {
      unvisitedObjects.add(target);
    }
  }
}
