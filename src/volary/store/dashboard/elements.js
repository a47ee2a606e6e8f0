// Formatting, tables and charts. Every value from the store enters the page as a text node.

const BEST_VERSION_RULE =
  "A version becomes the best if it gains on the same holdouts, also without its f most favourable reports." +
  " Nearly all trainers must have scored it, and at most f may be far below their peaks.";
const WEIGHTING_EXPLANATION =
  "The figures weight trainers equally, and other trainers or holdouts may stand behind each. Compare versions by the change.";
const FEW_FRAUDS_EXPLANATION =
  "AUPRC is not shown, since it is based on too few held-out frauds. An alarm needs a large fall.";

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createText(className, text) {
  return createElement("span", { className }, text);
}

// Keeps unchanged nodes, so that a selection or a tooltip outlasts a poll.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

export function setContent(id, ...children) {
  updateChildren(document.getElementById(id), [...createElement("div", {}, ...children).childNodes]);
}

export function formatNumber(value, digitCount = 0, unit = "") {
  if (!Number.isFinite(value)) return "-";
  return (digitCount ? value.toFixed(digitCount) : Math.round(value).toLocaleString("en-US")) + unit;
}

export function formatDuration(seconds) {
  const units = [["d", 86400], ["h", 3600], ["min", 60]];
  const [unit, unitSeconds] = units.find(([, length]) => seconds >= 2 * length) ?? ["s", 1];
  return `${Math.max(0, Math.floor(seconds / unitSeconds))} ${unit}`;
}

export function renderTable(id, rows) {
  const createRow = (cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
  setContent(id, ...(rows.length ? rows : [["None"]]).map(createRow));
}

function createCaption(...texts) {
  return createElement("div", { className: "caption" }, ...texts.map((text) => createElement("span", {}, text)));
}

function applyStyle(element, style) {
  Object.assign(element.style, style);
  return element;
}

export function renderColumns(id, columns, digitCount) {
  if (!columns.length) return setContent(id, "No data yet");
  const maximum = Math.max(...columns.map((column) => column.value));
  const bars = columns.map(({ label, value, className = "" }) =>
    applyStyle(createElement("div", { className, title: `${label}: ${formatNumber(value, digitCount)}` }), {
      height: `${(100 * value) / (maximum || 1)}%`,
    }),
  );
  setContent(
    id,
    createCaption(`maximum ${formatNumber(maximum, digitCount)}`),
    createElement("div", { className: "columns" }, ...bars),
    createCaption(columns[0].label, columns.at(-1).label),
  );
}

function describeSplit({ split, time_split_count: timeCount, reporter_count: count }) {
  if (split === "time") return "Holdouts: split by time.";
  if (split === "mixed") return `Holdouts: split by time at ${timeCount} of ${count} trainers, and otherwise random.`;
  return "Holdouts: random split, which can overstate the quality on later records.";
}

function describeChange({ change, baseline_version: baseline }) {
  if (!Number.isFinite(change)) return "";
  return `Newest: ${change < 0 ? "" : "+"}${formatNumber(change, 3)} from version ${baseline}, on the same holdouts and weighted by their frauds.`;
}

function describeBest(best, last) {
  if (best.version === last.version) return `Best: version ${best.version}, the newest`;
  return `Best ${formatNumber(best.auprc, 3)}, version ${best.version}, last scored by ${best.reporter_count} trainers`;
}

export function renderQuality(id, evaluation, now) {
  const { versions: figures, best, alarms, has_few_frauds: hasFewFrauds, recent_times: recentTimes } = evaluation;
  if (!figures.length) {
    return setContent(id, `No version has been evaluated ${recentTimes.length ? "since the last reset or rollback" : "yet"}`);
  }
  const versions = hasFewFrauds ? figures : figures.filter((figure) => !figure.has_few_frauds);
  const [first, last] = [versions[0], versions.at(-1)];
  const source = `from ${last.reporter_count} trainers, ${formatDuration(now - last.time)} ago`;
  if (hasFewFrauds) {
    const bestText = best ? createText("healthy", `Best: version ${best.version}`) : "";
    const caption = createCaption(`Reports on version ${last.version} ${source}`, bestText);
    return setContent(id, caption, FEW_FRAUDS_EXPLANATION, createCaption(describeSplit(last)));
  }
  const tenths = versions.map(({ auprc }) => Math.min(9, Math.floor(10 * auprc)));
  const [minimum, maximum] = [Math.min(...tenths) / 10, (Math.max(...tenths) + 1) / 10];
  const points = versions.map(({ version, auprc }, index) => {
    const hasAlarm = alarms.some((alarm) => alarm.version <= version && version < (alarm.end_version ?? Infinity));
    const className = hasAlarm ? "critical" : version === best?.version ? "healthy" : "";
    const title = `version ${version}: ${formatNumber(auprc, 3)}${hasAlarm ? ", alarm" : ""}`;
    return applyStyle(createElement("div", { className, title }), {
      // Not by version: a restore skips about 10^12 numbers.
      left: `${(100 * index) / (versions.length - 1 || 1)}%`,
      bottom: `${(100 * (auprc - minimum)) / (maximum - minimum)}%`,
    });
  });
  const [margin, isEarlierBest] = [formatNumber(last.auprc_margin, 2), best && best.version !== last.version];
  const createTick = (value, bottom) => applyStyle(createText("caption", formatNumber(value, 1)), { bottom });
  setContent(
    id,
    createCaption(
      `Newest ${formatNumber(last.auprc, 3)}, ${source}`,
      best ? createText("healthy", describeBest(best, last)) : "",
    ),
    createElement("div", { className: "points" }, createTick(minimum, "0"), createTick(maximum, "100%"), ...points),
    createCaption(`version ${first.version}`, `version ${last.version}`),
    createCaption(describeSplit(last), describeChange(last)),
    last.auprc_margin ? createCaption(`Sampling noise and false reports can move the newest figure by ${margin}`) : "",
    isEarlierBest && (last.auprc - best.auprc) * last.change < 0 ? createCaption(WEIGHTING_EXPLANATION) : "",
    isEarlierBest && (best.auprc < last.auprc || last.change > 0) ? createCaption(BEST_VERSION_RULE) : "",
  );
}
