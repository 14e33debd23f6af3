package com.sowatch.replication.storage;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.sowatch.replication.StateMachine;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;

/**
 * A replica's snapshots, in JRaft's directory layout. Each holds one data file: the content, then a
 * CRC-32C of JRaft's metadata (index, term and members, otherwise unprotected) and the content.
 */
public final class SnapshotStore {
  private static final String DATA_FILE = "data";
  private static final int BUFFER_BYTES = 256 << 10;

  private final Path directory;
  private final LocalSnapshotStorage jraftStorage;

  SnapshotStore(Path directory) {
    this.directory = directory;
    var options = new RaftOptions();
    options.setSyncMeta(true); // Off by default: power loss could leave a snapshot unreadable.
    this.jraftStorage = new UninterruptedSnapshotStorage(directory, options);
  }

  /** Writes and syncs the data file, and returns its size. */
  public long writeSnapshot(SnapshotWriter writer, StateMachine.Snapshot snapshot)
      throws IOException {
    Path file = Path.of(writer.getPath(), DATA_FILE);
    try (var fileOutput = DurableFiles.openSyncedOutput(file)) {
      CRC32C checksum = startChecksum(writer.getCurrentMeta());
      try (var output =
          new BufferedOutputStream(
              new CheckedOutputStream(CloseShieldOutputStream.wrap(fileOutput), checksum),
              BUFFER_BYTES)) {
        snapshot.writeTo(output);
      }
      fileOutput.write(ByteBuffer.allocate(4).putInt((int) checksum.getValue()).array());
    }
    writer.addFile(DATA_FILE);
    return Files.size(file);
  }

  /** Verifies a snapshot, then opens its content. */
  public InputStream openContent(SnapshotReader reader) throws IOException {
    Path file = verifySnapshot(reader.load());
    return new BufferedInputStream(
        limitToContent(Files.newInputStream(file), Files.size(file)), BUFFER_BYTES);
  }

  /** Checks the stored snapshot that {@code meta} describes, and returns its data file. */
  public Path verifySnapshot(SnapshotMeta meta) throws IOException {
    Path file =
        directory
            .resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + meta.getLastIncludedIndex())
            .resolve(DATA_FILE);
    if (!Files.exists(file) || Files.size(file) < Integer.BYTES) {
      throw new CorruptDataException(file, "it is missing or truncated");
    }
    try (var input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      CRC32C checksum = startChecksum(meta);
      new CheckedInputStream(limitToContent(input, Files.size(file)), checksum)
          .transferTo(OutputStream.nullOutputStream());
      if (input.readInt() != (int) checksum.getValue()) {
        throw new CorruptDataException(file, "checksum mismatch");
      }
    }
    return file;
  }

  public boolean isLatestSnapshot(SnapshotMeta meta) {
    return meta.getLastIncludedIndex() == jraftStorage.getLastSnapshotIndex();
  }

  /** Verifies the latest snapshot and returns its last index, or 0 if there is none. */
  long open() throws IOException {
    DurableFiles.createDirectories(directory);
    // A separate instance, because JRaft initializes its own and would count references twice.
    var storage = new LocalSnapshotStorage(directory.toString(), null, new RaftOptions());
    if (!storage.init(null)) {
      throw new IOException("cannot open " + directory);
    }
    long index = storage.getLastSnapshotIndex();
    if (index > 0) {
      verifySnapshot(readMetadata(storage));
    }
    return index;
  }

  SnapshotStorage getJraftStorage() {
    return jraftStorage;
  }

  private SnapshotMeta readMetadata(LocalSnapshotStorage storage) throws IOException {
    try (SnapshotReader reader = storage.open()) {
      if (reader != null && reader.load() != null && reader.listFiles().contains(DATA_FILE)) {
        return reader.load();
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      // JRaft allocates whatever a length field of the metadata file asks for.
      throw new CorruptDataException(directory, "the snapshot's metadata is unreadable: " + e);
    }
    throw new CorruptDataException(directory, "the snapshot's metadata is unreadable");
  }

  private static InputStream limitToContent(InputStream input, long fileBytes) throws IOException {
    return BoundedInputStream.builder()
        .setInputStream(input)
        .setMaxCount(fileBytes - Integer.BYTES)
        .get();
  }

  private static CRC32C startChecksum(SnapshotMeta meta) {
    var checksum = new CRC32C();
    checksum.update(meta.toByteArray());
    return checksum;
  }
}
