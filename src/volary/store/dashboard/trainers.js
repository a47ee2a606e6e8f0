// The tables of trainers and banks, with their filter. Rows that need attention come first.
import { createElement, createText, formatDuration, formatNumber, renderTable, setContent } from "./elements.js";

const PAGE_SIZE = 30;
const STATE_SEVERITIES = { active: "healthy", failing: "critical", silent: "critical", idle: "warning", unknown: "muted" };
const CATEGORIES = {
  all: ["All", () => true],
  inactive: ["Not active", (trainer) => trainer.isInactive],
  failing: ["Failing or data problem", (trainer) => trainer.hasProblem],
  rejected: ["Last update rejected", (trainer) => Boolean(trainer.reason)],
  active: ["Active", (trainer) => trainer.state === "active"],
};
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const [filter, category, previousPage, nextPage] = ["filter", "category", "previous-page", "next-page"].map((id) =>
  document.getElementById(id),
);

let trainers = [];
let banks = [];
let pageIndex = 0;

function getMeanWeight(row) {
  return row.weightSum / (row.mergedCount + row.rejectedCount);
}

// Weights are compared in steps of 0.25, so that rows do not change places at every version.
function compareRows(first, second) {
  const getRank = (row) => (Number.isNaN(getMeanWeight(row)) ? 4 : Math.round(4 * getMeanWeight(row)));
  const getUrgency = (row) => (row.hasProblem ? 2 : Number(row.isInactive));
  return getUrgency(second) - getUrgency(first) || getRank(first) - getRank(second) || compareNames(first.name, second.name);
}

function sumField(rows, field) {
  return rows.reduce((total, row) => total + row[field], 0);
}

function describeCounts(label, counts) {
  const parts = Object.entries(counts).map(([reason, count]) => `${formatNumber(count)} ${reason}`);
  return parts.length ? [`${label}: ${parts.join(", ")}`] : [];
}

function decodeTrainer(fields, dashboard, staleSeconds) {
  const [name, state, contactAge, isPending, outcome, discardCounts = {}, rejectionCounts = {}, dataProblem] = fields;
  const { trainers: list, chain, reasons } = dashboard;
  const [version, time, weight, reason] = outcome ?? [];
  const [mergedCount, rejectedCount, weightSum] = chain.trainer_totals[name] ?? [0, 0, 0];
  let outcomeText = list.first_version > 1 ? `None since version ${list.first_version}` : "None";
  if (outcome) {
    const location = `version ${version}, ${formatDuration(list.time + staleSeconds - time)} ago`;
    outcomeText = reason
      ? `Rejected in ${location}: ${reasons[reason]}`
      : `Merged into ${location}, with weight ${Number(weight.toPrecision(2))}`;
  }
  const isInactive = state === "silent" || state === "idle";
  const lossText = [...describeCounts("Discarded", discardCounts), ...describeCounts("Rejected", rejectionCounts)].join(". ");
  const remarks = [isPending && "update pending", dataProblem && reasons[dataProblem]].filter(Boolean);
  const stateText = [staleSeconds ? `was ${state}` : state, ...remarks].join(", ");
  const searchText = `${name} ${stateText} ${lossText} ${reason ? `rejected ${reason} ${reasons[reason]}` : ""}`.toLowerCase();
  const hasProblem = state === "failing" || Boolean(dataProblem);
  const severity = state === "active" && dataProblem ? "warning" : STATE_SEVERITIES[state];
  const contactText = contactAge === null ? "none since the replicas started" : `${formatDuration(contactAge + staleSeconds)} ago`;
  const texts = { isStale: staleSeconds > 0, stateText, contactText, lossText, outcomeText, searchText, severity, hasProblem };
  return { name, bank: name.split("/")[0], state, isInactive, reason, mergedCount, rejectedCount, weightSum, ...texts };
}

function summarizeBank([name, members]) {
  return {
    name,
    trainerCount: members.length,
    activeCount: members.filter((trainer) => ["active", "failing"].includes(trainer.state)).length,
    isUnknown: members.some((trainer) => trainer.state === "unknown" || trainer.isStale),
    isInactive: members.every((trainer) => trainer.isInactive),
    hasProblem: members.every((trainer) => trainer.hasProblem),
    mergedCount: sumField(members, "mergedCount"),
    rejectedCount: sumField(members, "rejectedCount"),
    weightSum: sumField(members, "weightSum"),
  };
}

function createTotalCells(row) {
  const value = getMeanWeight(row);
  const gauge = Number.isNaN(value) ? [] : [createElement("progress", { value })];
  const counts = [row.mergedCount, row.rejectedCount].map((count) => formatNumber(count));
  return [...counts, createElement("span", {}, ...gauge, formatNumber(value, 2))];
}

function createTrainerCells(trainer) {
  return [
    trainer.name,
    createText(trainer.severity, trainer.stateText),
    trainer.contactText,
    ...createTotalCells(trainer),
    createText(trainer.reason ? "critical" : "", trainer.outcomeText),
    trainer.lossText || "-",
  ];
}

function renderBanks(names) {
  const totalWeight = sumField(banks, "weightSum");
  const createCells = (bank) => [
    bank.name,
    createText(
      bank.isInactive ? "critical" : bank.hasProblem ? "warning" : "",
      `${bank.isUnknown ? "unknown" : bank.activeCount} of ${bank.trainerCount}`,
    ),
    ...createTotalCells(bank),
    banks.length > 1 ? formatNumber((100 * bank.weightSum) / totalWeight, 1, "%") : "-",
  ];
  renderTable("banks", banks.filter((bank) => names.has(bank.name)).map(createCells));
}

function showPage(index) {
  const terms = filter.value.toLowerCase().split(/\s+/);
  const found = trainers.filter((trainer) => terms.every((term) => trainer.searchText.includes(term)));
  for (const option of category.options) {
    const [label, isIncluded] = CATEGORIES[option.value];
    option.label = `${label} (${formatNumber(found.filter(isIncluded).length)})`;
  }
  const matches = found.filter(CATEGORIES[category.value][1]);
  pageIndex = Math.max(0, Math.min(index, Math.ceil(matches.length / PAGE_SIZE) - 1));
  const [start, end] = [pageIndex * PAGE_SIZE, Math.min((pageIndex + 1) * PAGE_SIZE, matches.length)];
  previousPage.disabled = start === 0;
  nextPage.disabled = end === matches.length;
  setContent("page-range", end ? `${formatNumber(start + 1)} to ${formatNumber(end)} of ${formatNumber(matches.length)}` : "");
  renderTable("trainers", matches.slice(start, end).map(createTrainerCells));
  renderBanks(new Set(matches.map((trainer) => trainer.bank)));
}

export function renderTrainers(dashboard, staleSeconds) {
  trainers = dashboard.trainers.trainers.map((fields) => decodeTrainer(fields, dashboard, staleSeconds)).sort(compareRows);
  banks = [...Map.groupBy(trainers, (trainer) => trainer.bank)].map(summarizeBank).sort(compareRows);
  setContent("trainer-heading", dashboard.bank === null ? "Trainers" : `Trainers of ${dashboard.bank}`);
  setContent(
    "window",
    `Counts, mean weights, rejections and staleness cover the last ${dashboard.chain.versions.length} versions`,
    dashboard.bank === null ? "." : " and only your bank. An admin sees every bank.",
    ` Lost work covers discards since the trainer started, and rejections since version ${dashboard.trainers.first_version}.`,
  );
  showPage(pageIndex);
}

for (const control of [filter, category]) control.addEventListener("input", () => showPage(0));
previousPage.addEventListener("click", () => showPage(pageIndex - 1));
nextPage.addEventListener("click", () => showPage(pageIndex + 1));
