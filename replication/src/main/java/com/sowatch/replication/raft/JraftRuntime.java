package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.sowatch.replication.internal.EventQueue;
import com.sowatch.replication.internal.JraftInternals;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.util.Map;

/** Sets up JRaft's JVM-wide state, which it reads once when its classes load. */
public final class JraftRuntime {
  private JraftRuntime() {}

  /** Call before any JRaft class is used, storage classes included. */
  public static void initialize() {
    Map.of(
            // Sizes the timers and pools; two threads each suffice.
            "jraft.available_processors", "2",
            // These pools have no queue and drop work at their maximum, so it must be out of reach.
            "jraft.closure.threadpool.size.max", "4096",
            "jraft.internal.closure.threadpool.size.max", "4096",
            "jraft.rpc.closure.threadpool.size.max", "4096",
            // Recycled send buffers only ever grow, and hold several times the live heap.
            "jraft.max_collector_size_per_thread", "0")
        .forEach(System.getProperties()::putIfAbsent);
    try {
      loadNodeClass();
      MethodHandles.lookup().ensureInitialized(JraftInternals.class);
      MethodHandles.lookup().ensureInitialized(EventQueue.class);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot load JRaft", e);
    }
  }

  /**
   * JRaft takes over SIGUSR2 to dump files into the working directory. The JVM uses that signal to
   * sample threads for Flight Recorder, so its handler is put back.
   */
  private static void loadNodeClass() throws ReflectiveOperationException {
    Class<?> signalClass = Class.forName("sun.misc.Signal");
    Class<?> handlerClass = Class.forName("sun.misc.SignalHandler");
    Object signal = signalClass.getConstructor(String.class).newInstance("USR2");
    Method replaceHandler = signalClass.getMethod("handle", signalClass, handlerClass);
    Object jvmHandler =
        replaceHandler.invoke(null, signal, handlerClass.getField("SIG_IGN").get(null));
    MethodHandles.lookup().ensureInitialized(NodeImpl.class);
    replaceHandler.invoke(null, signal, jvmHandler);
  }
}
