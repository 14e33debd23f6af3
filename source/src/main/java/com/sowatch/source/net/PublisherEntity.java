package com.sowatch.source.net;

import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Flow;
import org.apache.hc.core5.http.io.entity.AbstractHttpEntity;

/** Streams the body of a JDK request to Apache's client. */
final class PublisherEntity extends AbstractHttpEntity {
  private final BodyPublisher publisher;

  PublisherEntity(BodyPublisher publisher) {
    super((String) null, null);
    this.publisher = publisher;
  }

  @Override
  public InputStream getContent() {
    BodySubscriber<InputStream> stream = BodySubscribers.ofInputStream();
    publisher.subscribe(
        new Flow.Subscriber<ByteBuffer>() {
          @Override
          public void onSubscribe(Flow.Subscription subscription) {
            stream.onSubscribe(subscription);
          }

          @Override
          public void onNext(ByteBuffer buffer) {
            stream.onNext(List.of(buffer));
          }

          @Override
          public void onError(Throwable error) {
            stream.onError(error);
          }

          @Override
          public void onComplete() {
            stream.onComplete();
          }
        });
    return stream.getBody().toCompletableFuture().join();
  }

  @Override
  public long getContentLength() {
    return publisher.contentLength();
  }

  @Override
  public boolean isStreaming() {
    return false;
  }

  @Override
  public void close() {}
}
