package io.intervalkv.protocol.runtime;

import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * A first-in first-out list that is linked through its elements' own fields, so that adding and
 * removing one neither allocates nor hashes. Not thread-safe.
 */
public final class IntrusiveList<E extends IntrusiveList.Node<E>> implements Iterable<E> {
  /** An element of at most one list at a time. */
  public abstract static class Node<E extends Node<E>> {
    @Nullable IntrusiveList<E> list;
    @Nullable E previous;
    @Nullable E next;

    /** Has no effect if this element is in no list. */
    public final void removeFromList() {
      if (list != null) {
        list.unlinkNode(this);
      }
    }
  }

  private @Nullable E first;
  private @Nullable E last;
  private int size;

  public int getSize() {
    return size;
  }

  public boolean isEmpty() {
    return first == null;
  }

  /** Appends {@code element}, which must be in no list. */
  public void addLast(E element) {
    element.list = this;
    element.previous = last;
    if (last == null) {
      first = element;
    } else {
      last.next = element;
    }
    last = element;
    size++;
  }

  /** Removes and returns the oldest element, or returns null if there is none. */
  public @Nullable E pollFirst() {
    E element = first;
    if (element != null) {
      unlinkNode(element);
    }
    return element;
  }

  /** The element that the iterator returned last may be removed during the iteration. */
  @Override
  public Iterator<E> iterator() {
    return new Iterator<>() {
      private @Nullable E nextElement = first;

      @Override
      public boolean hasNext() {
        return nextElement != null;
      }

      @Override
      public E next() {
        E element = nextElement;
        if (element == null) {
          throw new NoSuchElementException();
        }
        nextElement = element.next;
        return element;
      }
    };
  }

  private void unlinkNode(Node<E> node) {
    if (node.previous == null) {
      first = node.next;
    } else {
      node.previous.next = node.next;
    }
    if (node.next == null) {
      last = node.previous;
    } else {
      node.next.previous = node.previous;
    }
    node.list = null;
    node.previous = null;
    node.next = null;
    size--;
  }
}
