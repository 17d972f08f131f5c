// Reads each node's metrics straight from that node, so the page outlives the one that served it.

/** A node that takes longer than this to answer counts as silent. */
const TIMEOUT_MILLIS = 2000;

/** One reading of a node's /metrics. Names lack the prefix `clockwork_`. */
class Scrape {
  #samples = new Map();

  constructor(text) {
    for (const [, name, labelText = "", value] of text.matchAll(/^clockwork_(\w+)(?:\{(.*)\})? (\S+)$/gm)) {
      const pairs = [...labelText.matchAll(/(\w+)="((?:\\.|[^"\\])*)"/g)].map(([, key, text]) => [key, text]);
      if (!this.#samples.has(name)) this.#samples.set(name, []);
      this.#samples.get(name).push({ ...Object.fromEntries(pairs), value: toNumber(value) });
    }
  }

  /** Each has its labels, and a `value`. */
  samples(name) {
    return this.#samples.get(name) ?? [];
  }

  value(name) {
    return this.samples(name)[0]?.value;
  }

  /** The labels of the sample that is 1. */
  chosen(name) {
    return this.samples(name).find((sample) => sample.value === 1);
  }
}

async function scrapeAt(address) {
  const response = await fetch(`http://${address}/metrics`, { signal: AbortSignal.timeout(TIMEOUT_MILLIS) });
  return new Scrape(await response.text());
}

const toNumber = (text) => (text === "+Inf" ? Infinity : Number(text));

export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

/** What a node did between two scrapes, timed by its own clock. */
class Interval {
  constructor(before, after) {
    Object.assign(this, { before, after });
    this.seconds = after.value("uptime_seconds") - before.value("uptime_seconds");
  }

  /** The samples of a counter, each with its growth in a second as its `value`. */
  rates(name) {
    const before = this.before.samples(name);
    // A spare that has just become a replica has counters that it lacked before.
    const rate = (sample, index) => ({ ...sample, value: (sample.value - (before[index]?.value ?? 0)) / this.seconds });
    return this.after.samples(name).map(rate);
  }

  rate(name, keep = () => true) {
    return sum(this.rates(name).filter(keep).map((sample) => sample.value));
  }
}

/** The time that `share` of a histogram's durations did not pass, as Prometheus would estimate it. */
export function quantile(intervals, name, share) {
  const histograms = intervals.map((interval) => interval.rates(`${name}_bucket`));
  const counts = (histograms[0] ?? []).map((_, index) => sum(histograms.map((buckets) => buckets[index].value)));
  if (!counts.at(-1)) return undefined;
  const rank = share * counts.at(-1);
  const index = counts.findIndex((count) => count >= rank);
  const [low, high] = [index - 1, index].map((at) => toNumber(histograms[0][at]?.le ?? 0));
  const below = counts[index - 1] ?? 0;
  return high === Infinity ? low : low + ((high - low) * (rank - below)) / (counts[index] - below);
}

/** A node, a spare or a router. Only a node starts with a `replica` set and a `shard`, and a replacement changes its shard. */
export class Node {
  /** The latest scrape, unless the node is silent. */
  scrape;
  /** The latest interval, once there have been two scrapes of one process. */
  interval;
  /** What the page last made of it, in a word. */
  state;
  #isAsking = false;

  constructor({ name, replica, shard, address }, isRouter = false) {
    Object.assign(this, { name, replica, shard, address, isRouter });
  }

  async ask() {
    if (this.#isAsking) return;
    this.#isAsking = true;
    const [before, after] = [this.scrape, await this.#fetch().catch(() => undefined)];
    const interval = before && after && new Interval(before, after);
    // Two scrapes in quick succession may be the same, and a node that has restarted counts from zero again.
    if (interval?.seconds !== 0) this.interval = interval?.seconds > 0 ? interval : undefined;
    this.scrape = after;
    const shard = after?.chosen("node_info").shard;
    if (after) this.shard = shard === "" ? undefined : Number(shard);
    this.#isAsking = false;
  }

  async #fetch() {
    const scrape = await scrapeAt(this.address);
    return scrape.chosen("node_info")?.node === this.name ? scrape : undefined;
  }
}

/** A voter or an edge, of which the page shows only whether it serves. `test` tells that from a scrape. */
export class Service {
  serves = false;
  #isAsking = false;

  constructor({ name, address }, test) {
    Object.assign(this, { name, address, test });
  }

  async ask() {
    if (this.#isAsking) return;
    this.#isAsking = true;
    this.serves = await scrapeAt(this.address).then(this.test, () => false);
    this.#isAsking = false;
  }
}
