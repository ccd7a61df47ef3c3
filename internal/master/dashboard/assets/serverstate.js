// How every panel names a server and describes its state.
import { createAction, createBadge, createCode, createTable } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";

const findFailedDirectory = (server) => server.directories.find((directory) => directory.failure);

// A server has the first state that matches. The order is by severity.
export const STATES = [
  ...["down", "unreachable", "isolated", "unwritable"].map((name) => ({ name, tone: "critical", matches: (server) => server.fault === name })),
  { name: "registering", tone: "accent", matches: (server) => !server.live },
  { name: "failed disk", tone: "warning", matches: findFailedDirectory },
  { name: "cut links", tone: "warning", matches: (server) => server.cut_peers },
  { name: "draining", tone: "secondary", matches: (server) => server.draining && !server.drained },
  { name: "drained", tone: "neutral", matches: (server) => server.drained },
  { name: "catching up", tone: "accent", matches: (server) => !server.ready },
  { name: "up", tone: "ok", matches: () => true },
];

export const getState = (server) => STATES.find((state) => state.matches(server));
export const getServerName = (server) => server.address || server.id;

export function createStateBadge(server) {
  return server ? createBadge(getState(server).name, getState(server).tone) : createBadge("removed");
}

function describeRepair(server) {
  const { repair_time: repairTime, lacks_repair_target: lacksTarget, unreadable_volume_count: unreadableCount } = server;
  if (unreadableCount) {
    const others = repairTime ? ` For its others: ${describeRepair({ ...server, unreadable_volume_count: 0 })}` : "";
    return `${formatCount(unreadableCount, "unreadable volume")} cannot be repaired until servers return.${others}`;
  }
  if (lacksTarget) return "No repair can start until a server joins or returns.";
  if (!repairTime) return "It holds nothing to repair.";
  const seconds = (Date.parse(repairTime) - Date.now()) / 1000;
  return seconds > 0 ? `Repair starts by ${formatTime(repairTime)}, in ${formatDuration(seconds)}.` : `Repair is due since ${formatTime(repairTime)}.`;
}

export function describeFault(server) {
  const age = formatDuration((Date.now() - Date.parse(server.unusable_since)) / 1000);
  return `Since ${formatTime(server.unusable_since)}, ${age} ago: ${server.fault_reason}.`;
}

// Returns the reason for the state of server, and what follows from it.
export function describeState(server) {
  if (server.fault) return `${describeFault(server)} ${describeRepair(server)}`;
  const directory = findFailedDirectory(server);
  if (directory) return `${directory.path}: ${directory.failure}`;
  if (server.cut_peers) return `It cannot call ${formatCount(server.cut_peers.length, "live server")}: ${server.cut_reason}.`;
  return server.drained ? "It holds no data, and can be stopped." : "";
}

export function createServerLink(status, id) {
  const server = status.serversByID.get(id);
  return server ? createAction("openServer", id, getServerName(server)) : createCode(id);
}

// Splits a message of the leader into text and links, which replace the IDs of known servers.
export function linkServers(status, message) {
  const parts = message.split(/\b([0-9a-f]{16})\b/);
  return parts.map((part, index) => {
    if (index % 2 === 1) return createServerLink(status, part);
    const repeatedAddress = ` at ${status.serversByID.get(parts[index - 1])?.address} `;
    return part.startsWith(repeatedAddress) ? part.slice(repeatedAddress.length - 1) : part;
  });
}

// Lists the servers of a volume. members is in shard order, and photoShardIndex is optional.
export function createMemberTable(status, members, replicas, photoShardIndex) {
  const rows = [...new Set([...members, ...replicas])].map((id) => {
    const server = status.serversByID.get(id);
    const shardIndex = members.indexOf(id);
    const roles = [];
    if (shardIndex === photoShardIndex) roles.push(createBadge("photo's shard", "accent"), " ");
    if (replicas.includes(id)) roles.push(createBadge("replica", "accent"));
    return { key: id, cells: [shardIndex < 0 ? "" : shardIndex, createServerLink(status, id), server?.rack ?? "", createStateBadge(server), roles] };
  });
  return createTable(["Shard", "Server", "Rack", "State", "Role"], rows, "No members.");
}
