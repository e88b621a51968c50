// Draws the lanes of BatchTimeline::ConvertToJson.
import { createElement, createNote, formatDuration, removeCallError } from "./dom.js";

const TICK_SECONDS = [0.1, 0.2, 0.5, 1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600];
const MAX_TICK_COUNT = 10;
const MAX_WAIT_LANE_COUNT = 4;
const MIN_WAIT_SECONDS = 0.05; // a shorter one is rounded to 0 s

function sumSeconds(lane) {
  return lane.intervals.reduce((sum, [start, end]) => sum + end - start, 0);
}

function positionElement(element, start, end, totalSeconds) {
  element.style.left = `${(100 * start) / totalSeconds}%`;
  element.style.width = `${(100 * (end - start)) / totalSeconds}%`;
  return element;
}

function createAxis(totalSeconds) {
  const minimumStep = totalSeconds / MAX_TICK_COUNT;
  const step = TICK_SECONDS.find((seconds) => seconds >= minimumStep) ?? 3600 * Math.ceil(minimumStep / 3600);
  const ticks = [];
  for (let time = 0; time < totalSeconds - step / 3; time += step) {
    ticks.push(positionElement(createElement("span", {}, formatDuration(time)), time, time, totalSeconds));
  }
  return createElement("div", { class: "lane axis" }, createElement("span"), createElement("div", {}, ticks));
}

function createLane(lane, totalSeconds) {
  const name = lane.kind === "wait" ? `Waiting for ${lane.name}` : lane.name;
  const bars = lane.intervals.map(([start, end]) => {
    const title = `${formatDuration(start)} to ${formatDuration(end)}`;
    return positionElement(createElement("span", { class: `bar ${lane.kind}`, title }), start, end, totalSeconds);
  });
  return createElement(
    "div",
    { class: "lane" },
    createElement("span", { title: name }, name),
    createElement("div", { class: "track" }, bars),
    createElement(
      "span",
      { class: "number" },
      lane.kind === "secret" ? `${lane.finished_task_count} / ${lane.task_count} tasks` : formatDuration(sumSeconds(lane)),
    ),
  );
}

function mergeIntervals(lanes) {
  const intervals = [];
  for (const [start, end] of lanes.flatMap((lane) => lane.intervals).sort((a, b) => a[0] - b[0])) {
    if (intervals.length === 0 || intervals.at(-1)[1] < start) intervals.push([start, end]);
    intervals.at(-1)[1] = Math.max(intervals.at(-1)[1], end);
  }
  return intervals;
}

function mergeWaitLanes(lanes) {
  const lanesByName = Map.groupBy(lanes, (lane) => removeCallError(lane.name));
  return [...lanesByName].map(([name, group]) => ({ kind: "wait", name, intervals: mergeIntervals(group) }));
}

function mergeStageLanes(lanes) {
  const intervals = mergeIntervals(lanes);
  const sumField = (field) => lanes.reduce((sum, lane) => sum + lane[field], 0);
  const counts = { task_count: sumField("task_count"), finished_task_count: sumField("finished_task_count") };
  return { kind: "secret", name: `All ${lanes.length} secret stages`, intervals, ...counts };
}

// Shows the longest waits, which name the stragglers, and of the stages only those in `stageNames`.
export function createTimeline({ timeline, stageNames }) {
  if (!timeline?.lanes.length) return createNote("This coordinator has no record of the batch's tasks.");
  const totalSeconds = Math.max(timeline.seconds, TICK_SECONDS[0]);
  const listLanes = (kind) => timeline.lanes.filter((lane) => lane.kind === kind);
  const stages = listLanes("secret");
  const lanes = [
    ...listLanes("gap"),
    ...mergeWaitLanes(listLanes("wait"))
      .filter((lane) => sumSeconds(lane) >= MIN_WAIT_SECONDS)
      .sort((a, b) => sumSeconds(b) - sumSeconds(a))
      .slice(0, MAX_WAIT_LANE_COUNT),
    ...listLanes("cleartext"),
    ...(stages.length > 1 ? [mergeStageLanes(stages)] : []),
    ...stages.filter((lane) => stageNames.includes(lane.name)),
  ];
  return [createAxis(totalSeconds), ...lanes.map((lane) => createLane(lane, totalSeconds))];
}
