/**
 * Explains a run: where server bytes and late pieces come from, and what an optimal matching would
 * leave. Unlike the checker, it uses ground truth and what the viewer's logic says about itself.
 */
package com.sowatch.lab.diagnostics;
