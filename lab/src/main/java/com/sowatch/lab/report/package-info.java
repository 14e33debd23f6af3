/** Turns a run's measurements into its JSON report, a text summary and an HTML page. */
package com.sowatch.lab.report;
