/** Pieces on disk, as servers and peers both store them. */
package com.sowatch.source.storage;
