package com.sowatch.tracker.control;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.CataloguePoll;
import com.sowatch.admin.CatalogueUpdate;
import com.sowatch.admin.DivergedTitle;
import com.sowatch.admin.DivergenceSelection;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.io.Json;
import com.sowatch.replication.Messenger;
import com.sowatch.replication.ReplicationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** A control leader's table, and real stores that reach it through messengers with faults. */
final class MockControlGroup implements AutoCloseable {
  final ControlTable table = new ControlTable();

  /** The nodes that answer as release dc6fd203 does. */
  final Set<Integer> outdatedNodeIds = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final List<Node> nodes = new ArrayList<>();

  /** One tracker. */
  final class Node implements Messenger {
    final NodeRpc rpc = new NodeRpc(this);
    final ControlStore store;
    final Catalogue catalogue;
    final Divergence divergence;
    private final CataloguePages pages;
    volatile boolean isPartitioned;
    final AtomicInteger maxRequestBytes = new AtomicInteger();
    private final AtomicReference<Callable<?>> responseLoss = new AtomicReference<>();

    private Node() throws IOException {
      store = new ControlStore(directory.resolve(nodes.size() + ".gz"), rpc, () -> List.of(1));
      catalogue = new Catalogue(store);
      divergence = new Divergence(store);
      pages = new CataloguePages(store);
      store.start();
    }

    /** Loses the response to the next applied write, and runs {@code action} before the retry. */
    void loseNextResponse(Callable<?> action) {
      responseLoss.set(action);
    }

    /** Returns the guard of a request that is sent now. */
    WriteGuard createGuard() throws InterruptedException {
      return WriteGuard.fromBase(AdminClient.createRequestId(), store.readLatestRevision());
    }

    /** Registers or replaces {@code name}, with a digest that repeats {@code digit}. */
    CatalogueEntry publishTitle(String name, int digit) throws InterruptedException {
      return publishTitle(createGuard(), name, digit);
    }

    CatalogueEntry publishTitle(WriteGuard guard, String name, int digit)
        throws InterruptedException {
      return catalogue
          .registerTitles(guard, List.of(createRegistration(name, digit)), Duration.ofDays(1))
          .getFirst();
    }

    void changeState(String name, TitleRecord.State state) throws InterruptedException {
      catalogue.changeState(createGuard(), name, state);
    }

    /** Imports or discards the selected titles, in as many requests as that takes. */
    List<DivergedTitle> resolveTitles(DivergenceSelection selection, boolean isImport)
        throws InterruptedException {
      List<DivergedTitle> titles = new ArrayList<>();
      List<DivergedTitle> batch;
      do {
        batch = divergence.resolveTitles(createGuard(), selection, isImport);
      } while (titles.addAll(batch));
      return titles;
    }

    CatalogueUpdate readUpdate(CataloguePoll poll, DocumentSigner signer)
        throws InterruptedException {
      byte[] body = Json.toBytes(pages.encodePage(pages.selectPage(poll), signer, "", ""));
      return Json.MAPPER.readValue(body, CatalogueUpdate.class);
    }

    List<SignedTitleRecord> readSnapshot(DocumentSigner signer) throws InterruptedException {
      store.confirmCopy();
      CatalogueIndex index = store.getCatalogueIndex();
      return index.listRecords().stream()
          .map(record -> index.findStoredRecord(record.getId()).signRecord(signer))
          .toList();
    }

    /** Returns the committed states of a name's titles, by id. */
    List<TitleRecord.State> readStates(String name) throws InterruptedException {
      store.confirmCopy();
      return catalogue.listRecords(name).stream().map(TitleRecord::state).toList();
    }

    ControlBackup createBackup() throws IOException, InterruptedException {
      Path file = Files.createTempFile(directory, "backup", ".gz");
      return new ControlBackup(Files.write(file, ControlBackup.encodeTable(store)));
    }

    @Override
    public void registerHandler(String name, Handler handler) {}

    @Override
    public CompletableFuture<byte[]> sendRequest(
        int nodeId, String name, byte[] request, Duration timeout) {
      if (name.equals(FeatureVersion.GET_VERSION.name())) {
        return outdatedNodeIds.contains(nodeId)
            ? CompletableFuture.failedFuture(new ReplicationException("no handler"))
            : CompletableFuture.completedFuture(Json.toBytes(FeatureVersion.CURRENT));
      }
      try {
        return CompletableFuture.completedFuture(Json.toBytes(answerRequest(name, request)));
      } catch (Exception e) {
        return CompletableFuture.failedFuture(e);
      }
    }

    private Object answerRequest(String name, byte[] request) throws Exception {
      if (isPartitioned) {
        throw new ReplicationException("the node is partitioned");
      }
      if (name.equals(ControlServer.FETCH.name())) {
        long revision =
            Json.MAPPER.readValue(request, ControlServer.FetchRequest.class).afterRevision();
        return ControlServer.FetchResponse.fromTable(true, table, revision);
      }
      maxRequestBytes.accumulateAndGet(request.length, Math::max);
      Transaction transaction = Json.MAPPER.readValue(request, Transaction.class);
      boolean isApplied = table.applyTransaction(transaction);
      Callable<?> action =
          isApplied && !transaction.writes().isEmpty() ? responseLoss.getAndSet(null) : null;
      if (action != null) {
        action.call();
        throw new ReplicationException("the response is lost");
      }
      return isApplied;
    }
  }

  MockControlGroup(Path directory) throws IOException {
    this.directory = Files.createTempDirectory(directory, "group");
    writeValue(ControlPlane.LAYOUT_KEY, "{}");
    writeValue(FeatureVersion.KEY, Integer.toString(FeatureVersion.CURRENT));
    openTerm();
  }

  /** Starts from {@code copy}: in a new epoch after a restore, and in its own after a rollback. */
  MockControlGroup(Path directory, ControlTable.Page copy, boolean isRestore) throws IOException {
    this(directory);
    table.applyPage(copy, true);
    if (isRestore) {
      forceRecovery();
    }
    openTerm();
  }

  static TitleRegistration createRegistration(String name, int digit) {
    return new TitleRegistration(name, Integer.toString(digit).repeat(64), 5_000, 1_000, 2_000);
  }

  Node addNode() throws IOException {
    nodes.add(new Node());
    return nodes.getLast();
  }

  /** Writes as a tracker of an earlier release does. */
  void writeValue(String key, String value) {
    table.applyTransaction(new Transaction(Map.of(), Collections.singletonMap(key, value)));
  }

  void openTerm() {
    table.applyTransaction(new Transaction(Map.of(), TermHistory.planTerm(table)));
  }

  void forceRecovery() {
    table.applyTransaction(Transaction.createEpochStart(0));
  }

  @Override
  public void close() throws IOException {
    for (Node node : nodes) {
      node.store.close();
      node.rpc.close();
    }
  }
}
