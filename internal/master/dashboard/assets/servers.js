import { sumCapacity, sumStoredBytes } from "./capacity.js";
import {
  buildFilter, createBadge, createCode, createElement, createEmptyMessage, createLegendEntry, createTable, getElement, replaceContent,
} from "./dom.js";
import { formatBytes, formatCount, formatInteger, formatPercent } from "./format.js";

// With more servers than this, each is drawn as a small square without a label.
const MAX_LABELED_SERVER_COUNT = 48;

// A server has the first state that matches. The order is by severity.
const STATES = [
  ...["unreachable", "isolated", "unwritable"].map((name) => ({ name, tone: "critical", matches: (server) => server.fault === name })),
  { name: "down", tone: "critical", matches: (server) => !server.live },
  { name: "failed disk", tone: "warning", matches: (server) => server.directories.some((directory) => directory.failure) },
  { name: "draining", tone: "secondary", matches: (server) => server.draining },
  { name: "catching up", tone: "accent", matches: (server) => !server.ready },
  { name: "up", tone: "ok", matches: () => true },
];

const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const getState = (server) => STATES.find((state) => state.matches(server));
const countDownServers = (servers) => servers.filter((server) => !server.live).length;

let selectedServerID = null;

function createServerButton(server, isCompact) {
  const state = getState(server);
  const { usedBytes, totalBytes } = sumCapacity([server]);
  const fill = formatPercent(usedBytes, totalBytes);
  const button = createElement("button", {
    id: `server-${server.id}`,
    value: server.id,
    class: `server ${state.tone}`,
    title: `${server.address}: ${state.name}, ${fill} full`,
    "aria-pressed": server.id === selectedServerID,
  });
  button.style.setProperty("--fill", fill);
  if (!isCompact) {
    button.append(server.address, createElement("small", {}, `${state.name} · ${formatCount(server.shard_count, "shard")}`));
  }
  return button;
}

function createRack(name, servers, isCompact) {
  servers.sort((a, b) => compareNames(a.address, b.address));
  const summary = `${servers.length - countDownServers(servers)}/${servers.length} live · ${formatBytes(sumStoredBytes(servers))}`;
  return createElement("div", { class: "rack" },
    createElement("header", {}, createElement("h3", {}, name || "(no rack)"), createElement("span", { class: "muted" }, summary)),
    createElement("div", { class: "rack-servers" }, ...servers.map((server) => createServerButton(server, isCompact))));
}

function createServerDetails(server) {
  const state = getState(server);
  const facts = [server.address, server.rack, formatCount(server.shard_count, "shard"),
    formatCount(server.replica_count, "replica"), `${formatBytes(server.stored_bytes)} stored`];
  if (server.fault) facts.push(`unusable since ${new Date(server.unusable_since).toLocaleString()}: ${server.fault_reason}`);
  const rows = server.directories.map((directory) => [
    createCode(directory.path),
    formatBytes(directory.capacity_bytes),
    formatBytes(directory.free_bytes),
    directory.failure ? createElement("p", { class: "error" }, directory.failure) : "in service",
  ]);
  return [
    createElement("p", {}, createBadge(state.name, state.tone), " ", createCode(server.id), ` · ${facts.join(" · ")}`),
    createTable(["Directory", "Capacity", "Free", "State"], rows, "This server has reported no directories."),
  ];
}

export function renderServers(status) {
  const serversByState = Map.groupBy(status.servers, getState);
  replaceContent(getElement("server-legend"), ...STATES.filter((state) => serversByState.has(state))
    .map((state) => createLegendEntry(state.name, formatInteger(serversByState.get(state).length), state.tone)));

  const matchesFilter = buildFilter("server-filter");
  const servers = status.servers.filter((server) => matchesFilter(server.id, server.address, server.rack, getState(server).name));
  const isCompact = servers.length > MAX_LABELED_SERVER_COUNT;
  // The compact list may scroll, so it starts with the racks that have the most servers down.
  const racks = [...Map.groupBy(servers, (server) => server.rack)]
    .sort(([nameA, a], [nameB, b]) => (isCompact && countDownServers(b) - countDownServers(a)) || compareNames(nameA, nameB))
    .map(([name, members]) => createRack(name, members, isCompact));

  const container = getElement("racks");
  container.classList.toggle("compact", isCompact);
  replaceContent(container, ...(racks.length > 0 ? racks : [createEmptyMessage("No servers.")]));
  container.onclick = (event) => {
    const button = event.target.closest(".server");
    if (!button) return;
    selectedServerID = button.value === selectedServerID ? null : button.value;
    getSelection().removeAllRanges();
    renderServers(status);
  };

  const selectedServer = status.servers.find((server) => server.id === selectedServerID);
  replaceContent(getElement("server-details"), ...(selectedServer ? createServerDetails(selectedServer) : []));
}
