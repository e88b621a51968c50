// The lists and tables of the page, from the JSON of WebApi.
import { createElement, createNote, formatBytes, formatDuration, removeCallError } from "./dom.js";

const QUERY_STATES = ["running", "failed", "refused", "cancelled", "released"];
const EGRESS_CLASSES = {
  annotated_column: { name: "Annotated column", kind: "hybrid" },
  shares: { name: "Secret shares", kind: "secret" },
  output_shares: { name: "Shares of answers", kind: "secret" },
  control: { name: "Control messages", kind: "answer" },
};

function createBadge(state, text = state) {
  return createElement("span", { class: `badge ${state}` }, text);
}

// One badge for each state, and for the released answers that omit an owner, or have its earlier data.
function createStateBadges({ query_counts: counts, partial_count: partialCount, stale_count: staleCount }) {
  return [
    ...QUERY_STATES.filter((state) => counts[state]).map((state) => createBadge(state, `${counts[state]} ${state}`)),
    partialCount ? createBadge("partial", `${partialCount} partial`) : null,
    staleCount ? createBadge("partial", `${staleCount} stale`) : null,
  ];
}

function createLink(selection, isSelected, ...children) {
  return createElement("a", { href: `#${new URLSearchParams(selection)}`, "aria-current": isSelected }, ...children);
}

function createProgressBar(batch) {
  return createElement("progress", { value: batch.finished_fraction });
}

export function createBatchList({ batches, hasOlder, hasProblem, selectedId, page }) {
  if (batches.length === 0) return createNote(hasProblem ? "The list of batches is unavailable." : "There is no batch to show.");
  const formatDate = (batch) => batch && new Date(1000 * batch.unix_time).toLocaleDateString();
  return [
    page.before ? createLink({}, false, "Newest batches") : null,
    ...batches.flatMap((batch, index) => {
      return [
        formatDate(batch) === formatDate(batches[index - 1]) ? null : createNote(formatDate(batch)),
        createLink(
          { batch: batch.batch_id, ...page },
          batch.batch_id === selectedId,
          createElement("span", { title: batch.batch_id }, batch.batch_id),
          createElement("span", { class: "badges" }, createStateBadges(batch)),
        ),
      ];
    }),
    hasOlder ? createLink({ before: batches.at(-1).log_index }, false, "Older batches") : null,
  ];
}

export function createWorkerList(workers) {
  if (workers.length === 0) return createNote("No worker has contacted the coordinator.");
  return workers.flatMap((worker) => [
    createElement(
      "div",
      { class: "row" },
      createElement("span", {}, worker.name),
      worker.is_live
        ? createElement("span", { class: "note" }, `${worker.local_task_count} local, ${worker.secret_task_count} secret`)
        : createBadge("failed", worker.refusal ? "gets no work" : "missing"),
    ),
    worker.refusal ? createNote(worker.refusal) : null,
  ]);
}

function createFigure(label, value) {
  return createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, String(value)));
}

// One date, or each owner's if they differ or one has none.
function formatInputDates(datesByOwner, versionsByOwner) {
  const entries = Object.keys(versionsByOwner).map((owner) => [owner, datesByOwner[owner] ?? "no date"]);
  return entries.every(([, date]) => date === entries[0][1]) ? entries[0][1] : entries.map(([owner, date]) => `${owner} ${date}`).join(", ");
}

export function createSummary(batch) {
  const isRunning = batch.query_counts.running > 0;
  const waits = [...new Set(batch.waiting_for.map(removeCallError))];
  return [
    createElement("h1", {}, batch.batch_id, createStateBadges(batch)),
    createElement(
      "dl",
      {},
      createFigure("Submitted by", batch.submitter),
      createFigure("Recipient", batch.recipient),
      createFigure("Log entry", batch.log_index),
      ...Object.entries(batch.input_dates).map(([table, dates]) => createFigure(`${table} as of`, formatInputDates(dates, batch.versions[table]))),
      batch.timeline && createFigure("Started", new Date(1000 * batch.timeline.start_time).toLocaleString()),
      batch.timeline && createFigure(isRunning ? "Elapsed" : "Duration", formatDuration(batch.timeline.seconds)),
      isRunning ? createFigure("Tasks", `${batch.finished_task_count} of ${batch.task_count}`) : createFigure("Rounds", batch.rounds),
      batch.remaining_seconds ? createFigure("Remaining, about", formatDuration(batch.remaining_seconds)) : null,
    ),
    isRunning ? createProgressBar(batch) : null,
    ...batch.warnings.map((warning) => createElement("p", { class: "alert" }, `Warning: ${warning}`)),
    waits.length ? createElement("p", { id: "waiting", class: "alert", title: batch.waiting_for.join("\n") }, `Waiting for ${waits.join("; ")}`) : null,
  ];
}

export function createQueryList({ batchId, queries, selectedName, page }) {
  return queries.map(({ name, state }) =>
    createLink({ batch: batchId, query: name, ...page }, name === selectedName, createElement("span", { title: name }, name), createBadge(state)),
  );
}

// With `isOpen`, the batch runs, or has feedback parts that owners may yet fetch.
export function createEgressTable({ rows, unreachable_nodes: unreachableNodes, has_restarted_node: hasRestartedNode, refusal, isOpen }) {
  if (refusal) return createNote(refusal);
  const zeroText = hasRestartedNode || unreachableNodes.length ? "none counted" : isOpen ? "not sent yet" : "not sent";
  const createRow = (tag, cells) => createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  const dataRows = Object.entries(EGRESS_CLASSES).flatMap(([egressClass, { name, kind }]) =>
    rows
      .filter((row) => row.class === egressClass)
      .map((row) => createRow("td", [createElement("span", { class: `marker ${kind}` }, name), row.recipient, row.rule, row.bytes > 0 ? formatBytes(row.bytes) : zeroText])),
  );
  const hasUncountedRow = rows.some((row) => row.class in EGRESS_CLASSES && row.bytes === 0);
  return [
    dataRows.length ? createElement("table", {}, createRow("th", ["Content", "To", "Permitted by", "Size"]), dataRows) : null,
    dataRows.length || unreachableNodes.length ? null : createNote("Nothing has left for this batch."),
    hasUncountedRow && hasRestartedNode
      ? createNote("A node has restarted since this batch began. If it crashed, the counts of its last second are missing, so permitted content may have left although none is counted.")
      : null,
    unreachableNodes.length ? createElement("p", { class: "alert" }, `The ledger of ${unreachableNodes.join(", ")} is missing from these sums.`) : null,
  ];
}
