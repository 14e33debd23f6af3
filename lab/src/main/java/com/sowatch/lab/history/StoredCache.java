package com.sowatch.lab.history;

import com.sowatch.lab.workload.Session;
import com.sowatch.protocol.RetentionValue;
import java.util.List;

/**
 * A cache between two processes.
 *
 * @param runs oldest first
 */
public record StoredCache(List<Session.Run> runs, List<RetentionValue> values) {}
