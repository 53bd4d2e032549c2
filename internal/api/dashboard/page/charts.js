// The time-series charts. They share one time window and one cursor.

import { byID, keep, millis, short, whole } from "./dom.js";
import { fragmentOfRange, rangeLink } from "./rangelink.js";
import { colour, heatColour } from "./theme.js";

const font = "11px Inter, system-ui, sans-serif";
const clock = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });

// shown is the time window, in Unix seconds.
export const shown = { from: 0, to: 1 };

// chart makes a uPlot chart in the element with this ID, and keeps it the size of that element.
function chart(id, { lines, format, left = {}, hooks, y }) {
  const box = byID(id);
  const axis = {
    font,
    stroke: () => colour("quiet"),
    ticks: { show: false },
    grid: { stroke: () => colour("line"), width: 1 },
  };
  const plot = new uPlot(
    {
      width: box.clientWidth,
      height: box.clientHeight,
      padding: [lines.length > 1 ? 14 : 8, 4, 0, 0],
      hooks,
      legend: { show: lines.length > 1 },
      cursor: { y: false, drag: { x: false }, points: { show: false }, sync: { key: "time" } },
      scales: {
        x: { range: () => [shown.from, shown.to] },
        y: y ?? { range: (_, least, most) => [0, (most || 1) * 1.15] },
      },
      axes: [
        {
          ...axis,
          grid: { show: false },
          size: 22,
          gap: 6,
          space: 80,
          values: (_, ticks) => ticks.map(t => clock.format(t * 1000)),
        },
        { ...axis, size: 54, space: 32, values: (_, ticks) => ticks.map(format), ...left },
      ],
      series: [
        {},
        ...lines.map(({ label, tone, filled }) => ({
          label,
          width: 1.75,
          points: { show: false },
          stroke: () => colour(tone),
          fill: filled && (() => colour(tone) + "22"),
          value: (u, value, series, index) => {
            const known = index == null ? u.data[series]?.at(-1) : value;
            return known == null ? "unknown" : format(known);
          },
        })),
      ],
    },
    [[], ...lines.map(() => [])],
    box,
  );
  new ResizeObserver(() =>
    plot.setSize({ width: box.clientWidth, height: box.clientHeight }),
  ).observe(box);
  return plot;
}

// hatching is the fill of whatever is not known.
function hatching(ctx) {
  const tile = new OffscreenCanvas(8, 8).getContext("2d");
  tile.fillStyle = colour("card");
  tile.fillRect(0, 0, 8, 8);
  tile.fillStyle = colour("quiet");
  for (let i = 0; i < 8; i++) tile.fillRect(i, 7 - i, 1, 1);
  return ctx.createPattern(tile.canvas, "repeat");
}

// hatchNulls covers the times for which a chart's first line has no value.
function hatchNulls({ ctx, bbox, data: [times, values], valToPos }) {
  const x = at => Math.round(valToPos(at, "x", true));
  ctx.save();
  ctx.fillStyle = hatching(ctx);
  times.forEach((at, i) => {
    if (values[i] === null)
      ctx.fillRect(x(at), bbox.top, x(times[i + 1] ?? at) - x(at), bbox.height);
  });
  ctx.restore();
}

const hooks = { draw: [hatchNulls] };

// All that has waited through a stall is answered at once. That peak must not flatten the chart, so
// the scale ends at twice what nine in ten of the busy seconds stay below.
function scaleOfRate({ data: [, rates] }, least, most) {
  const busy = rates.filter(Boolean).sort((a, b) => a - b);
  return [0, 1.15 * Math.min(most || 1, 2 * (busy[Math.floor(0.9 * (busy.length - 1))] ?? 1))];
}

const rate = chart("rate", {
  hooks,
  format: short,
  y: { range: scaleOfRate },
  lines: [{ tone: "accent", filled: true }],
});
const wait = chart("wait", { hooks, format: millis, lines: [{ tone: "second", filled: true }] });
const backlog = chart("backlog", {
  hooks,
  format: short,
  left: {
    incrs: [1, 2, 5]
      .flatMap(n => [0, 1, 2, 3, 4, 5, 6].map(e => n * 10 ** e))
      .sort((a, b) => a - b),
  },
  lines: [
    { label: "ranges to repair", tone: "bad", filled: true },
    { label: "moves", tone: "accent" },
  ],
});

// Each column of the heat map is one measurement. Its rows hold equally many ranges, with the first
// keys at the top. A column without loads begins a time in which none are known.
let columns = [];
let firstKeys = [];
// busiest has the busiest range of each row of the last column.
let busiest = [];
const keyAt = fraction =>
  firstKeys[Math.min(firstKeys.length - 1, Math.floor(fraction * firstKeys.length))] || "(start)";

function drawHeat({ ctx, bbox, valToPos }) {
  // An even load must not look hot, so the top of the scale is at least six times the mean.
  const top = ({ loads }) =>
    Math.max(...loads, (6 * loads.reduce((sum, load) => sum + load)) / loads.length);
  const hottest = Math.max(1, ...columns.filter(column => column.loads).map(top));
  ctx.save();
  ctx.beginPath();
  ctx.roundRect(bbox.left, bbox.top, bbox.width, bbox.height, 6);
  ctx.clip();
  ctx.fillStyle = hatching(ctx);
  ctx.fill();
  columns.forEach(({ at, loads, unknown_rows }, i) => {
    const [left, right] = [at, columns[i + 1]?.at ?? shown.to].map(t =>
      Math.round(valToPos(t, "x", true)),
    );
    const edge = row => Math.round(bbox.top + (bbox.height * row) / loads.length);
    loads?.forEach((load, row) => {
      ctx.fillStyle = heatColour(Math.sqrt(load / hottest));
      if (!unknown_rows?.includes(row))
        ctx.fillRect(left, edge(row), right - left, edge(row + 1) - edge(row));
    });
  });
  ctx.restore();
}

const busiestUnder = ({ cursor, over }) =>
  busiest[Math.floor((cursor.top / over.clientHeight) * busiest.length)];

function describeCellUnderCursor(plot) {
  const fraction = plot.cursor.top / plot.over.clientHeight;
  const { loads, unknown_rows } =
    columns.findLast(({ at }) => at <= plot.posToVal(plot.cursor.left, "x")) ?? {};
  const row = Math.floor(fraction * loads?.length);
  const isKnown = loads?.[row] !== undefined && !unknown_rows?.includes(row);
  const range = busiestUnder(plot);
  const where = range?.id
    ? `around ${range.start || "(start)"}, in range ${range.id}`
    : `from ${keyAt(fraction)}`;
  byID("spot").textContent = plot.over.matches(":hover")
    ? `${where}: ${isKnown ? `${whole(loads[row])} keys/s` : "unknown"}`
    : "";
}

const heat = chart("heat", {
  lines: [{ tone: "accent" }],
  y: { range: [0, 1], dir: -1 },
  format: fraction => keyAt(fraction).slice(0, 12),
  left: { size: 88, grid: { show: false }, splits: () => [0.02, 0.25, 0.5, 0.75, 0.98] },
  hooks: { draw: [drawHeat], setCursor: [describeCellUnderCursor] },
});

heat.over.onclick = () => {
  const id = busiestUnder(heat)?.id;
  if (id) location.assign(fragmentOfRange(id));
};

function drawBusiest() {
  const top = busiest.filter(range => range.id).sort((a, b) => b.keys_per_s - a.keys_per_s);
  const build = ({ id }) => {
    const link = rangeLink(id);
    return [link, range => (link.textContent = `range ${id} (${short(range.keys_per_s)} keys/s)`)];
  };
  keep(byID("busiest"), top.slice(0, 5), range => range.id, build);
}

export function drawCharts(history) {
  const times = history.moments.map(moment => moment.at);
  const series = (...names) => [
    times,
    ...names.map(name => history.moments.map(moment => moment[name] ?? null)),
  ];
  shown.to = times.at(-1) ?? Date.now() / 1000;
  shown.from = Math.min(times[0] ?? shown.to, shown.to - 60);
  // The second in which a stall ends counts the requests of the whole stall.
  const rateOf = ({ timestamps_per_s, quiet_ms }) =>
    timestamps_per_s > 0 && quiet_ms >= 2000 ? null : (timestamps_per_s ?? null);
  rate.setData([times, history.moments.map(rateOf)]);
  wait.setData(series("slowest_ms"));
  backlog.setData(series("to_repair", "moves"));
  const blanks = history.moments.filter(moment => moment.isBlank);
  columns = [...history.heat, ...blanks].sort((a, b) => a.at - b.at);
  firstKeys = history.first_keys ?? [];
  busiest = history.busiest ?? [];
  drawBusiest();
  heat.setData([times, times.map(() => null)]);
  // The scale never changes, so uPlot would not otherwise redraw the labels of the keys.
  heat.redraw(false, true);
}
