// The console. What follows the # of its address names the screen.

import { type Child, fill, foreign, h } from "../ui/dom.ts";
import { brand } from "../ui/masthead.ts";
import { Refusal, ask, get } from "./api.ts";
import { desk } from "./desk/desk.ts";
import { chair, projector } from "./meeting.ts";
import { action, actions, linkButton, trouble } from "./forms.ts";
import { home } from "./home.ts";
import { menuFor, voteScreen } from "./officer/steps.ts";
import { people } from "./people.ts";
import type { Person } from "./schema.ts";
import { type Screen, href, redraw } from "./screen.ts";
import { join, signIn } from "./signing-in.ts";

/** A long list can take seconds to read. */
const SLOW_MS = 500;

const main = document.querySelector("main")!;
const header = h("header", { class: "top" });
/** Says that what is on the screen may be old. */
const outage = h("div", { role: "alert" });
document.body.prepend(header);

let person: Person | undefined;
let latestDraw = 0;

async function route(): Promise<Screen> {
  const [, page, name = "", step] = location.hash.split("/").map(decodeURIComponent);
  if (page === "join") return join(name);
  person = await get<Person>("session");
  if (page === "people") return people();
  if (page === "vote") return voteScreen(name, step);
  if (page === "desk") return desk(name, person, await menuFor(person, name, page));
  if (page === "chair") return chair(name, await menuFor(person, name, page));
  if (page === "projector") return projector(name);
  return home(person);
}

function failed(error: unknown): Screen {
  if (error instanceof Refusal && error.status === 401) return signIn();
  const again = action("primary", "Try again", async () => redraw());
  return {
    title: "That did not work",
    body: [trouble(error), actions(again, linkButton("plain", "Go to the start", href()))],
  };
}

function topBar(): Child {
  const signOut = () => ask("DELETE", "session").then(redraw);
  const links = person && [
    h("a", { href: href() }, "Votes"),
    person.role === "officer" && h("a", { href: href("people") }, "People"),
    h("span", { class: "hint" }, foreign(person.name), `, ${person.role}`),
    action("small", "Sign out", signOut),
  ];
  const nav = links && h("nav", { "aria-label": "Console" }, links);
  return h("div", { class: "masthead column" }, brand("parmix console"), nav);
}

async function draw(isNewScreen: boolean): Promise<void> {
  const thisDraw = ++latestDraw;
  const slow = setTimeout(
    () => thisDraw === latestDraw && fill(outage, h("p", { class: "working" }, "One moment")),
    SLOW_MS,
  );
  const { title, lead, menu, body, isBare } = await route().catch(failed);
  clearTimeout(slow);
  if (thisDraw !== latestDraw) return;
  const heading = h("h1", { tabindex: -1 }, foreign(title));
  const content = [heading, lead && h("p", { class: "lead" }, lead), outage, body];
  fill(outage);
  fill(header, topBar());
  fill(main, menu ? h("div", { class: "split" }, menu, h("div", {}, content)) : content);
  header.hidden = !!isBare;
  main.className = isBare ? "projector" : "column";
  document.title = `${title} – parmix`;
  // Only the preview follows the reader's language.
  Object.assign(document.documentElement, { lang: "en", dir: "ltr" });
  heading.focus({ preventScroll: true });
  if (isNewScreen) scrollTo(0, 0);
  dispatchEvent(new Event("drawn"));
}

addEventListener("hashchange", () => void draw(true));
addEventListener("redraw", () => void draw(false));
// A projector's window comes back by itself once the chair has signed in again in another.
addEventListener("storage", () => person || redraw());
addEventListener("answered", () => fill(outage));
addEventListener("unanswered", (event) => {
  if (!outage.hasChildNodes()) fill(outage, trouble((event as CustomEvent).detail));
});
addEventListener("signed-out", () => {
  const wasSignedIn = !!person;
  person = undefined;
  if (wasSignedIn) redraw();
});
void draw(true);
