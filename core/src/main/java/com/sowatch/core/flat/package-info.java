/**
 * Containers in primitive arrays, which the collector neither traces nor copies again. See
 * journal/flat-tables.md.
 */
package com.sowatch.core.flat;
