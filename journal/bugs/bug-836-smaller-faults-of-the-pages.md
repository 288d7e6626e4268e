# Bug 836: three smaller faults of the pages

2027-01-09. In force.

A tester of the members' pages saw each once. The fixes cost nothing.

| what happened | the cause | now | the test |
|---|---|---|---|
| A change of language erased a half-typed code | The screen is drawn anew | Its fields keep their text, in the checker too | `credentials.test.ts` |
| A tick over the limit did nothing in view | The reason was below the last option | It sticks to the foot of the screen | `following.test.ts` |
| At 1280 by 720 the projector showed five of ten candidates | One column | Four or more go into smaller columns | `projector.test.ts` |
