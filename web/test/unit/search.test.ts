import assert from "node:assert/strict";
import { test } from "node:test";
import { plain } from "../../src/public/search.ts";

test("a region is found by any part of its name, as a plain keyboard types it", () => {
  for (const [typed, name] of [
    ["coeur", "Cœur de Loire"],
    ["grossraum", "Großraum München"],
    ["raum mun", "Großraum München"],
    ["faero", "Færøerne"],
    ["cote d'or", "Côte-d’Or"],
    ["lodz", "Łódź"],
    ["istanbul", "İstanbul"],
    ["Þing", "Thingvellir"],
    ["ΛΕΣ", "Λέσβος"],
  ] as const) {
    assert.ok(plain(name).includes(plain(typed)), `${typed} does not find ${name}`);
  }
  assert.ok(!plain("Cœur de Loire").includes(plain("cour")));
});
