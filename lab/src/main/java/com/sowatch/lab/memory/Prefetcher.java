package com.sowatch.lab.memory;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Loads many object graphs into the processor's cache, one depth at a time. Code that follows
 * references waits for each cache miss in turn. The loads of one depth are independent, so they
 * overlap, and each costs about a tenth as much; see journal/cluster-generator.md. It only reads,
 * so it cannot change a result. Not thread-safe.
 */
public final class Prefetcher {
  /** Of a longer list, the first element and the last ones are loaded. */
  private static final int MAX_ELEMENT_COUNT = 3;

  private static final long ELEMENTS_OFFSET =
      UnsafeApi.objectFieldOffset(ArrayList.class, "elementData");

  /** The objects that one path of fields leads to, from the roots of the current batch. */
  public static final class Node {
    private final Class<?> type;
    private final int depth;

    /** The field of the parent's objects; null for a root, and for the elements of a list. */
    private final @Nullable Field field;

    private final long fieldOffset;

    /** The offset of the last field, which is often in another cache line than the first. */
    private final long endOffset;

    private Node[] children = {};
    private Object[] objects = {};
    private int count;

    private Node(Class<?> type, int depth, @Nullable Field field) {
      this.type = type;
      this.depth = depth;
      this.field = field;
      fieldOffset = field == null ? 0 : UnsafeApi.objectFieldOffset(field);
      endOffset = findEndOffset(type);
    }

    /** Adds {@code object} to the batch, without reading it. */
    public void addObject(@Nullable Object object) {
      if (object != null) {
        if (count == objects.length) {
          objects = Arrays.copyOf(objects, 2 * count + 16);
        }
        objects[count++] = object;
      }
    }

    /**
     * Overwrites {@code footprint} with the objects of {@code root}'s graph, as many as fit, and
     * pads it with nulls.
     */
    public void recordFootprint(Object root, @Nullable Object[] footprint) {
      for (int i = appendGraph(root, footprint, 0); i < footprint.length; i++) {
        appendObject(null, footprint, i);
      }
    }

    private int appendGraph(@Nullable Object object, @Nullable Object[] footprint, int index) {
      if (object == null) {
        return index;
      }
      int nextIndex = appendObject(object, footprint, index);
      if (object instanceof ArrayList<?> list && type == List.class) {
        nextIndex =
            appendObject(UnsafeApi.getReference(list, ELEMENTS_OFFSET), footprint, nextIndex);
        for (int i = 0; i < Math.min(list.size(), MAX_ELEMENT_COUNT) && children.length > 0; i++) {
          nextIndex = children[0].appendGraph(list.get(i), footprint, nextIndex);
        }
      } else if (object instanceof Object[] array) {
        for (int i = 0; i < Math.min(array.length, MAX_ELEMENT_COUNT) && children.length > 0; i++) {
          nextIndex = children[0].appendGraph(array[i], footprint, nextIndex);
        }
      } else if (object.getClass() == type) {
        for (Node child : children) {
          nextIndex =
              child.appendGraph(
                  UnsafeApi.getReference(object, child.fieldOffset), footprint, nextIndex);
        }
      }
      return nextIndex;
    }

    /** Skips a store that changes nothing, because it would make the collector scan the array. */
    @SuppressWarnings("ReferenceEquality")
    private static int appendObject(
        @Nullable Object object, @Nullable Object[] footprint, int index) {
      if (index < footprint.length && footprint[index] != object) {
        footprint[index] = object;
      }
      return index + 1;
    }

    private void addChildren() {
      for (int i = 0; i < count && children.length > 0; i++) {
        Object object = objects[i];
        if (type.isArray()) {
          children[0].addElements(Arrays.asList((Object[]) object));
        } else if (object.getClass() == type) {
          // The offsets are valid only in an instance of this class.
          for (Node child : children) {
            child.addObject(UnsafeApi.getReference(object, child.fieldOffset));
          }
        } else if (object instanceof ArrayList<?> list && type == List.class) {
          children[0].addElements(list);
        } else if (type == List.class) {
          children[0].addElements((List<?>) object);
        }
      }
      count = 0;
    }

    private void addElements(List<?> list) {
      int size = list.size();
      for (int i = 0; i < size; i = Math.max(i + 1, size - MAX_ELEMENT_COUNT + 1)) {
        addObject(list.get(i));
      }
    }
  }

  private final List<List<Node>> nodesByDepth = new ArrayList<>();

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private int checksum;

  private final Map<Class<?>, Class<?>> implementations;

  public Prefetcher() {
    this(Map.of());
  }

  /** Paths through a key of {@code implementations} continue only in instances of its value. */
  public Prefetcher(Map<Class<?>, Class<?>> implementations) {
    this.implementations = implementations;
  }

  /**
   * Returns the node to which the roots of such graphs are added.
   *
   * @param paths separated by whitespace; each is field names separated by dots, where {@code *}
   *     names the elements of a list or an array
   * @throws IllegalArgumentException if a field does not exist or is primitive
   */
  public Node defineGraph(Class<?> rootType, String paths) {
    Node root = addNode(rootType, 0, null);
    for (String path : Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().split(paths)) {
      Node node = root;
      for (String name : Splitter.on('.').split(path)) {
        node = defineChild(node, name);
      }
    }
    return root;
  }

  /** Loads the graphs of all roots that were added, and empties the batch. */
  public void loadGraphs() {
    for (List<Node> nodes : nodesByDepth) {
      for (Node node : nodes) {
        loadNode(node);
      }
      for (Node node : nodes) {
        node.addChildren();
      }
    }
  }

  /** Loads the start of each object from index {@code start} to {@code end}, exclusive. */
  public void loadObjects(Object[] objects, int start, int end) {
    int sum = 0;
    for (int i = start; i < end; i++) {
      sum += UnsafeApi.getByte(objects[i], 0);
    }
    checksum += sum;
  }

  /** Loads the objects that {@link Node#recordFootprint} has listed. */
  public void loadFootprint(@Nullable Object[] footprint) {
    int sum = 0;
    for (Object object : footprint) {
      if (object == null) {
        break;
      }
      sum += UnsafeApi.getByte(object, 0);
    }
    checksum += sum;
  }

  private void loadNode(Node node) {
    int sum = 0;
    for (int i = 0; i < node.count; i++) {
      Object object = node.objects[i];
      // The processor predicts this branch, so the loads do not wait for the object's header.
      if (object.getClass() == node.type) {
        sum +=
            UnsafeApi.getByte(object, node.endOffset / 2)
                + UnsafeApi.getByte(object, node.endOffset);
      }
    }
    checksum += sum;
  }

  private static long findEndOffset(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .mapToLong(UnsafeApi::objectFieldOffset)
        .max()
        .orElse(0);
  }

  private Node defineChild(Node parent, String name) {
    Field field = name.equals("*") ? null : findField(parent.type, name);
    for (Node child : parent.children) {
      if (Objects.equals(child.field, field)) {
        return child;
      }
    }
    Class<?> type = field == null ? findElementType(parent) : field.getType();
    Node child = addNode(implementations.getOrDefault(type, type), parent.depth + 1, field);
    parent.children = Arrays.copyOf(parent.children, parent.children.length + 1);
    parent.children[parent.children.length - 1] = child;
    return child;
  }

  private Node addNode(Class<?> type, int depth, @Nullable Field field) {
    var node = new Node(type, depth, field);
    if (depth == nodesByDepth.size()) {
      nodesByDepth.add(new ArrayList<>());
    }
    nodesByDepth.get(depth).add(node);
    return node;
  }

  private static Class<?> findElementType(Node list) {
    if (list.type == List.class
        && list.field != null
        && list.field.getGenericType() instanceof ParameterizedType generic
        && generic.getActualTypeArguments()[0] instanceof Class<?> elementType) {
      return elementType;
    }
    if (Object[].class.isAssignableFrom(list.type)) {
      return list.type.getComponentType();
    }
    throw new IllegalArgumentException(list.type + " is neither a list nor an array of objects");
  }

  private static Field findField(Class<?> type, String name) {
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        if (field.getName().equals(name)
            && !field.getType().isPrimitive()
            && !Modifier.isStatic(field.getModifiers())) {
          return field;
        }
      }
    }
    throw new IllegalArgumentException(type + " has no reference field " + name + " to prefetch");
  }
}
