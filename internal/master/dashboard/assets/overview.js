import { createElement, createTable, getElement, updateContent } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatDuration, formatInteger, formatPercent, markEstimate } from "./format.js";
import { sumStoredBytes } from "./servers.js";
import { createServerLink, createStateBadge, describeFault } from "./serverstate.js";
import { HEALTH_TONES } from "./volumes.js";

// Each note is a text, or a list of texts and nodes.
export function renderVerdict(tone, title, explanation, notes = []) {
  const verdict = getElement("verdict");
  verdict.hidden = false;
  verdict.className = tone;
  updateContent(verdict,
    createElement("p", { role: "status" }, createElement("strong", {}, title), " ", explanation),
    ...notes.map((note) => createElement("p", {}, ...[note].flat())));
}

function renderHealth(status) {
  const { health, summary, notes } = status.verdict;
  const failureRate = status.samples.at(-1)?.failed_http_reads_per_second;
  const faults = [failureRate > 0 && `${formatCompact(failureRate)} HTTP reads fail per second.`, ...notes,
    ...status.master_statuses.filter((master) => master.state === "down").map((master) => `Master ${master.address} is down.`)];
  const { dependent_volumes: dependentCount, tolerance_attainable: isAttainable, reason } = status.racks;
  // The verdict names the loss only if it is a fault.
  const rackFailure = dependentCount > 0 && `${isAttainable ? "Racks" : "The loss of a rack is not tolerated"}: ${reason}.`;
  const poolFailure = status.pool_failure &&
    `Uploads are accepted by ${formatCount(status.volume_counts.accepting_uploads, "volume")}, and no more can be created: ${status.pool_failure}`;
  renderVerdict(health === "healthy" && failureRate > 0 ? "warning" : HEALTH_TONES[health], `${health[0].toUpperCase()}${health.slice(1)}:`, summary,
    [faults.filter(Boolean).join(" "), rackFailure, poolFailure].filter(Boolean));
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
    "No server's return makes these volumes readable. See Recover a lost volume in the recovery guide."));
}

function createTotal(label, value, detail) {
  return createElement("div", { class: "panel" },
    createElement("dt", { class: "muted" }, label),
    createElement("dd", { class: "total" }, value),
    createElement("dd", { class: "muted" }, detail));
}

function createBackupTotal({ covered_time: coveredTime, age_seconds: age, pending_volume_count: pendingCount, failure, wait_reason: waitReason }) {
  return createTotal("Backup age", coveredTime ? formatDuration(age ?? 0) : "unknown",
    failure || waitReason || (coveredTime ? `${formatCount(pendingCount, "volume")} to copy` : "it covers no known time yet"));
}

function createSiteTotal({ phase, peer_failure: peerFailure, wait_reason: waitReason, mirror: { inbound, outbound } }) {
  const isKnown = [inbound, outbound].every((side) => side.known && !side.uncovered_volume_count);
  const lag = isKnown ? `${formatDuration(Math.max(inbound.lag_seconds, outbound.lag_seconds))} lag` : "unknown lag";
  const bound = inbound.pending_volume_count + outbound.pending_volume_count > 0 ? "at least " : "";
  const detail = `${phase}, ${isKnown ? bound + formatBytes(inbound.unmirrored_bytes + outbound.unmirrored_bytes) : "an unknown amount"} to copy`;
  return createTotal("Peer site", lag, peerFailure ? "its leader does not answer" : waitReason || inbound.failure || outbound.failure || detail);
}

function renderTotals(status) {
  const liveServers = status.servers.filter((server) => server.live);
  const { writable, sealing, sealed, unknown_size: unknownSizeCount } = status.volume_counts;
  const { capacity_bytes: capacityBytes, free_bytes: freeBytes, garbage_bytes: garbageBytes } = status;
  const photoCount = markEstimate(formatInteger(status.photo_count), status.photo_count_estimated);
  const sizes = `${formatBytes(Math.max(status.needle_bytes - garbageBytes, 0))}, plus ${formatBytes(garbageBytes)} deleted`;
  updateContent(getElement("totals"),
    createTotal("Live servers", `${formatInteger(liveServers.length)} of ${formatInteger(status.servers.length)}`,
      `in ${formatCount(new Set(status.servers.map((server) => server.rack)).size, "rack")}`),
    createTotal("Volumes", formatInteger(writable + sealing + sealed), `${formatInteger(writable)} writable, ${formatInteger(sealing)} sealing`),
    createTotal("Live photos", unknownSizeCount > 0 ? "unknown" : photoCount,
      unknownSizeCount > 0 ? `${photoCount} in ${sizes}, without ${formatCount(unknownSizeCount, "volume")} of unknown size` : sizes),
    createTotal("Stored", formatBytes(sumStoredBytes(liveServers)), "with parity and replicas"),
    createTotal("Raw free space", formatBytes(freeBytes), `${formatPercent(freeBytes, capacityBytes)} of ${formatBytes(capacityBytes)}, before parity`),
    ...(status.backup ? [createBackupTotal(status.backup)] : []),
    ...(status.site ? [createSiteTotal(status.site)] : []));
}

export function renderOverview(status) {
  renderHealth(status);
  renderRecovery(status);
  renderTotals(status);
}
