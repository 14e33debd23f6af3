package com.sowatch.server.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TrackerContactTest {
  @Test
  void contactIsLostUntilAResponseAndIsProbedAfterFiveSilentSeconds() {
    var responseCount = new AtomicLong();
    var nowMs = new AtomicLong();
    var contact = new TrackerContact(responseCount::get, nowMs::get);
    contact.sampleResponses();
    assertThat(contact.isLost()).isTrue();
    assertThat(contact.isProbeDue()).isTrue();

    responseCount.incrementAndGet();
    contact.sampleResponses();
    nowMs.set(5_000);
    assertThat(contact.isProbeDue()).isFalse();
    nowMs.incrementAndGet();
    assertThat(contact.isProbeDue()).isTrue();
    assertThat(contact.isLost()).isFalse();
  }

  @Test
  void contactIsLostAfterTwentySilentSecondsUntilAnyResponse() {
    var responseCount = new AtomicLong(1);
    var nowMs = new AtomicLong();
    var contact = new TrackerContact(responseCount::get, nowMs::get);
    contact.sampleResponses();

    nowMs.set(20_000);
    assertThat(contact.isLost()).isFalse();
    nowMs.incrementAndGet();
    contact.sampleResponses();
    assertThat(contact.isLost()).isTrue();

    responseCount.incrementAndGet();
    contact.sampleResponses();
    assertThat(contact.isLost()).isFalse();
  }
}
