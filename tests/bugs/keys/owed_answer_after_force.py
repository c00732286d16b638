"""944: `take-over --force`, with its promise true, does not void a handover that was interrupted.

B dies during `take-over --from A`, so A and B both stand by. The operator forces spare C. When B is back, the interrupted command is
run again, as the guide says, and succeeds: B and C are both the validator, in term 1. The control leaves out the forced takeover.
With --without-asking, C is forced before it has asked A (893).
"""
import signal
import sys
import time

import keysrig as rig


def trial(folder):
    net = rig.Net(folder, 2, followers=2)
    a, peer, b, c = net.hosts
    net.make_spare(b), net.make_spare(c)
    for host in net.hosts:
        host.start()
    engine = rig.Engine(net, {a: 0, peer: 1, b: 0, c: 0}, [peer])
    for host in b, c:
        host.cli("status", "--wait", 20, "--current")
    a.process.send_signal(signal.SIGSTOP)
    command = rig.spawn("take-over", "--from", a.config, "--config", b.config, log=folder / "command")
    time.sleep(1)
    b.stop(signal.SIGKILL)
    a.process.send_signal(signal.SIGCONT)
    assert command.wait() != 0
    b.start()
    assert all(host.status().stands_by for host in (a, b, c))
    if not rig.CONTROL:
        if "--without-asking" not in sys.argv:
            print("C:", c.cli("take-over", "--from", a.config, check=False).said)
        print("C:", c.cli("take-over", "--force", "--floor", net.slot() + 1).said)
    time.sleep(5)
    print("B:", b.cli("take-over", "--from", a.config, check=False).said)
    if rig.CONTROL:
        print("B:", b.cli("take-over", "--from", a.config, "--force", "--floor", net.slot() + 1).said)
    time.sleep(3)
    since = time.time()
    time.sleep(4)
    slots = [{it["slot"] for it in engine.calls if it["host"] is host and it["block"]} for host in (b, c)]
    late = sum(bool(it["block"]) for it in engine.calls if it["host"] is not peer and it["at"] > since)
    for name, host in ("B", b), ("C", c):
        status = host.status()
        print(f"{name}: term {status.term.number}, stands_by={status.stands_by}; {status.signer_fault}")
    twice = sorted(slots[0] & slots[1])
    both = not b.status().stands_by and not c.status().stands_by
    return bool(twice) or both or not late, f"signed twice: {twice}; blocks in the last 4 s: {late}"


rig.main(trial)
