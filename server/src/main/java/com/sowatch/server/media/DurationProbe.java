package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.drew.imaging.mp4.Mp4Reader;
import com.drew.metadata.Metadata;
import com.drew.metadata.MetadataException;
import com.drew.metadata.mp4.Mp4BoxHandler;
import com.drew.metadata.mp4.Mp4Directory;
import com.google.common.primitives.Doubles;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.DoubleStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the playing time of a media file. */
final class DurationProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(DurationProbe.class);
  private static final int TIMEOUT_SECONDS = 30;

  /** Containers only: a playlist format would make ffprobe open other files. */
  private static final String FORMATS = "mov,matroska,mpegts,mpeg,avi,flv,ogg,asf,mp3,aac,flac,wav";

  private DurationProbe() {}

  /**
   * Reads an MP4 header in this process, and leaves other containers and fragmented MP4 to {@code
   * ffprobe}. That takes about 0.1 s, so it is skipped for one piece, which has no pace to keep.
   */
  static OptionalDouble findSeconds(Path file, long offset, int pieceCount) throws IOException {
    OptionalDouble seconds = readMp4Header(file, offset);
    return seconds.isPresent() || pieceCount == 1 ? seconds : runFfprobe(file, offset);
  }

  private static OptionalDouble readMp4Header(Path file, long offset) throws IOException {
    var metadata = new Metadata();
    var isFragmented = new AtomicBoolean();
    try (InputStream input = new BufferedInputStream(new FileInputStream(file.toFile()))) {
      input.skipNBytes(offset);
      Mp4Reader.extract(
          input,
          new Mp4BoxHandler(metadata) {
            @Override
            public boolean shouldAcceptContainer(String type) {
              // The header of a fragmented file has at most the first fragment's duration.
              isFragmented.compareAndSet(false, type.equals("mvex"));
              return type.equals("moov");
            }

            @Override
            public boolean shouldAcceptBox(String type) {
              return type.equals("mvhd");
            }
          });
      Mp4Directory header = metadata.getFirstDirectoryOfType(Mp4Directory.class);
      return header == null || isFragmented.get()
          ? OptionalDouble.empty()
          : keepValid(
              header.getDouble(Mp4Directory.TAG_DURATION)
                  / header.getDouble(Mp4Directory.TAG_TIME_SCALE));
    } catch (MetadataException | RuntimeException e) {
      LOGGER.debug("The file has no usable MP4 header", e);
      return OptionalDouble.empty();
    }
  }

  private static OptionalDouble runFfprobe(Path file, long offset) throws IOException {
    Process process;
    try {
      process =
          new ProcessBuilder(
                  "ffprobe",
                  "-format_whitelist",
                  FORMATS,
                  "-show_entries",
                  "format=duration",
                  "-of",
                  "csv=p=0",
                  (offset == 0 ? "" : "subfile,,start," + offset + ",end,0,,:") + "file:" + file)
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
    } catch (IOException e) {
      LOGGER.debug("Cannot run ffprobe", e);
      return OptionalDouble.empty();
    }
    try {
      if (!process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        return OptionalDouble.empty();
      }
      Double seconds =
          Doubles.tryParse(new String(process.getInputStream().readAllBytes(), US_ASCII).strip());
      return seconds == null ? OptionalDouble.empty() : keepValid(seconds);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for ffprobe");
    } finally {
      process.destroyForcibly();
    }
  }

  private static OptionalDouble keepValid(double seconds) {
    return DoubleStream.of(seconds).filter(value -> value > 0 && Double.isFinite(value)).findAny();
  }
}
