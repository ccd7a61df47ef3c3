// Returns the used and total bytes of the directories of servers that are in service.
export function sumCapacity(servers) {
  const capacity = { usedBytes: 0, totalBytes: 0 };
  for (const directory of servers.flatMap((server) => server.directories)) {
    if (directory.failure) continue;
    capacity.usedBytes += directory.capacity_bytes - directory.free_bytes;
    capacity.totalBytes += directory.capacity_bytes;
  }
  return capacity;
}

export const sumStoredBytes = (servers) => servers.reduce((sum, server) => sum + server.stored_bytes, 0);
