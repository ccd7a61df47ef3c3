import { renderEvents, renderOperations, renderTasks } from "./activity.js";
import { UnauthorizedError, clearToken, fetchStatus, hasToken, setToken } from "./api.js";
import { renderCharts } from "./charts.js";
import { getElement, updateContent } from "./dom.js";
import { formatTime } from "./format.js";
import { renderMasters, suggestOtherMasters } from "./masters.js";
import { renderOverview, renderVerdict } from "./overview.js";
import { endSearchIfChanged, refreshSearch, renderPlacement, startSearch } from "./placement.js";
import { renderServers, serverActions } from "./servers.js";
import { fetchSelectedVolume, getVolumeQuery, renderVolumes, volumeActions } from "./volumes.js";

const REFRESH_INTERVAL_MS = 2000;
// A master that hangs fails no request before its timeout, so the page is stale once its data has this age.
const MAX_STATUS_AGE_MS = 5000;
// A request that takes this long may be waiting for an election, so the page no longer vouches for its data.
const SLOW_REQUEST_MS = 1000;
// An action changes the view, and may return the ID of an element to scroll to.
const ACTIONS = { ...serverActions, ...volumeActions };
const mainElement = document.querySelector("main");
const volumeQueryChanges = new EventTarget();

let latestStatus = null;
let requestedVolumeQuery = null;
let staleTimer = null;

const hasVolumeQueryChanged = () => JSON.stringify(getVolumeQuery()) !== JSON.stringify(requestedVolumeQuery);

// Renders the panels that the user can change between two polls.
function renderPanels() {
  for (const render of [renderServers, renderEvents, renderPlacement]) render(latestStatus);
  if (hasVolumeQueryChanged()) volumeQueryChanges.dispatchEvent(new Event("change"));
  else renderVolumes(latestStatus);
}

function renderStatus(status) {
  latestStatus = status;
  clearTimeout(staleTimer);
  staleTimer = setTimeout(renderStale, MAX_STATUS_AGE_MS, `No status has arrived since ${formatTime(Date.now())}.`);
  mainElement.hidden = false;
  document.body.classList.remove("stale");
  updateContent(getElement("connection"), `updated ${formatTime(Date.now())}`);
  for (const render of [renderMasters, renderOverview, renderCharts, renderOperations, renderTasks, renderPanels]) render(status);
}

function renderStale(reason) {
  clearTimeout(staleTimer);
  document.body.classList.add("stale");
  renderVerdict("critical", "Status unknown", reason, latestStatus ? [suggestOtherMasters(latestStatus)] : []);
}

function markUnconfirmed() {
  getElement("verdict").classList.replace("ok", "warning");
  if (latestStatus) updateContent(getElement("connection"), "waiting for the leader");
}

async function updateSearch() {
  await refreshSearch();
  if (latestStatus) renderPlacement(latestStatus);
}

// Resolves on the next event, or after timeoutMs if that is given.
function waitForEvent(target, type, timeoutMs) {
  const signal = timeoutMs && AbortSignal.timeout(timeoutMs);
  return new Promise((resolve) => {
    target.addEventListener(type, resolve, { once: true, signal });
    signal?.addEventListener("abort", resolve);
  });
}

async function promptForToken(error) {
  const form = getElement("login");
  getElement("login-error").textContent = hasToken() ? error.message : "";
  getElement("connection").textContent = "Not signed in";
  clearToken();
  clearTimeout(staleTimer);
  mainElement.hidden = getElement("verdict").hidden = true;
  form.hidden = false;
  getElement("token").focus();
  await waitForEvent(form, "submit");
  setToken(getElement("token").value);
  form.reset();
  form.hidden = true;
}

async function pollStatus() {
  for (;;) {
    const slowTimer = setTimeout(markUnconfirmed, SLOW_REQUEST_MS);
    try {
      requestedVolumeQuery = getVolumeQuery();
      const status = await fetchStatus(requestedVolumeQuery).finally(() => clearTimeout(slowTimer));
      await fetchSelectedVolume(status);
      renderStatus(status);
    } catch (error) {
      if (error instanceof UnauthorizedError) {
        await promptForToken(error);
        continue;
      }
      renderStale(`The status request failed: ${error.message}`);
    }
    // The read of an unreadable photo takes seconds, and must not delay the next status.
    updateSearch();
    if (!hasVolumeQueryChanged()) await waitForEvent(volumeQueryChanges, "change", REFRESH_INTERVAL_MS);
    // A background tab puts no load on the leader.
    if (document.hidden) await waitForEvent(document, "visibilitychange");
  }
}

mainElement.addEventListener("click", (event) => {
  const button = event.target.closest("[data-action]");
  if (!button) return;
  const targetID = ACTIONS[button.dataset.action](button.value);
  renderPanels();
  if (targetID) getElement(targetID).scrollIntoView({ block: "nearest" });
});
getElement("volume-filter").addEventListener("input", () => volumeActions.pageVolumes(0));
getElement("photo-id").addEventListener("input", endSearchIfChanged);
mainElement.addEventListener("input", renderPanels);
getElement("locate").addEventListener("submit", () => {
  startSearch();
  renderPanels();
  updateSearch();
});
document.addEventListener("submit", (event) => event.preventDefault());
pollStatus();
