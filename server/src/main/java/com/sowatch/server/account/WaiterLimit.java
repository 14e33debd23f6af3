package com.sowatch.server.account;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sowatch.http.HttpError;

/** Bounds waiting requests, each of which holds a connection, in total and for each title. */
final class WaiterLimit {
  private final int maxCount;
  private final int maxCountPerTitle;
  private final Multiset<String> titleNames = HashMultiset.create();

  /** Closing it ends the wait. */
  interface Waiter extends AutoCloseable {
    @Override
    void close();
  }

  WaiterLimit(int maxCount, int maxCountPerTitle) {
    this.maxCount = maxCount;
    this.maxCountPerTitle = maxCountPerTitle;
  }

  /** Throws 503 with {@code refusalMessage} at a limit. */
  synchronized Waiter addWaiter(String titleName, String refusalMessage) throws HttpError {
    if (titleNames.size() >= maxCount || titleNames.count(titleName) >= maxCountPerTitle) {
      throw new HttpError(503, refusalMessage);
    }
    titleNames.add(titleName);
    return () -> removeWaiter(titleName);
  }

  private synchronized void removeWaiter(String titleName) {
    titleNames.remove(titleName);
  }
}
