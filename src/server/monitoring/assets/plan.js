// Draws one query of BuildPlanDiagrams: its nodes in columns from left to right, then its steps.
import { createElement, createSvgElement, formatBytes } from "./dom.js";

const NODE_WIDTH = 150;
const NODE_HEIGHT = 62;
const COLUMN_GAP = 44;
const ROW_GAP = 22;
const MAX_LABEL_LENGTH = 21;
const MIN_SCALE = 0.7;

// A node stands one column to the right of its last input. An edge that spans several columns gets a waypoint
// in each, so that it crosses no node.
function layOutNodes(nodes) {
  const columns = [];
  const addSlot = (column, node) => {
    const slot = { column, node };
    (columns[column] ??= []).push(slot);
    return slot;
  };
  const slots = [];
  for (const node of nodes) slots.push(addSlot(1 + Math.max(-1, ...node.inputs.map((input) => slots[input].column)), node));
  const edges = [];
  nodes.forEach((node, index) => {
    for (const input of node.inputs) {
      let previous = slots[input];
      while (previous.column < slots[index].column - 1) {
        if (!previous.waypoint) edges.push([previous, (previous.waypoint = addSlot(previous.column + 1, null))]);
        previous = previous.waypoint;
      }
      edges.push([previous, slots[index]]);
    }
  });
  return { columns, edges, height: positionSlots(columns, edges) };
}

// Orders each column by the mean height of its inputs, and centers it. Returns the height of the diagram.
function positionSlots(columns, edges) {
  const getSlotHeight = (slot) => (slot.node ? NODE_HEIGHT + ROW_GAP : ROW_GAP / 2);
  const getColumnHeight = (column) => column.reduce((sum, slot) => sum + getSlotHeight(slot), 0);
  const height = Math.max(...columns.map(getColumnHeight));
  for (const column of columns) {
    const getInputHeight = (slot) => {
      const inputs = edges.filter(([, target]) => target === slot);
      return inputs.reduce((sum, [source]) => sum + source.y, 0) / Math.max(inputs.length, 1);
    };
    column.sort((a, b) => getInputHeight(a) - getInputHeight(b));
    let top = (height - getColumnHeight(column)) / 2;
    for (const slot of column) {
      slot.x = 1 + slot.column * (NODE_WIDTH + COLUMN_GAP);
      slot.y = top + getSlotHeight(slot) / 2;
      top += getSlotHeight(slot);
    }
  }
  return height;
}

function createEdge([source, target]) {
  const startX = source.x + NODE_WIDTH;
  const middleX = startX + COLUMN_GAP / 2;
  const ending = target.node ? "m-6,-4 l6,4 l-6,4" : `h${NODE_WIDTH}`;
  const d = `M${startX},${source.y} C${middleX},${source.y} ${middleX - 8},${target.y} ${target.x},${target.y} ${ending}`;
  return createSvgElement("path", { class: "edge", d });
}

function createNode({ node, x, y }) {
  const lines = [node.title, ...node.details];
  const labels = lines.map((line, index) =>
    createSvgElement(
      "text",
      { x: NODE_WIDTH / 2, y: NODE_HEIGHT / 2 + 16 * (index - (lines.length - 1) / 2) },
      line.length > MAX_LABEL_LENGTH ? `${line.slice(0, MAX_LABEL_LENGTH - 1)}…` : line,
    ),
  );
  return createSvgElement(
    "g",
    { class: `node ${node.kind}`, transform: `translate(${x},${y - NODE_HEIGHT / 2})` },
    createSvgElement("title", {}, lines.join("\n")),
    createSvgElement("rect", { width: NODE_WIDTH, height: NODE_HEIGHT, rx: 8 }),
    labels,
  );
}

function createDiagram(nodes) {
  const { columns, edges, height } = layOutNodes(nodes);
  const width = columns.length * (NODE_WIDTH + COLUMN_GAP) - COLUMN_GAP + 2;
  const diagram = createSvgElement(
    "svg",
    { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "The stages of the plan" },
    edges.map(createEdge),
    columns.flat().filter((slot) => slot.node).map(createNode),
  );
  diagram.style.maxWidth = `${width}px`;
  diagram.style.minWidth = `${MIN_SCALE * width}px`;
  return createElement("div", { class: "diagram" }, diagram);
}

function createStep(step) {
  const kind = step.startsWith("secret") ? "secret" : step.startsWith("hybrid") ? "hybrid" : "cleartext";
  return createElement("pre", { class: `step ${kind}` }, step.trimEnd());
}

function createDetails(title, ...children) {
  return createElement("details", {}, createElement("summary", {}, title), ...children);
}

// `plan` is null for a refused query.
export function createPlan({ name, error, sql, plan }) {
  const cost = plan ? `${formatBytes(plan.bytes)} and ${plan.rounds} rounds if it ran alone` : "";
  return [
    createElement("h3", {}, name, createElement("span", { class: "note" }, cost)),
    error ? createElement("pre", { class: "alert" }, error) : null,
    plan && createDiagram(plan.nodes),
    plan && createDetails("Steps", plan.steps.map(createStep)),
    plan && createDetails("Who learns what", createElement("ul", {}, plan.disclosures.map((text) => createElement("li", {}, text)))),
    createDetails("SQL", createElement("pre", { id: "sql" }, sql)),
  ];
}
