package com.sowatch.lab.report;

import com.sowatch.lab.check.Measurements;
import java.util.List;
import java.util.Map;

/**
 * What a mode returns.
 *
 * @param extras further top-level keys of the report, such as {@code server_share_bound}
 * @param voidReasons why the measurements cannot be trusted; empty for a valid run
 */
public record RunResult(
    Measurements measurements, Map<String, Object> extras, List<String> voidReasons) {}
