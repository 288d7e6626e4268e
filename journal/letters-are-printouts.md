# A folder of letters is a printout of the store

2027-01-10. In force. It ends bugs 896 and 897, and the mail's half of 626.

## The problem

The printer's list had a code that the desk had replaced. Letters for the post had a close that a correction had moved. Each folder was written once, by whichever command had a reason to, and nothing knew when it had become false.

| option | verdict |
|---|---|
| Every change rewrites every folder | Printed letters take 28 s a million, for each clerk's act. It also misses extensions, and corrections that the bodies approve later |
| Every change deletes `letters/` | It destroys what someone may be printing |
| No files: stream each download | The commands need files, and so does whoever prints a thousand of them |
| A stamp of the sources on each folder, and a new printout when it is asked for and differs | Chosen |

The stamp is a digest of the store's version and last write, the round's words and times, the pages' addresses and the template. It is written last, so a folder that is half made has none.
The console checks it before each download, and refuses if the servers cannot say what is in force. `parmix invite` always writes every folder. If no server answers, it goes by the store's copy of the changes, and warns.

`letters/` now has the code in force of everyone on file. 0.5.0 left out those who were reissued, moved or added.

**What is left.** A file on the disk is as old as its last `invite`, and the desk's commands say so. After any change, the first download of a large roll waits until all its letters are made again.

**A trap.** Old letters are overwritten with zeros before they are removed. A download that is under way would have ended with the right length and no codes, so it now fails if its file changes.

## A No erased the mailing's record

The console kept only a task's latest run, and a No is a run. Each run now carries the last one that gave anything.

## Telling members of a rerun

`parmix mail --rerun` has its own template, since a `mail.txt` that was saved earlier would send an ordinary invitation, which someone with a receipt ignores. The board says whether an earlier round of the vote had opened, and so whether the mail asks for a new ballot.

## Tests

New: `letters_and_mails_follow_the_desk_a_correction_and_a_rerun`, `a_no_and_a_failure_erase_no_earlier_outcome_even_across_restarts`, and case 896.

| changed | why |
|---|---|
| `invite_writes_no_letter_whose_code_it_has_made_void` | Those who were reissued or added again now get their new codes, which it checks |
| Four tests in `organiser.rs` and `lists.rs` that saved the list anew and invited again | The list is frozen at the first letters, so they make first letters each time. Their assertions are the same |
