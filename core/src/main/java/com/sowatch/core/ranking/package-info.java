/** Scoring sources and answering demand. */
package com.sowatch.core.ranking;
