package com.sowatch.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RaftClientService;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import com.sowatch.replication.raft.JraftRuntime;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class UninterruptedSnapshotStorageTest {
  @TempDir Path leaderDirectory;
  @TempDir Path followerDirectory;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void cancelledDownloadRemovesItsFilesBeforeJoinReturns() throws Exception {
    JraftRuntime.initialize();
    var writerCreated = new CompletableFuture<Void>();
    var downloadCancelled = new CompletableFuture<Void>();
    var wasInterrupted = new CompletableFuture<Boolean>();
    var storage =
        new UninterruptedSnapshotStorage(followerDirectory, new RaftOptions()) {
          @Override
          public SnapshotWriter create(boolean fromEmpty) {
            SnapshotWriter writer = super.create(fromEmpty);
            writerCreated.complete(null);
            downloadCancelled.join();
            wasInterrupted.complete(Thread.currentThread().isInterrupted());
            return writer;
          }
        };
    var options = new SnapshotCopierOptions();
    options.setGroupId("shard");
    options.setRaftClientService(createDirectClient());
    options.setRaftOptions(new RaftOptions());
    options.setNodeOptions(new NodeOptions());

    try (SnapshotReader source = createLeaderSnapshot()) {
      SnapshotCopier copier = storage.startToCopyFrom(source.generateURIForCopy(), options);
      writerCreated.join();
      copier.cancel();
      downloadCancelled.complete(null);
      copier.join();

      assertThat(followerDirectory).isEmptyDirectory();
      assertThat(wasInterrupted.join()).isFalse();
      assertThat(copier.getRaftError()).isEqualTo(RaftError.ECANCELED);
    }
  }

  /** Serves the leader's files without a network. */
  @SuppressWarnings("unchecked")
  private static RaftClientService createDirectClient() {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("connect")) {
            return true;
          }
          Message response =
              FileService.getInstance().handleGetFile((GetFileRequest) arguments[1], null);
          var done = (RpcResponseClosure<Message>) arguments[3];
          done.setResponse(response);
          done.run(Status.OK());
          return CompletableFuture.completedFuture(response);
        };
    Class<RaftClientService> type = RaftClientService.class;
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private SnapshotReader createLeaderSnapshot() throws IOException {
    var storage = new UninterruptedSnapshotStorage(leaderDirectory, new RaftOptions());
    storage.setServerAddr(new Endpoint("node", 1));
    var meta = SnapshotMeta.newBuilder().setLastIncludedIndex(5).setLastIncludedTerm(1).build();
    try (SnapshotWriter writer = storage.create()) {
      Files.write(Path.of(writer.getPath(), "data"), new byte[100]);
      writer.addFile("data");
      writer.saveMeta(meta);
    }
    return storage.open();
  }
}
