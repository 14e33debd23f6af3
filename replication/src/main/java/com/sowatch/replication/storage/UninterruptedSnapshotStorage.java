package com.sowatch.replication.storage;

import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.sowatch.replication.internal.JraftInternals;
import java.nio.file.Path;
import java.util.concurrent.Future;
import org.apache.commons.lang3.concurrent.AbstractFutureProxy;
import org.jspecify.annotations.Nullable;

/**
 * Lets a cancelled snapshot download end before the next snapshot begins.
 *
 * <p>JRaft 1.4.1 interrupts the download's thread and does not wait for it. That thread then
 * deletes the temporary directory while the next download or save uses it, which counts as a disk
 * failure.
 */
class UninterruptedSnapshotStorage extends LocalSnapshotStorage {
  UninterruptedSnapshotStorage(Path directory, RaftOptions options) {
    super(directory.toString(), null, options);
  }

  /** JRaft calls this and the copier's {@code cancel} under the same lock. */
  @Override
  public @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    SnapshotCopier copier = super.startToCopyFrom(uri, options);
    if (copier != null) {
      JraftInternals.replaceDownloadFuture(copier, download -> ignoreCancellation(download));
    }
    return copier;
  }

  /** The copier also has a cancellation flag, which ends the download after its current write. */
  private static <T> Future<T> ignoreCancellation(Future<T> future) {
    return new AbstractFutureProxy<>(future) {
      @Override
      public boolean cancel(boolean mayInterrupt) {
        return false;
      }
    };
  }
}
