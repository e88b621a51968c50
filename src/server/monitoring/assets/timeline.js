// Draws the lanes of BatchTimeline::ConvertToJson.
import { createElement, createNote, formatDuration } from "./dom.js";

const TICK_SECONDS = [0.1, 0.2, 0.5, 1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600];
const MAX_TICK_COUNT = 10;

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
  const waitSeconds = lane.intervals.reduce((sum, [start, end]) => sum + end - start, 0);
  return createElement(
    "div",
    { class: "lane" },
    createElement("span", { title: name }, name),
    createElement("div", { class: "track" }, bars),
    createElement(
      "span",
      { class: "number" },
      lane.kind === "secret" ? `${lane.finished_task_count} / ${lane.task_count} tasks` : formatDuration(waitSeconds),
    ),
  );
}

export function createTimeline(timeline) {
  if (!timeline?.lanes.length) return createNote("This coordinator has seen no task of the batch run.");
  const totalSeconds = Math.max(timeline.seconds, TICK_SECONDS[0]);
  // The wait that ended last comes first: it names the straggler.
  const getEndTime = (lane) => lane.intervals.at(-1)[1];
  const waits = timeline.lanes.filter((lane) => lane.kind === "wait").sort((a, b) => getEndTime(b) - getEndTime(a));
  const lanes = [...waits, ...timeline.lanes.filter((lane) => lane.kind !== "wait")];
  return [createAxis(totalSeconds), ...lanes.map((lane) => createLane(lane, totalSeconds))];
}
