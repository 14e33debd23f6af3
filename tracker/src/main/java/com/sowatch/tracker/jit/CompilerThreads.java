package com.sowatch.tracker.jit;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandleProxies;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads of the JVM's optimizing compiler. An overload takes new code paths, so it starts many
 * seconds of compilation just when the serving threads need the CPU. See
 * journal/saturation-detector.md.
 */
public final class CompilerThreads {
  /** A tenth of a serving thread's share of a busy CPU. Admission leaves idle time for the rest. */
  static final int NICE_INCREMENT = 15;

  private static final Logger LOGGER = LoggerFactory.getLogger(CompilerThreads.class);
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");
  private static final int PRIO_PROCESS = 0;

  // In a thread's stat file, from the field after the name.
  private static final int STATE_FIELD_INDEX = 0;
  private static final int NICE_FIELD_INDEX = 16;

  /** The C function setpriority, which on Linux accepts a thread id. */
  public interface PrioritySetter {
    int setPriority(int which, int id, int nice);
  }

  private CompilerThreads() {}

  /** Returns whether one is compiling or waits for a processor; false if that is unknown. */
  static boolean isBusy() {
    try {
      for (int threadId : listThreadIds()) {
        if (readStatField(threadId, STATE_FIELD_INDEX).equals("R")) {
          return true;
        }
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot read the state of the compiler threads", e);
    }
    return false;
  }

  /**
   * Lowers their priority on Linux. The JVM's own options for this print a warning unless it runs
   * as root, and also lower the quick compiler, on which deoptimized code depends.
   */
  @SuppressWarnings("restricted")
  static void lowerPriority() {
    if (!Files.isDirectory(TASK_DIRECTORY)) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    PrioritySetter setter =
        MethodHandleProxies.asInterfaceInstance(
            PrioritySetter.class,
            linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT)));
    try {
      int nice = readNice(ProcessHandle.current().pid()) + NICE_INCREMENT;
      for (int threadId : listThreadIds()) {
        if (setter.setPriority(PRIO_PROCESS, threadId, nice) != 0) {
          LOGGER.debug("Cannot set the nice value of compiler thread {} to {}", threadId, nice);
        }
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot lower the priority of the compiler threads", e);
    }
  }

  static List<Integer> listThreadIds() throws IOException {
    List<Integer> threadIds = new ArrayList<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(TASK_DIRECTORY)) {
      for (Path task : tasks) {
        try {
          if (Files.readString(task.resolve("comm")).startsWith("C2 Compiler")) {
            threadIds.add(Integer.valueOf(task.getFileName().toString()));
          }
        } catch (IOException _) {
          // The thread has exited.
        }
      }
    }
    return threadIds;
  }

  static int readNice(long threadId) throws IOException {
    return Integer.parseInt(readStatField(threadId, NICE_FIELD_INDEX));
  }

  private static String readStatField(long threadId, int fieldIndex) throws IOException {
    String stat = Files.readString(TASK_DIRECTORY.resolve(threadId + "/stat"));
    // The name may contain spaces.
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[fieldIndex];
  }
}
