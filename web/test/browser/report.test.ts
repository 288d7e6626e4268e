// The scrutineer's report, on paper.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { launch } from "../support/browser.ts";
import { Cluster } from "../support/cluster.ts";

/** A4 less the report's margins, in CSS pixels. */
const PRINTED_WIDTH = 642;
const LONG = "Arbeitszeitflexibilisierungsvereinbarung";
const OPTIONS = [
  LONG,
  "Entgeltfortzahlungsregelung",
  "Betriebsrentenanpassung",
  "Urlaub",
  "Nichts",
];
const WORDING = `title = "${LONG.repeat(2)}"
  constituency_column = "region"
  results_by_constituency = true
  fewest_ballots = 2
  [[question]]
  title = "Was zuerst? https://example.org/${LONG.repeat(3)}"
  options = ${JSON.stringify(OPTIONS)}
  seats = 1
  [[question]]
  title = "Wer?"
  options = ["Ann", "Bo", "Cy", "Di", "Ed", "Flo"]`;

const cluster = new Cluster();
after(() => cluster.stop());

test("no long word pushes a figure off the printed page", async (t) => {
  const rows = [0, 1, 2, 3].map((id) => `${id},${id < 2 ? LONG.repeat(2) : "Nord"}`);
  const nodes = { servers: ["A", "B", "C", "D"], witnesses: [], tolerate: 1 };
  const members = ["id,region", ...rows].join("\n");
  await cluster.start({ ...nodes, members, comments: "together", wording: WORDING });
  for (const n of rows.keys()) {
    const answers = `--answer ${n + 1} --answer 1 --receipt ${n}.bin`;
    cluster.parmix(`submit ${cluster.link()} --manifest manifest.json ${answers}`);
  }
  cluster.close();
  cluster.parmix("finish");

  const browser = await launch();
  t.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: PRINTED_WIDTH, height: 900 } });
  await page.emulateMedia({ media: "print" });
  await page.setContent(readFileSync(cluster.path("result/report.html"), "utf8"));
  if (process.env.SCREENSHOTS)
    await page.pdf({ path: join(process.env.SCREENSHOTS, "report.pdf"), format: "A4" });
  assert.equal(await page.getByText("online ballots by constituency").count(), 2);
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), PRINTED_WIDTH);
});
