"""From before the close until after the cutoff the threads of every public port stand still, and the boards run on.
Members wait in the kernel's backlog. The lab knows of no fault, so it objects to the extension."""

from rig import promise, threads
from rig.strangers import Rehearsal, wait_until

shape = "-n 60 --window-s 6 --closing-s 4 --servers 3 --tolerate 1 --steady --tidy --browsers --think-s 1 --auto-extend-s 120"
run = Rehearsal(shape, flags="--no-mirror --crowded")
wait_until(run.cutoff - 7)
ports = run.threads("port intake")
with threads.stopped(ports):
    wait_until(run.cutoff + 3)
run.finish()
early, lost = run.lost()
promise(lost == 0, f"{lost} of {early} ballots that were cast by the close have no receipt")
