import { sumCapacity, sumStoredBytes } from "./capacity.js";
import { createElement, getElement, replaceContent } from "./dom.js";
import { formatBytes, formatCount, formatInteger, formatPercent, formatTime } from "./format.js";

export function renderVerdict(tone, title, explanation) {
  const verdict = getElement("verdict");
  verdict.hidden = false;
  verdict.className = tone;
  // A screen reader announces every change of this element.
  if (verdict.textContent !== title + explanation) verdict.replaceChildren(createElement("strong", {}, title), explanation);
}

function renderHealth({ health, failure_tolerance: failureTolerance, volume_counts: counts }) {
  const tolerance = failureTolerance > 0
    ? `Every volume survives ${formatCount(failureTolerance, "more server failure")}.`
    : "One more server failure can make a volume unreadable.";
  if (health === "unreadable") {
    renderVerdict("critical", "Some data is unreadable", `Photos in ${formatCount(counts.unreadable, "volume")} cannot be read until servers return.`);
  } else if (health === "degraded") {
    renderVerdict("warning", "Degraded, but all data is readable", `Redundancy is reduced in ${formatCount(counts.degraded, "volume")}. ${tolerance}`);
  } else if (health === "incomplete") {
    renderVerdict("warning", "Photos may be missing", `${formatCount(counts.incomplete, "volume")} lost logs or shard blocks. ${tolerance}`);
  } else if (counts.writable + counts.sealing + counts.sealed === 0) {
    renderVerdict("accent", "No volumes yet", "A volume needs 14 servers.");
  } else {
    renderVerdict("ok", "All data is safe", tolerance);
  }
}

function createTotal(label, value, detail) {
  return createElement("div", { class: "panel" },
    createElement("dt", { class: "muted" }, label),
    createElement("dd", { class: "total" }, value),
    createElement("dd", { class: "muted" }, detail));
}

export function renderOverview(status) {
  renderHealth(status);
  const downMasters = (status.master_statuses ?? []).filter((master) => master.state === "down").map((master) => `, ${master.address} is down`);
  getElement("connection").textContent =
    `Leader ${status.leader} · ${formatCount(status.masters.length, "master")}${downMasters.join("")} · updated ${formatTime(Date.now())}`;
  getElement("pool-failure").hidden = !status.pool_failure;
  getElement("pool-failure").textContent =
    `Uploads are accepted by ${formatCount(status.volume_counts.accepting_uploads, "volume")}, and no more can be created: ${status.pool_failure}`;

  const liveServers = status.servers.filter((server) => server.live);
  const { usedBytes, totalBytes } = sumCapacity(liveServers);
  const { writable, sealing, sealed } = status.volume_counts;
  replaceContent(getElement("totals"),
    createTotal("Live servers", `${formatInteger(liveServers.length)} of ${formatInteger(status.servers.length)}`,
      `in ${formatCount(new Set(status.servers.map((server) => server.rack)).size, "rack")}`),
    createTotal("Volumes", formatInteger(writable + sealing + sealed), `${formatInteger(writable)} writable, ${formatInteger(sealing)} sealing`),
    createTotal("Photos", formatInteger(status.needle_count), `${formatBytes(status.needle_bytes)}, of which ${formatBytes(status.garbage_bytes)} deleted`),
    createTotal("Stored", formatBytes(sumStoredBytes(liveServers)), "with parity and replicas"),
    createTotal("Disk usage", formatPercent(usedBytes, totalBytes), `${formatBytes(totalBytes - usedBytes)} free of ${formatBytes(totalBytes)}`));
}
