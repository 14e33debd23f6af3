package com.sowatch.client.transfer;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import org.jspecify.annotations.Nullable;

/** Where a source is, and the key that it must prove. Without a key it is never contacted. */
public record SourceAddress(Endpoint endpoint, @Nullable KeyFingerprint keyFingerprint) {}
