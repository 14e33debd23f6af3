package com.sowatch.lab.bytes;

import com.sowatch.lab.check.ClientRecorder;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.source.TrackerTransport;
import com.sowatch.source.runtime.SourceInterceptor;
import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects a real server or viewer to its recorder, and applies the scenario's delay and faults to
 * its datagrams. The base delay of an exchange is added to its reply, because a viewer closes its
 * socket right after its last exchange.
 */
class SourceProbe<R extends ClientRecorder> implements SourceInterceptor {
  private record Link(TrackerTransport network, EventLoop eventLoop) {}

  private final Recording recording;
  private volatile @Nullable Link link;
  private volatile boolean isMuted;

  /** Guarded by {@code recording}; null before the host starts and after it leaves. */
  private @Nullable R recorder;

  SourceProbe(Recording recording) {
    this.recording = recording;
  }

  /** Starts recording. {@code recorderFactory} is given the transport to send through. */
  final void startRecording(Function<TrackerTransport, R> recorderFactory) {
    recording.recordEvent(_ -> recorder = recorderFactory.apply(this::transmitExchange));
  }

  final void stopRecording() {
    recordEvent((current, nowMs) -> {
      current.close(nowMs);
      recorder = null;
    });
  }

  /** Drops all further exchanges before they are recorded. */
  final void muteExchanges() {
    isMuted = true;
  }

  final void recordEvent(ObjLongConsumer<R> action) {
    recording.recordEvent(nowMs -> {
      if (recorder != null) {
        action.accept(recorder, nowMs);
      }
    });
  }

  @Override
  public final TrackerTransport wrapTransport(TrackerTransport network, EventLoop eventLoop) {
    link = new Link(network, eventLoop);
    return (tracker, exchange) -> {
      if (!isMuted) {
        recordEvent((current, nowMs) -> current.sendExchange(tracker, exchange, nowMs));
      }
    };
  }

  @Override
  public final void interceptReply(Reply reply, Consumer<Reply> agent) {
    for (int delayMs : recording.sampleDelaysMs()) {
      runAfter(
          delayMs + recording.getBaseDelayMs(),
          () ->
              recordEvent((current, nowMs) -> {
                Reply passed = current.receiveReply(reply, nowMs);
                if (passed != null) {
                  agent.accept(passed);
                }
              }));
    }
  }

  @Override
  public final void onUploadStarted(int titleId, int piece) {
    recordEvent((current, nowMs) -> current.onUploadStarted(titleId, piece, nowMs));
  }

  @Override
  public final void onForwardingStarted() {
    recordEvent(ClientRecorder::onSlotTaken);
  }

  @Override
  public final void onUploadEnded() {
    recordEvent(ClientRecorder::onUploadEnded);
  }

  private void transmitExchange(Endpoint tracker, Exchange exchange) {
    for (int delayMs : recording.sampleDelaysMs()) {
      runAfter(
          delayMs - recording.getBaseDelayMs(),
          () -> Objects.requireNonNull(link).network().send(tracker, exchange));
    }
  }

  private void runAfter(int delayMs, Runnable task) {
    if (delayMs == 0) {
      task.run();
    } else {
      var _ =
          Objects.requireNonNull(link).eventLoop().schedule(task, delayMs, TimeUnit.MILLISECONDS);
    }
  }
}
