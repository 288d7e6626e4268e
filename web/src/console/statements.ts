// The candidates' statements in a question's form, which follow their names as those are edited.

import { textarea } from "./forms.ts";

interface Statement {
  title: string;
  line: number;
  box: HTMLTextAreaElement;
}

export class Statements {
  /** The most recently listed first. One whose name is gone stays, since it may be typed or pasted again. */
  private all: Statement[];

  constructor(given: [title: string, text: string][]) {
    this.all = given.map(([title, text], line) => ({
      title: title.trim(),
      line,
      box: textarea(text, 2),
    }));
  }

  /** A new name takes the statement of the name that has left its line. Returns whether any words moved so. */
  follow(titles: string[]): boolean {
    let hasMoved = false;
    const listed = titles.map((title, line) => {
      const own = this.all.find((it) => it.title === title);
      const left = this.all.find((it) => it.line === line && !titles.includes(it.title));
      hasMoved ||= !own && !!left?.box.value;
      return Object.assign(own ?? left ?? { box: textarea("", 2) }, { title, line });
    });
    this.all = [...new Set([...listed, ...this.all])];
    return hasMoved;
  }

  of(title: string): HTMLTextAreaElement {
    return this.all.find((it) => it.title === title)?.box ?? textarea("", 2);
  }
}
