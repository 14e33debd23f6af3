/** Builds maps from CSV tables. */
package com.sowatch.alto.csv;
