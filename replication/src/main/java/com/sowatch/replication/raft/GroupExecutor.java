package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs JRaft's background tasks. The thread that appends a proposal submits one task for each idle
 * follower, which only queues the entry for sending. Running those in place saves two wake-ups.
 */
final class GroupExecutor extends ThreadPoolExecutor {
  private static final GroupExecutor INSTANCE = new GroupExecutor();
  private static final Set<String> REGISTERED_GROUP_IDS = ConcurrentHashMap.newKeySet();
  private static final String APPEND_THREAD_PREFIX = "JRaft-NodeImpl-Disruptor";

  /** A nested task is submitted under the log's lock, so it must go to another thread. */
  private static final ScopedValue<Boolean> IS_NESTED = ScopedValue.newInstance();

  private GroupExecutor() {
    super(0, Integer.MAX_VALUE, 1, TimeUnit.MINUTES, new SynchronousQueue<>(),
        new DefaultThreadFactory("replication-group", true));
  }

  /** JRaft's registry is JVM-wide, and accepts each group id once. */
  static void registerGroup(String groupId) {
    if (REGISTERED_GROUP_IDS.add(groupId)) {
      ThreadPoolsFactory.registerThreadPool(groupId, INSTANCE);
    }
  }

  @Override
  public void execute(Runnable task) {
    if (Boolean.getBoolean("x.inline") && Thread.currentThread().getName().startsWith(APPEND_THREAD_PREFIX) && !IS_NESTED.isBound()) {
      ScopedValue.where(IS_NESTED, true).run(task);
    } else {
      super.execute(task);
    }
  }
}
