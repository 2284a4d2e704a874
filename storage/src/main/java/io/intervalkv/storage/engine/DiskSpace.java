package io.intervalkv.storage.engine;

/** The usable and the total size of a file system. */
public record DiskSpace(long freeBytes, long sizeBytes) {}
