package com.sowatch.client;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets the right to hold a title that a tracker wants copied. Call it on the event loop. */
final class CopyGrants {
  /** Blocks for a descriptor's verified manifest. */
  interface ManifestLoader {
    Manifest loadManifest(TitleDescriptor descriptor) throws IOException;
  }

  record Grant(TitleDescriptor descriptor, AccessPass pass, Manifest manifest) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(CopyGrants.class);

  private final AccountClient account;
  private final ManifestLoader manifests;
  private final Executor eventLoop;
  private @Nullable Grant grant;
  private boolean isRequestPending;

  /** The shard that was last sent a copy's pass, and the exchange that carried it. */
  private int shardId = -1;

  private long sequence;

  CopyGrants(AccountClient account, ManifestLoader manifests, Executor eventLoop) {
    this.account = account;
    this.manifests = manifests;
    this.eventLoop = eventLoop;
  }

  /** Calls {@code listener} on the event loop if the account service grants the title. */
  void requestGrant(int titleId, Credential credential, Consumer<Grant> listener) {
    if (isRequestPending) {
      return;
    }
    isRequestPending = true;
    var unused =
        CompletableFuture.supplyAsync(
                () -> fetchGrant(titleId, credential),
                task -> DaemonThreads.start("sowatch-copy-grant", task))
            .whenCompleteAsync(
                (result, ignoredError) -> {
                  isRequestPending = false;
                  if (result != null && result.isPresent()) {
                    grant = result.get();
                    listener.accept(grant);
                  }
                },
                eventLoop);
  }

  Grant getGrant() {
    return Objects.requireNonNull(grant);
  }

  void recordExchange(Exchange exchange) {
    if (exchange.isCopier() && exchange.demand() != null) {
      shardId = exchange.shardId();
      sequence = exchange.sequence();
    }
  }

  /** Such a reply says nothing about the title that is playing, even if it is a withdrawal. */
  boolean mayAnswerCopy(Reply reply) {
    return reply.shardId() == shardId && reply.sequence() <= sequence;
  }

  private Optional<Grant> fetchGrant(int titleId, Credential credential) {
    try {
      Optional<TitleDescriptor> descriptor =
          account
              .fetchCopyDescriptor(titleId, credential)
              .filter(found -> found.title().id() == titleId);
      return descriptor.isEmpty()
          ? Optional.empty()
          : Optional.of(
              new Grant(
                  descriptor.get(),
                  AccessPass.parse(descriptor.get().accessPass()),
                  manifests.loadManifest(descriptor.get())));
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.debug("Not copying title {}", titleId, e);
      return Optional.empty();
    }
  }
}
