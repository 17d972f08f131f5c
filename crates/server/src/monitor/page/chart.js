// Draws the last minute of two series into an SVG element.

export const SPAN_MILLIS = 60_000;

const [LEFT, RIGHT, TOP, BOTTOM] = [46, 518, 8, 112];

/** From zero to a round number that is not below `most`. */
export function linear(most) {
  const power = 10 ** Math.floor(Math.log10(Math.max(most, 10)));
  const top = [1, 1.6, 2, 3, 4, 6, 8, 10].map((step) => step * power).find((top) => top >= most);
  return { ticks: [0, top / 2, top], share: (value) => value / top };
}

/** From a millisecond up, in seconds. A failover's wait is many times the usual, and both should be legible. */
export function logarithmic(most) {
  const decades = Math.max(1, Math.ceil(Math.log10(most * 1000)));
  const ticks = Array.from({ length: decades + 1 }, (_, decade) => 10 ** decade / 1000);
  return { ticks, share: (value) => Math.max(0, Math.log10(value * 1000)) / decades };
}

function shape(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

/** `moments` have a time `at`, an `epoch`, and maybe a value for each of the two `keys`. */
export function draw(svg, moments, { keys, scale, format }) {
  const axis = scale(Math.max(0, ...moments.flatMap((moment) => keys.map((key) => moment[key] ?? 0))));
  const x = (moment) => RIGHT - ((moments.at(-1).at - moment.at) / SPAN_MILLIS) * (RIGHT - LEFT);
  const y = (value) => BOTTOM - axis.share(value) * (BOTTOM - TOP);
  const rule = (tick) => [
    shape("path", { class: "rule", d: `M${LEFT},${y(tick)}H${RIGHT}` }),
    shape("text", { x: LEFT - 6, y: y(tick) + 4, "text-anchor": "end" }, format(tick)),
  ];
  const series = (key, name) => {
    const has = (moment) => moment?.[key] !== undefined;
    const step = (moment, index) =>
      has(moment) ? `${has(moments[index - 1]) ? "L" : "M"}${x(moment)},${y(moment[key])}` : "";
    return shape("path", { class: `series ${name}`, d: moments.map(step).join("") });
  };
  const changes = moments.filter((moment, index) => moment.epoch > moments[index - 1]?.epoch);
  svg.replaceChildren(
    ...axis.ticks.flatMap(rule),
    ...changes.map((moment) => shape("path", { class: "epoch", d: `M${x(moment)},${TOP}V${BOTTOM}` })),
    series(keys[1], "second"),
    series(keys[0], "first"),
    shape("text", { x: LEFT, y: BOTTOM + 15 }, "a minute ago"),
    shape("text", { x: (LEFT + RIGHT) / 2, y: BOTTOM + 15, "text-anchor": "middle" }, changes.length ? "┊ new epoch" : ""),
    shape("text", { x: RIGHT, y: BOTTOM + 15, "text-anchor": "end" }, "now"),
  );
}
