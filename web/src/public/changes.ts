// How much the issuers changed the roll while the round ran.

import type { Changes, Manifest } from "../protocol/api.ts";
import { h } from "../ui/dom.ts";
import { number } from "../ui/language.ts";
import { figure, fold } from "./parts.ts";
import { t } from "./text.ts";

export function changes({ issuing, form }: Manifest, changed: Changes) {
  const { reissued, added, revoked, inputs, on_paper } = changed;
  const byIssuer = issuing.issuers.map(({ name }, issuer) =>
    figure(t("changes.reissued", { name }), number(reissued[issuer] ?? 0)),
  );
  return fold(
    "changes",
    t("changes.title"),
    h(
      "p",
      { class: "hint" },
      t("changes.lead", { inputs }),
      added > 0 && revoked > 0 && form.constituencies && [" ", t("changes.moves")],
    ),
    h(
      "dl",
      { class: "figures card" },
      byIssuer,
      figure(t("changes.added"), number(added)),
      figure(t("changes.revoked"), number(revoked)),
      on_paper !== undefined && figure(t("changes.paper"), number(on_paper)),
    ),
  );
}
