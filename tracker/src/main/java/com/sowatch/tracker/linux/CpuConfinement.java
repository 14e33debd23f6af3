package com.sowatch.tracker.linux;

import com.sowatch.replication.SchedulingDelay;
import com.sowatch.tracker.linux.Libc.Function;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process that has exhausted a small CPU quota on one processor. Linux gives a quota to
 * whichever processor asks first, and compares priorities only within each. On several, the
 * compiler therefore takes replication's time, and every wake-up waits for another period. Not
 * thread-safe. See journal/overload.md.
 */
public final class CpuConfinement {
  private static final Logger LOGGER = LoggerFactory.getLogger(CpuConfinement.class);

  /** Even a processor that is shared with a busy process supplies this much. */
  private static final double MAX_CORE_COUNT = 0.5;

  private static final int MIN_DELAY_MS = 10;

  /** A mask of 8,192 processors, which is the most that Linux supports. */
  private static final int MASK_BYTES = 1_024;

  private final ByteBuffer originalMask = Libc.allocate(MASK_BYTES);
  private final ByteBuffer confinedMask = Libc.allocate(MASK_BYTES);
  private boolean isConfined;

  /** Call about every second. */
  public void updateAffinity() throws IOException {
    if (!isConfined && SchedulingDelay.PROCESS.getTypicalMs() < MIN_DELAY_MS) {
      return;
    }
    double coreCount = CpuQuota.PROCESS.readCoreCount();
    if (isConfined && coreCount > MAX_CORE_COUNT) {
      setAffinity(originalMask);
      isConfined = false;
      LOGGER.info("The CPU quota has grown; running on all processors again");
    } else if (!isConfined && coreCount <= MAX_CORE_COUNT) {
      Libc.checkResult(
          Libc.call(Function.GET_AFFINITY, 0, MASK_BYTES, Libc.getAddress(originalMask)),
          "read the CPU affinity");
      int processor = Libc.checkResult(Libc.call(Function.GET_CPU, 0, 0, 0), "read the processor");
      confinedMask.put(0, new byte[MASK_BYTES]);
      confinedMask.putLong(processor / Long.SIZE * Long.BYTES, 1L << (processor % Long.SIZE));
      isConfined = true;
      setAffinity(confinedMask);
      LOGGER.warn(
          "The CPU quota of {} cores is exhausted; running only on processor {}",
          coreCount,
          processor);
    }
  }

  /** A thread that has just ended is no error, and a new one inherits its creator's mask. */
  private static void setAffinity(ByteBuffer mask) throws IOException {
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path task : tasks) {
        int threadId = Integer.parseInt(task.getFileName().toString());
        Libc.call(Function.SET_AFFINITY, threadId, MASK_BYTES, Libc.getAddress(mask));
      }
    }
  }
}
