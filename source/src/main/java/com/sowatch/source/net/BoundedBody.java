package com.sowatch.source.net;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;

/** Collects a response body up to a limit, as {@code BodyHandlers.limiting} does from Java 25. */
public final class BoundedBody implements HttpResponse.BodySubscriber<byte[]> {
  private final HttpResponse.BodySubscriber<byte[]> body =
      HttpResponse.BodySubscribers.ofByteArray();
  private final int maxBytes;
  private Flow.@Nullable Subscription subscription;
  private long byteCount;

  private BoundedBody(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  public static HttpResponse.BodyHandler<byte[]> createHandler(int maxBytes) {
    return response -> new BoundedBody(maxBytes);
  }

  static IOException createLimitException(int maxBytes) {
    return new IOException("the response body exceeds " + maxBytes + " bytes");
  }

  @Override
  public CompletionStage<byte[]> getBody() {
    return body.getBody();
  }

  @Override
  public void onSubscribe(Flow.Subscription newSubscription) {
    subscription = newSubscription;
    body.onSubscribe(newSubscription);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    byteCount += buffers.stream().mapToLong(ByteBuffer::remaining).sum();
    if (byteCount <= maxBytes) {
      body.onNext(buffers);
    } else if (subscription != null) {
      body.onError(createLimitException(maxBytes));
      subscription.cancel();
    }
  }

  @Override
  public void onError(Throwable error) {
    body.onError(error);
  }

  @Override
  public void onComplete() {
    body.onComplete();
  }
}
