package com.sowatch.source.runtime;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes resources in the reverse order of their creation. A failure is logged and skipped. */
public final class CloseStack implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CloseStack.class);

  /** Creates an object from resources that it pushes on the stack. */
  public interface Factory<T> {
    T create(CloseStack resources) throws IOException;
  }

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  /** Runs {@code factory} with a new stack, which is closed if the factory throws. */
  public static <T> T createOrClose(Factory<T> factory) throws IOException {
    CloseStack resources = new CloseStack();
    try {
      return factory.create(resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  public synchronized <T extends AutoCloseable> T push(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOGGER.warn("Cannot close a resource", e);
      }
    }
  }
}
