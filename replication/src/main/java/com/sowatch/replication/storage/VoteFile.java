package com.sowatch.replication.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The current term and vote: checksum (4 bytes), term (8), peer name padded with zeros. The file is
 * smaller than a sector, so it is overwritten atomically with one sync. JRaft's own file has no
 * checksum and takes two.
 */
final class VoteFile implements RaftMetaStorage {
  private static final int FILE_BYTES = 64;
  private static final int PEER_OFFSET = 12;

  private final Path file;
  private final Watermark watermark;
  private Consumer<IOException> failureHandler = _ -> {};
  private Predicate<PeerId> isVoteValid = _ -> true;
  private volatile long term;
  private PeerId votedFor = PeerId.emptyPeer();

  private VoteFile(Path file, Watermark watermark) {
    this.file = file;
    this.watermark = watermark;
  }

  static VoteFile open(Path file, Watermark watermark) throws IOException {
    if (!Files.exists(file)) {
      DurableFiles.writeAtomically(file, encodeVote(0, PeerId.emptyPeer()));
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    if (content.limit() != FILE_BYTES || content.getInt() != computeChecksum(content)) {
      throw new CorruptDataException(file, "checksum mismatch");
    }
    var voteFile = new VoteFile(file, watermark);
    voteFile.term = content.getLong();
    voteFile.votedFor.parse(US_ASCII.decode(content).toString().trim());
    return voteFile;
  }

  void setFailureHandler(Consumer<IOException> handler) {
    failureHandler = handler;
  }

  void setVoteFilter(Predicate<PeerId> filter) {
    isVoteValid = filter;
  }

  @Override
  public boolean setTermAndVotedFor(long newTerm, PeerId peer) {
    try {
      Files.write(file, encodeVote(newTerm, peer), WRITE, DSYNC);
    } catch (IOException e) {
      failureHandler.accept(new IOException("cannot write " + file + ": " + e));
      return false;
    }
    watermark.raiseTerm(newTerm);
    term = newTerm;
    votedFor = peer;
    return isVoteValid.test(peer);
  }

  @Override
  public boolean setTerm(long newTerm) {
    return setTermAndVotedFor(newTerm, votedFor);
  }

  @Override
  public boolean setVotedFor(PeerId peer) {
    return setTermAndVotedFor(term, peer);
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public PeerId getVotedFor() {
    return votedFor;
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}

  private static byte[] encodeVote(long term, PeerId peer) {
    ByteBuffer content =
        ByteBuffer.allocate(FILE_BYTES)
            .putLong(Integer.BYTES, term)
            .put(PEER_OFFSET, peer.toString().getBytes(US_ASCII));
    return content.putInt(0, computeChecksum(content)).array();
  }

  private static int computeChecksum(ByteBuffer content) {
    return DurableFiles.computeChecksum(content, Integer.BYTES, FILE_BYTES - Integer.BYTES);
  }
}
