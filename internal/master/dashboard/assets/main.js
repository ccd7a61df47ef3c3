import { renderEvents, renderTasks } from "./activity.js";
import { UnauthorizedError, clearToken, fetchStatus, hasToken, setToken } from "./api.js";
import { renderCharts } from "./charts.js";
import { getElement } from "./dom.js";
import { renderOverview, renderVerdict } from "./overview.js";
import { locatePhoto } from "./placement.js";
import { renderServers } from "./servers.js";
import { renderVolumes } from "./volumes.js";

const REFRESH_INTERVAL_MS = 2000;
const mainElement = document.querySelector("main");

function renderStatus(status) {
  mainElement.hidden = false;
  mainElement.classList.remove("stale");
  for (const render of [renderOverview, renderCharts, renderServers, renderVolumes, renderTasks, renderEvents]) render(status);
  getElement("server-filter").oninput = () => renderServers(status);
  getElement("event-filter").oninput = () => renderEvents(status);
}

function waitForEvent(target, type) {
  return new Promise((resolve) => target.addEventListener(type, resolve, { once: true }));
}

async function promptForToken(error) {
  const form = getElement("login");
  getElement("login-error").textContent = hasToken() ? error.message : "";
  getElement("connection").textContent = "Not signed in";
  clearToken();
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
    try {
      renderStatus(await fetchStatus());
    } catch (error) {
      if (error instanceof UnauthorizedError) {
        await promptForToken(error);
        continue;
      }
      mainElement.classList.add("stale");
      renderVerdict("critical", "Status unknown", `The status request failed: ${error.message}`);
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
    // A background tab puts no load on the leader.
    if (document.hidden) await waitForEvent(document, "visibilitychange");
  }
}

document.addEventListener("submit", (event) => event.preventDefault());
getElement("locate").addEventListener("submit", locatePhoto);
pollStatus();
