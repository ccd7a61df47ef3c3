import { fetchLocation } from "./api.js";
import { createBadge, createCode, createElement, getElement, updateContent } from "./dom.js";
import { formatTime } from "./format.js";
import { createMemberTable, linkServers } from "./serverstate.js";
import { createVolumeLink } from "./volumes.js";

const VERDICTS = {
  readable: { label: "Readable", tone: "ok", meaning: "A server has just answered a read of this photo's header." },
  deleted: { label: "Deleted", tone: "neutral", meaning: "This photo was deleted, or its upload was canceled." },
  unknown_id: { label: "No such photo", tone: "warning", meaning: "The ID is mistyped, or belongs to another cluster." },
  unknown_volume: { label: "Unknown volume", tone: "warning", meaning: "The ID is mistyped or belongs to another cluster, or this master has not heard of its volume. The photo may exist." },
  absent: { label: "Not found", tone: "warning", meaning: "This photo was deleted or never stored." },
  unreadable: { label: "Unreadable", tone: "critical", meaning: "The read has failed. The photo may still exist." },
};

// The latest search, as {photoID, isPending, result}. Its result is {time, location} or {error}.
let search = null;

// Accepts an ID, a line of the output of put, or a photo's URL with any query string, fragment or file extension.
function extractPhotoID(text) {
  const path = text.trim().split(/[?#\s]/)[0].replace(/(\/placement)?\/*$/, "");
  return path.split("/").at(-1).replace(/\.\w+$/, "");
}

const countPhotoIDs = (text) => new Set(text.toLowerCase().match(/\b[a-z2-7]{32}\b/g)).size;

export function startSearch() {
  search = { photoID: extractPhotoID(getElement("photo-id").value) };
}

// Another input ends the search and its periodic reads, so that no result stands under an ID that it does not describe.
export function endSearchIfChanged() {
  if (extractPhotoID(getElement("photo-id").value) !== search?.photoID) search = null;
}

// Repeats the search, unless its last request is pending.
export async function refreshSearch() {
  const current = search;
  if (!current || current.isPending) return;
  current.isPending = true;
  current.result = await fetchLocation(current.photoID).then((location) => ({ time: Date.now(), location }), (error) => ({ error }));
  current.isPending = false;
}

function createPlacement(status, placement) {
  const replicas = placement.replicas.map((address) =>
    placement.members.find((member) => member.address === address)?.server ?? status.servers.find((server) => server.address === address)?.id);
  const isSealed = placement.state === "sealed";
  const location = isSealed ? `The ID names shard ${placement.shard_index}.` : "Its replicas hold its photos.";
  return [
    createElement("p", {}, "Volume ", createVolumeLink(placement.volume), ` is ${placement.state}. ${location}`),
    createMemberTable(status, placement.members.map((member) => member.server), replicas.filter(Boolean), isSealed ? placement.shard_index : undefined),
  ];
}

function createResult(status, result) {
  if (!result) return [createElement("p", { class: "muted" }, "Reading…")];
  if (result.error) return [createElement("p", { class: "error" }, result.error.message)];
  const { verdict, reason, placement } = result.location;
  const { label, tone, meaning } = VERDICTS[verdict];
  const idCount = countPhotoIDs(getElement("photo-id").value);
  return [
    ...(idCount > 1 ? [createElement("p", { class: "error" }, `The input has ${idCount} photo IDs, and only one is checked.`)] : []),
    createElement("p", { role: "status" }, createBadge(label, tone), " ", createCode(search.photoID), `: ${meaning}`),
    createElement("p", { class: "muted" }, `Checked at ${formatTime(result.time)}: `, ...linkServers(status, reason)),
    ...(placement ? createPlacement(status, placement) : []),
  ];
}

export function renderPlacement(status) {
  updateContent(getElement("placement"), ...(search ? createResult(status, search.result) : []));
}
