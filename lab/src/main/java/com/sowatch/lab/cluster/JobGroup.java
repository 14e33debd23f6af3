package com.sowatch.lab.cluster;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** Threads that fail together: the first failure is thrown to the owner, who closes the rest. */
public final class JobGroup implements AutoCloseable {
  /** One thread's work. */
  public interface Job {
    void run() throws Exception;
  }

  private final List<Thread> jobs = new ArrayList<>();
  private final List<Thread> daemons = new ArrayList<>();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();

  /** Starts a job that {@link #waitForJobs} waits for. */
  public void startJob(String name, Job job) {
    jobs.add(startThread(name, job));
  }

  /** Starts a job that may run until {@link #close} interrupts it. */
  public void startDaemon(String name, Job job) {
    daemons.add(startThread(name, job));
  }

  /** Waits for the jobs, and calls {@code onSecond} about once a second meanwhile. */
  void waitForJobs(Runnable onSecond) throws IOException, InterruptedException {
    for (Thread thread : jobs) {
      while (!thread.join(Duration.ofSeconds(1))) {
        checkJobs();
        onSecond.run();
      }
    }
    checkJobs();
  }

  /** Throws the first failure, if there has been one. */
  public void checkJobs() throws IOException {
    Throwable first = failure.get();
    if (first != null) {
      Throwables.throwIfInstanceOf(first, IOException.class);
      Throwables.throwIfUnchecked(first);
      throw new IllegalStateException(first);
    }
  }

  @Override
  public void close() {
    List<Thread> threads = Stream.concat(jobs.stream(), daemons.stream()).toList();
    threads.forEach(Thread::interrupt);
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private Thread startThread(String name, Job job) {
    // Netty reuses buffers and their wrappers only on its own kind of thread.
    Thread thread = new FastThreadLocalThread(() -> runJob(job), "lab-" + name);
    thread.start();
    return thread;
  }

  private void runJob(Job job) {
    try {
      job.run();
    } catch (Exception | Error e) {
      failure.compareAndSet(null, e);
    }
  }
}
