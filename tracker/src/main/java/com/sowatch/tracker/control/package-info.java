/**
 * The control plane: a replicated key-value table with a copy on every tracker, and the loop that
 * places replicas, balances leaders and splits titles.
 */
package com.sowatch.tracker.control;
