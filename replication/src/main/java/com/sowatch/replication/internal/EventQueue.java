package com.sowatch.replication.internal;

import static com.sowatch.replication.internal.JraftInternals.findField;

import com.lmax.disruptor.AbstractSequencer;
import com.lmax.disruptor.EventHandler;
import com.lmax.disruptor.EventProcessor;
import com.lmax.disruptor.RingBuffer;
import com.lmax.disruptor.Sequence;
import com.lmax.disruptor.SequenceBarrier;
import com.lmax.disruptor.Sequencer;
import com.lmax.disruptor.WaitStrategy;
import com.lmax.disruptor.dsl.BasicExecutor;
import com.lmax.disruptor.dsl.Disruptor;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.commons.lang3.ClassUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;

/**
 * One of JRaft's disruptors without its thread, so that one thread can serve those of all groups.
 * JRaft publishes and handles the events as before. Only one thread at a time may consume.
 */
public final class EventQueue {
  private static final Class<?> REPOSITORY_CLASS = findDslClass("ConsumerRepository");
  private static final Class<?> CONSUMER_CLASS = findDslClass("EventProcessorInfo");
  private static final VarHandle CONSUMERS =
      findField(Disruptor.class, "consumerRepository", REPOSITORY_CLASS);
  private static final VarHandle EXECUTOR = findField(Disruptor.class, "executor", Executor.class);
  private static final VarHandle THREADS = findField(BasicExecutor.class, "threads", Queue.class);
  private static final VarHandle PROCESSOR =
      findField(CONSUMER_CLASS, "eventprocessor", EventProcessor.class);
  private static final VarHandle HANDLER = findField(CONSUMER_CLASS, "handler", EventHandler.class);
  private static final VarHandle SEQUENCER =
      findField(RingBuffer.class.getSuperclass(), "sequencer", Sequencer.class);

  /** A variable handle cannot write a final field. */
  private static final Field WAIT_STRATEGY =
      Failable.get(() -> AbstractSequencer.class.getDeclaredField("waitStrategy"));

  private final RingBuffer<?> ring;
  private final Sequencer sequencer;
  private final EventHandler<Object> handler;
  private final Sequence handledSequence;

  private record Signal(Runnable listener) implements WaitStrategy {
    @Override
    public long waitFor(
        long sequence, Sequence cursor, Sequence dependent, SequenceBarrier barrier) {
      throw new UnsupportedOperationException("the disruptor's thread has ended");
    }

    @Override
    public void signalAllWhenBlocking() {
      listener.run();
    }
  }

  /** Ends the thread of {@code disruptor} after its current batch. */
  @SuppressWarnings("unchecked")
  EventQueue(Disruptor<?> disruptor) {
    Object consumer = ((Iterable<?>) CONSUMERS.get(disruptor)).iterator().next();
    var processor = (EventProcessor) PROCESSOR.get(consumer);
    var executor = (BasicExecutor) EXECUTOR.get(disruptor);
    haltProcessor(processor, (Thread) ((Queue<?>) THREADS.get(executor)).element());
    ring = disruptor.getRingBuffer();
    sequencer = (Sequencer) SEQUENCER.get(ring);
    handler = (EventHandler<Object>) HANDLER.get(consumer);
    handledSequence = processor.getSequence();
  }

  /** {@code listener} runs now and after each publication, under any of JRaft's locks. */
  public void setListener(Runnable listener) {
    Failable.run(() -> FieldUtils.writeField(WAIT_STRATEGY, sequencer, new Signal(listener), true));
    VarHandle.fullFence();
    listener.run();
  }

  public int getEventCount() {
    long handled = handledSequence.get();
    return (int) (sequencer.getHighestPublishedSequence(handled + 1, ring.getCursor()) - handled);
  }

  /** {@code index} is below {@link #getEventCount}. */
  public Object peekEvent(int index) {
    return ring.get(handledSequence.get() + 1 + index);
  }

  /** Passes the first {@code count} events to JRaft as one batch, even if one of them fails. */
  public void handleEvents(int count, Consumer<Throwable> failureHandler) {
    long lastSequence = handledSequence.get() + count;
    for (long sequence = handledSequence.get() + 1; sequence <= lastSequence; sequence++) {
      try {
        handler.onEvent(ring.get(sequence), sequence, sequence == lastSequence);
      } catch (Exception | Error e) {
        failureHandler.accept(e);
      }
    }
    handledSequence.set(lastSequence);
  }

  /** A processor that has not yet started ignores a halt, so it is repeated. */
  private static void haltProcessor(EventProcessor processor, Thread thread) {
    boolean wasInterrupted = false;
    while (thread.isAlive()) {
      processor.halt();
      try {
        thread.join(Duration.ofMillis(1));
      } catch (InterruptedException _) {
        wasInterrupted = true;
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private static Class<?> findDslClass(String name) {
    return Failable.get(() -> ClassUtils.getClass(Disruptor.class.getPackageName() + "." + name));
  }
}
