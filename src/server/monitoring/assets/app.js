// Signs the user in, and polls the coordinator. The URL's fragment holds the selected batch and query.
import { createElement, createNote, removeCallError, renderIfChanged } from "./dom.js";
import { createPlan } from "./plan.js";
import { createTimeline } from "./timeline.js";
import { createBatchList, createEgressTable, createQueryList, createSummary, createWorkerList } from "./views.js";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
const TOKEN_KEY = "token";
const TOKEN_PATTERN = /^\d{1,20}\.[0-9a-f]{1,4000}$/;

const getElement = (id) => document.getElementById(id);
const immutableResponses = new Map();
let refreshTimer;
let refreshCount = 0;
let shownBatchId;
let shownQueryName;
let lastResponse; // {time, otherCoordinatorUrl}

class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function fetchJson(path, parameters = {}) {
  const response = await fetch(`api/${path}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN_KEY))}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) throw new ApiError(response.status, await response.text());
  return response.json();
}

async function fetchImmutableJson(path, parameters) {
  const key = JSON.stringify([path, parameters]);
  if (!immutableResponses.has(key)) immutableResponses.set(key, await fetchJson(path, parameters));
  return immutableResponses.get(key);
}

// Resolves to {refusal} if the coordinator refuses this part of the page, so that the other parts still show.
function catchRefusal(promise) {
  return promise.catch((error) => {
    if (error.status === 400 || error.status === 403) return { refusal: error.message };
    throw error;
  });
}

function showProblem(text) {
  getElement("problem").hidden = !text;
  getElement("problem").textContent = removeCallError(text ?? "");
  getElement("problem").title = text ?? "";
}

function createOutageNotice({ time, href }) {
  return [
    `What this page shows dates from ${new Date(time).toLocaleString()}.`,
    ...(href ? [" If the other coordinator has taken over, continue at ", createElement("a", { href }, href.split("#")[0])] : []),
  ];
}

// The other coordinator's page is another origin, which this one may not read, so the user follows a link.
function showOutage(isShown) {
  getElement("outage").hidden = !isShown;
  getElement("dashboard").classList.toggle("outdated", isShown);
  if (!isShown) return;
  const { time, otherCoordinatorUrl: url } = lastResponse;
  renderIfChanged("outage", { time, href: url && url + location.hash }, createOutageNotice);
}

function showSignIn(isShown) {
  getElement("sign-in").hidden = !isShown;
  getElement("dashboard").hidden = getElement("sign-out").hidden = getElement("user").hidden = isShown;
}

function renderOrganization(organization, selectedId, page) {
  document.title = `${organization.organization} · Tercet`;
  getElement("organization").textContent = organization.organization;
  getElement("user").textContent = `${organization.user} (${organization.role})`;
  getElement("parties").textContent = organization.computing_parties.join(", ");
  renderIfChanged("batches", { batches: organization.batches, hasOlder: organization.has_older_batches, hasProblem: organization.problem !== null, selectedId, page }, createBatchList);
  renderIfChanged("workers", organization.workers, createWorkerList);
}

// The parts that load later must not show the previous selection under the new heading.
function clearOutdatedParts(batchId, queryName) {
  const ids = batchId !== shownBatchId ? ["timeline", "plan", "egress"] : queryName !== shownQueryName ? ["plan"] : [];
  for (const id of ids) renderIfChanged(id, "Loading…", createNote);
  [shownBatchId, shownQueryName] = [batchId, queryName];
}

async function refreshPlan({ batch_id: batchId, timeline }, query, isCurrent) {
  const [sql, plans] = await Promise.all([
    fetchImmutableJson("sql", { batch: batchId, query: query.name }),
    query.state === "refused" ? {} : catchRefusal(fetchImmutableJson("plan", { batch: batchId })),
  ]);
  const plan = plans.queries?.[query.name] ?? null;
  if (!isCurrent()) return;
  renderIfChanged("timeline", { timeline, stageNames: plan?.nodes.map((node) => node.title) ?? [] }, createTimeline);
  renderIfChanged("plan", { name: query.name, error: query.error ?? plans.refusal, sql, plan }, createPlan);
}

async function refreshEgress({ batch_id: batchId, queries }, isCurrent) {
  const isOpen = queries.some((query) => query.state === "running" || (query.state === "released" && query.feedback_recipients.length > 0));
  const egress = await catchRefusal(fetchJson("egress", { batch: batchId }));
  if (isCurrent()) renderIfChanged("egress", { ...egress, isOpen }, createEgressTable);
}

// A response is dropped unless `isCurrent()`: the user may have selected something else in the meantime.
async function refreshDashboard(isCurrent) {
  const selection = new URLSearchParams(location.hash.slice(1));
  const page = selection.has("before") ? { before: selection.get("before") } : {};
  const organization = await fetchJson("organization", page);
  const batchId = selection.get("batch") ?? organization.batches[0]?.batch_id;
  if (!isCurrent()) return;
  lastResponse = { time: Date.now(), otherCoordinatorUrl: organization.other_coordinator_url };
  showOutage(false);
  showSignIn(false);
  renderOrganization(organization, batchId, page);
  if (batchId !== undefined) {
    const batch = await fetchJson("batch", { batch: batchId }).catch((error) => {
      if (isCurrent()) getElement("batch").hidden = getElement("queries").hidden = true;
      throw error;
    });
    if (!isCurrent()) return;
    const query = batch.queries.find(({ name }) => name === selection.get("query")) ?? batch.queries[0];
    clearOutdatedParts(batchId, query.name);
    renderIfChanged("summary", batch, createSummary);
    renderIfChanged("queries", { batchId, queries: batch.queries, selectedName: query.name, page }, createQueryList);
    getElement("batch").hidden = getElement("queries").hidden = false;
    await Promise.all([refreshPlan(batch, query, isCurrent), refreshEgress(batch, isCurrent)]);
  }
  if (isCurrent()) showProblem(organization.problem);
}

async function refreshPage() {
  clearTimeout(refreshTimer);
  const refreshIndex = ++refreshCount;
  const isCurrent = () => refreshIndex === refreshCount;
  if (!sessionStorage.getItem(TOKEN_KEY)) return showSignIn(true);
  if (!TOKEN_PATTERN.test(sessionStorage.getItem(TOKEN_KEY))) {
    sessionStorage.removeItem(TOKEN_KEY);
    showProblem("the password is not an access token; `tercet token` prints one");
    return showSignIn(true);
  }
  try {
    await refreshDashboard(isCurrent);
  } catch (error) {
    if (!isCurrent()) return;
    if (error.status === 401) sessionStorage.removeItem(TOKEN_KEY);
    showOutage(lastResponse !== undefined && !(error instanceof ApiError));
    showProblem(error instanceof ApiError ? error.message : `The coordinator does not respond (${error.message})`);
  }
  if (isCurrent()) refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  getElement("token").value = "";
  refreshPage();
});
getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
});
addEventListener("hashchange", refreshPage);
refreshPage();
