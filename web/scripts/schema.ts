// Writes each API's types from its OpenAPI description. They are not committed, so they cannot be stale.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { compile } from "json-schema-to-typescript";
import ofConsole from "../../crates/console/openapi.json";
import ofNode from "../../docs/openapi.json";
import { WEB } from "./pages.ts";

async function write(schemas: object, file: string): Promise<void> {
  // A description beside a reference would make the generator give that use a type of its own.
  const plain = JSON.stringify(schemas, function (name, value: unknown) {
    return name === "description" && "$ref" in this ? undefined : value;
  });
  const $defs = JSON.parse(plain.replaceAll("#/components/schemas/", "#/$defs/"));

  const types = await compile({ type: "object", $defs }, "Api", {
    bannerComment: "// Written by `npm run schema`.",
    additionalProperties: false,
    unreachableDefinitions: true,
    ignoreMinAndMaxItems: true,
  });
  writeFileSync(join(WEB, file), types);
}

await write(ofNode.components.schemas, "src/protocol/schema.ts");
await write(ofConsole.components.schemas, "src/console/schema.ts");
