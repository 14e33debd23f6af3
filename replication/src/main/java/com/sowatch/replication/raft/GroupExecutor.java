package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Replaces JRaft's JVM-wide pool, in which it wakes a replicator for each new entry. A thread can
 * keep the tasks that it submits, and run them itself once it has released JRaft's locks.
 */
final class GroupExecutor extends ThreadPoolExecutor {
  private static final GroupExecutor INSTANCE = new GroupExecutor();
  private static final Set<String> REGISTERED_GROUP_IDS = ConcurrentHashMap.newKeySet();
  private static final ScopedValue<List<Runnable>> KEPT_TASKS = ScopedValue.newInstance();

  private GroupExecutor() {
    super(
        0,
        Integer.MAX_VALUE,
        1,
        TimeUnit.MINUTES,
        new SynchronousQueue<>(),
        new DefaultThreadFactory("replication-task", true));
  }

  static void registerGroup(String groupId) {
    if (REGISTERED_GROUP_IDS.add(groupId)) {
      ThreadPoolsFactory.registerThreadPool(groupId, INSTANCE);
    }
  }

  /** Runs {@code action}, and returns the tasks that it submitted, which the caller must run. */
  static List<Runnable> collectTasks(Runnable action) {
    List<Runnable> tasks = new ArrayList<>();
    ScopedValue.where(KEPT_TASKS, tasks).run(action);
    return tasks;
  }

  @Override
  public void execute(Runnable task) {
    if (KEPT_TASKS.isBound()) {
      KEPT_TASKS.get().add(task);
    } else {
      super.execute(task);
    }
  }
}
