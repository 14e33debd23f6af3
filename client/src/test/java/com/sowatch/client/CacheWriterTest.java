package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.PieceCache.PieceId;
import com.sowatch.protocol.RetentionValue;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cache of 1 GB on a disk for ten pieces. */
class CacheWriterTest implements PieceInventory.Listener {
  private static final int PIECE_BYTES = 65_536;
  private static final int PIECE_COUNT = 100;

  @AutoClose
  private final FileSystem disk =
      Jimfs.newFileSystem(Configuration.unix().toBuilder().setMaxSize(11L * PIECE_BYTES).build());

  private final byte[] bytes = new byte[PIECE_BYTES];
  private final PieceInventory inventory = new PieceInventory(1);
  private final CacheWriter writer =
      new CacheWriter(
          new PieceCache(disk.getPath("/cache")),
          () -> {},
          inventory,
          1_000_000_000,
          Runnable::run);
  private final Manifest manifest;

  CacheWriterTest() {
    ByteBuffer hashes = ByteBuffer.allocate(32 * PIECE_COUNT);
    IntStream.range(0, PIECE_COUNT)
        .forEach(_ -> hashes.put(Manifest.hashBytes(ByteBuffer.wrap(bytes))));
    manifest = Manifest.fromHashes((long) PIECE_BYTES * PIECE_COUNT, PIECE_BYTES, hashes.array());
    inventory.setListener(this);
    writer.preparePlayback(
        new Title(1, manifest.getByteCount(), manifest.getPieceBytes(), 1), manifest.getDigest());
  }

  @Test
  void evictsBeforeTheDiskIsFull() {
    assertThat(IntStream.range(0, PIECE_COUNT)).allMatch(this::storePiece);

    assertThat(countHeldPieces()).isEqualTo(8);
  }

  @Test
  void makesRoomWhenAnotherProgramFillsTheDisk() throws IOException {
    IntStream.range(0, 6).forEach(this::storePiece);
    Files.write(disk.getPath("/other"), new byte[4 * PIECE_BYTES]);

    assertThat(storePiece(6)).isFalse();

    assertThat(IntStream.range(7, 20)).allMatch(this::storePiece);
    assertThat(countHeldPieces()).isEqualTo(4);
  }

  @Test
  void diskWithoutRoomForAPrefetchedPieceIsNotUsed() throws IOException {
    writer.replaceManifest(1, manifest).join();
    Path other = Files.write(disk.getPath("/other"), new byte[15 * PIECE_BYTES / 2]);
    assertThat(IntStream.range(0, 3)).noneMatch(this::storePiece);

    Files.delete(other);

    assertThat(IntStream.range(3, 6)).allMatch(this::storePiece);
  }

  @Test
  void writeErrorsOnADiskWithSpaceEvictNothing() {
    IntStream.range(0, 6).forEach(this::storePiece);

    for (int piece = 6; piece < 12; piece++) {
      Thread.currentThread().interrupt(); // This fails every operation on a FileChannel.
      boolean isStored = storePiece(piece);
      Thread.interrupted();
      assertThat(isStored).isFalse();
    }

    assertThat(countHeldPieces()).isEqualTo(6);
  }

  @Test
  void failedDeletionIsRepeatedUnlessThePieceIsStoredAgain() throws IOException {
    IntStream.range(0, 3).forEach(this::storePiece);
    Path directory = disk.getPath("/cache");
    Path moved = Files.move(directory, disk.getPath("/moved"));
    Files.createSymbolicLink(directory, directory);
    for (int piece = 0; piece < 3; piece++) {
      inventory.removePiece(1, piece);
      onPieceEvicted(1, piece);
    }
    Files.delete(directory);
    Files.move(moved, directory);

    storePiece(1);

    assertThat(new PieceCache(directory).loadPieces()).containsExactly(new PieceId(1, 1));
  }

  @Test
  void lastingWriteErrorLowersTheLimitOnce(@TempDir Path directory) throws IOException {
    var clockMs = new AtomicLong();
    var cache = new PieceCache(directory, clockMs::get);
    for (int piece = 0; piece < 20; piece++) {
      cache.storePiece(new PieceId(1, piece), manifest, bytes);
    }

    for (int piece = 0; piece < 2; piece++) {
      clockMs.addAndGet(61_000);
      Thread.currentThread().interrupt();
      Throwable failure =
          catchThrowable(() -> cache.storePiece(new PieceId(1, 20), manifest, bytes));
      Thread.interrupted();
      assertThat(failure).isInstanceOf(IOException.class);
      cache.deletePiece(new PieceId(1, piece));
    }

    assertThat(cache.computeDiskBytes(PIECE_BYTES)).isGreaterThanOrEqualTo(18L * PIECE_BYTES);
  }

  /** Without free inodes, a new title needs three, and the first lowering frees two. */
  @Test
  void writeErrorsOfANewTitleLowerTheLimitTwice(@TempDir Path directory) throws IOException {
    var clockMs = new AtomicLong();
    var cache = new PieceCache(directory, clockMs::get);
    for (int piece = 0; piece < 20; piece++) {
      cache.storePiece(new PieceId(1, piece), manifest, bytes);
    }

    int heldCount = 20;
    for (int attempt = 0; attempt < 5; attempt++) {
      clockMs.addAndGet(61_000);
      Thread.currentThread().interrupt();
      Throwable failure =
          catchThrowable(() -> cache.storePiece(new PieceId(2, 0), manifest, bytes));
      Thread.interrupted();
      assertThat(failure).isInstanceOf(IOException.class);
      while ((long) heldCount * PIECE_BYTES > cache.computeDiskBytes(PIECE_BYTES)) {
        cache.deletePiece(new PieceId(1, --heldCount));
      }
    }

    assertThat(heldCount).isEqualTo(16);
  }

  @Test
  void retentionValuesOutlastTheProcess() throws IOException {
    storePiece(0);
    inventory.putRetentionValue(new RetentionValue(1, 0, 32, 77));

    writer.storeRetentionValues();

    assertThat(loadRetentionValues()).extracting(RetentionValue::value).containsExactly(77);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{}",
        "{\"values\": [null]}",
        "{\"values\": [{\"title_id\": 1}]}",
        "{\"values\": [{"
      })
  void damagedRetentionFileCostsOnlyTheValues(String text) throws IOException {
    storePiece(0);
    assertThat(loadRetentionValues()).as("without a file, as in state version 1").isEmpty();

    Files.writeString(disk.getPath("/cache/retention"), text);

    assertThat(loadRetentionValues()).isEmpty();
  }

  private List<RetentionValue> loadRetentionValues() throws IOException {
    var cache = new PieceCache(disk.getPath("/cache"));
    assertThat(cache.loadPieces()).hasSize(1);
    return cache.loadRetentionValues();
  }

  @Test
  void hungDiskDelaysOnePieceAndQueuesNoOther() throws Exception {
    Queue<Runnable> diskTasks = new ConcurrentLinkedQueue<>();
    var cache = new PieceCache(disk.getPath("/hung"));
    var hung = new CacheWriter(cache, () -> {}, inventory, 1_000_000_000, diskTasks::add);

    for (int piece = 0; piece < 3; piece++) {
      byte[] received = piece == 2 ? new byte[1] : bytes;
      CacheWriter.Result result =
          hung.verifyAndStore(new PieceId(1, piece), manifest, received).get(30, TimeUnit.SECONDS);
      assertThat(result.isVerified()).isEqualTo(piece != 2);
      assertThat(result.isStored()).isFalse();
    }
    diskTasks.remove().run();
    assertThat(diskTasks).isEmpty();

    var later = hung.verifyAndStore(new PieceId(1, 3), manifest, bytes);
    diskTasks.remove().run();
    assertThat(later.join().isStored()).isTrue();
  }

  @Test
  void timeInTheQueueDoesNotCountTowardTheTimeout() {
    Executor slowDisk =
        CompletableFuture.delayedExecutor(CacheWriter.WRITE_TIMEOUT_MS / 30, TimeUnit.MILLISECONDS);
    var cache = new PieceCache(disk.getPath("/slow"));
    var slow = new CacheWriter(cache, () -> {}, inventory, 1_000_000_000, slowDisk);

    var results =
        IntStream.range(0, 35)
            .mapToObj(index -> slow.verifyAndStore(new PieceId(1, 0), manifest, bytes))
            .toList();

    assertThat(results).allMatch(result -> result.join().isStored());
  }

  @Test
  void onlyTheOwnerCanReadANewOrAnEarlierCache(@TempDir Path parent) throws IOException {
    Path directory = parent.resolve("cache");
    var ownerOnly = PosixFilePermissions.fromString("rwx------");
    new PieceCache(directory).storeManifest(1, manifest);
    assertThat(Files.getPosixFilePermissions(directory)).isEqualTo(ownerOnly);

    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    new PieceCache(directory).loadPieces();

    assertThat(Files.getPosixFilePermissions(directory)).isEqualTo(ownerOnly);
  }

  @Test
  void growsWhenSpaceIsFreed() throws IOException {
    Path other = Files.write(disk.getPath("/other"), new byte[5 * PIECE_BYTES]);
    IntStream.range(0, 10).forEach(this::storePiece);
    assertThat(countHeldPieces()).isEqualTo(3);

    Files.delete(other);
    IntStream.range(10, 20).forEach(this::storePiece);

    assertThat(countHeldPieces()).isEqualTo(8);
  }

  @Override
  public void onReportedPiecesChanged(int titleId) {}

  @Override
  public void onPieceEvicted(int titleId, int piece) {
    writer.deleteIfUnused(new PieceId(titleId, piece));
  }

  private boolean storePiece(int piece) {
    var id = new PieceId(1, piece);
    CacheWriter.Result result = writer.verifyAndStore(id, manifest, bytes).join();
    writer.applyResult(result);
    if (result.isStored()) {
      inventory.addPieces(1, piece, piece + 1);
    }
    writer.endStore(id);
    return result.isStored();
  }

  private long countHeldPieces() {
    return IntStream.range(0, PIECE_COUNT)
        .filter(piece -> inventory.containsPiece(1, piece))
        .count();
  }
}
