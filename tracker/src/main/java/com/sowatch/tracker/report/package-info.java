/** Savings reports: counters for Prometheus, and queries of their history. */
package com.sowatch.tracker.report;
