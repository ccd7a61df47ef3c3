import { createBadge, createCode, createElement, createTable, getElement, replaceContent } from "./dom.js";
import { formatBytes, formatInteger, formatPercent } from "./format.js";

const DATA_SHARD_COUNT = 10;
const SHARD_COUNT = 14;
const REPLICA_COUNT = 3;
const HEALTH_TONES = { healthy: "ok", incomplete: "warning", degraded: "warning", unreadable: "critical" };

function createBucket(label, volumeCount, tone) {
  return createElement("div", { class: volumeCount > 0 ? tone : "", title: `Sealed volumes with ${label} surviving shards` },
    createElement("strong", {}, formatInteger(volumeCount)), `${label} shards`);
}

function createHistogram(volumeCounts) {
  const unreadableCount = volumeCounts.slice(0, DATA_SHARD_COUNT).reduce((sum, count) => sum + count);
  const buckets = [createBucket(`<${DATA_SHARD_COUNT}`, unreadableCount, "critical")];
  for (let shardCount = DATA_SHARD_COUNT; shardCount <= SHARD_COUNT; shardCount++) {
    buckets.push(createBucket(shardCount, volumeCounts[shardCount], shardCount === SHARD_COUNT ? "ok" : "warning"));
  }
  return buckets;
}

export function renderVolumes({ volumes, volume_counts: counts }) {
  const rows = volumes.map((volume) => [
    createCode(volume.volume),
    createBadge(volume.health, HEALTH_TONES[volume.health]),
    volume.wait_reason ? [`${volume.state}, `, createElement("abbr", { title: volume.wait_reason }, "waiting")] : volume.state,
    volume.state === "sealed" ? `${volume.shard_count}/${SHARD_COUNT} shards` : `${volume.replica_count}/${REPLICA_COUNT} replicas`,
    `${volume.member_count}/${SHARD_COUNT}`,
    formatBytes(volume.needle_bytes),
    formatPercent(volume.garbage_bytes, volume.needle_bytes),
  ]);
  getElement("volume-count").textContent =
    `${formatInteger(volumes.length)} of ${formatInteger(counts.writable + counts.sealing + counts.sealed)} listed`;
  replaceContent(getElement("shard-histogram"), ...createHistogram(counts.by_surviving_shards));
  replaceContent(getElement("volumes"), createTable(["Volume", "Health", "State", "Surviving", "Members", "Size", "Deleted"], rows, "No volumes."));
}
