import { createElement, createTable, getElement, updateContent } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatInteger, formatPercent, markEstimate } from "./format.js";
import { sumStoredBytes } from "./servers.js";
import { createServerLink, createStateBadge, describeFault } from "./serverstate.js";

// Each note is a text, or a list of texts and nodes.
export function renderVerdict(tone, title, explanation, notes = []) {
  const verdict = getElement("verdict");
  verdict.hidden = false;
  verdict.className = tone;
  updateContent(verdict,
    createElement("p", { role: "status" }, createElement("strong", {}, title), " ", explanation),
    ...notes.map((note) => createElement("p", {}, ...[note].flat())));
}

// Returns the faults that the health of the volumes does not show.
function listFaults(status) {
  const unusableCount = status.servers.filter((server) => server.fault).length;
  const failureRate = status.samples.at(-1)?.failed_http_reads_per_second;
  return [
    failureRate > 0 && `${formatCompact(failureRate)} HTTP reads fail per second.`,
    unusableCount > 0 && `${formatCount(unusableCount, "server")} ${unusableCount === 1 ? "is" : "are"} unusable.`,
    status.volume_counts.stalled > 0 && `Work on ${formatCount(status.volume_counts.stalled, "volume")} makes no progress.`,
    ...status.master_statuses.filter((master) => master.state === "down").map((master) => `Master ${master.address} is down.`),
  ].filter(Boolean);
}

function judgeHealth({ health, failure_tolerance: failureTolerance, volume_counts: counts }, hasFaults) {
  const tolerance = failureTolerance > 0
    ? `Every volume survives ${formatCount(failureTolerance, "more server failure")}.`
    : "One more server failure can make a volume unreadable.";
  if (health === "unreadable") {
    return ["critical", "Some data is unreadable", `Photos in ${formatCount(counts.unreadable, "volume")} cannot be read until servers return.`];
  }
  if (health === "degraded" && counts.may_lack_photos > 0) {
    return ["warning", "Degraded, and photos may be missing",
      `${formatCount(counts.may_lack_photos, "volume")} may lack photos. Redundancy is reduced in ${formatCount(counts.degraded, "volume")}. ${tolerance}`];
  }
  if (health === "degraded") {
    return ["warning", "Degraded, but all data is readable", `Redundancy is reduced in ${formatCount(counts.degraded, "volume")}. ${tolerance}`];
  }
  if (health === "incomplete") {
    return ["warning", "Photos may be missing", `${formatCount(counts.incomplete, "volume")} lost logs or shard blocks. ${tolerance}`];
  }
  if (hasFaults) return ["warning", "Degraded, but all data has full redundancy", tolerance];
  if (counts.writable + counts.sealing + counts.sealed === 0) return ["accent", "No volumes yet", "A volume needs 14 servers."];
  return ["ok", "All data is safe", tolerance];
}

function renderHealth(status) {
  const faults = listFaults(status);
  const poolFailure = status.pool_failure &&
    `Uploads are accepted by ${formatCount(status.volume_counts.accepting_uploads, "volume")}, and no more can be created: ${status.pool_failure}`;
  renderVerdict(...judgeHealth(status, faults.length > 0), [faults.join(" "), poolFailure].filter(Boolean));
}

function renderRecovery(status) {
  getElement("recovery").hidden = status.health !== "unreadable";
  const rows = status.recovery_steps.map((step, index) => {
    const server = status.serversByID.get(step.server);
    return {
      key: step.server,
      cells: [index + 1, createServerLink(status, step.server), server?.rack ?? "", createStateBadge(server), formatInteger(step.unreadable_count),
        createElement("p", { class: "muted" }, server?.fault ? describeFault(server) : "")],
    };
  });
  updateContent(getElement("recovery-steps"), createTable(["Order", "Server", "Rack", "State", "Unreadable afterwards", "Reason"], rows,
    "No server's return makes these volumes readable. See Salvage in the operations guide."));
}

function createTotal(label, value, detail) {
  return createElement("div", { class: "panel" },
    createElement("dt", { class: "muted" }, label),
    createElement("dd", { class: "total" }, value),
    createElement("dd", { class: "muted" }, detail));
}

function renderTotals(status) {
  const liveServers = status.servers.filter((server) => server.live);
  const { writable, sealing, sealed } = status.volume_counts;
  const { capacity_bytes: capacityBytes, free_bytes: freeBytes, garbage_bytes: garbageBytes } = status;
  updateContent(getElement("totals"),
    createTotal("Live servers", `${formatInteger(liveServers.length)} of ${formatInteger(status.servers.length)}`,
      `in ${formatCount(new Set(status.servers.map((server) => server.rack)).size, "rack")}`),
    createTotal("Volumes", formatInteger(writable + sealing + sealed), `${formatInteger(writable)} writable, ${formatInteger(sealing)} sealing`),
    createTotal("Live photos", markEstimate(formatInteger(status.photo_count), status.photo_count_estimated),
      `${formatBytes(Math.max(status.needle_bytes - garbageBytes, 0))}, plus ${formatBytes(garbageBytes)} deleted`),
    createTotal("Stored", formatBytes(sumStoredBytes(liveServers)), "with parity and replicas"),
    createTotal("Raw free space", formatBytes(freeBytes), `${formatPercent(freeBytes, capacityBytes)} of ${formatBytes(capacityBytes)}, before parity`));
}

export function renderOverview(status) {
  renderHealth(status);
  renderRecovery(status);
  renderTotals(status);
}
