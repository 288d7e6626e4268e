# Bug 685: a command that got no thread exited with 101

2027-01-09. In force.

**How it showed.** A tester of the main job made `clone3` and `getrandom` fail. `verify`, `submit` and `fetch` exited with 101, which is none of the documented codes.

**Cause.** rayon and the standard library panic there, and nothing turned a panic into an exit code.

**Fix.** `main` exits with 1 after any panic. Building rayon's pool by hand would have mended one of these panics, and left those in the standard library's hash maps. The message is still the library's, and names the cause.

**Test.** `tests/cases/operators/bug_685_…`.
