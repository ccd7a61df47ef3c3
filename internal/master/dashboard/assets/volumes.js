import { fetchStatus } from "./api.js";
import { createAction, createBadge, createCode, createElement, createSortHeading, createTable, getElement, updateContent } from "./dom.js";
import { formatBytes, formatInteger, formatPercent } from "./format.js";
import { createMemberTable, createServerLink, linkServers } from "./serverstate.js";

// PAGE_SIZE equals MaxVolumeCount in api.go.
const PAGE_SIZE = 100;
const DATA_SHARD_COUNT = 10;
const SHARD_COUNT = 14;
const REPLICA_COUNT = 3;
export const HEALTH_TONES = { healthy: "ok", incomplete: "warning", degraded: "warning", unreadable: "critical" };

// The leader filters, sorts and pages the volumes. query is a protocol.VolumeQuery without its id_part.
const query = { server: undefined, order: "", offset: 0 };
let selectedID = null;

export const getVolumeQuery = () => ({ ...query, id_part: getElement("volume-filter").value.trim().toLowerCase() });

// Adds the open volume to status if it is not on the page, which a change of its health can cause.
export async function fetchSelectedVolume(status) {
  if (selectedID === null || status.volumes.some((volume) => volume.volume === selectedID)) return;
  status.volumesOffPage = (await fetchStatus({ id_part: selectedID })).volumes;
}

function setFilters(server, idPart) {
  Object.assign(query, { server, offset: 0 });
  getElement("volume-filter").value = idPart;
}

export const volumeActions = {
  openVolume(id) {
    selectedID = id;
    return "volume-details";
  },
  findVolume(id) {
    setFilters(undefined, id);
    selectedID = id;
    return "volume-panel";
  },
  closeVolume() {
    selectedID = null;
  },
  listServerVolumes(server) {
    setFilters(server || undefined, "");
    return "volume-panel";
  },
  sortVolumes(order) {
    Object.assign(query, { order, offset: 0 });
  },
  pageVolumes(offset) {
    query.offset = Number(offset);
    getElement("volumes").scrollTop = 0;
  },
};

export const createVolumeLink = (id) => createAction("findVolume", id, createCode(id));

function createBucket(label, volumeCount, tone) {
  return createElement("div", { class: volumeCount > 0 ? tone : "" },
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

function createVolumeTable(status) {
  const rows = status.volumes.map((volume) => ({
    key: volume.volume,
    cells: [
      createAction("openVolume", volume.volume, createCode(volume.volume)),
      createBadge(volume.health, HEALTH_TONES[volume.health]),
      volume.state,
      volume.state === "sealed" ? `${volume.shard_count}/${SHARD_COUNT} shards` : `${volume.replica_count}/${REPLICA_COUNT} replicas`,
      `${volume.member_count}/${SHARD_COUNT}`,
      volume.size_unknown ? "unknown" : formatBytes(volume.needle_bytes),
      volume.size_unknown ? "unknown" : formatPercent(volume.garbage_bytes, volume.needle_bytes),
      volume.wait_reason ? createElement("p", { class: "muted" }, ...linkServers(status, volume.wait_reason)) : "",
    ],
  }));
  const createHeading = (label, order) => createSortHeading(label, "sortVolumes", order, order === query.order, order !== "id");
  return createTable([createHeading("Volume", "id"), createHeading("Health", ""), "State", "Surviving", "Live members",
    createHeading("Size", "size"), createHeading("Deleted", "garbage"), "Waiting for"], rows, "No volumes.");
}

function createPager(status) {
  const endIndex = query.offset + status.volumes.length;
  const range = status.volumes.length > 0 ? `${formatInteger(query.offset + 1)}–${formatInteger(endIndex)}` : "0";
  return [
    query.server && createElement("span", { "data-key": "server" }, "on ", createServerLink(status, query.server)),
    query.server && createAction("listServerVolumes", "", "All servers"),
    createElement("span", {}, `${range} of ${formatInteger(status.matching_volume_count)}`),
    query.offset > 0 && createAction("pageVolumes", Math.max(query.offset - PAGE_SIZE, 0), "Previous"),
    endIndex < status.matching_volume_count && createAction("pageVolumes", endIndex, "Next"),
  ].filter(Boolean);
}

function createVolumeDetails(status, volume) {
  return [
    createElement("header", {},
      createElement("h3", {}, "Volume ", createCode(volume.volume), " ", createBadge(volume.health, HEALTH_TONES[volume.health])),
      createAction("closeVolume", "", "Close")),
    createMemberTable(status, volume.members, volume.replicas ?? []),
  ];
}

export function renderVolumes(status) {
  updateContent(getElement("volume-pager"), ...createPager(status));
  updateContent(getElement("shard-histogram"), ...createHistogram(status.volume_counts.by_surviving_shards));
  updateContent(getElement("volumes"), createVolumeTable(status));
  const selectedVolume = [...status.volumes, ...(status.volumesOffPage ?? [])].find((volume) => volume.volume === selectedID);
  updateContent(getElement("volume-details"), ...(selectedVolume ? createVolumeDetails(status, selectedVolume) : []));
}
