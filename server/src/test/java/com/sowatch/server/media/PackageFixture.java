package com.sowatch.server.media;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.server.content.StagedTitle;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Writes a packager's output, and publishes it. */
abstract class PackageFixture {
  static final int PIECE_BYTES = 1_000;

  @TempDir Path parent;
  Path root;

  @BeforeEach
  void createDirectory() throws IOException {
    root = Files.createDirectory(parent.resolve("output"));
    Files.writeString(parent.resolve("secret"), "not to be published");
  }

  /** Also checks that a server's copy of every file equals the original. */
  FileIndex publishDirectory() throws IOException {
    Path contentDirectory = parent.resolve("content");
    try (var staged =
        StagedTitle.stageTitle(TitleSource.readPath(root, PIECE_BYTES), contentDirectory, "")) {
      staged.commitUnsynced(0);
    }
    var content = new ContentDirectory(contentDirectory, Runnable::run);
    content.scanFiles();
    Manifest manifest = content.findManifest(0);
    var pieces = new ByteArrayOutputStream();
    for (int piece = 0; piece < manifest.getPieceCount(); piece++) {
      pieces.write(content.findPiece(0, piece).readVerifiedBytes());
    }
    for (FileIndex.Entry file : manifest.findFileIndex().files()) {
      ByteBuffer bytes = ByteBuffer.allocate((int) file.getLength()).put(file.head());
      bytes.put(pieces.toByteArray(), (int) file.tailOffset(), (int) file.tailLength());
      assertThat(root.resolve(file.path())).hasBinaryContent(bytes.array());
    }
    return manifest.findFileIndex();
  }

  static List<String> listPathsInPieces(FileIndex index) {
    return index.files().stream()
        .filter(file -> file.tailLength() > 0)
        .map(FileIndex.Entry::path)
        .toList();
  }

  void writePlaylist(String path, String lines) throws IOException {
    writeText(path, "#EXTM3U\n#EXT-X-TARGETDURATION:5\n" + lines + "\n#EXT-X-ENDLIST\n");
  }

  void writeMpd(String addressing) throws IOException {
    writeText(
        "a.mpd",
        """
        <MPD xmlns="urn:mpeg:dash:schema:mpd:2011" mediaPresentationDuration="P0Y0M0DT0H0M10S">
          <Period><AdaptationSet>%s<Representation id="v" bandwidth="77"/></AdaptationSet></Period>
        </MPD>
        """
            .formatted(addressing));
  }

  void writeText(String path, String text) throws IOException {
    Files.createDirectories(root.resolve(path).getParent());
    Files.writeString(root.resolve(path), text);
  }

  void writeFiles(int byteCount, String... paths) throws IOException {
    for (String path : paths) {
      byte[] bytes = new byte[byteCount];
      new Random(path.hashCode()).nextBytes(bytes);
      Files.createDirectories(root.resolve(path).getParent());
      Files.write(root.resolve(path), bytes);
    }
  }
}
