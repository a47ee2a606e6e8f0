// Every value from the store enters the page as a text node.
"use strict";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const NORMAL_WAIT_REASONS = ["updates", "step"];
const MAX_COMMIT_GAP_SECONDS = 60;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

function formatNumber(value, digitCount = 0, unit = "") {
  return value === null || value === undefined ? "-" : value.toFixed(digitCount) + unit;
}

function sumValues(values) {
  return values.reduce((total, value) => total + value, 0);
}

function createGauge(value, text = formatNumber(100 * value, 1, "%")) {
  return createElement("span", {}, createElement("progress", { value }), text);
}

function renderTable(id, rows) {
  const createRow = (cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
  setContent(id, ...(rows.length ? rows : [["None"]]).map(createRow));
}

function renderColumns(id, columns, digitCount) {
  if (!columns.length) return setContent(id, "No data yet");
  const maximum = Math.max(...columns.map((column) => column.value));
  const bars = columns.map(({ label, value }) => {
    const bar = createElement("div", { title: `${label}: ${formatNumber(value, digitCount)}` });
    bar.style.height = `${(100 * value) / (maximum || 1)}%`;
    return bar;
  });
  const createCaption = (...texts) =>
    createElement("div", { className: "caption" }, ...texts.map((text) => createElement("span", {}, text)));
  setContent(
    id,
    createCaption(`maximum ${formatNumber(maximum, digitCount)}`),
    createElement("div", { className: "columns" }, ...bars),
    createCaption(columns[0].label, columns.at(-1).label),
  );
}

function renderAlarms(rangesByMember) {
  const formatRange = ([first, last]) => (first === last ? `${first}` : `${first} to ${last}`);
  const alarms = Object.entries(rangesByMember).map(
    ([member, ranges]) => `${member} reports that these versions are wrong: ${ranges.map(formatRange).join(", ")}.`,
  );
  Object.assign(document.getElementById("alarms"), { textContent: alarms.join(" "), hidden: !alarms.length });
}

function renderStatus(status) {
  renderAlarms(status.mismatched_versions);
  const explanation = document.getElementById("explanation");
  const isOverdue = status.seconds_since_commit > MAX_COMMIT_GAP_SECONDS;
  explanation.hidden = false;
  explanation.textContent = `Waiting for ${status.waiting_for}: ${status.explanation}`;
  explanation.classList.toggle("problem", isOverdue || !NORMAL_WAIT_REASONS.includes(status.waiting_for));
  setContent("head-version", formatNumber(status.head?.version));
  setContent("commit-age", formatNumber(status.seconds_since_commit, 0, " s"));
  setContent("buffer-fill", `${status.pending_count} / ${formatNumber(status.parameters?.buffer_size)}`);
  setContent("trainer-count", formatNumber(status.trainer_count));
  renderTable(
    "replicas",
    status.replicas.map((replica) => [
      replica.member_id + (replica.is_metadata_leader ? " (leader)" : ""),
      createElement("span", { className: replica.state === "ready" ? "healthy" : "problem" }, replica.state),
      formatNumber(replica.head_version),
      replica.free_disk_bytes === null ? "-" : formatNumber(replica.free_disk_bytes / 1e9, 1, " GB"),
    ]),
  );
}

function renderChain(chain) {
  setContent("commit-rate", formatNumber(chain.commits_per_minute, 1));
  setContent("merge-rate", formatNumber(chain.merged_updates_per_second, 1));
  const intervals = chain.versions.slice(1).map(({ version, time }, index) => ({
    label: `version ${version}`,
    value: Math.max(0, time - chain.versions[index].time),
  }));
  renderColumns("intervals", intervals, 1);
  const counts = new Map(chain.staleness_counts);
  const histogram = Array.from({ length: Math.max(-1, ...counts.keys()) + 1 }, (_, staleness) => ({
    label: `staleness ${staleness}`,
    value: counts.get(staleness) ?? 0,
  }));
  renderColumns("staleness", histogram, 0);
  const rejectedCount = sumValues(chain.rejection_counts.map(([, count]) => count));
  renderTable(
    "rejections",
    chain.rejection_counts.map(([reason, count]) => [reason, count, createGauge(count / rejectedCount)]),
  );
}

function renderBanks(banksByName) {
  const banks = Object.entries(banksByName).map(([name, bank]) => ({
    ...bank,
    name,
    meanWeight: bank.weight_sum / (bank.merged_count + bank.rejected_count),
  }));
  const totalWeight = sumValues(banks.map((bank) => bank.weight_sum)) || 1;
  banks.sort((first, second) => first.meanWeight - second.meanWeight || first.name.localeCompare(second.name));
  renderTable(
    "banks",
    banks.map((bank) => [
      bank.name,
      bank.merged_count,
      bank.rejected_count,
      createGauge(bank.meanWeight, formatNumber(bank.meanWeight, 2)),
      createGauge(bank.weight_sum / totalWeight),
    ]),
  );
}

async function refreshPage() {
  const banner = document.getElementById("error");
  try {
    const response = await fetch("v1/dashboard", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`HTTP ${response.status} ${await response.text()}`);
    const { status, chain } = await response.json();
    setContent("source", `Replica ${status.replica}, last ${chain.versions.length} versions`);
    renderStatus(status);
    renderChain(chain);
    renderBanks(chain.banks);
    banner.hidden = true;
  } catch (error) {
    banner.textContent = `The figures are out of date. The last request failed: ${error.message}`;
    banner.hidden = false;
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

refreshPage();
