// Writes the API's types from docs/openapi.json. They are not committed, so they cannot be stale.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { compile } from "json-schema-to-typescript";
import openapi from "../../docs/openapi.json";
import { WEB } from "./pages.ts";

// A description beside a reference would make the generator give that use a type of its own.
const plain = JSON.stringify(openapi.components.schemas, function (name, value: unknown) {
  return name === "description" && "$ref" in this ? undefined : value;
});
const $defs = JSON.parse(plain.replaceAll("#/components/schemas/", "#/$defs/"));

const types = await compile({ type: "object", $defs }, "Api", {
  bannerComment: "// Written by `npm run schema`.",
  additionalProperties: false,
  unreachableDefinitions: true,
  ignoreMinAndMaxItems: true,
});
writeFileSync(join(WEB, "src/protocol/schema.ts"), types);
