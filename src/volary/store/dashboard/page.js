// Polls the store. The health line and the age are redrawn by a timer, so a request that hangs cannot freeze them.
import {
  createElement, createText, formatDuration, formatNumber, renderColumns, renderQuality, renderTable, setContent,
} from "./elements.js";
import { renderTrainers } from "./trainers.js";

const POLL_INTERVAL_MS = 2000;
const REDRAW_INTERVAL_MS = 500;
const REQUEST_TIMEOUT_MS = 15000;
const PROBE_TIMEOUT_MS = 3000;
const MAX_RESPONSE_AGE_SECONDS = 8;
const SEVERITY_LABELS = { healthy: "Healthy", warning: "Warning", critical: "Critical" };

let dashboard = null;
let requestError = null;
// Why the last request failed, if the replicas are not the cause.
let localCause = null;
// Why the server of this page does not serve it. A request for the data cannot tell, since it waits for the replicas.
let serverCause = null;
// Date.now() keeps running while the computer is suspended, unlike performance.now().
let responseTime = Date.now();

function renderHealth(label, { severity, summary, problems }) {
  document.title = `${label} - Volary`;
  document.getElementById("health").className = severity;
  document.getElementById("problems").hidden = !problems.length;
  setContent("severity", label);
  setContent("summary", summary);
  const createItem = ({ severity: className, title, detail }) =>
    createElement("li", {}, createElement("strong", { className }, title), `: ${detail}`);
  setContent("problems", ...problems.map(createItem));
}

function renderDisconnection(responseAge) {
  const problems = [{ severity: "critical", title: "Last request", detail: requestError ?? "no response yet" }];
  if (dashboard) problems.push({ severity: "muted", title: "Last known health", detail: dashboard.status.health.summary });
  const cause = serverCause ?? localCause ?? `no replica has answered for ${formatDuration(responseAge)}`;
  const summary = `${cause}, so the store's health is unknown`;
  renderHealth("No answer", { severity: "critical", summary, problems });
}

function renderNodes({ replicas, storage }, isDisconnected) {
  const formatDisk = (node) => formatNumber((node.free_disk_bytes ?? NaN) / 1e9, 1, " GB");
  const createState = (state) =>
    isDisconnected
      ? `unknown (was ${state})`
      : createText({ ready: "healthy", starting: "warning", repairing: "warning" }[state] ?? "critical", state);
  renderTable(
    "replicas",
    replicas.map((replica) => [
      replica.member_id + (replica.is_metadata_leader ? " (leader)" : ""),
      createState(replica.state),
      replica.head_version ?? "-",
      formatDisk(replica),
    ]),
  );
  document.getElementById("storage-table").hidden = !storage;
  const createCells = (node) => [node.member_id, createState(node.state), formatNumber(node.update_count), formatDisk(node)];
  renderTable("storage-nodes", (storage?.nodes ?? []).map(createCells));
}

function getProblemSeverity(code) {
  return dashboard.status.health.problems.find((problem) => problem.code === code)?.severity ?? "";
}

// Figures that describe the present moment have no meaning once they are stale.
function renderFigures(status, responseAge, isStale) {
  const setFigure = (id, text, code) => setContent(id, isStale ? "unknown" : createText(getProblemSeverity(code), text));
  const { rates, activity } = status;
  setContent("head-version", status.head?.version ?? "-");
  const fill = status.age_seconds === null ? null : (status.mergeable_count ?? status.pending_count);
  setContent("buffer-fill", `${formatNumber(fill)} / ${formatNumber(status.parameters?.buffer_size)}`);
  setFigure("commit-age", formatDuration(status.seconds_since_commit + responseAge), "stalled");
  setFigure("commit-rate", formatNumber(rates?.commits_per_minute, 1), "stalled");
  setFigure("merge-rate", formatNumber(rates?.merged_updates_per_second, 1), "stalled");
  const counts = activity && `${formatNumber(activity.active_count)} of ${formatNumber(status.trainer_count)}`;
  setFigure("trainer-count", counts ?? "unknown", "too_few_trainers");
}

function renderTimedSections(staleSeconds) {
  const { evaluation, age_seconds: ageSeconds } = dashboard.status;
  if (ageSeconds === null && !dashboard.is_current) setContent("quality", "Unknown until this replica has caught up");
  else renderQuality("quality", evaluation, dashboard.trainers.time + staleSeconds);
  renderTrainers(dashboard, staleSeconds);
}

function getResponseAge() {
  return Math.abs(Date.now() - responseTime) / 1000;
}

function renderStatus() {
  const responseAge = getResponseAge();
  const isDisconnected = requestError !== null || responseAge > MAX_RESPONSE_AGE_SECONDS;
  if (isDisconnected) renderDisconnection(responseAge);
  if (!dashboard) return;
  const { status } = dashboard;
  if (isDisconnected) renderTimedSections(responseAge);
  else renderHealth(SEVERITY_LABELS[status.health.severity], status.health);
  const isStale = isDisconnected || !dashboard.is_current;
  const main = Object.assign(document.querySelector("main"), { hidden: false });
  main.classList.toggle("stale", isStale);
  main.classList.toggle("disconnected", isDisconnected);
  const age = status.age_seconds === null ? "of unknown age" : `${formatDuration(status.age_seconds + responseAge)} old`;
  setContent("age", isStale ? createElement("strong", {}, `Stale figures, ${age}`) : `From ${status.replica}, ${age}`);
  renderFigures(status, responseAge, isStale);
  renderNodes(status, isDisconnected);
}

function renderChain({ status, chain, reasons, is_current: isCurrent }) {
  setContent("explanation", `Waiting for ${status.waiting_for}: ${status.explanation}`);
  const intervals = chain.versions.slice(1).map(({ version, time }, index) => ({
    label: `version ${version}`,
    value: Math.max(0, time - chain.versions[index].time),
  }));
  if (intervals.length && isCurrent) {
    const className = getProblemSeverity("stalled");
    intervals.push({ label: "since the last merge", value: status.seconds_since_commit, className });
  }
  renderColumns("intervals", intervals, 1);
  const counts = new Map(chain.staleness_counts);
  const histogram = Array.from({ length: Math.max(-1, ...counts.keys()) + 1 }, (_, staleness) => ({
    label: `staleness ${staleness}`,
    value: counts.get(staleness) ?? 0,
  }));
  renderColumns("staleness", histogram, 0);
  const rows = chain.rejection_counts.map(([reason, count]) => [reason, formatNumber(count), reasons[reason]]);
  const totalCount = chain.versions.reduce((total, version) => total + version.rejected_count, 0);
  const hiddenCount = chain.rejection_counts.reduce((total, [, count]) => total - count, totalCount);
  if (hiddenCount > 0) rows.push(["Other banks", formatNumber(hiddenCount), "only an admin can see why"]);
  renderTable("rejections", rows);
}

function findLocalCause(error, response) {
  if (response?.status === 403) return "the store refuses this member's certificate";
  // fetch rejects with a TypeError if the connection fails, and with a DOMException after its timeout.
  return !response && error instanceof TypeError ? "the server of this page is unreachable" : null;
}

async function pollStore() {
  let response = null;
  try {
    response = await fetch("v1/dashboard", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`HTTP ${response.status}, ${await response.text()}`);
    [dashboard, responseTime, requestError, localCause] = [await response.json(), Date.now(), null, null];
    renderChain(dashboard);
    renderTimedSections(0);
  } catch (error) {
    [requestError, localCause] = [error.message, findLocalCause(error, response)];
  }
  setTimeout(pollStore, POLL_INTERVAL_MS);
  renderStatus();
}

async function probeServer() {
  if (requestError === null && getResponseAge() < MAX_RESPONSE_AGE_SECONDS / 2) serverCause = null;
  else {
    try {
      const { status } = await fetch("dashboard/page.css", { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) });
      serverCause = status === 404 ? "the server of this page has restarted with a new URL" : null;
    } catch {
      serverCause = "the server of this page is unreachable";
    }
  }
  setTimeout(probeServer, REDRAW_INTERVAL_MS);
}

probeServer();
setInterval(renderStatus, REDRAW_INTERVAL_MS);
pollStore();
